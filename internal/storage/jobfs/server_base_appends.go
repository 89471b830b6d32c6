package jobfs

import (
	"maps"
	"path"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// A publication appends in place, so meanwhile the file has a size and a time that no whiteout matches. If the job has removed it since
// the snapshot, the server ignores the path until that snapshot is published. See journal/live-base.md.

// maxAppendCheckCount bounds the examinations of a file that keeps changing.
const maxAppendCheckCount = 3

// recordPendingAppends follows the encoding or the loading of saved.
func (s *Server) recordPendingAppends(saved *jobfspb.Tree) {
	if !s.publication.isTracking || !s.tree.HasLiveBase {
		return
	}
	if s.pendingAppends == nil {
		s.pendingAppends = map[string]uint64{}
	}
	for _, record := range saved.Inodes {
		sequence := max(record.CloseState.GetSequence(), record.CloseState.GetChangeSequence())
		if record.Live == nil || record.Live.AppendOffset == nil || sequence <= s.publication.published {
			continue
		}
		for _, entry := range s.tree.Inodes[record.Attributes.Inode].Links {
			if entry.Parent.Base == nil || !s.isPublished(entry) && !isLogEntry(entry, s.config.PublishedPaths.Logs) {
				continue
			}
			for truePath := path.Join(entry.Parent.Base.getPath(), entry.Name); s.pendingAppends[truePath] < sequence; truePath = path.Dir(truePath) {
				s.pendingAppends[truePath] = sequence
			}
		}
	}
}

// forgetPublishedAppends precedes the recording of a publication. An examination that began before it still needs that one's paths.
func (s *Server) forgetPublishedAppends() {
	maps.DeleteFunc(s.pendingAppends, func(_ string, sequence uint64) bool { return sequence <= s.publication.published })
}

// listRemovedFiles returns, by name, the whiteouts of the job's own files that query may find.
func (q baseQuery) listRemovedFiles() map[string]*jobfspb.Whiteout {
	return q.selectWhiteouts(func(whiteout *jobfspb.Whiteout) bool { return whiteout.GetOwnTimes() != nil })
}

// hideUnfinishedAppends removes from the entries of directory each file that the job has removed, and to which a transfer is appending.
// It serves a fetch, of which the server does not learn. It reads the base, and does not need the lock.
func (s *Server) hideUnfinishedAppends(directory string, entries map[string]*livebase.Status, removedFiles map[string]*jobfspb.Whiteout) {
	for name, whiteout := range removedFiles {
		truePath := path.Join(directory, name)
		for attempt := 0; attempt < maxAppendCheckCount; attempt++ {
			status := entries[name]
			if status == nil || !dirformat.IsRegular(status.Mode) || hidesVersion(whiteout, status) {
				break
			}
			if transfer.IsAppendInProgress(s.config.Base.ReadRecord(s.ctx, truePath, transfer.GetAppendAttribute(s.inputID), transfer.GetAppendLinkPath(s.inputID, truePath)), status.Size) {
				delete(entries, name)
				break
			}
			// The append may have ended since the examination.
			statuses, err := s.config.Base.Stat(s.ctx, truePath)
			if err != nil || hasVersion(statuses[0], describeBaseStatus(status)) {
				break
			}
			entries[name] = statuses[0]
		}
	}
}

// isHiddenEntry reports whether the job must not see status, which result has found at name in directory.
func (s *Server) isHiddenEntry(directory *Inode, name string, status *livebase.Status, result *baseResult) bool {
	whiteout := directory.Children.Whiteouts[name]
	if whiteout == nil {
		return false
	}
	isPending := s.pendingAppends[path.Join(directory.Base.getPath(), name)] > result.publication
	if isHiddenBy(whiteout, status) {
		return isPending || result.disprovedWhiteouts[name] != whiteout
	}
	return isPending && dirformat.IsRegular(status.Mode)
}
