package guest

import (
	"encoding/binary"
	"io"
	"os"
)

// taskFailureOffset is that of a counter at the end of a timing page, which the guest library does not use.
const taskFailureOffset = pageBytes - 8

// RecordTaskFailure raises the counter of the timing page at path. It is for a slot's server, and is not safe for concurrent use.
func RecordTaskFailure(path string) {
	if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		_, _ = file.WriteAt(binary.NativeEndian.AppendUint64(nil, readTaskFailureCount(file)+1), taskFailureOffset) // Only the job itself can make the page unwritable.
		_ = file.Close()
	}
}

// CountTaskFailures returns the number of calls of RecordTaskFailure for this page.
func (p *TimingPage) CountTaskFailures() uint64 { return readTaskFailureCount(p.file) }

// GetMPIProcessID returns the guest PID of the process that has called MPI_Init and not MPI_Finalize, or 0.
func (p *TimingPage) GetMPIProcessID() int32 { return int32(p.readPage().page.GuestPID) }

func readTaskFailureCount(page io.ReaderAt) uint64 {
	var counter [8]byte
	_, _ = page.ReadAt(counter[:], taskFailureOffset) // A truncated page counts as zero.
	return binary.NativeEndian.Uint64(counter[:])
}
