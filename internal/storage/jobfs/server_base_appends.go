package jobfs

import (
	"maps"
	"path"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// A publication appends in place, so meanwhile the file has a size and a time that no whiteout matches. If the job has removed it since
// the snapshot, the server ignores the path until that snapshot is published. See journal/live-base.md.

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
