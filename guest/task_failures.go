package guest

import (
	"encoding/binary"
	"io"
	"os"
)

// taskFailureOffset is that of a counter at the end of a timing page, which the guest library does not use.
const taskFailureOffset = pageBytes - 8

// noKilledTaskFlag is the top bit of that counter.
const noKilledTaskFlag = 1 << 63

// RecordTaskFailure raises the counter of the timing page at path. It is for a slot's server, and is not safe for concurrent use.
func RecordTaskFailure(path string) {
	updateTaskFailureCount(path, func(count uint64) uint64 { return count + 1 })
}

// RecordNoKilledTask notes, when a slot's server exits, that nothing else has sent SIGKILL to any of its tasks.
func RecordNoKilledTask(path string) {
	updateTaskFailureCount(path, func(count uint64) uint64 { return count | noKilledTaskFlag })
}

// HasNoKilledTask reports whether RecordNoKilledTask was called for this page.
func (p *TimingPage) HasNoKilledTask() bool {
	return readTaskFailureCount(p.file)&noKilledTaskFlag != 0
}

func updateTaskFailureCount(path string, update func(uint64) uint64) {
	if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		_, _ = file.WriteAt(binary.NativeEndian.AppendUint64(nil, update(readTaskFailureCount(file))), taskFailureOffset) // Only the job itself can make the page unwritable.
		_ = file.Close()
	}
}

// CountTaskFailures returns the number of calls of RecordTaskFailure for this page.
func (p *TimingPage) CountTaskFailures() uint64 {
	return readTaskFailureCount(p.file) &^ noKilledTaskFlag
}

// ListMPIProcessIDs returns the guest PIDs of the processes that have called MPI_Init and not MPI_Finalize.
func (p *TimingPage) ListMPIProcessIDs() (pids []int32) {
	reading := p.readPage()
	for _, task := range reading.listTasks() {
		pids = append(pids, int32(task.GuestPID))
	}
	return pids
}

func readTaskFailureCount(page io.ReaderAt) uint64 {
	var counter [8]byte
	_, _ = page.ReadAt(counter[:], taskFailureOffset) // A truncated page counts as zero.
	return binary.NativeEndian.Uint64(counter[:])
}
