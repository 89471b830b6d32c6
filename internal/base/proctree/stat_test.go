package proctree

import (
	"os"
	"syscall"
	"testing"
)

const statSample = "7 (a) b (\n) S 1 7 7 0 -1 4194560 0 0 0 0 1 2 3 4 20 0 1 0 999 0 0 18446744073709551615 26 27 28 0 0 256 0 0 0 0 0 0 17 0 0 0 0 0 0 45 46 47 48 49 50 51 9\n"

func TestParseStatIgnoresName(t *testing.T) {
	expected := Stat{
		State: 'S', ParentPID: 1, Flags: 4194560, PendingSignals: 256, CPUTicks: 10, StartTicks: 999, ExitSignal: 17, WaitStatus: 9,
		CodeStart: 26, CodeEnd: 27, StackStart: 28, DataStart: 45, DataEnd: 46, HeapStart: 47,
		ArgumentsStart: 48, ArgumentsEnd: 49, EnvironmentStart: 50, EnvironmentEnd: 51,
	}
	if actual, err := parseStat(statSample); err != nil || actual != expected {
		t.Errorf("stat is %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestReadOwnStat(t *testing.T) {
	stat, err := ReadStat(os.Getpid())
	if err != nil || stat.ExitSignal != int(syscall.SIGCHLD) || stat.ArgumentsEnd <= stat.ArgumentsStart {
		t.Errorf("own stat is %+v, error %v", stat, err)
	}
}

// A guest chooses the name, so no input may cause a panic.
func FuzzParseStat(f *testing.F) {
	f.Add(statSample)
	f.Fuzz(func(t *testing.T, text string) {
		if stat, err := parseStat(text); err == nil && stat.State == ' ' {
			t.Errorf("state of %q is a separator", text)
		}
	})
}
