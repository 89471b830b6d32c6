package jobfs

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/blockmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Snapshot is the server's part of a job directory at one instant: the tree, unlinked files that are
// open, locks, and the contents that are in no volume. It must be ended with Accept or Discard; later
// calls of either do nothing.
type Snapshot struct {
	server *Server
	tree   *jobfspb.Tree
	// A task of the storage sets generation and changedFiles, and waitForFiles waits for it.
	waitForFiles func() error
	generation   uint64
	changedFiles []blockmap.File
	// unusedObjects maps the objects that lost their last extent after the snapshot to their holders.
	// Server.mu guards it.
	unusedObjects map[fsvolume.ObjectKey]*session
}

// Snapshot captures the directory without copying file contents. The snapshots of the volumes belong to
// it if no rank has run since its last Mount.Flush.
func (s *Server) Snapshot() (*Snapshot, error) {
	s.refreshOpenLinkCounts()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return nil, s.failure
	}
	if len(s.conflictingCalls) > 0 {
		return nil, s.conflict
	}
	if s.snapshot != nil {
		return nil, errors.New("snapshot job directory: the previous snapshot is neither accepted nor discarded")
	}
	s.expireReplacedInodes(time.Now().Add(replacedInodeLifetime))
	s.saveOpenBaseFiles()
	s.tree.pruneContestedDirectories()
	s.recordSavedLocks()
	snapshot, storage := &Snapshot{server: s, tree: s.tree.Encode(), unusedObjects: map[fsvolume.ObjectKey]*session{}}, s.storage
	snapshot.tree.Locks, snapshot.tree.LockVersionInodes, snapshot.tree.UsedPipes = s.encodeLocks(), s.encodeLockVersions(), s.encodePipeUses()
	snapshot.waitForFiles = storage.queueTask(func() error {
		for _, file := range storage.changedFiles {
			snapshot.changedFiles = append(snapshot.changedFiles, *file)
		}
		snapshot.generation = storage.backing.Generation
		storage.backing.Generation++
		return nil
	})
	s.recordPendingAppends(snapshot.tree)
	s.snapshot, s.publication.saved, s.publication.previousSaved = snapshot, s.tree.lastSequence, s.publication.saved
	s.publication.publishable, s.publication.previousPublishable = s.tree.lastSequence, s.publication.publishable
	return snapshot, nil
}

// WriteTo stores the snapshot in writer, whose base is the server's current image.
func (s *Snapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	if err := s.writeFiles(ctx, writer); err != nil {
		if errors.Is(err, blockmap.ErrDamaged) { // No later snapshot could be written either.
			s.server.fail(err)
		}
		return fmt.Errorf("store file contents of job directory: %w", err)
	}
	if err := WriteTree(ctx, writer, s.tree); err != nil {
		return fmt.Errorf("store tree of job directory: %w", err)
	}
	return nil
}

func (s *Snapshot) writeFiles(ctx context.Context, writer sparse.Writer) error {
	if err := s.waitForFiles(); err != nil || len(s.changedFiles) == 0 {
		return err
	}
	buffer := new(blockmap.CopyBuffer)
	for _, file := range s.changedFiles {
		if err := file.WriteChanges(ctx, s.server.storage.scratch, writer, buffer); err != nil {
			return err
		}
	}
	return nil
}

// Accept makes newImage, the result of WriteTo, the server's image, and reclaims the scratch space
// of the snapshot. When it returns, the previous image is no longer used.
func (s *Snapshot) Accept(newImage sparse.Reader) {
	server, storage := s.server, s.server.storage
	server.mu.Lock()
	if server.snapshot != s {
		server.mu.Unlock()
		return
	}
	var unusedLayers blockmap.Layers
	var previousReaders *sync.WaitGroup
	wait := storage.queueTask(func() error {
		for slot, file := range storage.changedFiles {
			if unusedLayers = append(unusedLayers, file.DetachLayers(s.generation)...); len(file.Layers) == 0 {
				delete(storage.changedFiles, slot)
			}
		}
		previousReaders = storage.imageReaders
		storage.backing.Image, storage.imageReaders = newImage, &sync.WaitGroup{}
		return nil
	})
	s.endLocked()
	server.mu.Unlock()
	if wait() == nil {
		previousReaders.Wait()
		storage.scratch.FreeLayers(unusedLayers)
	}
}

// Discard leaves the snapshot's changes to the next snapshot.
func (s *Snapshot) Discard() {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	if s.server.snapshot == s {
		s.server.publication.saved = s.server.publication.previousSaved
		s.endLocked()
	}
}

func (s *Snapshot) endLocked() {
	s.server.snapshot = nil
	for key, holder := range s.unusedObjects {
		if node := s.server.tree.Inodes[key.Inode]; node == nil || node.objects[key.ID] == nil {
			s.server.reportUnusedObject(holder, key)
		}
	}
}
