package memory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	hugePageModePath = "/sys/kernel/mm/transparent_hugepage/enabled"
	// maxCollapseFailureCount failures in a row mean that the host has no free huge page.
	maxCollapseFailureCount = 8
)

var (
	allAddresses = pageSet{{Length: 1<<47 - pageSize}}
	// writtenPages selects the registered pages that are not protected.
	writtenPages = scanQuery{required: pageIsRegistered | pageIsWritten}
)

// canUseHugePages reports whether the host's administrator allows transparent huge pages.
func canUseHugePages() bool {
	mode, err := os.ReadFile(hugePageModePath)
	return err == nil && !strings.Contains(string(mode), "[never]")
}

// CollapseHugePages turns each chunk of a running process into a huge page if that takes no more
// memory and loses no write protection. process_vm_readv pins small pages one by one, so a capture
// copies huge pages three times as fast (journal/memory-capture.md).
//
// It needs CAP_SYS_NICE and Linux 6.7. It works half of the time, because the process cannot change
// its mappings during a collapse. It skips the chunks for which isFreed is true, because a collapse turns
// pages that MADV_FREE has released into ordinary ones.
//
// The process may discard pages of a chunk just before its collapse, which then allocates them again unless their mapping is
// registered with a userfaultfd. So it first registers those of mappings that are missing. It may return ErrCopyInProgress.
func (t *Tracker) CollapseHugePages(ctx context.Context, mappings []Mapping, isFreed func(chunk sparse.Extent) bool, freeze FreezeFunc) error {
	if !t.features.hasScan || !canUseHugePages() {
		return nil
	}
	if err := t.registerForCollapse(ctx, mappings, freeze); err != nil {
		return err
	}
	return collapseChunks(ctx, t.pid, allAddresses, writtenPages, isFreed, (*collapser).collapse)
}

func (t *Tracker) registerForCollapse(ctx context.Context, mappings []Mapping, freeze FreezeFunc) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isCopyInProgressLocked() {
		return ErrCopyInProgress
	}
	if t.userfaultfd == nil {
		return nil
	}
	space, err := openAddressSpace(t.pid, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer space.close()
	pages, err := space.scanMappings(mappings, t.features)
	if err != nil {
		return err
	}
	return t.registerLiveMappingsLocked(ctx, space, mappings, pages, freeze)
}

// collapser has the files of the process whose chunks it collapses.
type collapser struct {
	space *addressSpace
	pidfd int
	// failureCount counts the failures in a row.
	failureCount int
}

// collapseChunks calls visit for each unshared chunk in ranges that is full of small anonymous pages which match query.
func collapseChunks(ctx context.Context, pid int, ranges pageSet, query scanQuery, isFreed func(sparse.Extent) bool, visit func(*collapser, sparse.Extent) error) (err error) {
	if !probeScanFeatures().hasScan || !canUseHugePages() {
		return nil
	}
	c := &collapser{}
	if c.pidfd, err = unix.PidfdOpen(pid, 0); err != nil {
		return fmt.Errorf("open PID %d: %w", pid, err)
	}
	defer unix.Close(c.pidfd)
	if c.space, err = openAddressSpace(pid, os.O_RDONLY); err != nil {
		return err
	}
	defer c.space.close()
	c.space.access.mayShare = true
	query.required, query.excluded = query.required|pageIsPresent, query.excluded|pageIsHuge|pageIsFile|pageIsZero
	var pages pageSet
	for _, extent := range ranges {
		if err := c.space.scan(extent, query, func(extent sparse.Extent, _ uint64) { pages.add(extent) }); err != nil {
			return err
		}
	}
	for chunk := range pages.split(chunkSize) {
		if chunk.Length < chunkSize || !c.space.isExclusive(pageSet{chunk}) {
			continue // A collapse would duplicate the pages that the process shares after a fork.
		}
		// The process may have replaced the mapping since. An error leaves no page.
		if current, _ := c.space.listPages(chunk, query); current.countBytes() < chunkSize || isFreed(chunk) {
			continue
		}
		startTime := time.Now()
		// A process that has freed this chunk meanwhile would do so with others, each of which then stays allocated.
		if err := visit(c, chunk); err != nil || isFreed(chunk) {
			return err
		}
		select {
		case <-time.After(time.Since(startTime)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// collapse returns an error only once the host seems to have no free huge page.
func (c *collapser) collapse(chunk sparse.Extent) error {
	switch err := collapseChunk(c.pidfd, chunk); {
	case err == nil:
		c.failureCount = 0
	case errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EAGAIN):
		// The chunk spans two mappings, has MADV_NOHUGEPAGE or is pinned.
	default:
		if c.failureCount++; c.failureCount == maxCollapseFailureCount {
			return fmt.Errorf("collapse address %#x of PID %d: %w", chunk.Offset, c.space.pid, err)
		}
	}
	return nil
}

func collapseChunk(pidfd int, chunk sparse.Extent) error {
	vector := unix.RemoteIovec{Base: uintptr(chunk.Offset), Len: int(chunk.Length)}
	_, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&vector)), 1, unix.MADV_COLLAPSE, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
