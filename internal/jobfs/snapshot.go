package jobfs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/jobfs/blockmap"
	"github.com/gang-cluster/gang/internal/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/sparse"
)

// Snapshot is the state of a job directory at one instant: files, unlinked files that are open, and
// locks. It must be ended with Accept or Discard; later calls of either do nothing.
type Snapshot struct {
	server       *Server
	generation   uint64
	tree         *jobfspb.Tree
	changedFiles []blockmap.File
	deletedSlots []uint32
	// deletedLayers belong to files that were deleted after the snapshot. Server.mu guards it.
	deletedLayers blockmap.Layers
}

// Snapshot captures the directory without copying file contents. It contains a rank's writes up to
// the rank's last Mount.Flush at least.
func (s *Server) Snapshot() (*Snapshot, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return nil, s.failure
	}
	if s.snapshot != nil {
		return nil, errors.New("snapshot job directory: the previous snapshot is neither accepted nor discarded")
	}
	s.expireReplacedInodes(time.Now().Add(replacedInodeLifetime))
	snapshot := &Snapshot{
		server:       s,
		generation:   s.backing.Generation,
		tree:         s.tree.encode(),
		deletedSlots: slices.Collect(maps.Keys(s.deletedSlots)),
	}
	snapshot.tree.Locks = s.encodeLocks()
	for node := range s.changedFiles {
		snapshot.changedFiles = append(snapshot.changedFiles, node.contents)
	}
	s.backing.Generation++
	s.snapshot = snapshot
	return snapshot, nil
}

// WriteTo stores the snapshot in writer, whose base is the server's current image.
func (s *Snapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	for _, slot := range s.deletedSlots {
		if err := writer.Clear(ctx, getSlotExtent(slot)); err != nil {
			return fmt.Errorf("clear slot %d of job directory: %w", slot, err)
		}
	}
	if len(s.changedFiles) > 0 {
		buffer := new(blockmap.CopyBuffer)
		for _, file := range s.changedFiles {
			if err := file.WriteChanges(ctx, s.server.backing.Scratch, writer, buffer); err != nil {
				return fmt.Errorf("store file contents of job directory: %w", err)
			}
		}
	}
	if err := writeTree(ctx, writer, s.tree); err != nil {
		return fmt.Errorf("store tree of job directory: %w", err)
	}
	return nil
}

// Accept makes newImage, the result of WriteTo, the server's image, and reclaims the scratch space
// of the snapshot. When it returns, the previous image is no longer used.
func (s *Snapshot) Accept(newImage sparse.Reader) {
	server := s.server
	server.mu.Lock()
	if server.snapshot != s {
		server.mu.Unlock()
		return
	}
	unusedLayers := s.deletedLayers
	for node := range server.changedFiles {
		unusedLayers = append(unusedLayers, node.contents.DetachLayers(s.generation)...)
		if len(node.contents.Layers) == 0 {
			delete(server.changedFiles, node)
		}
	}
	maps.DeleteFunc(server.deletedSlots, func(_ uint32, generation uint64) bool { return generation <= s.generation })
	previousReaders := server.imageReaders
	server.backing.Image, server.imageReaders, server.snapshot = newImage, &sync.WaitGroup{}, nil
	server.mu.Unlock()

	previousReaders.Wait()
	server.backing.Scratch.FreeLayers(unusedLayers)
}

// Discard leaves the snapshot's changes to the next snapshot.
func (s *Snapshot) Discard() {
	server := s.server
	server.mu.Lock()
	defer server.mu.Unlock()
	if server.snapshot == s {
		server.snapshot = nil
		server.backing.Scratch.FreeLayers(s.deletedLayers)
	}
}
