package vm

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

var lockKinds = map[string]vmpb.Lock_Kind{
	"POSIX": vmpb.Lock_KIND_POSIX, "OFDLCK": vmpb.Lock_KIND_OPEN_FILE, "FLOCK": vmpb.Lock_KIND_FLOCK,
}

func convertLock(lock procfs.Lock) *vmpb.Lock {
	return &vmpb.Lock{Kind: lockKinds[lock.Kind], IsExclusive: lock.IsExclusive, Start: lock.Start, Length: lock.Length}
}

// descriptorCapture saves the descriptors of all processes and the descriptions that they share.
type descriptorCapture struct {
	*capture
	unixSockets map[FileID]*unixSocketInfo

	descriptions descriptionSet
	indexByID    map[FileID]uint32 // of sockets, which have one description each
	epollSets    map[uint32]*epollSet
	inodes       map[*vmpb.Descriptor]uint64
	// unknownCounters holds the eventfds whose mode fdinfo does not show.
	unknownCounters []eventCounterHolder
}

func captureDescriptors(ctx context.Context, parent *capture, unixSockets map[FileID]*unixSocketInfo) error {
	c := &descriptorCapture{
		capture: parent, unixSockets: unixSockets,
		indexByID: map[FileID]uint32{}, epollSets: map[uint32]*epollSet{}, inodes: map[*vmpb.Descriptor]uint64{},
	}
	for _, p := range c.processes {
		if err := c.addProcess(ctx, p); err != nil {
			return err
		}
	}
	if err := c.linkUnixSockets(); err != nil {
		return err
	}
	for _, set := range c.epollSets {
		for _, entry := range set.entries {
			if err := c.assignEpollEntry(set, entry); err != nil {
				return err
			}
		}
	}
	return preserveEdges(slices.Collect(maps.Values(c.epollSets)), c.detectSemaphores)
}

// eventCounterHolder is a descriptor of an eventfd.
type eventCounterHolder struct {
	pid, number int
	saved       *vmpb.EventCounter
}

func (c *descriptorCapture) detectSemaphores() error {
	for _, counter := range c.unknownCounters {
		file, err := fetchDescriptor(counter.pid, counter.number)
		if err != nil {
			return err
		}
		counter.saved.IsSemaphore, err = detectSemaphore(file, counter.saved.Count)
		if file.close(); err != nil {
			return err
		}
	}
	return nil
}

func (c *descriptorCapture) addProcess(ctx context.Context, p *capturedProcess) error {
	var batch ptrace.Batch
	queries := make([]flagQuery, len(p.descriptors))
	for index, d := range p.descriptors {
		queries[index] = addFlagQuery(&batch, d.number)
	}
	if err := p.run(&batch); err != nil {
		return err
	}
	for index, d := range p.descriptors {
		saved := &vmpb.Descriptor{Number: int32(d.number), CloseOnExec: queries[index].isCloseOnExec()}
		saved.SignalOwner, saved.OwnerSignal = queries[index].getSignalOwner()
		p.saved.Descriptors = append(p.saved.Descriptors, saved)
		flags := queries[index].getStatusFlags()
		var err error
		switch {
		case flags&unix.O_ASYNC != 0:
			err = newUnsupportedError("signal-driven I/O (O_ASYNC) on %s", d.link)
		case d.isExternal:
			err = c.addExternal(p.pid, d, saved, flags)
		default:
			err = c.addInternal(ctx, p, d, saved, flags)
		}
		if err != nil {
			return fmt.Errorf("descriptor %d of process %d: %w", d.number, p.saved.Pid, err)
		}
	}
	return nil
}

func (c *descriptorCapture) addExternal(pid int, d descriptor, saved *vmpb.Descriptor, flags uint32) (err error) {
	state := c.snapshot.state
	index, isKnown := c.indexByID[d.id]
	if !d.isSocket { // Each open of /dev/stdin or /dev/stdout creates another description of the pipe.
		index, isKnown, err = c.descriptions.insert(pid, d.number, uint32(len(state.Descriptions)))
	} else if !isKnown {
		index = uint32(len(state.Descriptions))
		c.indexByID[d.id] = index
	}
	if !isKnown {
		state.Descriptions = append(state.Descriptions, &vmpb.Description{Flags: flags, Object: &vmpb.Description_ExternalId{ExternalId: d.id}})
	}
	saved.Description, c.inodes[saved] = index, d.id
	return err
}

func (c *descriptorCapture) addInternal(ctx context.Context, p *capturedProcess, d descriptor, saved *vmpb.Descriptor, flags uint32) error {
	info, err := procfs.ReadDescriptorInfo(p.pid, d.number)
	if err != nil {
		return err
	}
	c.inodes[saved] = info.Inode
	for _, lock := range info.Locks {
		if lockKinds[lock.Kind] == vmpb.Lock_KIND_UNSPECIFIED {
			return newUnsupportedError("a lock of type %s on %s", lock.Kind, d.link)
		}
		saved.Locks = append(saved.Locks, convertLock(lock))
	}
	state := c.snapshot.state
	var isShared bool
	if saved.Description, isShared, err = c.descriptions.insert(p.pid, d.number, uint32(len(state.Descriptions))); err != nil {
		return err
	}
	if d.link == epollLink {
		if !isShared {
			c.epollSets[saved.Description] = &epollSet{entries: info.EpollEntries}
		}
		set := c.epollSets[saved.Description]
		set.holders = append(set.holders, epollHolder{p, saved})
	}
	if isShared {
		return nil
	}
	if d.isSocket {
		c.indexByID[d.id] = saved.Description
	}
	description := &vmpb.Description{Flags: flags, Offset: info.Offset}
	state.Descriptions = append(state.Descriptions, description)
	return c.describeObject(ctx, p.process, d, info, description)
}

func (c *descriptorCapture) describeObject(ctx context.Context, p *process, d descriptor, info procfs.DescriptorInfo, description *vmpb.Description) error {
	switch pid := p.pid; {
	case isNetlinkSocket(d, c.unixSockets):
		socket, err := captureNetlinkSocket(pid, d.number)
		description.Object = &vmpb.Description_NetlinkSocket{NetlinkSocket: socket}
		return err
	case d.isSocket:
		socket, err := c.captureUnixSocket(p, d, info)
		description.Object = &vmpb.Description_UnixSocket{UnixSocket: socket}
		return err
	case d.link == epollLink:
		description.Object = &vmpb.Description_Epoll{Epoll: &vmpb.Epoll{}}
	case d.link == eventCounterLink:
		counter := &vmpb.EventCounter{Count: info.EventCount, IsSemaphore: info.IsSemaphore}
		if !info.ShowsSemaphore {
			c.unknownCounters = append(c.unknownCounters, eventCounterHolder{pid, d.number, counter})
		}
		description.Object = &vmpb.Description_EventCounter{EventCounter: counter}
	case d.link == signalFileLink:
		description.Object = &vmpb.Description_SignalFile{SignalFile: &vmpb.SignalFile{Mask: info.SignalMask}}
	case d.link == "anon_inode:[timerfd]":
		timer, err := captureTimerFile(pid, d.number, info)
		description.Object = &vmpb.Description_TimerFile{TimerFile: timer}
		return err
	default:
		file, err := c.captureOpenFile(ctx, pid, d, description)
		description.Object = &vmpb.Description_File{File: file}
		return err
	}
	return nil
}

func (c *descriptorCapture) captureOpenFile(ctx context.Context, pid int, d descriptor, description *vmpb.Description) (*vmpb.File, error) {
	number, flags := d.number, description.Flags
	reference, err := resolveLink(pid, "fd/"+strconv.Itoa(number))
	if err != nil {
		return nil, err
	}
	reference.isDescriptor, reference.isPathOnly = true, flags&unix.O_PATH != 0
	reference = c.vm.locateJobFile(reference)
	file, err := c.files.describeFile(ctx, reference)
	if err != nil {
		return nil, err
	}
	if reference.mode&unix.S_IFMT != unix.S_IFIFO || reference.isPathOnly {
		return file, c.files.addFingerprint(reference, file)
	}
	if isNamed := d.id == 0; isNamed && flags&unix.O_ACCMODE == unix.O_RDONLY {
		reader, err := fetchDescriptor(pid, number)
		if err != nil {
			return nil, err
		}
		description.HasNoHangUp = reader.pollConditions()&unix.POLLHUP == 0
		reader.close()
	}
	if pipe := c.files.jobPipes[reference.key]; pipe != nil {
		return file, pipe.capture(pid, number, flags)
	}
	inode := c.snapshot.state.Inodes[file.Inode]
	if inode.PipeCapacity == 0 {
		err = capturePipe(reference, inode)
	}
	if err == nil && flags&unix.O_DIRECT != 0 && len(inode.PipeContents) > 0 {
		err = newTransientError("unread packets in a pipe with O_DIRECT")
	}
	return file, err
}

// captureTimerFile reads the setting between two equal readings of the expiration count.
func captureTimerFile(pid, number int, info procfs.DescriptorInfo) (*vmpb.TimerFile, error) {
	file, err := fetchDescriptor(pid, number)
	if err != nil {
		return nil, err
	}
	defer file.close()
	var setting unix.ItimerSpec
	for range maxTimerReadCount {
		// This also counts the periods that have elapsed since the timer last expired.
		if err := unix.TimerfdGettime(int(file), &setting); err != nil {
			return nil, os.NewSyscallError("timerfd_gettime", err)
		}
		previousTicks := info.Ticks
		if info, err = procfs.ReadDescriptorInfo(pid, number); err != nil || info.Ticks == previousTicks {
			break
		}
	}
	saved := &vmpb.TimerFile{ClockId: int32(info.ClockID), ExpirationCount: info.Ticks, Setting: encodeTimerSetting(setting)}
	if info.TimerFlags&unix.TFD_TIMER_ABSTIME != 0 {
		markAbsoluteTimer(saved.ClockId, saved.Setting)
	}
	return saved, err
}
