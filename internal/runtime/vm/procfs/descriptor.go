package procfs

import (
	"fmt"
	"strconv"
	"strings"
)

// DescriptorInfo holds the fields of /proc/<pid>/fdinfo/<number>.
type DescriptorInfo struct {
	Offset int64
	Flags  uint32
	Inode  uint64
	Locks  []Lock

	EpollEntries   []EpollEntry
	EventCount     uint64 // eventfd
	IsSemaphore    bool   // eventfd
	ShowsSemaphore bool   // eventfd; false before Linux 6.5
	SignalMask     uint64 // signalfd
	ClockID        int    // timerfd
	TimerFlags     uint64 // timerfd
	Ticks          uint64 // timerfd
	IsTimerArmed   bool   // timerfd
	// QueuedFileCount is the number of SCM_RIGHTS files in the queue of an AF_UNIX socket.
	QueuedFileCount uint64
}

// EpollEntry is one registration in an epoll set.
type EpollEntry struct {
	Descriptor int
	Events     uint32
	Data       uint64
	Inode      uint64
}

// Lock is a file lock that is held through a descriptor.
type Lock struct {
	Kind        string // POSIX, OFDLCK, FLOCK or LEASE
	IsExclusive bool
	Start       int64
	Length      int64 // 0 extends the lock to the end of the file
}

// ReadDescriptorInfo returns the state of one descriptor of a process.
func ReadDescriptorInfo(pid, number int) (DescriptorInfo, error) {
	return readAndParse(pid, "fdinfo/"+strconv.Itoa(number), parseDescriptorInfo)
}

func parseDescriptorInfo(text string) (DescriptorInfo, error) {
	var info DescriptorInfo
	var parser numberParser
	for line := range strings.Lines(text) {
		switch key, value := cutField(line); key {
		case "pos":
			info.Offset = parser.parseSigned(value)
		case "flags":
			info.Flags = uint32(parser.parseUnsigned(value, 8))
		case "ino":
			info.Inode = parser.parseUnsigned(value, 10)
		case "eventfd-count":
			info.EventCount = parser.parseUnsigned(value, 16)
		case "eventfd-semaphore":
			info.IsSemaphore, info.ShowsSemaphore = value == "1", true
		case "sigmask":
			info.SignalMask = parser.parseUnsigned(value, 16)
		case "clockid":
			info.ClockID = int(parser.parseSigned(value))
		case "settime flags":
			info.TimerFlags = parser.parseUnsigned(value, 8)
		case "it_value":
			info.IsTimerArmed = value != "(0, 0)"
		case "ticks":
			info.Ticks = parser.parseUnsigned(value, 10)
		case "scm_fds":
			info.QueuedFileCount = parser.parseUnsigned(value, 10)
		case "tfd":
			info.EpollEntries = append(info.EpollEntries, parseEpollEntry(&parser, value))
		case "lock":
			info.Locks = append(info.Locks, parseLock(&parser, value))
		}
	}
	return info, parser.err
}

// parseEpollEntry parses "5 events: 19 data: 7 pos:0 ino:61af sdev:7".
func parseEpollEntry(parser *numberParser, value string) EpollEntry {
	words := parser.splitWords(value, 7)
	return EpollEntry{
		Descriptor: int(parser.parseSigned(words[0])),
		Events:     uint32(parser.parseUnsigned(words[2], 16)),
		Data:       parser.parseUnsigned(words[4], 16),
		Inode:      parser.parseUnsigned(strings.TrimPrefix(words[6], "ino:"), 16),
	}
}

// parseLock parses "1: POSIX ADVISORY WRITE 359 00:13:11691 0 EOF".
func parseLock(parser *numberParser, value string) Lock {
	words := parser.splitWords(value, 8)
	lock := Lock{Kind: words[1], IsExclusive: words[3] == "WRITE", Start: parser.parseSigned(words[6])}
	if words[7] != "EOF" {
		lock.Length = parser.parseSigned(words[7]) - lock.Start + 1
	}
	return lock
}

// splitWords returns at least count words.
func (p *numberParser) splitWords(text string, count int) []string {
	words := strings.Fields(text)
	if len(words) >= count {
		return words
	}
	p.err = fmt.Errorf("%q has %d words, expected %d", text, len(words), count)
	return make([]string, count)
}
