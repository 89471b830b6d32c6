package guest

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestParentInVforkCanBeStopped(t *testing.T) {
	directory := installLibraries(t)
	program := filepath.Join(directory, "vfork")
	runCommand(t, exec.Command("cc", "-O2", "-pthread", "-o", program, "testdata/vfork.c"))
	if output, state := runPreloaded(t, directory, nil, program); output != "done\n" {
		t.Errorf("the program ended with %q and output %q, expected \"done\"", state, output)
	}
}

func TestDebuggerSeesVforkEvents(t *testing.T) {
	directory := installLibraries(t)
	program := filepath.Join(directory, "traced_vfork")
	runCommand(t, exec.Command("cc", "-O2", "-o", program, "testdata/traced_vfork.c"))
	const expected = "vfork\nvfork\n"
	if output, state := runPreloaded(t, directory, nil, program); output != expected || state != "exit status 0" {
		t.Errorf("the program ended with %q and output %q, expected %q", state, output, expected)
	}
}
