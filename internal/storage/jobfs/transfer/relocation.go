package transfer

import (
	"path"
	"strings"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// Relocation moves the paths of a job's working directory to another directory. The other roots keep their paths.
type Relocation struct {
	// From and To are absolute, and have no symbolic links.
	From, To string
	// GetMovedMode returns the mode of what moves from jobPath, or 0. If it is nil, everything moves.
	GetMovedMode func(jobPath string) uint32
	// IsLeftBehind, if set, reports whether From has jobPath and To does not.
	IsLeftBehind func(jobPath string) bool
}

// RelocatePath returns the true path that jobPath has afterwards.
func (r Relocation) RelocatePath(jobPath string) string { return dirformat.GetTruePath(r.To, jobPath) }

// RelocateLink returns the text with which the symbolic link at jobPath still leads to the same file.
// A relative link within the working directory keeps its text, unless its target is left behind.
func (r Relocation) RelocateLink(jobPath string, target []byte) []byte {
	if r.From == r.To || len(target) == 0 {
		return target
	}
	oldBase, newBase, rest := path.Dir(dirformat.GetTruePath(r.From, jobPath)), path.Dir(r.RelocatePath(jobPath)), string(target)
	if path.IsAbs(rest) {
		oldBase, newBase = "/", "/"
	}
	// Only a leading ".." can be resolved by its text, because any other may follow a link.
	for rest != "" {
		name, remainder, _ := strings.Cut(rest, "/")
		if name != "" && name != "." && name != ".." {
			break
		}
		oldBase, newBase, rest = path.Join(oldBase, name), path.Join(newBase, name), remainder
	}
	expected := joinUncleaned(oldBase, rest)
	if !dirformat.IsOutside(jobPath) && pathname.IsWithin(oldBase, r.From) {
		if name := dirformat.GetJobPath(r.From, path.Clean(expected)); r.IsLeftBehind != nil && !dirformat.IsOutside(name) && !r.isMoved(name) && r.IsLeftBehind(name) {
			return []byte(expected)
		}
		return target
	}
	if suffix, isInside := strings.CutPrefix(expected+"/", r.From+"/"); isInside && r.isMoved(path.Clean("./"+suffix)) {
		expected = r.To + expected[len(r.From):]
	}
	if expected == joinUncleaned(newBase, rest) {
		return target
	}
	return []byte(expected)
}

func joinUncleaned(directory, rest string) string {
	if rest == "" {
		return directory
	}
	return strings.TrimSuffix(directory, "/") + "/" + rest
}

// isMoved reports whether jobPath moves, or leads through a symbolic link that does.
func (r Relocation) isMoved(jobPath string) bool {
	if r.GetMovedMode == nil || r.GetMovedMode(jobPath) != 0 {
		return true
	}
	for ; jobPath != "."; jobPath = path.Dir(jobPath) {
		if dirformat.IsSymlink(r.GetMovedMode(jobPath)) {
			return true
		}
	}
	return false
}
