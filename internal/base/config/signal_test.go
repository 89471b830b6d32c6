package config

import (
	"syscall"
	"testing"
	"time"
)

func TestWarningSignalForms(t *testing.T) {
	for text, expected := range map[string]WarningSignal{
		"USR1@5m":       {syscall.SIGUSR1, Duration(5 * time.Minute), false},
		"SIGUSR2@300":   {syscall.SIGUSR2, Duration(5 * time.Minute), false},
		"B:usr1@90":     {syscall.SIGUSR1, Duration(90 * time.Second), true},
		"RB:15":         {syscall.SIGTERM, Duration(time.Minute), true},
		"USR1@00:10:00": {syscall.SIGUSR1, Duration(10 * time.Minute), false},
	} {
		var actual WarningSignal
		if err := actual.Set(text); err != nil || actual != expected {
			t.Errorf("%q is %v with error %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "USR3", "0", "65@1m", "USR1@", "USR1@-5", "USR1@soon", "X:USR1", "@5m"} {
		if err := new(WarningSignal).Set(text); err == nil {
			t.Errorf("%q is accepted, expected an error", text)
		}
	}
}

func TestJobFileHasAWarningSignal(t *testing.T) {
	jobs, err := parseJobs([]byte("jobs:\n  - command: ./ocean\n    signal: B:USR1@5m\n"))
	if expected := (WarningSignal{syscall.SIGUSR1, Duration(5 * time.Minute), true}); err != nil || jobs[0].WarningSignal != expected {
		t.Errorf("jobs are %v with error %v, expected one with signal %v", jobs, err, expected)
	}
}

func FuzzWarningSignal(f *testing.F) {
	f.Add("B:USR1@90")
	f.Add("40@1h")
	f.Fuzz(func(t *testing.T, text string) {
		var parsed, reparsed WarningSignal
		if parsed.Set(text) != nil {
			return
		}
		if err := reparsed.Set(parsed.String()); err != nil || reparsed != parsed {
			t.Errorf("%q is printed as %q, which is %v with error %v", text, parsed.String(), reparsed, err)
		}
	})
}
