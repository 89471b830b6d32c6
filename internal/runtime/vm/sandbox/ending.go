package sandbox

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/runclock"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// How long other processes may run on after the main process, on the clock of Config.RunClockPath.
const (
	// failureGracePeriod lets a "tee" write the last lines of a program that failed.
	failureGracePeriod = time.Second
	// terminationGracePeriod is for the processes that have got SIGTERM from the caller.
	terminationGracePeriod = 30 * time.Second
)

// maxIdleTickCount exceeds the number of ticks between two advances of a clock that runs.
const maxIdleTickCount = 10

// placeholderName is argument 0 of a main process that has succeeded, and remains only so that the
// others can be checkpointed. It sends SIGCHLD to the init at intervals. See guest/src/background.c.
const placeholderName = "gang-wait-for-background"

// placeholderPath is the program whose start the guest library turns into a placeholder.
const placeholderPath = "/bin/true"

type freezeReport struct{ IsFrozen bool }

// ReportFreeze precedes a freeze and follows its end, once ReportStreamsClosed has been called.
func (s *Sandbox) ReportFreeze(isFrozen bool) {
	_, _ = s.call(context.Background(), request{Freeze: &freezeReport{isFrozen}}, nil) // It fails only after the exit.
}

// ending decides when the init exits, and thereby kills the remaining processes.
type ending struct {
	config         Config
	hasOpenStreams bool
	view           *view
	// isRestoring says that no guest code has run yet.
	isRestoring bool
	clock       runclock.Clock
	// terminations run from when each process group last got SIGTERM from the caller.
	terminations map[int]*runclock.Stopwatch
	// status is set once the main process has exited or has become a placeholder.
	status       *ExitStatus
	isMainReaped bool
	timeout      <-chan time.Time
	// stopwatch, unless it is nil, must reach stopwatchLimit before timeout counts.
	stopwatch      *runclock.Stopwatch
	stopwatchLimit time.Duration
	// isFrozen is what the caller has last reported.
	isFrozen bool
	// ticker samples the processes that remain after a success, once they have closed the standard streams.
	ticker     runningTicker
	background backgroundWatch
	// clockReading is the newest of clock, and idleTickCount the number of ticks since it changed.
	clockReading  runclock.Reading
	idleTickCount int
	verdict       backgroundVerdict
	timerQuery    timerQuery
}

func newEnding(config Config) ending {
	e := ending{hasOpenStreams: config.AwaitsStreams, config: config, clock: runclock.NewWallClock(), terminations: map[int]*runclock.Stopwatch{}}
	if config.RunClockPath != "" {
		e.clock = runclock.NewFileClock(config.RunClockPath)
	}
	return e
}

// handleChildSignal takes the results of reapChildren, and reports whether every process has exited.
func (e *ending) handleChildSignal(statuses map[int]ExitStatus, hasChildren bool) bool {
	status, hasMainExited := statuses[e.config.MainPID]
	switch {
	case hasMainExited:
		e.status, e.isMainReaped = &status, true
		e.startTimeout()
	case e.status == nil && isPlaceholder(e.config.MainPID):
		e.status = &ExitStatus{}
		e.startTimeout()
	}
	if len(statuses) > 0 && e.status != nil && !e.isMainReaped {
		_ = unix.Kill(e.config.MainPID, unix.SIGCHLD) // The placeholder may now be the last process.
	}
	return e.isMainReaped && !hasChildren
}

func (e *ending) handleClosedStreams() {
	if e.hasOpenStreams = false; e.hasSucceeded() {
		e.startTimeout()
	}
}

func (e *ending) hasSucceeded() bool { return e.status != nil && *e.status == ExitStatus{} }

func (e *ending) startTimeout() {
	e.ticker.stop()
	e.stopwatch = nil
	switch {
	case e.status.Signal == unix.SIGKILL:
		e.timeout = time.After(0)
	case !e.hasSucceeded():
		e.startStopwatch(failureGracePeriod)
	case !e.hasOpenStreams:
		debug.SetGCPercent(100) // The samples allocate, for an unlimited time.
		e.timeout = e.ticker.start(e.config.MainPID)
	case e.hasOrphanTimeout():
		e.startStopwatch(e.config.OrphanTimeout)
	}
}

func (e *ending) startStopwatch(limit time.Duration) {
	e.stopwatch, e.stopwatchLimit, e.timeout = e.clock.StartStopwatch(), limit, time.After(runclock.PollInterval)
}

func (e *ending) handleFreezeReport(isFrozen bool) {
	e.isFrozen = isFrozen
	e.background.recordFreeze()
}

// handleTimeout reports whether the remaining processes must be killed.
func (e *ending) handleTimeout() bool {
	if e.stopwatch != nil && e.stopwatch.GetElapsed() < e.stopwatchLimit {
		e.timeout = time.After(runclock.PollInterval)
		return false
	}
	if e.ticker.isStarted() {
		if e.isFrozen || e.timerQuery == timerQuerySent || e.ticker.isMainFrozen() || e.isClockStopped() {
			e.background.recordFreeze()
			return false
		}
		e.background.recordSamples(runningTickInterval, sampleBackgroundProcesses(e.config.MainPID))
		if e.verdict = e.decideWithTimers(); e.verdict == verdictUndecided {
			return false
		}
	}
	if e.status.Signal != unix.SIGKILL && e.hasTerminatingProcess() {
		e.startTimeout()
		return false
	}
	return true
}

// isClockStopped is called at each tick. In an outage, a process that waits for another rank would look like a daemon.
func (e *ending) isClockStopped() bool {
	if reading, _ := e.clock(); reading.Unpaused != e.clockReading.Unpaused {
		e.clockReading, e.idleTickCount = reading, 0
	}
	e.idleTickCount++
	return e.idleTickCount > maxIdleTickCount
}

func (e *ending) hasOrphanTimeout() bool { return e.isMainReaped && e.config.OrphanTimeout > 0 }

// hasTerminatingProcess reports whether a background process is within its terminationGracePeriod.
func (e *ending) hasTerminatingProcess() bool {
	return slices.ContainsFunc(listBackgroundPIDs(e.config.MainPID), func(pid int) bool {
		group, err := unix.Getpgid(pid)
		return err == nil && e.terminations[group] != nil && e.terminations[group].GetElapsed() < terminationGracePeriod
	})
}

// buildReply returns the last message of the init.
func (e *ending) buildReply() reply {
	leftovers := Leftovers{Failure: readFailure(), LostMount: e.view.repairAndFindLostMount(!e.hasSucceeded() && e.config.IsRestorable)}
	if e.hasSucceeded() {
		leftovers.Processes = listBackgroundProcesses(e.config.MainPID)
	}
	if !e.isRestoring {
		if err := leftovers.collectFiles(e.view); err != nil && leftovers.Failure == "" && e.status.Signal != unix.SIGKILL {
			leftovers.Failure = fmt.Sprintf("left files in its home directory that could not be saved: %v", err)
		}
	}
	if !e.hasSucceeded() {
		leftovers.Files = Sample{}
	}
	switch {
	case leftovers.Processes.Count == 0 || e.verdict == verdictDaemon:
	case e.hasOrphanTimeout():
		leftovers.Failure = fmt.Sprintf("exited %v before its background processes, which cannot be checkpointed without it: %v; wait for them in the program",
			e.config.OrphanTimeout, leftovers.Processes)
	case e.verdict == verdictUnfinished:
		leftovers.Failure = fmt.Sprintf("left background processes that slept or polled for %v and were killed: %v; wait for them in the program, or kill them",
			maxSleepDuration, leftovers.Processes)
	}
	return reply{Exit: e.status, Leftovers: leftovers}
}

// isPlaceholder must not call stat, which during a restore waits for a listener that is not served yet.
func isPlaceholder(pid int) bool {
	// The name is checked first, because reading the arguments can wait for the process's memory.
	if name, _ := procfs.ReadFile(pid, "comm"); name != "true\n" {
		return false
	}
	arguments, _ := procfs.ReadFile(pid, "cmdline")
	return strings.TrimSuffix(arguments, "\x00") == placeholderName
}
