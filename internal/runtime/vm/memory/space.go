package memory

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// addressSpace accesses the memory of another process.
type addressSpace struct {
	pid int
	// memory is slower than process_vm_readv, but it ignores page protections and pins no page.
	memory  *os.File
	pagemap *os.File
	regions [512]scanRegion // The output buffer of scan.

	access readAccess
}

// readAccess holds what readPages must know about a process.
type readAccess struct {
	// mayShare says that another process may map its anonymous pages.
	mayShare bool
	// shared holds the pages that it is known to share. Some kernels report all of a huge page as
	// exclusive if its first small page is.
	shared      pageSet
	runOnTracer func(func() error) error // See Options.RunOnTracer.
}

// openAddressSpace takes os.O_RDONLY or os.O_RDWR.
func openAddressSpace(pid, accessMode int) (*addressSpace, error) {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), accessMode, 0)
	if err != nil {
		return nil, err
	}
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", pid))
	if err != nil {
		memory.Close()
		return nil, err
	}
	return &addressSpace{pid: pid, memory: memory, pagemap: pagemap}, nil
}

func (s *addressSpace) close() {
	s.memory.Close()
	s.pagemap.Close()
}

// checkAlive fails if the process has exited or called execve. Scans then find no page and report
// no error, which must not pass for an empty address space.
func (s *addressSpace) checkAlive() error {
	_, err := s.pagemap.ReadAt(make([]byte, pagemapEntrySize), 0)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("the address space no longer exists: %w", unix.ESRCH)
	}
	return err
}

type (
	vectoredTransfer func(pid int, local []unix.Iovec, remote []unix.RemoteIovec, flags uint) (int, error)
	forcedTransfer   func(data []byte, address int64) (int, error)
)

// readPages fills buffer with a batch of pages. process_vm_readv pins them, and the kernel gives a
// process its own copy of a copy-on-write page before it pins it. So it gets only exclusive pages.
func (s *addressSpace) readPages(pages pageSet, buffer []byte) error {
	if !s.access.mayShare {
		return transferPages(s.pid, pages, buffer, unix.ProcessVMReadv, s.readForced)
	}
	for _, chunk := range pages.splitIntoChunks() {
		var vectored vectoredTransfer = unix.ProcessVMReadv
		if s.access.shared.overlaps(chunk.getBounds()) || !s.isExclusive(chunk) {
			vectored = skipTransfer
		}
		if err := transferPages(s.pid, chunk, buffer, vectored, s.readForced); err != nil {
			return err
		}
		buffer = buffer[chunk.countBytes():]
	}
	return nil
}

func skipTransfer(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error) { return 0, nil }

// readForced reads pages whatever their protection.
func (s *addressSpace) readForced(data []byte, address int64) (count int, err error) {
	read := func() (err error) {
		count, err = s.memory.ReadAt(data, address)
		return err
	}
	if err = read(); errors.Is(err, unix.EIO) && s.access.runOnTracer != nil {
		err = s.access.runOnTracer(read)
	}
	return count, err
}

// readPages is addressSpace.readPages for a caller that has none open.
func readPages(pid int, access readAccess, pages pageSet, buffer []byte) error {
	refuse := func([]byte, int64) (int, error) { return 0, unix.EFAULT }
	if !access.mayShare && transferPages(pid, pages, buffer, unix.ProcessVMReadv, refuse) == nil {
		return nil
	}
	space, err := openAddressSpace(pid, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer space.close()
	space.access = access
	return space.readPages(pages, buffer)
}

// writePages stores buffer in a batch of pages.
func (s *addressSpace) writePages(pages pageSet, buffer []byte) error {
	return transferPages(s.pid, pages, buffer, unix.ProcessVMWritev, s.memory.WriteAt)
}

// transferPages uses vectored, and forced for the rest of each extent at which vectored stops.
func transferPages(pid int, pages pageSet, buffer []byte, vectored vectoredTransfer, forced forcedTransfer) error {
	remote := make([]unix.RemoteIovec, len(pages))
	for index, extent := range pages {
		remote[index] = unix.RemoteIovec{Base: uintptr(extent.Offset), Len: int(extent.Length)}
	}
	for len(remote) > 0 {
		length, err := vectored(pid, []unix.Iovec{{Base: &buffer[0], Len: uint64(len(buffer))}}, remote, 0)
		if err != nil {
			length = 0 // The forced transfer reports a lasting error.
		}
		for len(remote) > 0 && length >= remote[0].Len {
			length, buffer, remote = length-remote[0].Len, buffer[remote[0].Len:], remote[1:]
		}
		if len(remote) == 0 {
			break
		}
		address := int64(remote[0].Base) + int64(length)
		if count, err := forced(buffer[length:remote[0].Len], address); err != nil {
			return fmt.Errorf("access address %#x: %w", address+int64(count), err)
		}
		buffer, remote = buffer[remote[0].Len:], remote[1:]
	}
	return nil
}

// readRemainingPages reads a batch page by page, from a process that may be unmapping it. It
// returns the pages that are gone, whose part of buffer is zero.
func (s *addressSpace) readRemainingPages(pages pageSet, buffer []byte) (missing pageSet, err error) {
	for page := range pages.split(pageSize) {
		if _, err := s.memory.ReadAt(buffer[:pageSize], int64(page.Offset)); errors.Is(err, unix.EIO) {
			clear(buffer[:pageSize])
			missing.add(page)
		} else if err != nil {
			return nil, fmt.Errorf("read address %#x: %w", page.Offset, err)
		}
		buffer = buffer[pageSize:]
	}
	return missing, nil
}
