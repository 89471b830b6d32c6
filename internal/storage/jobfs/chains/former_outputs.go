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
	// modeChanges has the predecessor's inode for each upload with a former mode.
	modeChanges map[*jobfspb.Entry]*jobfs.Inode
}

// findStaleUploads also passes the former outputs on to history, for the successor's own successors.
func (s succession) findStaleUploads(history *chainHistory) (stale staleUploads) {
	if s.overlay.PrecedesUpload {
		return stale
	}
	stale.modeChanges = map[*jobfspb.Entry]*jobfs.Inode{}
	for _, output := range s.predecessor.tree.ListFormerOutputs() {
		name, subdirectory := string(output.Path), s.overlay.Subdirectory
		relocated := s.relocatePath(name, subdirectory)
		history.formerOutputs = append(history.formerOutputs, &jobfspb.FormerOutput{Path: []byte(relocated), Times: output.Times, IsDirectory: output.IsDirectory, Mode: output.Mode})
		upload := s.upload.inputs[relocated]
		if !jobfs.IsFormerOutput(output, upload) {
			continue
		}
		// An output directory other than the working directory gets no inputs.
		isInPlace := dirformat.IsOutside(name) ||
			s.overlay.OutputDirectory == s.overlay.WorkingDirectory && dirformat.GetTruePath(s.workingDirectory, relocated) == dirformat.GetTruePath(s.overlay.WorkingDirectory, name)
		switch node, isInput := s.predecessor.findInode(name); {
		case output.Mode != 0:
			if isInPlace && node != nil && node.Mode != upload.Mode && (node.Children != nil || isInput && computeFingerprint(s.predecessor.inputs[name]) == computeFingerprint(upload)) {
				stale.modeChanges[upload] = node
			}
		case isInPlace && node != nil:
			stale.restoredPaths = append(stale.restoredPaths, output.Path)
		case upload != nil:
			stale.removals = append(stale.removals, upload)
		}
	}
	return stale
}

// correctStaleUploads follows addOwnChanges.
func (s succession) correctStaleUploads(history *chainHistory, stale staleUploads) {
	for upload, node := range stale.modeChanges {
		if change := history.beginChange(string(upload.Path), upload); change.modeAuthor == 0 {
			change.modeAuthor, change.mode, change.groupID = s.author, node.Mode, upload.GroupId
		}
	}
	for _, upload := range stale.removals {
		if change := history.beginChange(string(upload.Path), upload); change.entry == nil && change.lostInput == nil {
			change.pathContents = pathContents{contentsAuthor: s.author, isDirect: true}
		}
	}
}
