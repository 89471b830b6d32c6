package memory

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/sparse"
)

// Constants from linux/userfaultfd.h.
const (
	featureLayoutEvents = 1<<1 | 1<<2 | 1<<3 | 1<<6 // Fork, remap, remove and unmap.
	registerModeMissing = 1
	copyRequest         = 0xc028aa03
	zeroPageRequest     = 0xc020aa04
	eventPageFault      = 0x12
	messageSize         = 32
)

// prefetchWorkerCount is small, so that a demanded batch does not queue behind many others.
const prefetchWorkerCount = 4

// PostCopy supplies the omitted pages of a process that already runs. It fetches the batch of a
// page fault at once, and otherwise continues upwards from the latest fault.
type PostCopy struct {
	file    *os.File
	overlay sparse.Overlay
	region  sparse.Extent
	omitted pageSet
	batches []pageSet

	mu        sync.Mutex
	isClaimed []bool
	cursor    int
}

// NewPostCopy takes ownership of descriptor, a new userfaultfd of the process that also handles faults of
// the kernel. The omitted pages are unpopulated and lie in mappings.
func NewPostCopy(descriptor int, region int, overlay sparse.Overlay, mappings, omitted []sparse.Extent) (*PostCopy, error) {
	// The handshake comes first, because until then the descriptor polls as an error.
	var err error
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), apiRequest, uintptr(unsafe.Pointer(&[3]uint64{apiVersion, featureLayoutEvents}))); errno != 0 {
		err = errno
	}
	file := os.NewFile(uintptr(descriptor), "userfaultfd")
	p := &PostCopy{file: file, overlay: overlay, region: sparse.GetRegion(region), omitted: omitted}
	p.batches = p.omitted.splitIntoBatches(sparse.MaxOverlayBytes)
	p.isClaimed = make([]bool, len(p.batches))
	for _, mapping := range mappings {
		if err == nil && p.omitted.overlaps(mapping) {
			err = p.control(registerRequest, &[5]uint64{mapping.Offset, mapping.Length, registerModeMissing})
		}
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("register memory for post-copy: %w", err)
	}
	return p, nil
}

// control avoids File.Fd, which would make the descriptor blocking.
func (p *PostCopy) control(request uintptr, arguments *[5]uint64) error {
	raw, err := p.file.SyscallConn()
	if err != nil {
		return err
	}
	var errno unix.Errno
	err = raw.Control(func(descriptor uintptr) {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, descriptor, request, uintptr(unsafe.Pointer(arguments)))
	})
	if errno != 0 {
		return errno
	}
	return err
}

// Run returns once every page has arrived. After an error the caller must kill the process before
// Close, which lets missing pages read as zeros.
func (p *PostCopy) Run(ctx context.Context) error {
	faults, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { _ = p.file.SetReadDeadline(time.Now()) })()
	faults.Go(func() error { return p.serveFaults(ctx, faults) })
	faults.Go(func() error {
		defer func() { _ = p.file.SetReadDeadline(time.Now()) }()
		return runInParallel(ctx, prefetchWorkerCount, len(p.batches), func(ctx context.Context, _ int) error {
			return p.fetchBatch(ctx, p.claimNextBatch())
		})
	})
	return faults.Wait()
}

// Close ends the handling of page faults.
func (p *PostCopy) Close() { p.file.Close() }

func (p *PostCopy) serveFaults(ctx context.Context, faults *errgroup.Group) error {
	var message [messageSize]byte
	for {
		if _, err := p.file.Read(message[:]); errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		} else if err != nil {
			return err
		}
		if message[0] != eventPageFault {
			return fmt.Errorf("the process forked or changed a mapping during post-copy (event %#x)", message[0])
		}
		page := sparse.Extent{Offset: binary.NativeEndian.Uint64(message[16:]) &^ (pageSize - 1), Length: pageSize}
		if p.omitted.overlaps(page) {
			index := p.claimBatchOf(page)
			faults.Go(func() error { return p.fetchBatch(ctx, index) })
		} else if err := p.control(zeroPageRequest, &[5]uint64{page.Offset, pageSize}); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("supply the zero page %#x: %w", page.Offset, err)
		}
	}
}

// claimBatchOf returns the index of the batch that holds page, or -1 if that is already claimed.
func (p *PostCopy) claimBatchOf(page sparse.Extent) int {
	index := sort.Search(len(p.batches), func(index int) bool { return p.batches[index][0].Offset > page.Offset }) - 1
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cursor = index; p.isClaimed[index] {
		return -1
	}
	p.isClaimed[index] = true
	return index
}

// claimNextBatch returns -1 if all batches are claimed.
func (p *PostCopy) claimNextBatch() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	for range p.batches {
		if !p.isClaimed[p.cursor] {
			p.isClaimed[p.cursor] = true
			return p.cursor
		}
		p.cursor = (p.cursor + 1) % len(p.batches)
	}
	return -1
}

func (p *PostCopy) fetchBatch(ctx context.Context, index int) error {
	if index < 0 {
		return nil
	}
	pages, data := p.batches[index], overflowBlocks.Get().(*block)
	defer overflowBlocks.Put(data)
	extents := slices.Clone(pages)
	for index := range extents {
		extents[index].Offset += p.region.Offset
	}
	if err := p.overlay.ReadOverlay(ctx, extents, data[:pages.countBytes()]); err != nil {
		return err
	}
	for extent, contents := range pages.layOut(data[:]) {
		if err := p.copyPages(extent, contents); err != nil {
			return fmt.Errorf("supply pages %#x-%#x: %w", extent.Offset, extent.End(), err)
		}
	}
	return nil
}

// copyPages halves an extent that spans two mappings, which the kernel refuses with ENOENT.
func (p *PostCopy) copyPages(extent sparse.Extent, contents []byte) error {
	err := p.control(copyRequest, &[5]uint64{extent.Offset, uint64(uintptr(unsafe.Pointer(&contents[0]))), extent.Length})
	if half := extent.Length / 2 &^ (pageSize - 1); errors.Is(err, unix.ENOENT) && half > 0 {
		return errors.Join(p.copyPages(sparse.Extent{Offset: extent.Offset, Length: half}, contents),
			p.copyPages(newExtent(extent.Offset+half, extent.End()), contents[half:]))
	}
	return err
}
