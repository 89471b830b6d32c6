package guest

import (
	"bufio"
	"bytes"
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAffinityIsStableWhenCPUsChange(t *testing.T) {
	var lastCPU unix.CPUSet
	if err := unix.SchedGetaffinity(0, &lastCPU); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; lastCPU.Count() > 1; cpu++ {
		lastCPU.Clear(cpu)
	}
	directory := installLibraries(t)
	program := filepath.Join(directory, "affinity")
	runCommand(t, exec.Command("cc", "-pthread", "-o", program, "testdata/affinity.c"))
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), program)
	command.Env, command.Stderr = []string{"LD_PRELOAD=" + filepath.Join(directory, PreloadLibraryName)}, &stderr
	stdin, stdinError := command.StdinPipe()
	stdout, stdoutError := command.StdoutPipe()
	if err := errors.Join(stdinError, stdoutError, command.Start()); err != nil {
		t.Fatal(err)
	}
	_, err := bufio.NewReader(stdout).ReadString('\n')
	if err := errors.Join(err, unix.SchedSetaffinity(command.Process.Pid, &lastCPU), stdin.Close(), command.Wait()); err != nil {
		t.Errorf("%v\n%s", err, &stderr)
	}
}
