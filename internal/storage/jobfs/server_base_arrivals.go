package jobfs

import (
	"errors"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// A transfer of an earlier checkpoint, or of a rolled-back run, may create a directory that the job does not have. The job cannot
// know its identity, so the whiteout matches every directory, and the server examines each that it finds. See journal/live-base.md.

// listDirectoryWhiteouts returns the whiteouts that query needs for isArrivedDirectory, by name.
func (q baseQuery) listDirectoryWhiteouts() map[string]*jobfspb.Whiteout {
	return q.selectWhiteouts(hidesOwnDirectories)
}

// selectWhiteouts returns the selected whiteouts of the free names that query examines. isSelected also gets nil.
func (q baseQuery) selectWhiteouts(isSelected func(*jobfspb.Whiteout) bool) (whiteouts map[string]*jobfspb.Whiteout) {
	if q.node.Children == nil {
		return nil
	}
	addWhiteout := func(name string) {
		if whiteout := q.node.Children.Whiteouts[name]; isSelected(whiteout) && q.node.Children.ByName[name] == nil {
			if whiteouts == nil {
				whiteouts = map[string]*jobfspb.Whiteout{}
			}
			whiteouts[name] = whiteout
		}
	}
	if addWhiteout(q.name); q.isListing {
		for name := range q.node.Children.Whiteouts {
			addWhiteout(name)
		}
	}
	return whiteouts
}

// isArrivedDirectory reports whether status, which may be nil, is that of a directory that whiteout matches only because the job's output
// could have created it, and that someone else has created or filled. It reads the base, and does not need the lock.
func (s *Server) isArrivedDirectory(truePath string, status *livebase.Status, whiteout *jobfspb.Whiteout) bool {
	if status == nil || !dirformat.IsDirectory(status.Mode) || hidesVersion(whiteout, status) {
		return false
	}
	inputIDs, err := s.config.Base.ListDirectoryWriters(s.ctx, truePath)
	if err == nil && !slices.ContainsFunc(inputIDs, s.isOwnInputID) {
		return true
	}
	// A replay must be able to create its directory again, although the user has added files to the rolled-back one.
	if slices.Contains(whiteout.Fingerprints, outputDirectoryFingerprint) {
		return false
	}
	// A transfer gives a directory the job's time before its mode, and only a change of its entries alters that.
	if errors.Is(err, errors.ErrUnsupported) && !slices.Contains(whiteout.Fingerprints, removedDirectoryFingerprint) &&
		status.Mode&(unix.S_ISVTX|permissionBits) != dirformat.UnmarkedDirectoryPermissions && !isStoredWithinTimes(whiteout.EmptyDirectoryTimes, status.ModificationTime) {
		return true
	}
	entries, _ := s.config.Base.List(s.ctx, truePath) // A directory that cannot be listed stays hidden.
	for _, child := range whiteout.Children {
		name := string(child.Name)
		if entry := entries[name]; entry != nil && isHiddenBy(child, entry) && !s.isArrivedDirectory(path.Join(truePath, name), entry, child) {
			delete(entries, name)
		}
	}
	return len(entries) > 0
}
