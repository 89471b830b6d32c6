package jobfs

import (
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// A successor may start before or after the output of its ancestors is written to a live base. So it has their
// files as inputs, and whiteouts for every version that they have replaced or removed.

// addOwnWhiteouts passes on those at and below directory, because the predecessor's output from before a resume may still be in the base.
func (s succession) addOwnWhiteouts(history *chainHistory, directory *inode, jobPath string) {
	for name, whiteout := range directory.children.whiteouts {
		childPath := path.Join(jobPath, name)
		if entry := directory.children.byName[name]; (entry == nil || entry.child.base == nil || entry.child.isCreatedDirectory()) && !s.isSeparate(childPath) {
			change := history.beginChange(s.relocatePath(childPath, ""), nil)
			change.whiteout = joinWhiteouts(change.whiteout, whiteout)
		}
	}
	for name, entry := range directory.children.byName {
		if entry.child.children != nil {
			s.addOwnWhiteouts(history, entry.child, path.Join(jobPath, name))
		}
	}
}

// listImportedPaths returns the directories and links of live bases that the job has changed something at or below. That output may have removed them.
func (l *layer) listImportedPaths() (paths [][]byte) {
	for _, input := range l.manifest.Entries {
		if input.FirstChangeTime != 0 && !dirformat.IsRegular(input.Mode) {
			paths = append(paths, input.Path)
		}
	}
	return paths
}

// dropLiveChanges removes the changes in the roots that have a live base.
func (h *chainHistory) dropLiveChanges(roots []transfer.Root) {
	maps.DeleteFunc(h.paths, func(name string, _ *pathChange) bool {
		return dirformat.IsOutside(name) && slices.ContainsFunc(roots, func(root transfer.Root) bool {
			return root.HasLiveBase && pathname.IsWithin(dirformat.GetTruePath("", name), root.Path)
		})
	})
}

// findLiveDirectory returns the directory at name, if it has a live base. It creates one that the upload has left to the base.
func (m *mergedInput) findLiveDirectory(name string) *mergedPath {
	if m.findPath(name) == nil && m.findLiveDirectory(path.Dir(name)) != nil {
		m.setPath(&jobfspb.Entry{Path: []byte(name), Mode: unix.S_IFDIR | 0o755}, nil)
	}
	if directory := m.findPath(name); directory != nil && len(directory.entry.BasePath) > 0 {
		return directory
	}
	return nil
}

// inheritBase gives a directory that is added to p the same name in the base of p, if that has one.
func (p *mergedPath) inheritBase(added *jobfspb.Entry) {
	if len(p.entry.BasePath) > 0 && dirformat.IsDirectory(added.Mode) {
		added.BasePath = []byte(path.Join(string(p.entry.BasePath), path.Base(string(added.Path))))
	}
}

// hideInheritedVersions adds the whiteouts.
func (t *tree) hideInheritedVersions(history *chainHistory) {
	if !t.hasLiveBase {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(history.paths)) {
		change := history.paths[name]
		whiteout := change.whiteout
		if change.contentsAuthor != 0 && len(change.baseFingerprints) > 0 {
			whiteout = joinWhiteouts(whiteout, &jobfspb.Whiteout{Name: []byte(path.Base(name)), Fingerprints: change.baseFingerprints})
		}
		if name == "." || whiteout == nil {
			continue
		}
		if directory := t.findBaseDirectory(path.Dir(name), history); directory != nil {
			t.addWhiteout(directory, whiteout)
		}
	}
}

// findBaseDirectory returns the directory at name, if it has a base and no ancestor has removed it. It adds the base links that lead there.
func (t *tree) findBaseDirectory(name string, history *chainHistory) *inode {
	directory := t.findDirectory(name)
	if change := history.paths[name]; directory == nil && t.findLink(name) == nil && (change == nil || !change.isRemoved()) {
		if parent := t.findBaseDirectory(path.Dir(name), history); parent != nil {
			directory = t.addBaseLink(parent, path.Base(name), &livebase.Status{Mode: unix.S_IFDIR | 0o755, ChangeTime: 1}).child
		}
	}
	if directory == nil || directory.base == nil {
		return nil
	}
	return directory
}
