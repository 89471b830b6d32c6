package vm

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// epollModeFlags are the bits that remain in a one-shot registration once it has reported an event.
const epollModeFlags = unix.EPOLLET | unix.EPOLLONESHOT | unix.EPOLLWAKEUP | unix.EPOLLEXCLUSIVE

// epollSet holds the registrations of an epoll description, and the descriptors that refer to it.
type epollSet struct {
	entries       []procfs.EpollEntry
	holders       []epollHolder
	registrations []epollRegistration
}

type epollHolder struct {
	process    *capturedProcess
	descriptor *vmpb.Descriptor
}

// epollRegistration is an entry with the process that can repeat it.
type epollRegistration struct {
	holder epollHolder
	saved  *vmpb.EpollEntry
	target descriptor
	// isReplaced says that the target's number gets a new socket, which continues the old one.
	isReplaced bool
}

// assignEpollEntry gives a registration to a process that can repeat it: one that has both the
// epoll set and, under the registered number, the target.
func (c *descriptorCapture) assignEpollEntry(set *epollSet, entry procfs.EpollEntry) error {
	for _, holder := range set.holders {
		descriptors := holder.process.saved.Descriptors
		index, found := slices.BinarySearchFunc(descriptors, entry.Descriptor, func(d *vmpb.Descriptor, number int) int {
			return cmp.Compare(int(d.Number), number)
		})
		if found && c.inodes[descriptors[index]] == entry.Inode {
			saved := &vmpb.EpollEntry{Descriptor_: int32(entry.Descriptor), Events: entry.Events, Data: entry.Data}
			holder.descriptor.EpollEntries = append(holder.descriptor.EpollEntries, saved)
			set.registrations = append(set.registrations, epollRegistration{holder: holder, saved: saved, target: holder.process.descriptors[index]})
			return nil
		}
	}
	return newTransientError("an epoll registration of descriptor %d, which process %d has closed", entry.Descriptor, set.holders[0].process.saved.Pid)
}

func isDisarmed(entry *vmpb.EpollEntry) bool { return entry.Events&^epollModeFlags == 0 }

// canSuppressEdge reports whether the registration is edge-triggered and its target cannot become
// ready during a freeze. An edge of any other target may follow the capture.
func (r epollRegistration) canSuppressEdge() bool {
	isFrozen := !r.target.isExternal && (r.target.id != 0 || r.target.link == eventCounterLink || strings.HasPrefix(r.target.link, "/"))
	return isFrozen && r.isEdgeTriggered()
}

func (r epollRegistration) isEdgeTriggered() bool {
	return r.saved.Events&(unix.EPOLLET|unix.EPOLLONESHOT) == unix.EPOLLET
}

// isOnExternalSocket reports whether the registration is edge-triggered and its target's readiness can show a later edge.
func (r epollRegistration) isOnExternalSocket() bool {
	return r.target.isExternal && r.target.isSocket && r.isEdgeTriggered()
}

// readReadiness returns what entry sees of its target in process pid, or nil unless that is a stream socket.
// Its ioctl takes the socket's lock, so the wake-ups for that state have ended when it returns.
func readReadiness(pid int, entry *vmpb.EpollEntry) *vmpb.StreamReadiness {
	socket, err := fetchDescriptor(pid, int(entry.Descriptor_))
	if err != nil {
		return nil
	}
	defer socket.close()
	if socketType, _ := unix.GetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_TYPE); socketType != unix.SOCK_STREAM {
		return nil
	}
	events := socket.pollEvents(int16(entry.Events))
	unreadBytes, err := unix.IoctlGetUint32(int(socket), unix.SIOCINQ)
	if err != nil {
		return nil
	}
	if entry.Events&unix.EPOLLIN == 0 {
		unreadBytes = 0
	}
	return &vmpb.StreamReadiness{Events: uint32(uint16(events)), UnreadBytes: uint64(unreadBytes)}
}

// hasSameReadiness reports whether a new socket has nothing to report that the saved one had not.
func hasSameReadiness(pid int, entry *vmpb.EpollEntry) bool {
	current := readReadiness(pid, entry)
	return entry.Readiness != nil && current != nil && current.Events == entry.Readiness.Events && current.UnreadBytes <= entry.Readiness.UnreadBytes
}

// describeEpollSet returns nil unless one of files replaces the target of an edge-triggered entry, and p can repeat each entry
// whose event epoll_wait consumes.
func (p *process) describeEpollSet(number int, entries []procfs.EpollEntry, files map[FileID]*os.File) *epollSet {
	if !slices.ContainsFunc(entries, func(entry procfs.EpollEntry) bool { return entry.Events&unix.EPOLLET != 0 && files[entry.Inode] != nil }) {
		return nil
	}
	holder := epollHolder{&capturedProcess{process: p}, &vmpb.Descriptor{Number: int32(number)}}
	set := &epollSet{entries: entries, holders: []epollHolder{holder}}
	for _, entry := range entries {
		index, found := slices.BinarySearchFunc(p.descriptors, entry.Descriptor, func(d descriptor, number int) int { return cmp.Compare(d.number, number) })
		if info, err := procfs.ReadDescriptorInfo(p.pid, entry.Descriptor); !found || err != nil || info.Inode != entry.Inode {
			return nil
		}
		saved := &vmpb.EpollEntry{Descriptor_: int32(entry.Descriptor), Events: entry.Events, Data: entry.Data}
		set.registrations = append(set.registrations, epollRegistration{holder, saved, p.descriptors[index], files[p.descriptors[index].id] != nil})
	}
	return set
}

// needsEdgeCapture excludes a set with a signalfd or another set. The readiness of a signalfd
// depends on the calling thread, so listReadyData would discard its event.
func (s *epollSet) needsEdgeCapture() bool {
	return slices.ContainsFunc(s.registrations, func(r epollRegistration) bool { return r.canSuppressEdge() || r.isOnExternalSocket() }) &&
		!slices.ContainsFunc(s.registrations, func(r epollRegistration) bool { return r.target.link == signalFileLink || r.target.link == epollLink })
}

// listReadyData returns the data of the registrations that have an event, and consumes the edge-triggered and one-shot events.
func (s *epollSet) listReadyData() (map[uint64]bool, error) {
	file, err := fetchDescriptor(s.holders[0].process.pid, int(s.holders[0].descriptor.Number))
	if err != nil {
		return nil, err
	}
	defer file.close()
	events := make([]unix.EpollEvent, len(s.entries))
	count, err := unix.EpollWait(int(file), events, 0)
	isReady := map[uint64]bool{}
	for _, event := range events[:max(count, 0)] {
		isReady[packWord(event.Fd, event.Pad)] = true
	}
	return isReady, os.NewSyscallError("epoll_wait", err)
}

// preserveEdges records which edge-triggered registrations have no unreported event, and calls
// probe, whose wake-ups of frozen and replaced targets it discards. Only epoll_wait shows those events, so they
// are consumed and then raised again.
func preserveEdges(sets []*epollSet, probe func() error) error {
	var errs []error
	readyData := map[*epollSet]map[uint64]bool{}
	for _, set := range sets {
		if set.needsEdgeCapture() {
			for _, r := range set.registrations {
				if r.isOnExternalSocket() {
					r.saved.Readiness = readReadiness(r.holder.process.pid, r.saved)
				}
			}
			isReady, err := set.listReadyData()
			if errs = append(errs, err); err == nil {
				readyData[set] = isReady
			}
		}
	}
	errs = append(errs, probe())
	for set, wasReady := range readyData {
		isReady, err := set.listReadyData()
		errs = append(errs, err)
		injectors := map[*capturedProcess]*injector{}
		for _, r := range set.registrations {
			isUnchanged := r.canSuppressEdge() || r.isReplaced && hasSameReadiness(r.holder.process.pid, r.saved)
			hasEvent := wasReady[r.saved.Data] || isReady[r.saved.Data] && !isUnchanged
			r.saved.HasNoEdge = !hasEvent && (r.canSuppressEdge() || r.saved.Readiness != nil)
			if !hasEvent || r.saved.Events&(unix.EPOLLET|unix.EPOLLONESHOT) == 0 || isDisarmed(r.saved) {
				continue
			}
			if injectors[r.holder.process] == nil {
				injectors[r.holder.process] = newInjector(r.holder.process.process, -1, -1)
			}
			addEdge(injectors[r.holder.process], int(r.holder.descriptor.Number), r.saved)
		}
		for _, j := range injectors {
			errs = append(errs, j.flush())
		}
	}
	return errors.Join(errs...)
}

// addEdge makes entry report its target if that is ready. EPOLL_CTL_MOD would reject EPOLLEXCLUSIVE.
func addEdge(j *injector, epoll int, entry *vmpb.EpollEntry) {
	for _, operation := range []int{unix.EPOLL_CTL_DEL, unix.EPOLL_CTL_ADD} {
		j.addEpollControl(epoll, operation, int(entry.Descriptor_), entry.Events, entry.Data)
	}
}

// detectSemaphore reports whether an eventfd that holds count has EFD_SEMAPHORE, which fdinfo
// shows only since Linux 6.5. It leaves the count unchanged.
func detectSemaphore(file handle, count uint64) (isSemaphore bool, err error) {
	buffer := make([]byte, 8)
	add := func(value uint64) {
		if err == nil && value > 0 {
			_, err = unix.Write(int(file), binary.NativeEndian.AppendUint64(nil, value))
		}
	}
	read := func() uint64 {
		if err == nil {
			_, err = unix.Read(int(file), buffer)
		}
		return binary.NativeEndian.Uint64(buffer)
	}
	// From a count of 2 on, the two modes return different values.
	current := max(count, 2)
	add(current - count)
	value := read()
	if isSemaphore, current = value == 1, current-value; current > count {
		read()
	} else {
		add(count - current)
	}
	return isSemaphore, os.NewSyscallError("probe the mode of an eventfd", err)
}

// isReported selects the registrations that must have no event after a restore, even if their target is ready.
func isReported(entry *vmpb.EpollEntry) bool { return entry.HasNoEdge || isDisarmed(entry) }

// restoreReportedEntries adds those registrations and consumes their events. It must precede the
// other registrations of all processes.
func (r *Restoration) restoreReportedEntries(p *restorer) error {
	j := r.newInjector(p)
	for _, d := range p.saved.Descriptors {
		if !slices.ContainsFunc(d.EpollEntries, isReported) {
			continue
		}
		for _, entry := range d.EpollEntries {
			if isDisarmed(entry) { // Only an event disarms a registration.
				j.addEpollControl(int(d.Number), unix.EPOLL_CTL_ADD, int(entry.Descriptor_), entry.Events|unix.EPOLLIN|unix.EPOLLOUT, entry.Data)
			} else if entry.HasNoEdge {
				j.addEpollControl(int(d.Number), unix.EPOLL_CTL_ADD, int(entry.Descriptor_), entry.Events, entry.Data)
			}
		}
		events := j.Allocate(len(d.EpollEntries) * len(encodeEpollEvent(0, 0)))
		j.Add("consume epoll events", unix.SYS_EPOLL_WAIT, uint64(d.Number), events.Address, uint64(len(d.EpollEntries)), 0)
		if err := j.flush(); err != nil {
			return err
		}
		info, err := procfs.ReadDescriptorInfo(p.pid, int(d.Number))
		if err != nil {
			return err
		}
		isArmed := map[int32]bool{}
		for _, entry := range info.EpollEntries {
			isArmed[int32(entry.Descriptor)] = entry.Events&^epollModeFlags != 0
		}
		for _, entry := range d.EpollEntries {
			if isDisarmed(entry) && isArmed[entry.Descriptor_] {
				j.addEpollControl(int(d.Number), unix.EPOLL_CTL_MOD, int(entry.Descriptor_), entry.Events, entry.Data)
			}
		}
	}
	return j.flush()
}

// addChangedEdge raises the edge of a socket that has received more than the saved one. All processes have consumed their events.
func addChangedEdge(j *injector, d *vmpb.Descriptor, entry *vmpb.EpollEntry) {
	if entry.Readiness != nil && !hasSameReadiness(j.process.pid, entry) {
		addEdge(j, int(d.Number), entry)
	}
}

// addOtherEntries adds the registrations of d that restoreReportedEntries has not.
func addOtherEntries(j *injector, d *vmpb.Descriptor) {
	for _, entry := range d.EpollEntries {
		if !isReported(entry) {
			j.addEpollControl(int(d.Number), unix.EPOLL_CTL_ADD, int(entry.Descriptor_), entry.Events, entry.Data)
		} else {
			addChangedEdge(j, d, entry)
		}
	}
}
