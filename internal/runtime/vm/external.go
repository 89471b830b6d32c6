package vm

import (
	"context"
	"fmt"
	"maps"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// FileID is the inode number of a socket or pipe.
type FileID = uint64

// ExternalFile is a socket or pipe whose state the caller saves and restores: one that it passed
// in, an IP socket, or an AF_UNIX socket of another network namespace.
type ExternalFile struct {
	ID FileID
	// PID is the host PID of a process whose Descriptor refers to the file.
	PID, Descriptor int
	IsSocket        bool
}

const (
	epollLink        = "anon_inode:[eventpoll]"
	eventCounterLink = "anon_inode:[eventfd]"
	signalFileLink   = "anon_inode:[signalfd]"
)

// descriptor is an open descriptor of a frozen process.
type descriptor struct {
	number     int
	link       string
	id         FileID // 0 unless it is a socket or an anonymous pipe
	isSocket   bool
	isExternal bool
}

func parseDescriptor(link procfs.DescriptorLink) descriptor {
	d := descriptor{number: link.Number, link: link.Target}
	if kind, inode, _ := strings.Cut(link.Target, ":["); kind == "socket" || kind == "pipe" {
		d.id, _ = strconv.ParseUint(strings.TrimSuffix(inode, "]"), 10, 64)
		d.isSocket = kind == "socket"
	}
	return d
}

// registerExternalFile records a file that is about to be given to the guest.
func (vm *VM) registerExternalFile(file *os.File) error {
	var kind uint32
	err := useHandle(file, func(h handle) error {
		stat, err := h.stat()
		if kind = stat.Mode & unix.S_IFMT; kind == unix.S_IFIFO || kind == unix.S_IFSOCK {
			vm.externalIDs[stat.Ino] = true
		}
		return err
	})
	if kind == unix.S_IFIFO {
		err = vm.sandbox.GrantPipe(file)
	}
	if err != nil {
		return fmt.Errorf("pass file %s to the guest: %w", file.Name(), err)
	}
	return nil
}

// scanDescriptors lists and classifies the descriptors of all processes, once per freeze.
func (f *Frozen) scanDescriptors() error {
	if f.incomplete != nil {
		return f.incomplete.newVforkError()
	}
	if f.isScanned {
		return nil
	}
	f.unixSockets, f.hasFilesInTransit = nil, false
	isOpen := map[FileID]bool{}
	for _, p := range f.listLiveProcesses() {
		links, err := procfs.ListDescriptors(p.pid)
		if err != nil {
			return err
		}
		p.descriptors = make([]descriptor, len(links))
		for index, link := range links {
			d := parseDescriptor(link)
			if d.isSocket && !f.vm.externalIDs[d.id] {
				if f.vm.externalIDs[d.id], err = f.isExternalSocket(p, d); err != nil {
					return fmt.Errorf("classify descriptor %d of process %d: %w", d.number, p.getGuestPID(), err)
				}
			}
			d.isExternal, isOpen[d.id] = f.vm.externalIDs[d.id], true
			p.descriptors[index] = d
			if !f.hasFilesInTransit {
				if f.hasFilesInTransit, err = f.hasQueuedFiles(p, d); err != nil {
					return err
				}
			}
		}
	}
	maps.DeleteFunc(f.vm.externalIDs, func(id FileID, _ bool) bool { return !isOpen[id] && !f.hasFilesInTransit })
	f.isScanned = true
	return nil
}

func (f *Frozen) isExternalSocket(p *process, d descriptor) (bool, error) {
	socket, err := fetchDescriptor(p.pid, d.number)
	if err != nil {
		return false, err
	}
	defer socket.close()
	domain, err := unix.GetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err != nil || domain != unix.AF_UNIX {
		return domain == unix.AF_INET || domain == unix.AF_INET6, err
	}
	if f.unixSockets == nil {
		if f.unixSockets, err = f.vm.diagnostics.listUnixSockets(p.pid); err != nil {
			return false, err
		}
	}
	return f.unixSockets[d.id] == nil, nil
}

// ListExternalFiles returns each external file that the guest has open, once. It fails while descriptors are
// in transit, because the caller would take their files for closed.
func (f *Frozen) ListExternalFiles() ([]ExternalFile, error) {
	var files []ExternalFile
	err := f.tracer.Do(func() error {
		if err := f.scanDescriptors(); err != nil {
			return err
		}
		if f.hasFilesInTransit {
			return newFilesInTransitError()
		}
		isListed := map[FileID]bool{}
		for _, p := range f.processes {
			for _, d := range p.descriptors {
				if d.isExternal && !isListed[d.id] {
					isListed[d.id] = true
					files = append(files, ExternalFile{ID: d.id, PID: p.pid, Descriptor: d.number, IsSocket: d.isSocket})
				}
			}
		}
		return nil
	})
	return files, f.explainFailure("list external files", err)
}

// flagQuery asks the guest for the flags of a descriptor, which is far cheaper than reading fdinfo.
type flagQuery struct {
	statusFlags, descriptorFlags, ownerSignal *ptrace.Call
	owner                                     ptrace.Buffer
}

func addFlagQuery(batch *ptrace.Batch, number int) flagQuery {
	batch.AllowSplit()
	owner := batch.Allocate(8)
	batch.Add("get the owner", unix.SYS_FCNTL, uint64(number), unix.F_GETOWN_EX, owner.Address).AllowFailure() // O_PATH has none.
	return flagQuery{
		owner:           owner,
		ownerSignal:     batch.Add("get the owner's signal", unix.SYS_FCNTL, uint64(number), unix.F_GETSIG).AllowFailure(),
		statusFlags:     batch.Add("get status flags", unix.SYS_FCNTL, uint64(number), unix.F_GETFL),
		descriptorFlags: batch.Add("get descriptor flags", unix.SYS_FCNTL, uint64(number), unix.F_GETFD),
	}
}

func (q flagQuery) getStatusFlags() uint32 { return uint32(q.statusFlags.Result) }
func (q flagQuery) isCloseOnExec() bool    { return q.descriptorFlags.Result&unix.FD_CLOEXEC != 0 }

// getSignalOwner returns the struct f_owner_ex and the signal, each 0 if it is not set.
func (q flagQuery) getSignalOwner() (owner uint64, signal uint32) {
	if q.ownerSignal.GetError() != nil {
		return 0, 0
	}
	if owner = q.owner.GetWord(0); owner>>32 == 0 {
		owner = 0
	}
	return owner, uint32(q.ownerSignal.Result)
}

// ReplaceFiles makes every descriptor that refers to a key of files refer to its value instead,
// with the same flags and epoll registrations. The caller closes its copies. After an error the
// guest may have lost descriptors and must be killed.
func (f *Frozen) ReplaceFiles(ctx context.Context, files map[FileID]*os.File) error {
	if len(files) == 0 {
		return nil
	}
	return f.explainFailure("replace files", f.tracer.Do(func() error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return f.installFiles(files)
	}))
}

// installFiles is ReplaceFiles on the tracer's thread. It also replaces sockets that are not external.
func (f *Frozen) installFiles(files map[FileID]*os.File) error {
	if err := f.scanDescriptors(); err != nil {
		return err
	}
	f.isScanned = false
	for id, file := range files {
		if !f.vm.externalIDs[id] {
			continue
		}
		if err := f.vm.registerExternalFile(file); err != nil {
			return err
		}
	}
	return f.replaceInProcesses(files)
}

// replaceInProcesses installs each of files in place of the scanned descriptors with its ID.
func (f *Frozen) replaceInProcesses(files map[FileID]*os.File) error {
	for _, p := range f.listLiveProcesses() {
		if len(p.descriptors) == 0 {
			continue
		}
		minLimit := p.descriptors[len(p.descriptors)-1].number + 3 // The socket pair needs two numbers.
		if err := runWithDescriptorLimit(p.pid, minLimit, func() error { return p.replaceFiles(files) }); err != nil {
			return fmt.Errorf("process %d: %w", p.getGuestPID(), err)
		}
	}
	return nil
}

func (p *process) replaceFiles(files map[FileID]*os.File) error {
	var batch ptrace.Batch
	var targets []descriptor
	var queries []flagQuery
	for _, d := range p.descriptors {
		if files[d.id] != nil {
			targets, queries = append(targets, d), append(queries, addFlagQuery(&batch, d.number))
		}
	}
	if len(targets) == 0 {
		return nil
	}
	registrations, sets, err := p.listEpollRegistrations(files)
	if err != nil {
		return err
	}
	pair := batch.Allocate(8)
	batch.Add("create a socket pair", unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0, pair.Address)
	if err := p.run(&batch); err != nil {
		return err
	}
	receiveEnd, sendEnd := int(uint32(pair.GetWord(0))), int(pair.GetWord(0)>>32)
	sender, err := fetchDescriptor(p.pid, sendEnd)
	if err != nil {
		return err
	}
	defer sender.close()

	j := newInjector(p, sender, receiveEnd)
	return preserveEdges(sets, func() error { return p.exchangeDescriptors(j, sendEnd, targets, queries, files, registrations) })
}

// exchangeDescriptors installs the replacement of each target with the flags of its query, and closes the socket pair of j.
func (p *process) exchangeDescriptors(j *injector, sendEnd int, targets []descriptor, queries []flagQuery, files map[FileID]*os.File, registrations map[registrationKey][]registration) error {
	receiveEnd := j.receiveEnd
	isOpen := map[int]bool{receiveEnd: true, sendEnd: true}
	for _, d := range p.descriptors {
		isOpen[d.number] = true
	}
	placeholders := j.addPlaceholders(targets[len(targets)-1].number, isOpen)
	for index, d := range targets {
		// The old registration would outlive the descriptor if anybody else holds the old file.
		for _, r := range registrations[registrationKey{d.number, d.id}] {
			j.addEpollControl(r.epoll, unix.EPOLL_CTL_DEL, d.number, 0, 0)
		}
		j.addClose(d.number)
		if err := j.addExternalFile(files[d.id], d.number, queries[index].getStatusFlags(), queries[index].isCloseOnExec()); err != nil {
			return err
		}
		owner, signal := queries[index].getSignalOwner()
		j.addSignalOwner(d.number, owner, signal)
		for _, r := range registrations[registrationKey{d.number, d.id}] {
			j.addEpollControl(r.epoll, unix.EPOLL_CTL_ADD, d.number, r.Events, r.Data)
		}
	}
	j.addClose(append(placeholders, receiveEnd, sendEnd)...)
	return j.flush()
}

// registrationKey identifies the target of an epoll registration.
type registrationKey struct {
	number int
	id     FileID
}

type registration struct {
	epoll int
	procfs.EpollEntry
}

// listEpollRegistrations also returns the sets whose edges can be preserved while files are installed.
func (p *process) listEpollRegistrations(files map[FileID]*os.File) (_ map[registrationKey][]registration, sets []*epollSet, _ error) {
	registrations := map[registrationKey][]registration{}
	var seen descriptionSet
	for _, d := range p.descriptors {
		if d.link != epollLink {
			continue
		}
		if _, isDuplicate, err := seen.insert(p.pid, d.number, 0); err != nil {
			return nil, nil, err
		} else if isDuplicate {
			continue
		}
		info, err := procfs.ReadDescriptorInfo(p.pid, d.number)
		if err != nil {
			return nil, nil, err
		}
		if set := p.describeEpollSet(d.number, info.EpollEntries, files); set != nil {
			sets = append(sets, set)
		}
		for _, entry := range info.EpollEntries {
			key := registrationKey{entry.Descriptor, entry.Inode}
			registrations[key] = append(registrations[key], registration{d.number, entry})
		}
	}
	return registrations, sets, nil
}
