package vnet

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

// listGuestSockets returns the sockets of all processes of the VM whose main process is mainPID, by ID.
func listGuestSockets(mainPID int) map[uint64]ExternalFile {
	files := map[uint64]ExternalFile{}
	stat, err := proctree.ReadStat(mainPID)
	if err != nil {
		return files
	}
	// The parent is the VM's init, which adopts orphaned processes.
	for _, pid := range proctree.ListTree(stat.ParentPID) {
		entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)) // The process may have exited.
		for _, entry := range entries {
			number, _ := strconv.Atoi(entry.Name())
			if fileID := readSocketID(pid, number); fileID != 0 {
				files[fileID] = ExternalFile{ID: fileID, PID: pid, Descriptor: number, IsSocket: true}
			}
		}
	}
	return files
}

// readSocketID returns 0 unless descriptor number of process pid is a socket.
func readSocketID(pid, number int) (fileID uint64) {
	target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, number))
	_, _ = fmt.Sscanf(target, "socket:[%d]", &fileID)
	return fileID
}

// locateSocket returns a descriptor that refers to fileID in the guest, which may be running. It lists the guest's
// descriptors again only if the previous list has no such descriptor that is still current.
func (e *Endpoint) locateSocket(fileID uint64) (file ExternalFile, isOpen bool) {
	e.mu.Lock()
	pid, file := e.guestPID, e.knownSockets[fileID]
	e.mu.Unlock()
	if file.IsSocket && readSocketID(file.PID, file.Descriptor) == fileID {
		return file, true
	}
	files := listGuestSockets(pid)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.knownSockets = files
	file, isOpen = files[fileID]
	return file, isOpen
}

// fetchOpenSocket returns false if the guest, which may be running, has closed s.
func (e *Endpoint) fetchOpenSocket(s *stream) (descriptor int, isOpen bool) {
	e.mu.Lock()
	fileID := s.fileID
	descriptor, err := e.sockets.duplicate(fileID)
	e.mu.Unlock()
	if err == nil {
		return descriptor, true
	}
	file, isOpen := e.locateSocket(fileID)
	if !isOpen {
		return -1, false
	}
	if descriptor, err = file.fetch(); err != nil {
		return -1, false
	}
	// The guest may have reused the number. fstat of a job-directory file would wait for this process.
	if getIntOption(descriptor, unix.SO_DOMAIN) != unix.AF_UNSPEC {
		if actual, _ := getFileID(descriptor); actual == fileID {
			return descriptor, true
		}
	}
	closeDescriptors(descriptor)
	return -1, false
}

// fetchOpenSocket returns the socket of end with its endpoint, or false if its guest has closed it.
func (j *Job) fetchOpenSocket(end connectionEnd) (descriptor int, e *Endpoint, isOpen bool) {
	j.mu.Lock()
	endpoints := slices.Collect(maps.Values(j.endpoints))
	j.mu.Unlock()
	for _, e := range endpoints {
		e.mu.Lock()
		s := e.streamsByConnection[end]
		e.mu.Unlock()
		if s != nil {
			descriptor, isOpen = e.fetchOpenSocket(s)
			return descriptor, e, isOpen
		}
	}
	return -1, nil, false
}
