package vm

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/vm/memory"
)

// usesPostCopy resumes a migrated VM before its changing memory has arrived. That shortens the
// blackout. It is off because a fork or an unmap meanwhile kills the VM, and it needs root. Turn it on
// only to repeat the measurements of journal/migration-blackout.md.
const usesPostCopy = false

const newUserfaultfdRequest = 0xaa00 // USERFAULTFD_IOC_NEW

func (r *Restoration) startPostCopy(p *restorer, overlay sparse.Overlay, omitted []sparse.Extent) error {
	file, err := r.createFaultHandler(p, omitted)
	if err != nil {
		return err
	}
	var mappings []sparse.Extent
	for _, mapping := range p.saved.Mappings {
		mappings = append(mappings, getMappingExtent(mapping))
	}
	postCopy, err := memory.NewPostCopy(int(file), int(p.saved.Region), overlay, mappings, omitted)
	if err != nil {
		return err
	}
	r.vm.postCopies.Go(func() error {
		defer postCopy.Close()
		err := postCopy.Run(context.Background())
		if err != nil {
			r.vm.Kill()
		}
		return err
	})
	return nil
}

// createFaultHandler drops the omitted pages, and returns a userfaultfd that also handles the faults
// of system calls, which only the device grants.
func (r *Restoration) createFaultHandler(p *restorer, omitted []sparse.Extent) (handle, error) {
	device, err := openHandle("/dev/userfaultfd", unix.O_RDWR)
	if err != nil {
		return -1, err
	}
	defer device.close()
	j := r.newInjector(p)
	for _, extent := range omitted {
		j.Add("drop stale pages", unix.SYS_MADVISE, extent.Offset, extent.Length, unix.MADV_DONTNEED)
	}
	if err := j.addFile(device, true); err != nil {
		return -1, err
	}
	call := j.Add("create a userfaultfd", unix.SYS_IOCTL, scratchDescriptor, newUserfaultfdRequest, unix.O_CLOEXEC|unix.O_NONBLOCK)
	if err := j.flush(); err != nil {
		return -1, err
	}
	userfaultfd, fetchError := fetchDescriptor(p.pid, int(call.Result))
	j.addClose(scratchDescriptor, int(call.Result))
	if err := errors.Join(fetchError, j.flush()); err != nil {
		return -1, err
	}
	return userfaultfd, nil
}

// WaitForMemory returns once a migrated VM no longer depends on its source.
func (vm *VM) WaitForMemory() error { return vm.postCopies.Wait() }
