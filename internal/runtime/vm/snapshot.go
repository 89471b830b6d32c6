package vm

import (
	"context"
	"fmt"
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Snapshot is the captured state of a VM. Call WriteTo, and then Accept or Discard, before the
// next snapshot of its series is taken.
type Snapshot struct {
	vm     *VM
	state  *vmpb.State
	pages  []*memory.Snapshot
	chunks []fileChunk
	files  []*memory.FileSnapshot
	// pageOwners has the process of each entry of pages.
	pageOwners []*vmpb.Process

	hostFiles      hostFileTable
	hostIdentities map[uint64]*vmpb.FileIdentity // by hostfile.File.ID

	fingerprintDigests map[*vmpb.Fingerprint]hostfile.PrefixDigest
	// dataSets are the files with a fingerprint that an archive may hold.
	dataSets []*hostfile.File
}

// WriteTo applies the changes to writer, whose base holds the last accepted snapshot.
func (s *Snapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	for _, extent := range s.listStaleExtents() {
		if err := writer.Clear(ctx, extent); err != nil {
			return err
		}
	}
	for index, pages := range s.pages {
		if err := pages.WriteTo(ctx, writer); err != nil {
			return err
		}
		s.pageOwners[index].OmittedPages = encodeExtents(pages.ListOmittedPages())
	}
	for _, file := range s.files {
		if err := file.WriteTo(ctx, writer); err != nil {
			return err
		}
	}
	for _, chunk := range s.chunks {
		if err := writer.WriteAt(ctx, chunk.data, chunk.offset); err != nil {
			return err
		}
	}
	err := s.completeFingerprints(ctx)
	if err != nil {
		return err
	}
	if s.state.HostFiles, err = s.describeHostFiles(ctx); err != nil {
		return err
	}
	s.state.HostPaths = s.vm.describeHostPaths(s.state.HostFiles)
	return writeState(ctx, writer, s.state)
}

// listStaleExtents returns the regions of processes that are gone, and the VM's own files, which are
// written whole. A precopy omits files, and leaves them for the next snapshot to share.
func (s *Snapshot) listStaleExtents() []sparse.Extent {
	var used []sparse.Extent
	for _, saved := range s.state.Processes {
		used = append(used, sparse.GetRegion(int(saved.Region)))
	}
	if s.state.IsPrecopy {
		used = append(used, fileArea)
	}
	return subtractExtents([]sparse.Extent{spanRegions(firstProcessRegion, sparse.RegionCount)}, uniteExtents(used))
}

// GetChangedBytes returns the size of the memory pages that the snapshot copied.
func (s *Snapshot) GetChangedBytes() uint64 {
	var total uint64
	for _, pages := range s.pages {
		total += pages.GetChangedBytes()
	}
	return total
}

// GetOverlayBytes returns the size of the changed pages that the snapshot omitted.
func (s *Snapshot) GetOverlayBytes() (total uint64) {
	for _, pages := range s.pages {
		total += pages.CountOmittedBytes()
	}
	return total
}

// ReadOverlay implements sparse.Overlay for a snapshot from SnapshotForMigration or Precopy.
func (s *Snapshot) ReadOverlay(ctx context.Context, extents []sparse.Extent, buffer []byte) error {
	for _, pages := range s.pages {
		if len(extents) > 0 && computeOverlap(pages.GetRegion(), extents[0]).Length > 0 {
			return pages.ReadOverlay(ctx, extents, buffer)
		}
	}
	return fmt.Errorf("read overlay: %d extents belong to no process", len(extents))
}

// Accept makes the image that WriteTo produced the base of the next snapshot.
func (s *Snapshot) Accept() {
	for _, pages := range s.pages {
		pages.Accept()
	}
	s.releaseFiles()
}

// Discard keeps the previous base, so the next snapshot includes the changes of this one.
func (s *Snapshot) Discard() {
	for _, pages := range s.pages {
		pages.Discard()
	}
	s.releaseFiles()
}

func (s *Snapshot) releaseFiles() {
	for _, file := range s.files {
		file.Release()
	}
}

// capturedProcess is a live process during a snapshot or precopy.
type capturedProcess struct {
	*process
	saved     *vmpb.Process
	mappings  []procfs.Mapping
	tracker   *memory.Tracker
	flagCache *flagCache
	sharing   *memory.Sharing // nil if it has no relative
}

// capture builds one snapshot.
type capture struct {
	vm        *VM
	snapshot  *Snapshot
	processes []*capturedProcess
	files     *fileCapture
	// memberIndexes is the result of Config.MapProcessesToMembers.
	memberIndexes map[int]int
}

func (vm *VM) startCapture(writer sparse.Writer, isPrecopy bool) (*capture, error) {
	vdso, err := ptrace.ReadVDSOImage()
	if err != nil {
		return nil, err
	}
	root, err := openGuestRoot(vm.pid)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{
		vm:    vm,
		state: &vmpb.State{CpuClass: GetCPUClass(), Vdso: vdso, IsPrecopy: isPrecopy}, hostFiles: hostFileTable{},
		hostIdentities:     map[uint64]*vmpb.FileIdentity{},
		fingerprintDigests: map[*vmpb.Fingerprint]hostfile.PrefixDigest{},
	}
	c := &capture{vm: vm, snapshot: snapshot, files: newFileCapture(vm, snapshot, root, writer)}
	if vm.config.MapProcessesToMembers != nil {
		c.memberIndexes = vm.config.MapProcessesToMembers()
	}
	return c, nil
}

// Snapshot writes back the guest's shared file mappings and captures all its state. It uses writer,
// which WriteTo must get too, only for what staging memory cannot hold; after an error the caller
// discards it. State that cannot be saved gives an *UnsupportedError.
func (f *Frozen) Snapshot(ctx context.Context, writer sparse.Writer) (*Snapshot, error) {
	snapshot, err := f.captureSnapshot(ctx, memory.Options{Pool: f.vm.config.Pool, Overflow: writer})
	return snapshot, f.explainFailure("snapshot", err)
}

// SnapshotForMigration is Snapshot without a copy of most changed memory. Its image can be loaded
// only together with the snapshot as its overlay, and only while the VM stays frozen.
func (f *Frozen) SnapshotForMigration(ctx context.Context, writer sparse.Writer) (*Snapshot, error) {
	snapshot, err := f.captureSnapshot(ctx, memory.Options{Series: f.vm.migrationSeries, Pool: f.vm.config.Pool, Overflow: writer, OmitsPages: true})
	return snapshot, f.explainFailure("snapshot", err)
}

func (f *Frozen) captureSnapshot(ctx context.Context, options memory.Options) (*Snapshot, error) {
	options.RunOnTracer = f.tracer.Do
	f.vm.captureMu.Lock()
	defer f.vm.captureMu.Unlock()
	c, err := f.vm.startCapture(options.Overflow, false)
	if err != nil {
		return nil, err
	}
	defer c.files.root.close()
	c.snapshot.state.IsMigration = options.OmitsPages
	if err := f.tracer.Do(func() error { return c.addFrozenProcesses(f) }); err != nil {
		return nil, err
	}
	// The three parts are independent, and each can be the longest.
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.capturePages(ctx, options) })
	owners := c.listMemoryOwners()
	flagged := make([][]procfs.Mapping, len(owners))
	group.Go(func() (err error) {
		for index := 0; index < len(flagged) && err == nil; index++ {
			flagged[index], err = f.vm.readMappingFlags(owners[index])
		}
		return err
	})
	group.Go(func() error { return f.tracer.Do(func() error { return c.captureKernelState(ctx, f) }) })
	err = group.Wait()
	for index := 0; index < len(flagged) && err == nil; index++ {
		err = owners[index].addMappingFlags(flagged[index])
	}
	if err == nil {
		err = validateState(c.snapshot.state)
	}
	if err != nil {
		c.snapshot.Discard()
		return nil, err
	}
	f.vm.slots, f.vm.hostFiles = c.files.slots, maps.Clone(c.snapshot.hostFiles)
	return c.snapshot, nil
}

func (c *capture) addFrozenProcesses(f *Frozen) error {
	if err := f.advanceToSavableState(); err != nil {
		return err
	}
	for _, p := range f.processes {
		if err := c.addProcess(p); err != nil {
			return err
		}
	}
	if err := validateProcessTree(c.snapshot.state.Processes); err != nil {
		return err
	}
	c.closeUnusedTrackers()
	for _, p := range c.processes {
		if err := c.checkResourceSharing(p); err != nil {
			return err
		}
	}
	for _, p := range c.listMemoryOwners() {
		if err := p.mapWorkArea(); err != nil {
			return err
		}
		tracked, err := c.vm.attachTracker(p.process)
		if err != nil {
			return err
		}
		p.tracker, p.saved.Region, p.flagCache = tracked.tracker, tracked.region, &tracked.flagCache
	}
	return c.reclaimFreedPages()
}

// addProcess records what /proc tells about a process, whether or not it is stopped.
func (c *capture) addProcess(p *process) error {
	stat, err := proctree.ReadStat(p.pid)
	if err != nil {
		return err
	}
	saved := &vmpb.Process{
		Pid: p.getGuestPID(), ParentPid: p.parentPID, SessionId: int32(p.status.GuestSessionID), GroupId: int32(p.status.GuestGroupID),
		IsZombie: p.status.IsZombie, Umask: p.status.Umask, SharesMemory: p.memoryOwner != nil,
	}
	if saved.IsZombie {
		saved.WaitStatus = int32(stat.WaitStatus)
	} else {
		if index, found := c.memberIndexes[p.pid]; found {
			saved.MemberIndex = new(int32(index))
		}
		captured := &capturedProcess{process: p, saved: saved}
		if err := captured.readAddressSpace(stat); err != nil {
			return fmt.Errorf("process %d: %w", saved.Pid, err)
		}
		c.processes = append(c.processes, captured)
	}
	c.snapshot.state.Processes = append(c.snapshot.state.Processes, saved)
	if stat.ExitSignal != childExitSignal && !c.snapshot.state.IsPrecopy {
		return newTransientError("process %d, whose exit signal is %d", saved.Pid, stat.ExitSignal)
	}
	return nil
}

func (c *capture) capturePages(ctx context.Context, options memory.Options) error {
	if err := c.findSharing(ctx); err != nil {
		return err
	}
	for _, p := range c.listMemoryOwners() {
		options.Sharing = p.sharing
		pages, err := p.tracker.Capture(ctx, listTrackedMappings(p.mappings), options)
		if err != nil {
			return fmt.Errorf("capture the pages of process %d: %w", p.saved.Pid, err)
		}
		c.addPages(p, pages)
	}
	return nil
}

func (c *capture) addPages(p *capturedProcess, pages *memory.Snapshot) {
	c.snapshot.pages, c.snapshot.pageOwners = append(c.snapshot.pages, pages), append(c.snapshot.pageOwners, p.saved)
	p.saved.PrivatePages = encodeExtents(pages.ListPrivatePages())
	p.saved.DeliveredPages, p.saved.HasFeed = encodeExtents(pages.ListDeliveredPages()), pages.HasFeed()
	p.saved.StablePages = encodeExtents(pages.ListStablePages())
	if !c.snapshot.state.IsPrecopy {
		p.saved.GuardRegions = encodeExtents(pages.ListGuardRegions())
	}
}

// captureKernelState captures everything but the pages and the flags of mappings.
func (c *capture) captureKernelState(ctx context.Context, f *Frozen) error {
	if err := f.scanDescriptors(); err != nil {
		return err
	}
	if err := c.files.addTemporaryDirectories(ctx); err != nil {
		return err
	}
	if err := captureDescriptors(ctx, c, f.unixSockets); err != nil {
		return err
	}
	for _, p := range c.listMemoryOwners() {
		if err := c.captureAddressSpace(ctx, p); err != nil {
			return err
		}
	}
	for _, p := range c.processes {
		if err := c.captureProcess(ctx, p); err != nil {
			return err
		}
	}
	if err := c.vm.addExaminedPaths(); err != nil {
		return err
	}
	if err := c.captureIdentities(); err != nil {
		return err
	}
	if err := c.captureChildStates(); err != nil {
		return err
	}
	if err := c.captureNamespaces(); err != nil {
		return err
	}
	return c.checkRestorability()
}

// checkRestorability verifies the preconditions of a restore that the capture of no single object does.
func (c *capture) checkRestorability() error {
	if err := checkDescriptorCounts(c.snapshot.state); err != nil {
		return err
	}
	return c.checkHostAccess()
}
