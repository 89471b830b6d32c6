package jobfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	// maxSavedOpenBytes is the size above which a checkpoint lacks the contents of an open file of a live base, unless it is mapped or removed.
	maxSavedOpenBytes = 32 << 20
	// maxHostRemovedBytes bounds the total size of the larger files that are saved only because refreshOpenLinkCounts has found them removed.
	maxHostRemovedBytes = 4 << 30
	// linkCountTimeout bounds the delay of a snapshot by a slow base. A later result applies to the next snapshot.
	linkCountTimeout = 100 * time.Millisecond
)

// runBaseTask runs task without the lock, unless node is busy with another. task returns what to do with the lock. c, which may be nil, waits for either.
func (s *Server) runBaseTask(c *call, node *Inode, task func() (finish func() error)) error {
	base := node.Base
	if c != nil {
		c.base.pendingCount++
		base.waiters = append(base.waiters, c)
	}
	if base.isBusy {
		return errDeferred
	}
	base.isBusy = true
	go func() {
		finish := task()
		s.mu.Lock()
		defer s.mu.Unlock()
		err, waiters := finish(), base.waiters
		base.isBusy, base.waiters = false, nil
		if c != nil {
			c.base.err = cmp.Or(c.base.err, convertBaseError(err))
		}
		for _, waiter := range waiters {
			s.finishBaseTask(waiter)
		}
		if node.sharing != nil && !base.isBusy && !slices.ContainsFunc(waiters, func(waiter *call) bool { return !waiter.isApplied }) {
			s.deleteIfUnused(node)
		}
	}()
	return errDeferred
}

// holdBaseFile opens the base's file for node, if that is a regular file with a base. If the host has replaced it
// since the lookup, node becomes the new one, as no rank has used the old.
func (s *Server) holdBaseFile(c *call, node *Inode) error {
	base := node.Base
	switch {
	case base == nil || base.file != nil || !dirformat.IsRegular(node.Mode):
		return nil
	case c != nil && c.base.err != nil:
		return c.base.err
	}
	truePath := base.getPath()
	return s.runBaseTask(c, node, func() func() error {
		opened, err := s.config.Base.Open(s.ctx, truePath)
		return func() error {
			if err != nil {
				return err
			}
			if s.failure != nil || node.Base != base || s.tree.Inodes[node.number] == nil {
				go opened.Close()
				return nil //nolint:nilerr // The server has stopped, or nothing needs the file.
			}
			if node.isUnlinked() && !livebase.IsSameFile(base.reference, opened.Status) {
				go opened.Close()
				return unix.ESTALE // Another inode has the name. The kernel resolves the path again.
			}
			s.holdOpenedFile(node, opened)
			s.tree.applyStatus(node, truePath, opened.Status)
			return nil
		}
	})
}

// releaseBaseFile does not wait for the file system.
func (n *Inode) releaseBaseFile() {
	if n.Base.isOpen() && !n.Base.isBusy {
		go n.Base.file.Close()
		if n.Base.file, n.Base.hasNoHostLink, n.record = nil, false, nil; n.live.GetIsExecuted() {
			n.updateLiveState(func(live *jobfspb.LiveState) { live.IsExecuted = false })
		}
	}
}

// readBaseFile releases the lock meanwhile.
func (s *Server) readBaseFile(c *call, request *jobfspb.Range) (*wire.Buffer, error) {
	file := c.node.Base.file
	s.mu.Unlock()
	data, err := wire.ReadHostFile(file, request.Offset, int(request.Length))
	if s.mu.Lock(); errors.Is(err, os.ErrClosed) { // The job has copied the file.
		s.executeLocked(c)
		return nil, errDeferred
	}
	return data, convertBaseError(err)
}

// copyFromBase precedes a change of node itself. It makes node the job's own, except for the entries of a directory.
func (s *Server) copyFromBase(c *call, node *Inode) error {
	if node.hasSeveralBaseLinks() {
		if err := s.updateBaseLinks(c, node); err != nil {
			return err
		}
	}
	base := node.Base
	switch {
	case base == nil:
		return nil
	case node.Children != nil:
		s.tree.importDirectory(node)
		return nil
	case !dirformat.IsRegular(node.Mode) || node.Mode&dirformat.ModeUnreadable != 0:
		s.tree.importFile(node)
		return nil
	case c.base.err != nil:
		return c.base.err
	case base.isBusy:
		return s.runBaseTask(c, node, nil)
	}
	// The task of the storage is queued now, so that it precedes any for the next user of the slot.
	held, truePath := base.file, base.getPath()
	var status *livebase.Status
	var readErr error
	node.updateLiveState(func(live *jobfspb.LiveState) { live.UsesSlot, live.IsSaved = true, false })
	wait := s.storage.fillSlot(node.Slot, func(ctx context.Context, write func([]byte, uint64) error) (err error) {
		file := livebase.File{File: held}
		if held != nil {
			file.Status, readErr = s.config.Base.StatFile(ctx, held)
		} else if file, readErr = s.config.Base.Open(ctx, truePath); readErr == nil {
			defer func() { go file.Close() }()
		}
		if readErr == nil {
			status = file.Status
			readErr, err = copyHostFile(ctx, file.File, status.Size, write)
		}
		return err
	})
	return s.runBaseTask(c, node, func() func() error {
		err := wait()
		return func() error {
			if err = cmp.Or(err, readErr); err == nil && node.Base == base && s.tree.Inodes[node.number] != nil {
				s.tree.applyStatus(node, truePath, status)
				base.isBusy = false
				s.tree.importFile(node)
			}
			return err
		}
	})
}

// copyHostFile passes on the first size bytes of file, except for blocks of zeros. It returns when ctx ends, even if the file system does not answer.
func copyHostFile(ctx context.Context, file *os.File, size uint64, write func(data []byte, offset uint64) error) (readErr, writeErr error) {
	type block struct {
		data *wire.Buffer
		err  error
	}
	for offset := uint64(0); offset < size; offset += wire.MaxPayloadSize {
		blocks := make(chan block, 1)
		go func() {
			data, err := wire.ReadHostFile(file, offset, int(min(wire.MaxPayloadSize, size-offset)))
			blocks <- block{data, err}
		}()
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case next := <-blocks:
			if next.err != nil {
				return next.err, nil
			}
			if data := next.data.Bytes(); slices.ContainsFunc(data, func(value byte) bool { return value != 0 }) {
				writeErr = write(sparse.PadToPage(data), offset)
			}
			if next.data.Release(); writeErr != nil {
				return nil, writeErr
			}
		}
	}
	return nil, nil
}

// fillSlot replaces the contents of slot by what fill writes. An error of fill stops the storage.
func (s *serverStorage) fillSlot(slot uint32, fill func(ctx context.Context, write func(data []byte, offset uint64) error) error) (wait func() error) {
	s.truncate(slot, 0)
	return s.queueTask(func() error {
		s.changedFiles[slot] = s.getFile(slot)
		return fill(s.ctx, func(data []byte, offset uint64) error {
			return s.changedFiles[slot].WriteAt(s.ctx, &s.backing, data, offset)
		})
	})
}

// truncateBaseFile is copyFromBase for a regular file that is about to lose all its contents.
func (s *Server) truncateBaseFile(node *Inode) {
	if node.Base != nil {
		s.storage.truncate(node.Slot, 0)
		s.tree.importFile(node)
	}
}

// discardBaseContents precedes the deletion of a regular file.
func (s *Server) discardBaseContents(node *Inode) {
	if node.Base == nil {
		return
	}
	if node.size = 0; node.live.GetUsesSlot() {
		s.storage.truncate(node.Slot, 0)
	}
}

// copyRenamedFromBase precedes a rename. What moves no longer follows the base, so it is copied whole. It returns the directories with a base that move.
func (s *Server) copyRenamedFromBase(c *call, rename *jobfspb.Rename, moved, replaced *Inode) (directories []*Inode, failure error) {
	nodes := []*Inode{moved}
	if rename.Exchange {
		nodes = append(nodes, replaced)
	}
	for ; len(nodes) > 0 && failure == nil; nodes = nodes[1:] {
		node := nodes[0]
		if node.Base == nil {
			nodes = append(nodes, s.tree.listUploadedBasesIn(node)...)
			continue
		}
		var err error
		if node.Children == nil || node.Mode&dirformat.ModeUnreadable != 0 {
			err = s.copyFromBase(c, node)
		} else if err = s.updateBaseListing(c, node); err == nil {
			for entry := range node.Children.iterateAfter(0) {
				nodes = append(nodes, entry.Child)
			}
		}
		if node.Children != nil {
			directories = append(directories, node)
		}
		if errors.Is(err, errDeferred) && c.base.pendingCount == 0 {
			return nil, err // It waits for a recall, and must not wait for anything else.
		} else if !errors.Is(err, errDeferred) {
			failure = err
		}
	}
	if c.base.pendingCount > 0 {
		return nil, errDeferred
	}
	return directories, failure
}

// listUploadedBasesIn returns what the upload has given a base below node, which has none.
func (t *Tree) listUploadedBasesIn(node *Inode) (nodes []*Inode) {
	for _, other := range t.nestedBases {
		if other.Base != nil && !other.isUnlinked() && node.Children != nil && node.contains(other.getParent()) {
			nodes = append(nodes, other)
		}
	}
	return nodes
}

// refreshOpenLinkCounts precedes a snapshot, without the lock. It finds the large open files that the host has removed or replaced, which no lookup may have shown.
func (s *Server) refreshOpenLinkCounts() {
	s.mu.Lock()
	completions, pendingCount := make(chan struct{}, len(s.openBaseFiles)), 0
	for node := range s.openBaseFiles {
		base := node.Base
		if !base.isOpen() || node.size <= maxSavedOpenBytes || node.live.GetIsSaved() || base.isLinkCountPending || base.hasNoHostLink {
			continue
		}
		base.isLinkCountPending, pendingCount = true, pendingCount+1
		go func(file *os.File) {
			status, err := s.config.Base.StatFile(s.ctx, file)
			s.mu.Lock()
			defer s.mu.Unlock()
			base.isLinkCountPending, base.hasNoHostLink = false, err == nil && status != nil && status.LinkCount == 0 && base.file == file
			completions <- struct{}{}
		}(base.file)
	}
	s.mu.Unlock()
	for timeout := time.After(linkCountTimeout); pendingCount > 0; pendingCount-- {
		select {
		case <-completions:
		case <-timeout:
			return
		}
	}
}

// saveOpenBaseFiles puts the contents of open files into the next snapshot, so that a restart survives their replacement on the host.
func (s *Server) saveOpenBaseFiles() {
	maps.DeleteFunc(s.openBaseIdentities, func(_ baseIdentity, node *Inode) bool { return !node.Base.isOpen() })
	hostRemovedBytes := uint64(0)
	for node := range s.openBaseFiles {
		if node.Base.isOpen() && node.Base.hasNoHostLink {
			hostRemovedBytes += node.size
		}
	}
	for node := range s.openBaseFiles {
		if !node.Base.isOpen() {
			delete(s.openBaseFiles, node)
			continue
		}
		isMapped := false
		for _, open := range node.getSharing().opens {
			isMapped = isMapped || open.isMapped || open.hasCachedPages
		}
		if isMapped != node.live.GetIsMapped() {
			node.updateLiveState(func(live *jobfspb.LiveState) { live.IsMapped = isMapped })
		}
		isRemoved := node.isUnlinked() || node.Base.hasNoHostLink && hostRemovedBytes <= maxHostRemovedBytes
		if node.live.GetIsSaved() || node.Base.isBusy || node.size > maxSavedOpenBytes && !isMapped && !isRemoved {
			continue
		}
		s.saveBaseFile(node)
	}
}

// saveBaseFile queues the copying of an open file, which precedes every later read of its slot and every later snapshot.
func (s *Server) saveBaseFile(node *Inode) {
	node.updateLiveState(func(live *jobfspb.LiveState) { live.UsesSlot, live.IsSaved = true, true })
	file, size, truePath := node.Base.file, node.size, node.Base.getPath()
	wait := s.storage.fillSlot(node.Slot, func(ctx context.Context, write func([]byte, uint64) error) error {
		if err := errors.Join(copyHostFile(ctx, file, size, write)); err != nil {
			return fmt.Errorf("save %s, which the job has open: %w", truePath, err)
		}
		return nil
	})
	// The file stays open meanwhile. A failure stops the server.
	_ = s.runBaseTask(nil, node, func() func() error {
		_ = wait()
		return func() error { return nil }
	})
}

// saveProgram precedes the execution of node, so that the host cannot change the program's code.
func (s *Server) saveProgram(c *call, node *Inode) error {
	switch {
	case !node.Base.isOpen() || node.isRunningProgram():
		return nil
	case !node.live.GetIsSaved() && node.Base.isBusy:
		return s.runBaseTask(c, node, nil)
	case !node.live.GetIsSaved():
		s.saveBaseFile(node)
	}
	node.updateLiveState(func(live *jobfspb.LiveState) { live.IsExecuted = true })
	return nil
}

// reopenBaseFile follows the loading of a file that ranks have open. If the base no longer has it, the saved contents take its place.
func (s *Server) reopenBaseFile(ctx context.Context, node *Inode) error {
	truePath := node.Base.getPath()
	tryHold := func(opened livebase.File, err error) (isHeld bool, failure error) {
		switch {
		case errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EACCES):
			return false, nil
		case err != nil:
			return false, fmt.Errorf("open %s, which the job has open: %w", truePath, err)
		case !node.canContinueWith(opened.Status):
			go opened.Close()
			return false, nil
		}
		s.holdOpenedFile(node, opened)
		return true, nil
	}
	if isHeld, err := tryHold(s.config.Base.Open(ctx, truePath)); isHeld || err != nil {
		return err
	}
	for _, entry := range slices.Clone(node.Links) {
		if entry.isBase {
			s.removeBaseFileLink(entry)
		}
	}
	if isHeld, err := tryHold(s.openRenamedFile(ctx, node)); isHeld || err != nil {
		return err
	}
	if !node.live.GetIsSaved() {
		return fmt.Errorf("%w: the job has %s open, which has been removed or replaced, and is too large for a checkpoint", ErrBaseChanged, truePath)
	}
	s.tree.setHardLinkKey(node, 0)
	s.tree.importFile(node)
	return nil
}

// canContinueWith reports whether the ranks that had n open in the checkpoint may read the file with status.
func (n *Inode) canContinueWith(status *livebase.Status) bool {
	needsSavedVersion := (n.live.GetIsMapped() || n.live.GetIsExecuted()) && n.live.GetIsSaved()
	return livebase.IsSameFile(n.Base.reference, status) && (!needsSavedVersion || hasVersion(status, n.describeVersion()))
}

// closeBaseFiles follows the end of the server.
func (s *Server) closeBaseFiles() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for node := range s.openBaseFiles {
		if node.Base.isOpen() {
			go node.Base.file.Close()
		}
	}
	if s.config.Base != nil {
		s.config.Base.Close()
	}
}
