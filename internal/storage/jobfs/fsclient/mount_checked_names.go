package fsclient

import (
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
)

const maxCheckedNameCount = 1 << 14

// pathArgumentIndexes has the calls by which a program learns that a path is missing. mkdir is none: it looks up the name that it creates.
var pathArgumentIndexes = map[int]int{
	unix.SYS_STAT: 0, unix.SYS_LSTAT: 0, unix.SYS_ACCESS: 0, unix.SYS_OPEN: 0, unix.SYS_CHDIR: 0, unix.SYS_RMDIR: 0, unix.SYS_UNLINK: 0, unix.SYS_READLINK: 0,
	unix.SYS_NEWFSTATAT: 1, unix.SYS_STATX: 1, unix.SYS_FACCESSAT: 1, unix.SYS_FACCESSAT2: 1, unix.SYS_OPENAT: 1, unix.SYS_OPENAT2: 1, unix.SYS_UNLINKAT: 1, unix.SYS_READLINKAT: 1,
}

// checkedNames tells a mkdir that follows a test for its path from one that is itself the test. A test for a path
// below it, such as that of a marker, says nothing about the directory. The zero value is empty.
type checkedNames struct {
	mu      sync.Mutex
	entries map[dirformat.EntryKey]*checkedName
	// pathCount counts the entries and their paths.
	pathCount int
}

type checkedName struct {
	// missingPaths have been found missing, and are relative to the name, which is ".".
	missingPaths map[string]bool
	// wasDirectory is set once the name has been one. A program that waits for its removal uses it as a lock.
	wasDirectory bool
}

// listMissingPaths returns what the caller learns from the absence of name, as checkedName.missingPaths.
func listMissingPaths(request fusedev.Request, name string) (missingPaths []string) {
	call := request.ReadSystemCall()
	index, isTest := pathArgumentIndexes[call.Number]
	if !isTest {
		return nil
	}
	isCreation := (call.Number == unix.SYS_OPEN || call.Number == unix.SYS_OPENAT) && call.Arguments[index+1]&unix.O_CREAT != 0
	components := strings.Split(path.Clean(request.ReadPathArgument(call, index)), "/")
	for position, component := range components {
		switch rest := path.Join(slices.Concat([]string{"."}, components[position+1:])...); {
		case component != name:
		case !isCreation:
			missingPaths = append(missingPaths, rest)
		default:
			// A creation fails only for lack of a directory.
			for rest != "." {
				rest = path.Dir(rest)
				missingPaths = append(missingPaths, rest)
			}
		}
	}
	return missingPaths
}

func (n *checkedNames) getEntryLocked(directory uint64, name string) *checkedName {
	key := dirformat.EntryKey{Directory: directory, Name: name}
	if n.entries == nil || n.pathCount >= maxCheckedNameCount {
		n.entries, n.pathCount = map[dirformat.EntryKey]*checkedName{}, 0
	}
	if n.entries[key] == nil {
		n.entries[key] = &checkedName{}
		n.pathCount++
	}
	return n.entries[key]
}

func (n *checkedNames) addMissingPathLocked(directory uint64, name, missingPath string) {
	if entry := n.getEntryLocked(directory, name); !entry.missingPaths[missingPath] {
		if entry.missingPaths == nil {
			entry.missingPaths = map[string]bool{}
		}
		entry.missingPaths[missingPath] = true
		n.pathCount++
	}
}

// replyAbsence answers a lookup that has not found name.
func (m *Mount) replyAbsence(request fusedev.Request, name []byte) {
	if directory := m.connection.getLease(request.NodeId).attributes; !m.tracksCloses || directory != nil && directory.Base == nil {
		request.ReplyStatus(unix.ENOENT)
		return
	}
	// Reading the caller's memory may wait for another of its requests.
	go func(name string) {
		m.checkedNames.recordAbsence(request.NodeId, name, listMissingPaths(request, name))
		request.ReplyStatus(unix.ENOENT)
	}(string(name))
}

func (n *checkedNames) recordAbsence(directory uint64, name string, missingPaths []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, missingPath := range missingPaths {
		n.addMissingPathLocked(directory, name, missingPath)
	}
}

// recordDirectory follows a lookup that has found the directory with inode. The paths that were missing below name pass to its entries.
func (n *checkedNames) recordDirectory(directory uint64, name []byte, inode uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	entry := n.getEntryLocked(directory, string(name))
	missingPaths := entry.missingPaths
	entry.missingPaths, entry.wasDirectory = nil, true
	for missingPath := range missingPaths {
		if child, rest, _ := strings.Cut(missingPath, "/"); child != "." {
			n.addMissingPathLocked(inode, child, path.Clean(rest))
		}
	}
}

// recordMkdir returns jobfspb.Create.FollowsCheck.
func (n *checkedNames) recordMkdir(directory uint64, name []byte) (followsCheck bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	entry := n.getEntryLocked(directory, string(name))
	followsCheck, entry.wasDirectory = entry.missingPaths["."] && !entry.wasDirectory, true
	return followsCheck
}
