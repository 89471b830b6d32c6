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
func CollapseHugePages(ctx context.Context, pid int, isFreed func(chunk sparse.Extent) bool) error {
	if !probeScanFeatures().hasScan || !canUseHugePages() {
		return nil
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("open PID %d: %w", pid, err)
	}
	defer unix.Close(process)
	space, err := openAddressSpace(pid, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer space.close()
	chunks, err := space.listSmallPageChunks()
	if err != nil {
		return err
	}
	failureCount := 0
	for _, chunk := range chunks {
		if isFreed(chunk) || !space.isExclusive(pageSet{chunk}) {
			continue // A collapse would duplicate the pages that the process shares after a fork.
		}
		startTime := time.Now()
		switch err := collapseChunk(process, chunk); {
		case err == nil:
			failureCount = 0
		case errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EAGAIN):
			// The chunk spans two mappings, has MADV_NOHUGEPAGE or is pinned.
		default:
			if failureCount++; failureCount == maxCollapseFailureCount {
				return fmt.Errorf("collapse address %#x of PID %d: %w", chunk.Offset, pid, err)
			}
		}
		select {
		case <-time.After(time.Since(startTime)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// listSmallPageChunks returns the chunks that are full of small, anonymous, unprotected pages.
func (s *addressSpace) listSmallPageChunks() (chunks []sparse.Extent, err error) {
	const addressSpaceEnd = 1<<47 - pageSize
	var pages pageSet
	query := scanQuery{required: pageIsPresent | pageIsWritten, excluded: pageIsHuge | pageIsFile | pageIsZero}
	err = s.scan(sparse.Extent{Length: addressSpaceEnd}, query, func(extent sparse.Extent, _ uint64) { pages.add(extent) })
	for piece := range pages.split(chunkSize) {
		if piece.Length == chunkSize {
			chunks = append(chunks, piece)
		}
	}
	return chunks, err
}

func collapseChunk(pidfd int, chunk sparse.Extent) error {
	vector := unix.RemoteIovec{Base: uintptr(chunk.Offset), Len: int(chunk.Length)}
	_, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&vector)), 1, unix.MADV_COLLAPSE, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
