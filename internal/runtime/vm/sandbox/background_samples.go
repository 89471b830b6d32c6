package sandbox

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// sampleBackgroundProcesses omits the processes that exit meanwhile.
func sampleBackgroundProcesses(mainPID int) (samples []processSample) {
	for _, pid := range listBackgroundPIDs(mainPID) {
		threads, err := procfs.ListThreads(pid)
		if err != nil {
			continue
		}
		sample := processSample{pid: pid}
		for _, tid := range threads {
			status := readStatusFields(tid)
			switchCount, _ := strconv.ParseUint(status["voluntary_ctxt_switches"], 10, 64)
			sample.switchCount += switchCount
			if !isLoneSleep(status, mainPID) {
				sample.activity = max(sample.activity, readActivity(tid, status["State"]))
			}
		}
		samples = append(samples, sample)
	}
	return samples
}

// isLoneSleep recognizes a sleep(1), which does nothing after its timeout, for which no process of the program waits.
func isLoneSleep(status map[string]string, mainPID int) bool {
	parent, _ := strconv.Atoi(status["PPid"])
	return status["Name"] == "sleep" && (parent == mainPID || parent == 1)
}

func readStatusFields(tid int) map[string]string {
	text, _ := procfs.ReadFile(tid, "status")
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = strings.TrimSpace(value)
	}
	return fields
}

func readActivity(tid int, state string) activity {
	if strings.HasPrefix(state, "R") || strings.HasPrefix(state, "D") {
		return activityBusy
	}
	if strings.HasPrefix(state, "t") {
		return activityTraced
	}
	if !strings.HasPrefix(state, "S") {
		return activityBlocked
	}
	// A request to the job directory or to the agent is work, although its wait is interruptible.
	function, _ := procfs.ReadFile(tid, "wchan")
	call, isWaiting := procfs.ReadWaitingCall(tid)
	if function == "request_wait_answer" || strings.Contains(function, "seccomp") && !isWaitingForPeer(call) {
		return activityBusy
	}
	if isWaiting && call.HasTimeout() || mayHaveTimer(tid, call) {
		return activitySleeping
	}
	return activityBlocked
}

// mayHaveTimer reports whether a timer may end the wait of thread tid in call. /proc shows neither whether a POSIX
// timer is armed nor that alarm has been called. A process that expects SIGALRM counts as having a timer, and the
// caller is asked about the others (timer_query.go).
func mayHaveTimer(tid int, call procfs.WaitingCall) bool {
	status, _ := procfs.ReadStatus(tid) // A thread that has exited has no signals, timers or descriptors.
	timers, _ := procfs.ReadTimers(tid)
	expectedSignals := status.CaughtSignals | call.ReadAwaitedSignals(tid)
	descriptors := call.ListPolledDescriptors(tid)
	if call.Number == unix.SYS_READ || call.Number == unix.SYS_READV {
		descriptors = []int{int(call.Arguments[0])}
	}
	for isVisited := map[int]bool{}; len(descriptors) > 0; descriptors = descriptors[1:] {
		if isVisited[descriptors[0]] {
			continue
		}
		isVisited[descriptors[0]] = true
		info, _ := procfs.ReadDescriptorInfo(tid, descriptors[0])
		if expectedSignals |= info.SignalMask; info.IsTimerArmed {
			return true
		}
		for _, entry := range info.EpollEntries {
			descriptors = append(descriptors, entry.Descriptor)
		}
	}
	return len(timers) > 0 || expectedSignals&(1<<(unix.SIGALRM-1)) != 0
}

// isWaitingForPeer reports whether the agent may hold call for an unlimited time.
func isWaitingForPeer(call procfs.WaitingCall) bool {
	return call.Number == unix.SYS_ACCEPT || call.Number == unix.SYS_ACCEPT4 || call.Number == unix.SYS_CONNECT || call.Number == unix.SYS_RECVMSG
}
