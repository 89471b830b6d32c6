package vm

import (
	"context"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// trackedProcess is the page tracker of one address space. VM.captureMu guards all of them.
type trackedProcess struct {
	tracker *memory.Tracker
	pid     int // on the host
	region  int32
	// pagemap stays bound to the address space, and reads as empty once execve or exit has freed it.
	pagemap handle
	// isProvisional says that the process was running, so it could not create a userfaultfd.
	isProvisional bool
	flagCache     flagCache
}

func (t *trackedProcess) hasAddressSpace() bool { return hasAddressSpace(t.pagemap) }

func hasAddressSpace(pagemap handle) bool {
	count, _ := unix.Pread(int(pagemap), make([]byte, 8), 0)
	return count > 0
}

// isAttached reports whether t, which may be nil, was created for a stopped process that still has its address space.
func (t *trackedProcess) isAttached() bool {
	return t != nil && !t.isProvisional && t.hasAddressSpace()
}

func (t *trackedProcess) close() {
	t.tracker.Close()
	t.pagemap.close()
}

func (vm *VM) closeTrackers(shouldClose func(pid int32) bool) {
	for pid, tracked := range vm.trackers {
		if shouldClose(pid) {
			tracked.close()
			delete(vm.trackers, pid)
		}
	}
}

// EndDirtyTracking precedes the guest's own use of userfaultfd or PAGEMAP_SCAN. A mapping can have only one userfaultfd, and
// a page only one protection bit, so each side would hide writes from the other. Later snapshots copy all populated pages.
func (vm *VM) EndDirtyTracking() {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	vm.hasEndedTracking = true
	for _, tracked := range vm.trackers {
		tracked.tracker.Close()
	}
}

// closeUnusedTrackers forgets the processes that the snapshot omits, because it clears their regions.
func (c *capture) closeUnusedTrackers() {
	c.vm.closeTrackers(func(pid int32) bool {
		return !slices.ContainsFunc(c.processes, func(p *capturedProcess) bool { return p.saved.Pid == pid })
	})
}

// findTrackedProcess takes a host PID, and may return nil.
func (vm *VM) findTrackedProcess(pid int) *trackedProcess {
	for _, tracked := range vm.trackers {
		if tracked.pid == pid {
			return tracked
		}
	}
	return nil
}

// selectRegion returns the region that a process already has, or the lowest free one.
func (vm *VM) selectRegion(pid int32) (int32, error) {
	if tracked := vm.trackers[pid]; tracked != nil {
		return tracked.region, nil
	}
	isUsed := map[int32]bool{}
	for _, tracked := range vm.trackers {
		isUsed[tracked.region] = true
	}
	for region := int32(firstProcessRegion); region < firstFileRegion; region++ {
		if !isUsed[region] {
			return region, nil
		}
	}
	return 0, newUnsupportedError("more than %d processes", firstFileRegion-firstProcessRegion)
}

// findOrCreateTracker returns a tracker for a running process.
func (vm *VM) findOrCreateTracker(p *process) (*trackedProcess, error) {
	if tracked := vm.trackers[p.getGuestPID()]; tracked.isAttached() {
		return tracked, nil
	}
	region, err := vm.selectRegion(p.getGuestPID())
	if err != nil {
		return nil, err
	}
	tracked, err := vm.replaceTracker(p, nil, region)
	if err == nil {
		tracked.isProvisional = true
	}
	return tracked, err
}

// attachTracker returns a tracker for a stopped process.
func (vm *VM) attachTracker(p *process) (*trackedProcess, error) {
	if tracked := vm.trackers[p.getGuestPID()]; tracked.isAttached() {
		return tracked, nil
	}
	region, err := vm.selectRegion(p.getGuestPID())
	if err != nil {
		return nil, err
	}
	if vm.hasEndedTracking {
		return vm.replaceTracker(p, nil, region)
	}
	userfaultfd, err := p.createUserfaultfd()
	if err != nil {
		return nil, err
	}
	return vm.replaceTracker(p, userfaultfd, region)
}

// attachMissingTrackers stops a running VM for a moment if a process has no dirty tracking yet. Without it, a
// live capture would copy the memory that keeps changing too. That is all that a failure costs.
func (vm *VM) attachMissingTrackers(ctx context.Context) {
	untracked := proctree.ListTree(vm.sandbox.GetInitPID())
	untracked = slices.DeleteFunc(untracked, func(pid int) bool { return pid == vm.sandbox.GetInitPID() || vm.findTrackedProcess(pid).isAttached() })
	if len(untracked) == 0 {
		return
	}
	_ = vm.visitMemoryOwnersBriefly(ctx, func(p *process) error {
		_, err := vm.attachTracker(p)
		return err
	})
}

// startTracking gives a process whose memory has just been loaded its tracker. It precedes the steps of
// a restore that write to that memory.
func (r *Restoration) startTracking(p *restorer) error {
	userfaultfd, err := p.createUserfaultfd()
	if err != nil {
		return err
	}
	tracked, err := r.vm.replaceTracker(p.process, userfaultfd, p.saved.Region)
	if err != nil {
		return err
	}
	var anonymous []memory.Mapping
	for _, mapping := range p.saved.Mappings {
		if mapping.File == nil && mapping.KernelName == "" {
			anonymous = append(anonymous, memory.Mapping{Start: mapping.Start, End: mapping.End})
		}
	}
	absent := uniteExtents(decodeExtents(p.saved.OmittedPages), listBorrowedPages(p.saved).listAddresses())
	return tracked.tracker.SetBase(anonymous, decodeExtents(p.saved.StablePages), absent)
}

// replaceTracker takes ownership of userfaultfd, which may be nil.
func (vm *VM) replaceTracker(p *process, userfaultfd *os.File, region int32) (*trackedProcess, error) {
	vm.closeTrackers(func(pid int32) bool { return pid == p.getGuestPID() })
	tracker, err := memory.NewTracker(p.pid, userfaultfd, int(region))
	if err != nil {
		return nil, err
	}
	pagemap, err := openHandle(procfs.FormatPath(p.pid, "pagemap"), unix.O_RDONLY)
	if err != nil {
		tracker.Close()
		return nil, err
	}
	tracked := &trackedProcess{tracker: tracker, pid: p.pid, region: region, pagemap: pagemap}
	vm.trackers[p.getGuestPID()] = tracked
	return tracked, nil
}

// createUserfaultfd returns nil if the process cannot create one, which only makes snapshots slower.
func (p *process) createUserfaultfd() (*os.File, error) {
	var create, release ptrace.Batch
	call := create.Add("create a userfaultfd", unix.SYS_USERFAULTFD, memory.UserfaultfdFlags).AllowFailure()
	if err := p.run(&create); err != nil || call.GetError() != nil {
		return nil, err
	}
	userfaultfd, fetchError := fetchDescriptor(p.pid, int(call.Result))
	release.Add("close the userfaultfd", unix.SYS_CLOSE, call.Result)
	err := p.run(&release)
	if fetchError != nil {
		return nil, fetchError
	}
	if err != nil {
		userfaultfd.close()
		return nil, err
	}
	return os.NewFile(uintptr(userfaultfd), "userfaultfd"), nil
}
