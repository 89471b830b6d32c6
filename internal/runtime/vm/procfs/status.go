package procfs

import (
	"errors"
	"strings"
	"time"
)

// Status holds fields of /proc/<tid>/status. The Guest IDs are those of the innermost PID namespace
// of the thread.
type Status struct {
	IsZombie           bool
	PID                int
	TracerTID          int
	ThreadCount        int
	GuestPID           int
	GuestTID           int
	GuestGroupID       int
	GuestSessionID     int
	Umask              uint32
	SeccompFilterCount int
	HasShadowStack     bool
	// PendingSignals includes those of the process.
	PendingSignals, IgnoredSignals, CaughtSignals, BlockedSignals uint64
}

// ReadStatus returns the status of a thread.
func ReadStatus(tid int) (Status, error) { return readAndParse(tid, "status", parseStatus) }

func parseStatus(text string) (Status, error) {
	var status Status
	var parser numberParser
	parseLastWord := func(value string) int {
		return int(parser.parseSigned(value[strings.LastIndexByte(value, '\t')+1:]))
	}
	for line := range strings.Lines(text) {
		switch key, value := cutField(line); key {
		case "State":
			status.IsZombie = strings.HasPrefix(value, "Z") || strings.HasPrefix(value, "X")
		case "Tgid":
			status.PID = parseLastWord(value)
		case "TracerPid":
			status.TracerTID = parseLastWord(value)
		case "Threads":
			status.ThreadCount = parseLastWord(value)
		case "NStgid":
			status.GuestPID = parseLastWord(value)
		case "NSpid":
			status.GuestTID = parseLastWord(value)
		case "NSpgid":
			status.GuestGroupID = parseLastWord(value)
		case "NSsid":
			status.GuestSessionID = parseLastWord(value)
		case "Umask":
			status.Umask = uint32(parser.parseUnsigned(value, 8))
		case "Seccomp_filters":
			status.SeccompFilterCount = parseLastWord(value)
		case "SigPnd", "ShdPnd":
			status.PendingSignals |= parser.parseUnsigned(value, 16)
		case "SigIgn":
			status.IgnoredSignals = parser.parseUnsigned(value, 16)
		case "SigCgt":
			status.CaughtSignals = parser.parseUnsigned(value, 16)
		case "SigBlk":
			status.BlockedSignals = parser.parseUnsigned(value, 16)
		case "x86_Thread_features":
			status.HasShadowStack = strings.Contains(value, "shstk")
		}
	}
	return status, parser.err
}

// Values of sigev_notify.
const (
	notifySignal   = 0
	notifyNone     = 1
	notifyThread   = 2
	notifyThreadID = 4
)

// Timer is a POSIX timer.
type Timer struct {
	ID          int
	ClockID     int
	Signal      int
	SignalValue uint64
	Notify      int // sigev_notify
	TID         int // the thread that receives the signal, or 0 if the process does
}

// ReadTimers returns the POSIX timers of a process.
func ReadTimers(pid int) ([]Timer, error) { return readAndParse(pid, "timers", parseTimers) }

func parseTimers(text string) ([]Timer, error) {
	var timers []Timer
	var parser numberParser
	for line := range strings.Lines(text) {
		key, value := cutField(line)
		if key == "ID" {
			timers = append(timers, Timer{ID: int(parser.parseSigned(value))})
		}
		if len(timers) == 0 {
			return nil, errors.New("the first line has no timer ID")
		}
		timer := &timers[len(timers)-1]
		switch first, second, _ := strings.Cut(value, "/"); key {
		case "signal":
			timer.Signal, timer.SignalValue = int(parser.parseSigned(first)), parser.parseUnsigned(second, 16)
		case "notify":
			timer.Notify = map[string]int{"signal": notifySignal, "none": notifyNone, "thread": notifyThread}[first]
			if tid, found := strings.CutPrefix(second, "tid."); found {
				timer.Notify, timer.TID = timer.Notify|notifyThreadID, int(parser.parseSigned(tid))
			}
		case "ClockID":
			timer.ClockID = int(parser.parseSigned(value))
		}
	}
	return timers, parser.err
}

// IsThreadDirected reports whether the timer signals one thread. Its TID is 0 if that thread has exited.
func (t Timer) IsThreadDirected() bool { return t.Notify&notifyThreadID != 0 }

// ClockOffsets are the offsets of a time namespace from the host's clocks.
type ClockOffsets struct{ Monotonic, Boottime time.Duration }

// ReadClockOffsets returns the offsets of the time namespace in which a process creates children.
func ReadClockOffsets(pid int) (ClockOffsets, error) {
	return readAndParse(pid, "timens_offsets", parseClockOffsets)
}

func parseClockOffsets(text string) (ClockOffsets, error) {
	var parser numberParser
	words := parser.splitWords(text, 6) // "monotonic SECONDS NANOSECONDS boottime SECONDS NANOSECONDS"
	parseOffset := func(seconds, nanoseconds string) time.Duration {
		return time.Duration(parser.parseSigned(seconds))*time.Second + time.Duration(parser.parseSigned(nanoseconds))
	}
	offsets := ClockOffsets{Monotonic: parseOffset(words[1], words[2]), Boottime: parseOffset(words[4], words[5])}
	return offsets, parser.err
}
