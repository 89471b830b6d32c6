package signalpacing_test

import (
	"bufio"
	"os/exec"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gang-cluster/gang/internal/base/runclock"
	"github.com/gang-cluster/gang/internal/host/signalpacing"
)

func TestPendingSignalDelaysTheNextWhileTheClockStandsStill(t *testing.T) {
	const script = `import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
signal.raise_signal(signal.SIGUSR1)
print(flush=True)
signal.pause()`
	receiver := exec.CommandContext(t.Context(), "python3", "-c", script)
	output, err := receiver.StdoutPipe()
	if err == nil {
		err = receiver.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Wait() })
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var pacer signalpacing.Pacer
		var reading runclock.Reading
		expectAdmission := func(signal syscall.Signal, expected bool) {
			t.Helper()
			clock := func() (runclock.Reading, bool) { return reading, true }
			if pacer.Admit(signal, clock, func() []int { return []int{receiver.Process.Pid} }) != expected {
				t.Fatalf("Admit(%v) at %v is %t", signal, reading, !expected)
			}
		}
		expectAdmission(syscall.SIGUSR2, true)
		expectAdmission(syscall.SIGUSR2, false)
		expectAdmission(syscall.SIGUSR1, false)
		time.Sleep(time.Minute)
		expectAdmission(syscall.SIGUSR1, false)
		reading.Unblocked = time.Second
		expectAdmission(syscall.SIGUSR1, true)
	})
}
