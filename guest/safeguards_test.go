package guest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// runPreloaded returns the output of a command that has the library, and how it ended.
func runPreloaded(t *testing.T, libraryDirectory string, environment []string, arguments ...string) (output, state string) {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(environment, "PATH="+os.Getenv("PATH"), "LD_PRELOAD="+filepath.Join(libraryDirectory, PreloadLibraryName))
	command.Dir = t.TempDir()
	combined, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return string(combined), command.ProcessState.String()
}

func TestFailuresAreExplained(t *testing.T) {
	directory := installLibraries(t)
	library, program := filepath.Join(directory, "libmpi.so"), filepath.Join(directory, "crash")
	runCommand(t, exec.Command("cc", "-shared", "-fPIC", "-o", library, "testdata/singleton_mpi.c"))
	runCommand(t, exec.Command("cc", "-rdynamic", "-o", program, "testdata/crash.c", library))
	for _, test := range []struct {
		name, environment, argument, expectedState string
		expectedTexts                              []string
	}{
		{"one rank", "PMI_FD=3 PMI_SIZE=1", "", "exit status 0", nil},
		{"serial helper", "PMI_SIZE=4", "", "exit status 0", nil},
		{"library that ignores PMI", "PMI_FD=3 PMI_SIZE=4", "", "exit status 1", []string{"has 1 rank, expected 4", library}},
		{"null pointer", "PMI_RANK=7", "null", "signal: segmentation fault", []string{"rank 7 got signal 11 for address 0x8", "(write_to+", "(main+"}},
		{"stack overflow", "PMI_RANK=7", "stack", "signal: segmentation fault", []string{"rank 7 got signal 11", "(recurse+"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			output, state := runPreloaded(t, directory, strings.Fields(test.environment), "sh", "-c", "ulimit -s 1024; exec "+program+" "+test.argument)
			if !strings.HasPrefix(state, test.expectedState) || test.expectedTexts == nil && output != "" {
				t.Errorf("the program ended with %q and output %q, expected %q", state, output, test.expectedState)
			}
			for _, text := range test.expectedTexts {
				if !strings.Contains(output, text) {
					t.Errorf("output is %q, expected it to contain %q", output, text)
				}
			}
		})
	}
}

func TestWrapperCannotDropTheLibrary(t *testing.T) {
	directory := installLibraries(t)
	own := filepath.Join(directory, PreloadLibraryName)
	for script, expected := range map[string]string{
		"printenv LD_PRELOAD":                                    own,
		"LD_PRELOAD=libm.so.6 printenv LD_PRELOAD":               "libm.so.6:" + own,
		"unset LD_PRELOAD; exec printenv LD_PRELOAD":             own,
		"env LD_PRELOAD=libm.so.6 printenv LD_PRELOAD":           "libm.so.6:" + own,
		"env -u PMI_FD LD_PRELOAD=libm.so.6 printenv LD_PRELOAD": "libm.so.6",
	} {
		for _, shell := range []string{"sh", "bash"} {
			if output, _ := runPreloaded(t, directory, []string{"PMI_FD=3"}, shell, "-c", script); output != expected+"\n" {
				t.Errorf("%s -c %q printed %q, expected %q", shell, script, output, expected)
			}
		}
	}
}
