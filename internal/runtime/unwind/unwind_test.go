package unwind

import (
	"bytes"
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// The program stops in a signal handler, below a realigned frame and one with a variable size.
const programText = `#include <signal.h>
volatile int sink;
__attribute__((noinline)) void handle_signal(int number) { __asm__("int3"); sink++; }
__attribute__((noinline)) void fill_array(int count) {
  volatile char variable[count]; _Alignas(256) volatile char aligned[256];
  variable[0] = aligned[0] = 1;
  raise(SIGURG);
  sink += variable[0] + aligned[0];
}
int main(int count, char **arguments) { signal(SIGURG, handle_signal); fill_array(count * 1000); return sink; }
`

func TestStackOfOptimizedProgram(t *testing.T) {
	directory := t.TempDir()
	source, program := filepath.Join(directory, "model.c"), filepath.Join(directory, "model")
	if err := os.WriteFile(source, []byte(programText), 0o600); err != nil {
		t.Fatal(err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, linking := range []string{"-pie", "-no-pie"} {
		if output, err := exec.Command("cc", "-g", "-O2", "-fomit-frame-pointer", linking, "-o", program, source).CombinedOutput(); err != nil {
			t.Fatalf("cc: %v\n%s", err, output)
		}
		expected := []Name{{"handle_signal", "model.c:3"}, {"fill_array", "model.c:7"}, {"main", "model.c:10"}, {"_start", ""}}
		if actual := listNamesAtBreakpoint(t, program); !slices.Equal(actual, expected) {
			t.Errorf("with %s the program's own frames are %v, expected %v", linking, actual, expected)
		}
	}
}

func listNamesAtBreakpoint(t *testing.T, program string) (names []Name) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	command := exec.Command(program)
	command.SysProcAttr = &syscall.SysProcAttr{Ptrace: true}
	check(command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	pid := command.Process.Pid
	for _, signal := range []unix.Signal{0, unix.SIGURG} { // It stops at its execve, at its signal, and at the breakpoint.
		_, err := unix.Wait4(pid, nil, 0, nil)
		check(err)
		check(unix.PtraceCont(pid, int(signal)))
	}
	_, err := unix.Wait4(pid, nil, 0, nil)
	check(err)
	var registers unix.PtraceRegs
	check(unix.PtraceGetRegs(pid, &registers))
	memory, err := os.Open(procfs.FormatPath(pid, "mem"))
	check(err)
	defer memory.Close()
	mappings, err := procfs.ReadMappings(pid)
	check(err)
	for _, frame := range (Process{memory, mappings}).ListFrames(ConvertRegisters(registers)) {
		if filepath.Base(frame.Mapping.Path) == filepath.Base(program) {
			answers, err := FindNames(t.Context(), []Query{{pid, frame.Mapping, []uint64{frame.Address}}})
			check(err)
			names = append(names, answers[0][frame.Address])
		}
	}
	return names
}

// FuzzFrameRules takes the input for a table at address 0, and for the whole memory.
func FuzzFrameRules(f *testing.F) {
	table, _ := binary.Append([]byte{1, encodingSelfRelative32, encodingUnsigned32, encodingTableRelative32}, binary.LittleEndian, []int32{0, 1, 0, 40})
	common := []byte{16, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1, 0x78, 16, instructionDefineFrame, stackPointer, 8, instructionOffset | 16, 1, 0, 0}
	description, _ := binary.Append(nil, binary.LittleEndian, []int32{16, 24, -48, 100, instructionRememberState | instructionRestoreState<<8})
	valid := slices.Concat(table, common, description)
	if _, isFound := (Process{Memory: bytes.NewReader(valid)}).findRules(0, 50); !isFound {
		f.Error("the seed has no rules")
	}
	f.Add(valid)
	f.Fuzz(func(_ *testing.T, memory []byte) {
		process := Process{Memory: bytes.NewReader(memory), Mappings: []procfs.Mapping{{End: 1 << 20}}}
		if rules, isFound := process.findRules(0, 50); isFound {
			process.restoreCaller(&Registers{}, rules)
		}
		process.ListFrames(Registers{instructionPointer: 50})
	})
}
