package sandbox

import (
	"strconv"
	"strings"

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
			// sleep(1) does nothing after its timeout, and no process of the program waits for this one.
			if parent, _ := strconv.Atoi(status["PPid"]); status["Name"] != "sleep" || parent != mainPID && parent != 1 {
				sample.activity = max(sample.activity, readActivity(tid, status["State"]))
			}
		}
		samples = append(samples, sample)
	}
	return samples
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
	if !strings.HasPrefix(state, "S") {
		return activityBlocked
	}
	// A request to the job directory is I/O, although its wait is interruptible.
	if function, _ := procfs.ReadFile(tid, "wchan"); function == "request_wait_answer" {
		return activityBusy
	}
	if call, isWaiting := procfs.ReadWaitingCall(tid); isWaiting && call.HasTimeout() {
		return activitySleeping
	}
	return activityBlocked
}
