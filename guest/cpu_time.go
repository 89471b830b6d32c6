package guest

import (
	"encoding/binary"
	"fmt"
	"time"
)

// The table struct timing_page.earlier_times of src/library.h.
const (
	earlierTimesOffset  = pageBytes / 2
	maxEarlierTimeCount = 85
	threadTimeKind      = 1
	childrenTimeKind    = 2
)

// CPUTime is the CPU time that a process or thread of a VM used before its last restore.
type CPUTime struct {
	// ID is the guest's PID or TID.
	ID       int32
	IsThread bool
	// IsChildren marks the time of the children that the process had waited for.
	IsChildren bool
	// ParentID, if not 0, marks time that counts for the children of that process once ID is gone.
	ParentID     int32
	User, System time.Duration
}

// SetEarlierCPUTimes makes the library add times to the guest's CPU-time clocks. Call it before a
// restored guest resumes. The page has room for the first maxEarlierTimeCount entries.
func (p *TimingPage) SetEarlierCPUTimes(times []CPUTime) error {
	var table []byte
	for _, entry := range times[:min(len(times), maxEarlierTimeCount)] {
		kind := uint64(entry.ParentID)
		if entry.IsThread {
			kind = threadTimeKind
		} else if entry.IsChildren {
			kind = childrenTimeKind
		}
		key := uint64(uint32(entry.ID)) | kind<<32
		for _, word := range []uint64{key, uint64(entry.User.Microseconds()), uint64(entry.System.Microseconds())} {
			table = binary.LittleEndian.AppendUint64(table, word)
		}
	}
	if _, err := p.file.WriteAt(table, earlierTimesOffset); err != nil {
		return fmt.Errorf("write the CPU times to the timing page: %w", err)
	}
	return nil
}
