package sandbox

import (
	"os"
	"os/exec"
	"testing"
	"time"
)

func TestBackgroundVerdicts(t *testing.T) {
	const observationLimit = time.Hour
	sleepInLoop := func(pid int, period time.Duration) func(time.Duration) processSample {
		return func(now time.Duration) processSample {
			return processSample{pid: pid, activity: activitySleeping, switchCount: uint64(now / period)}
		}
	}
	keep := func(pid int, constant activity) func(time.Duration) processSample {
		return func(time.Duration) processSample { return processSample{pid: pid, activity: constant} }
	}
	stopRepeatedly := func(now time.Duration) processSample {
		return processSample{pid: 1, activity: activityTraced, switchCount: uint64(now)}
	}
	blockAgain := func(now time.Duration) processSample {
		return processSample{pid: 1, switchCount: uint64(now / (2 * time.Second))}
	}
	type processes = []func(time.Duration) processSample
	for name, test := range map[string]struct {
		processes       processes
		freezePeriod    time.Duration
		isLastPeriod    bool
		expectedVerdict backgroundVerdict
		expectedTime    time.Duration
	}{
		"blocked server":              {processes: processes{keep(1, activityBlocked)}, expectedVerdict: verdictDaemon, expectedTime: backgroundPeriod},
		"stopped by a signal":         {processes: processes{keep(1, activityTraced)}, expectedVerdict: verdictDaemon, expectedTime: backgroundPeriod},
		"corrected by the tracer":     {processes: processes{stopRepeatedly}, expectedTime: observationLimit},
		"monitor":                     {processes: processes{sleepInLoop(1, time.Second)}, expectedVerdict: verdictUnfinished, expectedTime: maxSleepDuration},
		"slow monitor":                {processes: processes{sleepInLoop(1, 5*time.Minute)}, expectedVerdict: verdictUnfinished, expectedTime: maxSleepDuration},
		"computation":                 {processes: processes{keep(1, activityBusy), sleepInLoop(2, time.Second)}, expectedTime: observationLimit},
		"single sleep":                {processes: processes{keep(1, activityBlocked), keep(2, activitySleeping)}, expectedVerdict: verdictUnfinished, expectedTime: maxSleepDuration},
		"single sleep with a monitor": {processes: processes{sleepInLoop(1, time.Second), keep(2, activitySleeping)}, expectedVerdict: verdictUnfinished, expectedTime: maxSleepDuration},
		"blocked server with freezes": {processes: processes{blockAgain}, freezePeriod: 2 * time.Second, expectedVerdict: verdictDaemon, expectedTime: backgroundPeriod},
		"single sleep with freezes":   {processes: processes{sleepInLoop(1, 2*time.Second)}, freezePeriod: 2 * time.Second, expectedVerdict: verdictUnfinished, expectedTime: maxSleepDuration},
		"monitor without main":        {processes: processes{sleepInLoop(1, time.Second)}, isLastPeriod: true, expectedVerdict: verdictUnfinished, expectedTime: backgroundPeriod},
		"computation without main":    {processes: processes{keep(1, activityBusy)}, isLastPeriod: true, expectedVerdict: verdictUnfinished, expectedTime: backgroundPeriod},
	} {
		watch, verdict := &backgroundWatch{}, verdictUndecided
		for verdict == verdictUndecided && watch.now < observationLimit {
			now := watch.now + runningTickInterval
			if test.freezePeriod > 0 && now%test.freezePeriod == 0 {
				watch.recordFreeze()
			}
			var samples []processSample
			for _, sample := range test.processes {
				samples = append(samples, sample(now))
			}
			watch.recordSamples(runningTickInterval, samples)
			verdict = watch.decide(test.isLastPeriod)
		}
		if verdict != test.expectedVerdict || watch.now != test.expectedTime {
			t.Errorf("%s: verdict %d after %v, expected %d after %v", name, verdict, watch.now, test.expectedVerdict, test.expectedTime)
		}
	}
}

func TestActivityOfRealProcesses(t *testing.T) {
	const python = "exec python3 -c 'import ctypes, os, signal as s; libc = ctypes.CDLL(None); "
	for script, expected := range map[string]activity{
		"exec sleep 1000": activitySleeping, "exec cat": activityBlocked, "while :; do :; done": activityBusy,
		python + "s.signal(s.SIGALRM, print); s.alarm(1000); s.pause()'":                                                                           activitySleeping,
		python + "s.alarm(1000); s.sigwait([s.SIGALRM])'":                                                                                          activitySleeping,
		python + "timer = libc.timerfd_create(1, 0); libc.timerfd_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 1000, 0), None); os.read(timer, 8)'": activitySleeping,
		python + "os.read(libc.timerfd_create(1, 0), 8)'":                                                                                          activityBlocked,
		python + "import select; timer, events = libc.timerfd_create(1, 0), select.epoll(); events.register(timer); " +
			"libc.timerfd_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 1000, 0), None); select.select([events], [], [])'": activitySleeping,
		"exec timeout 1000 cat": activitySleeping,
	} {
		command := exec.Command("sh", "-c", script)
		reader, writer, err := os.Pipe()
		check(t, err)
		command.Stdin = reader
		check(t, command.Start())
		pid, deadline := command.Process.Pid, time.Now().Add(time.Minute)
		for readActivity(pid, readStatusFields(pid)["State"]) != expected && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
		if !time.Now().Before(deadline) {
			t.Errorf("script %q never had activity %d", script, expected)
		}
		check(t, command.Process.Kill())
		_ = command.Wait()
		closeFiles([]*os.File{reader, writer})
	}
}
