package jobfs

import (
	"strings"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// A log file is an input file to which the user has redirected a standard stream of the job. Under mpirun, ranks
// see their output arrive in it. The server appends to it itself, so no client gets a lease on it.

// FindLogFile returns the inode number of the regular file at jobPath, or 0.
func (s *Server) FindLogFile(jobPath string) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	node := s.tree.Inodes[dirformat.RootInode]
	for name := range strings.SplitSeq(jobPath, "/") {
		if node.Children == nil || node.Children.ByName[name] == nil {
			return 0
		}
		node = node.Children.ByName[name].Child
	}
	if !dirformat.IsRegular(node.Mode) {
		return 0
	}
	return node.number
}

// OpenLogFile precedes the first client.
func (s *Server) OpenLogFile(inodeNumber uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if node := s.tree.Inodes[inodeNumber]; node != nil {
		node.getSharing().isLogFile = true
	}
}

// AppendToLogFile does not count as a change of the file, because the user's own copy gets the same data. It does
// nothing once the file is deleted.
func (s *Server) AppendToLogFile(inodeNumber uint64, data []byte) {
	s.storage.waitForCapacity()
	s.mu.Lock()
	defer s.mu.Unlock()
	node := s.tree.Inodes[inodeNumber]
	if node == nil || s.failure != nil {
		return
	}
	offset, isWithinLimit := wire.GetWriteOffset(0, true, len(data), node.size)
	if !isWithinLimit {
		return
	}
	node.size, node.modificationTime, node.record = offset+uint64(len(data)), time.Now().UnixNano(), nil
	s.storage.writeAt(node.Slot, wire.Append(nil, data), offset)
}
