package guest

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

const (
	threadListLifetime = 2 * time.Second
	// maxSampledThreads bounds the descriptors and the time that one rank can cost the agent.
	maxSampledThreads = 128
)

// findGuestProcess returns the host PID of the process, at or below mainPID, whose PID in its own
// namespace is guestPID. It returns mainPID if there is none.
func findGuestProcess(mainPID int, guestPID uint64) int {
	for _, pid := range proctree.ListTree(mainPID) {
		if uint64(proctree.ReadInnermostPID(pid)) == guestPID {
			return pid
		}
	}
	return mainPID
}

// schedulerTime is the first two fields of /proc/PID/task/TID/schedstat, in nanoseconds.
type schedulerTime struct{ cpu, delay int64 }

type threadReader struct {
	file     *os.File
	previous schedulerTime
}

// processReader reads a process's scheduler and I/O counters. It keeps the files open, because a
// path lookup in /proc costs more than the read.
type processReader struct {
	pid       int
	threads   map[int]*threadReader
	listTime  time.Time
	ioFile    *os.File // nil if the kernel has no I/O accounting
	fileBytes int64
}

// processUsage is what one or more processes did between two samples.
type processUsage struct {
	// thread is the result of selectDelayedThread, and cpu the time of all sampled threads.
	thread         schedulerTime
	cpu, fileBytes int64
}

func openProcessReader(pid int, now time.Time) *processReader {
	reader := &processReader{pid: pid, listTime: now, threads: map[int]*threadReader{}}
	reader.ioFile, _ = os.Open(fmt.Sprintf("/proc/%d/io", pid))
	reader.fileBytes = reader.readFileBytes()
	reader.openNewThreads()
	return reader
}

func (r *processReader) close() {
	for _, thread := range r.threads {
		_ = thread.file.Close()
	}
	_ = r.ioFile.Close()
}

func (r *processReader) isRunning() bool { return len(r.threads) > 0 }

// readUsage returns what the process has used since the previous call.
func (r *processReader) readUsage(now time.Time) (usage processUsage) {
	var differences []schedulerTime
	for id, thread := range r.threads {
		current, ok := readSchedulerTime(thread.file)
		if !ok {
			_ = thread.file.Close()
			delete(r.threads, id)
			continue
		}
		differences = append(differences, schedulerTime{current.cpu - thread.previous.cpu, current.delay - thread.previous.delay})
		usage.cpu += current.cpu - thread.previous.cpu
		thread.previous = current
	}
	usage.thread, usage.fileBytes = selectDelayedThread(differences), max(0, r.readFileBytes()-r.fileBytes)
	r.fileBytes += usage.fileBytes
	if now.Sub(r.listTime) >= threadListLifetime {
		r.listTime = now
		r.openNewThreads()
	}
	return usage
}

// selectDelayedThread returns the most delayed of the threads that were runnable for at least half
// as long as the busiest. One late OpenMP thread delays its whole team; a helper thread does not.
func selectDelayedThread(threads []schedulerTime) schedulerTime {
	var busiest int64
	for _, thread := range threads {
		busiest = max(busiest, thread.cpu+thread.delay)
	}
	var selected schedulerTime
	for _, thread := range threads {
		if 2*(thread.cpu+thread.delay) >= busiest && thread.delay >= selected.delay {
			selected = thread
		}
	}
	return selected
}

func (r *processReader) openNewThreads() {
	for _, id := range proctree.ListThreads(r.pid) {
		if r.threads[id] != nil || len(r.threads) >= maxSampledThreads {
			continue
		}
		file, err := os.Open(fmt.Sprintf("/proc/%d/task/%d/schedstat", r.pid, id))
		if err != nil {
			continue // The thread has exited.
		}
		start, _ := readSchedulerTime(file) // After a failure, readUsage drops the thread.
		r.threads[id] = &threadReader{file: file, previous: start}
	}
}

// readFileBytes returns the sum of rchar and wchar.
func (r *processReader) readFileBytes() int64 {
	readBytes, writtenBytes, _ := readTwoNumbers(r.ioFile)
	return readBytes + writtenBytes
}

func readSchedulerTime(file *os.File) (result schedulerTime, ok bool) {
	result.cpu, result.delay, ok = readTwoNumbers(file)
	return result, ok
}

// readTwoNumbers returns the first two numbers in a /proc file. It makes one system call, whereas
// os.File.ReadAt would have the kernel generate the file again to find its end.
func readTwoNumbers(file *os.File) (first, second int64, ok bool) {
	var buffer [64]byte
	size, err := unix.Pread(int(file.Fd()), buffer[:], 0)
	if err != nil {
		return 0, 0, false
	}
	var storage [2]int64
	numbers := storage[:0]
	for field := range bytes.FieldsSeq(buffer[:size]) {
		if field[0] < '0' || field[0] > '9' {
			continue
		}
		number, _ := strconv.ParseInt(string(field), 10, 64) // The kernel prints decimal digits.
		if numbers = append(numbers, number); len(numbers) == len(storage) {
			return numbers[0], numbers[1], true
		}
	}
	return 0, 0, false
}
