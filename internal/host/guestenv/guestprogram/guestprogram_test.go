package guestprogram

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"
)

func TestMergeEnvironment(t *testing.T) {
	const defaults = "PMI_RANK=3 OMP_NUM_THREADS=1 LD_PRELOAD=/own.so"
	for user, expected := range map[string]string{
		"":                      defaults,
		"PMI_RANK=0":            defaults,
		"OMP_NUM_THREADS=4":     "PMI_RANK=3 OMP_NUM_THREADS=4 LD_PRELOAD=/own.so",
		"LD_PRELOAD=/user.so":   "PMI_RANK=3 OMP_NUM_THREADS=1 LD_PRELOAD=/user.so:/own.so",
		"OMP=a=b":               defaults + " OMP=a=b",
		"NAME=first NAME=final": defaults + " NAME=final",
	} {
		if actual := strings.Join(MergeEnvironment(strings.Fields(defaults), strings.Fields(user)), " "); actual != expected {
			t.Errorf("with %q the environment is %q, expected %q", user, actual, expected)
		}
	}
}

func TestLaunchExitCodesAreThoseOfAShell(t *testing.T) {
	for cause, expected := range map[error]int32{syscall.ENOENT: ExitNotFound, syscall.EACCES: ExitCannotExecute} {
		if actual := GetLaunchExitCode(&fs.PathError{Err: cause}); actual != expected {
			t.Errorf("the exit code for %v is %d, expected %d", cause, actual, expected)
		}
	}
}
