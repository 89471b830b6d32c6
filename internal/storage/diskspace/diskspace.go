// Package diskspace keeps one job's input, log or files from filling the disk that all jobs of a host share.
package diskspace

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
)

const (
	// checkInterval is the number of written bytes for each statfs.
	checkInterval = 1 << 20
	// The reserve is one part in reserveDivisor of the disk, and at most maxReserveBytes.
	reserveDivisor  = 10
	maxReserveBytes = 4 << 30
	// A writer may use the reserve until it has added one part in allowanceDivisor of it.
	allowanceDivisor = 8
	// The store leaves one such allowance, and at most maxHeadroomBytes.
	maxHeadroomBytes = 256 << 20
	// maxSaveWait is below the timeout of a pause, which a delayed write prolongs.
	maxSaveWait      = 4 * time.Minute
	savePollInterval = 100 * time.Millisecond
)

// ErrReserved is the ENOSPC of a guard, as opposed to that of a full disk.
var ErrReserved = fmt.Errorf("%w", unix.ENOSPC)

// Class says how much space a writer must leave free.
type Class struct {
	// reserveCount multiplies the reserve, and copyCount the writer's bytes that are not in the store yet.
	reserveCount, copyCount uint64
}

var (
	// MPI leaves the reserve, and room for the next checkpoint of its data.
	MPI = Class{reserveCount: 1, copyCount: 1}
	// Batch leaves so much more that batch jobs reach their limit long before any MPI job does.
	Batch = Class{reserveCount: 2, copyCount: 4}
	// Input is written straight to the store. It too reaches its limit before MPI jobs do.
	Input = Class{reserveCount: 2}
)

// AdmitFunc is called before a write of byteCount bytes, and returns an error to refuse it.
// getUnsavedBytes returns the size of the writer's data that is on the disk but not in the store.
type AdmitFunc = func(byteCount int, getUnsavedBytes func() uint64) error

// NewGuard returns the AdmitFunc of one writer, which is safe for concurrent use. Its error wraps
// ErrReserved. directory is on the disk that the writer uses.
func NewGuard(directory string, class Class) AdmitFunc {
	return NewWaitingGuard(context.Background(), directory, class, nil, nil)
}

// NewWaitingGuard is NewGuard, but delays a write for up to maxSaveWait if only saves in progress have taken its space.
// reclaimSpace, which may be nil, frees what it can and returns the bytes that their commits will free.
// A delayed write goes ahead once isAwaited returns true.
func NewWaitingGuard(ctx context.Context, directory string, class Class, reclaimSpace func() (pendingBytes uint64), isAwaited func() bool) AdmitFunc {
	var writtenBytes atomic.Uint64
	var growth growthMeter
	return func(byteCount int, getUnsavedBytes func() uint64) error {
		total := writtenBytes.Add(uint64(byteCount))
		if total%checkInterval >= uint64(byteCount) {
			return nil
		}
		checkUsage := func(pendingBytes uint64) (mayFit bool, err error) {
			var status unix.Statfs_t
			if unix.Statfs(directory, &status) != nil {
				return true, nil //nolint:nilerr // The write reports its own error.
			}
			diskBytes, freeBytes, unsavedBytes := status.Blocks*uint64(status.Bsize), status.Bavail*uint64(status.Bsize), getUnsavedBytes()
			if class == Input {
				return false, class.checkUsage(diskBytes, freeBytes, total, unsavedBytes)
			}
			return class.hasSpace(diskBytes, freeBytes+pendingBytes, unsavedBytes), growth.checkUsage(class, diskBytes, freeBytes, unsavedBytes)
		}
		if _, err := checkUsage(0); err == nil || reclaimSpace == nil {
			return err
		}
		for deadline := time.Now().Add(maxSaveWait); ; {
			switch mayFit, err := checkUsage(reclaimSpace()); {
			case err == nil || mayFit && isAwaited():
				return nil
			case !mayFit || time.Now().After(deadline) || retry.Sleep(ctx, savePollInterval) != nil:
				return err
			}
		}
	}
}

// growthMeter counts against a writer's allowance only what its data has grown by since the disk last had the space
// that it must leave. A save takes that space until its commit, and overwritten data takes none.
type growthMeter struct {
	mu                        sync.Mutex
	unsavedBytes, growthBytes uint64
}

func (m *growthMeter) checkUsage(class Class, diskBytes, freeBytes, unsavedBytes uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.growthBytes += unsavedBytes - min(unsavedBytes, m.unsavedBytes)
	if m.unsavedBytes = unsavedBytes; class.hasSpace(diskBytes, freeBytes, unsavedBytes) {
		m.growthBytes = 0
	}
	return class.checkUsage(diskBytes, freeBytes, m.growthBytes, unsavedBytes)
}

func (c Class) hasSpace(diskBytes, freeBytes, unsavedBytes uint64) bool {
	return freeBytes >= c.reserveCount*computeReserve(diskBytes)+c.copyCount*unsavedBytes
}

func (c Class) checkUsage(diskBytes, freeBytes, writtenBytes, unsavedBytes uint64) error {
	if writtenBytes <= computeReserve(diskBytes)/allowanceDivisor || c.hasSpace(diskBytes, freeBytes, unsavedBytes) {
		return nil
	}
	if c == Input {
		return fmt.Errorf("%w: after %s of the input, the %s that are free are needed for other jobs", ErrReserved, humanize.IBytes(writtenBytes), humanize.IBytes(freeBytes))
	}
	return fmt.Errorf("%w: the job has %s of unsaved output, and the %s that are free are needed to save it and for other jobs",
		ErrReserved, humanize.IBytes(unsavedBytes), humanize.IBytes(freeBytes))
}

func computeReserve(diskBytes uint64) uint64 { return min(diskBytes/reserveDivisor, maxReserveBytes) }

// ExceedsAllowance reports whether a writer of byteCount bytes must leave the reserve of the disk of directory.
func ExceedsAllowance(directory string, byteCount uint64) bool {
	var status unix.Statfs_t
	return unix.Statfs(directory, &status) == nil && byteCount > computeReserve(status.Blocks*uint64(status.Bsize))/allowanceDivisor
}

// NewInputGuard is NewGuard for the class Input, which has no unsaved bytes.
func NewInputGuard(directory string) func(byteCount int) error {
	admit := NewGuard(directory, Input)
	return func(byteCount int) error { return admit(byteCount, func() uint64 { return 0 }) }
}

// CheckInput returns the error that the guard of NewInputGuard would return after byteCount bytes.
func CheckInput(directory string, byteCount uint64) error {
	var status unix.Statfs_t
	if unix.Statfs(directory, &status) != nil {
		return nil //nolint:nilerr // The write reports its own error.
	}
	freeBytes := status.Bavail * uint64(status.Bsize)
	return Input.checkUsage(status.Blocks*uint64(status.Bsize), freeBytes-min(freeBytes, byteCount), byteCount, 0)
}

// GetHeadroom returns the space that the store leaves on the disk of directory, or 0 if that is unknown. A save that finds
// no space is only repeated, whereas a job restarts if its files or its log find none.
func GetHeadroom(directory string) uint64 {
	return min(GetReserve(directory)/allowanceDivisor, maxHeadroomBytes)
}

// GetReserve returns the space that writers beyond their allowance leave on the disk of directory, or 0 if that is unknown.
func GetReserve(directory string) uint64 {
	var status unix.Statfs_t
	if unix.Statfs(directory, &status) != nil {
		return 0
	}
	return computeReserve(status.Blocks * uint64(status.Bsize))
}
