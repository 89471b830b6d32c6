package proctree

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestIsBlockedInKernel(t *testing.T) {
	// The parent of vfork waits uninterruptibly until its child has read one byte and exited.
	const source = `#include <unistd.h>
int main(void) { char c; if (read(0, &c, 1) == 1 && vfork() == 0) _exit(read(0, &c, 1)); return 0; }`
	programPath := filepath.Join(t.TempDir(), "a) D b")
	compile := exec.Command("cc", "-x", "c", "-o", programPath, "-")
	compile.Stdin = strings.NewReader(source)
	if output, err := compile.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	program := exec.Command(programPath)
	stdin, err := program.StdinPipe()
	if err == nil {
		err = program.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = stdin.Close(), program.Wait() }()
	for _, expected := range []bool{false, true} {
		for deadline := time.Now().Add(time.Minute); IsBlockedInKernel(program.Process.Pid) != expected; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("IsBlockedInKernel never returned %v", expected)
			}
		}
		if !expected {
			_, _ = stdin.Write([]byte{0})
		}
	}
}
