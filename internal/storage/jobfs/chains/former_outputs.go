package chains

import (
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// The upload may have what an earlier transfer of an ancestor wrote, and its last transfer undoes. Such a path gets what the predecessor has there at its end.

// staleUploads are the paths at which the upload has a former output.
type staleUploads struct {
	// restoredPaths are job paths of the predecessor. removals are entries of the upload.
	restoredPaths [][]byte
	removals      []*jobfspb.Entry
}

// findStaleUploads also passes the former outputs on to history, for the successor's own successors.
func (s succession) findStaleUploads(history *chainHistory) (stale staleUploads) {
	if s.overlay.PrecedesUpload {
		return stale
	}
	for _, output := range s.predecessor.tree.ListFormerOutputs() {
		name, subdirectory := string(output.Path), s.overlay.Subdirectory
		relocated := s.relocatePath(name, subdirectory)
		history.formerOutputs = append(history.formerOutputs, &jobfspb.FormerOutput{Path: []byte(relocated), Times: output.Times, IsDirectory: output.IsDirectory})
		upload := s.upload.inputs[relocated]
		if !jobfs.IsFormerOutput(output, upload) {
			continue
		}
		// An output directory other than the working directory gets no inputs.
		isInPlace := dirformat.IsOutside(name) ||
			s.overlay.OutputDirectory == s.overlay.WorkingDirectory && dirformat.GetTruePath(s.workingDirectory, relocated) == dirformat.GetTruePath(s.overlay.WorkingDirectory, name)
		if isInPlace && s.predecessor.tree.FindLink(name) != nil {
			stale.restoredPaths = append(stale.restoredPaths, output.Path)
		} else if upload != nil {
			stale.removals = append(stale.removals, upload)
		}
	}
	return stale
}

// removeStaleUploads follows addOwnChanges.
func (s succession) removeStaleUploads(history *chainHistory, stale staleUploads) {
	for _, upload := range stale.removals {
		if change := history.beginChange(string(upload.Path), upload); change.entry == nil && change.lostInput == nil {
			change.pathContents = pathContents{contentsAuthor: s.author, isDirect: true}
		}
	}
}
