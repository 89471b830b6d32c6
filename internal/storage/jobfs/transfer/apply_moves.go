package transfer

import (
	"maps"
	"path"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// The marks and the record are keyed by path. When the job has followed the host's rename of a directory, the first transfer
// that learns of it carries them over. Later ones do not, because a file that the user then moves there is the user's.

// followDirectoryMoves precedes every use of the marks and of the record.
func (a *applier) followDirectoryMoves(moves []*jobfspb.DirectoryMove) error {
	if len(moves) == 0 {
		return nil
	}
	a.record.followMoves(moves)
	for _, move := range moves {
		top := getUndivertedPath(string(move.NewPath))
		if a.statWithoutLinks(top) == nil {
			continue
		}
		if err := a.markMovedOutput(top, moves); err != nil {
			return err
		}
		// findObsoleteOutput descends only into marked directories.
		for directory := path.Dir(top); a.root.roots[directory] == nil && a.root.contains(directory); directory = path.Dir(directory) {
			a.markDirectory(directory, originExisting)
		}
	}
	return nil
}

// followMoves keeps the entries for the old paths, which a transfer may have written after the rename.
func (r *outputRecord) followMoves(moves []*jobfspb.DirectoryMove) {
	r.followedMoveCount += len(moves)
	listNewPaths := func(localPath string) (localPaths []string) {
		for _, jobPath := range dirformat.ListLaterPaths(moves, getJobPath(localPath))[1:] {
			localPaths = append(localPaths, getUndivertedPath(jobPath))
		}
		return localPaths
	}
	for oldPath := range maps.Clone(r.originals) {
		for _, newPath := range listNewPaths(oldPath) {
			r.originals[newPath] = true
		}
	}
	for oldPath, mark := range maps.Clone(r.appends) {
		for _, newPath := range listNewPaths(oldPath) {
			r.appends[newPath] = proto.CloneOf(mark)
			r.appends[newPath].Version.Path = []byte(newPath)
		}
	}
	for oldPath, tail := range maps.Clone(r.tails) {
		for _, newPath := range listNewPaths(oldPath) {
			r.tails[newPath] = proto.CloneOf(tail)
			r.tails[newPath].LocalPath = []byte(newPath)
		}
	}
	for oldPath, updates := range maps.Clone(r.updates) {
		for _, newPath := range listNewPaths(oldPath) {
			for _, update := range updates {
				moved := proto.CloneOf(update)
				moved.Input.Path = []byte(newPath)
				r.addUpdate(moved)
			}
		}
	}
}

// markMovedOutput gives the job's output at and below localPath the marks that it had under its paths before moves.
func (a *applier) markMovedOutput(localPath string, moves []*jobfspb.DirectoryMove) error {
	a.lease.onProgress()
	info, err := a.root.Lstat(localPath)
	if err != nil || !info.IsDir() && a.isSupersededVersion(localPath, info) {
		return nil //nolint:nilerr // A file that cannot be examined has no mark.
	}
	if err := a.lease.checkValidity(); err != nil {
		return err
	}
	kind := originUnknown
	for _, formerPath := range dirformat.ListFormerPaths(moves, getJobPath(localPath))[1:] {
		if kind = a.readOriginAs(localPath, getUndivertedPath(formerPath), info); kind != originUnknown {
			a.markPath(localPath, localPath, kind)
			break
		}
	}
	if !info.IsDir() || kind == originUnknown && !a.hasProvisionalOutput(localPath) {
		return nil
	}
	for _, name := range a.root.listNames(localPath) {
		if err := a.markMovedOutput(path.Join(localPath, name), moves); err != nil {
			return err
		}
	}
	return nil
}

// listDisplacedVersions returns the inputs at localPath, or at its paths before the job's moves, that earlier transfers may have displaced.
func (a *applier) listDisplacedVersions(localPath string) (inputs []*jobfspb.Entry) {
	for _, jobPath := range dirformat.ListFormerPaths(a.changes.DirectoryMoves, getJobPath(localPath)) {
		if input := a.record.displacedInputs[getUndivertedPath(jobPath)]; input != nil {
			inputs = append(inputs, input)
		}
	}
	return inputs
}
