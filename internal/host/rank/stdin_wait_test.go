package rank

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/host/worker"
)

func TestOnlyATreeThatCannotProceedWaitsForStdin(t *testing.T) {
	for script, expected := range map[string]bool{
		"read line": true, "cat | cat": true, "cat | sleep 600": false, "sleep 600": false, "cat | (while :; do :; done)": false,
		`exec python3 -c "import select; select.select([0], [], [])"`:                               true,
		`exec python3 -c "import select; p = select.poll(); p.register(0, 1); p.poll()"`:            true,
		`exec python3 -c "import select; p = select.epoll(); p.register(0, 1); p.poll()"`:           true,
		`exec python3 -c "import select; select.select([0], [], [], 600)"`:                          false,
		`exec python3 -c "import select, socket; select.select([0, *socket.socketpair()], [], [])"`: false,
	} {
		reader, writer, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		shell := exec.CommandContext(t.Context(), "sh", "-c", script)
		shell.Stdin, shell.SysProcAttr = reader, &syscall.SysProcAttr{Setpgid: true}
		var pipe syscall.Stat_t
		if err := errors.Join(syscall.Fstat(int(reader.Fd()), &pipe), shell.Start()); err != nil {
			t.Fatal(err)
		}
		timeout := map[bool]time.Duration{true: time.Minute, false: 200 * time.Millisecond}[expected]
		var isBlocked bool
		for start := time.Now(); !isBlocked && time.Since(start) < timeout; time.Sleep(5 * time.Millisecond) {
			isBlocked, _ = inspectStdinReaders(shell.Process.Pid, pipe.Ino)
		}
		if isBlocked != expected {
			t.Errorf("%q: isBlocked is %t, expected %t", script, isBlocked, expected)
		}
		_, _, _, _ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL), shell.Wait(), reader.Close(), writer.Close()
	}
}

func TestStdinWaitStartsAgainAfterWorkOrAClient(t *testing.T) {
	const interval = worker.StdinCheckInterval
	var wait stdinWait
	var now time.Duration
	for index, sample := range []struct {
		elapsed   time.Duration
		isBlocked bool
		cpuTicks  int64
		expected  time.Duration
	}{
		{0, true, 0, 0},
		{interval, true, 1, interval},
		{0, true, 1, interval},
		{interval, true, 2, 2 * interval},
		{interval, true, 100, 0},
		{interval, true, 100, interval},
		{3 * interval, true, 100, 0},
		{interval, false, 0, 0},
	} {
		now += sample.elapsed
		if actual := wait.addSample(now, sample.isBlocked, sample.cpuTicks); actual != sample.expected {
			t.Errorf("sample %d gives a wait of %v, expected %v", index, actual, sample.expected)
		}
	}
}
