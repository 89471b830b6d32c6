package chains

import (
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// A successor may start before or after the output of its ancestors is written to a live base. So it has their
// files as inputs, and whiteouts for every version that they have replaced or removed.

// addOwnWhiteouts passes on those at and below directory, because the predecessor's output from before a resume may still be in the base.
func (s succession) addOwnWhiteouts(history *chainHistory, directory *jobfs.Inode, jobPath string) {
	for name, whiteout := range directory.Children.Whiteouts {
		childPath := path.Join(jobPath, name)
		if entry := directory.Children.ByName[name]; (entry == nil || entry.Child.Base == nil || entry.Child.IsCreatedDirectory()) && !s.isSeparate(childPath) {
			change := history.beginChange(s.relocatePath(childPath, ""), nil)
			change.whiteout = jobfs.JoinWhiteouts(change.whiteout, jobfs.SelectHiddenVersions(whiteout))
		}
	}
	for name, entry := range directory.Children.ByName {
		if entry.Child.Children != nil {
			s.addOwnWhiteouts(history, entry.Child, path.Join(jobPath, name))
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
func hideInheritedVersions(t *jobfs.Tree, history *chainHistory) {
	if !t.HasLiveBase {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(history.paths)) {
		change := history.paths[name]
		whiteout := change.whiteout
		if change.contentsAuthor != 0 && len(change.baseFingerprints) > 0 {
			whiteout = jobfs.JoinWhiteouts(whiteout, &jobfspb.Whiteout{Name: []byte(path.Base(name)), Fingerprints: change.baseFingerprints})
		}
		if name == "." || whiteout == nil {
			continue
		}
		if directory := findBaseDirectory(t, path.Dir(name), history); directory != nil {
			t.AddWhiteout(directory, whiteout)
		}
	}
}

// findBaseDirectory returns the directory at name, if it has a base and no ancestor has removed it. It adds the base links that lead there.
func findBaseDirectory(t *jobfs.Tree, name string, history *chainHistory) *jobfs.Inode {
	directory := t.FindDirectory(name)
	if change := history.paths[name]; directory == nil && t.FindLink(name) == nil && (change == nil || !change.isRemoved()) {
		if parent := findBaseDirectory(t, path.Dir(name), history); parent != nil {
			directory = t.AddBaseLink(parent, path.Base(name), &livebase.Status{Mode: unix.S_IFDIR | 0o755, ChangeTime: 1}).Child
		}
	}
	if directory == nil || directory.Base == nil {
		return nil
	}
	return directory
}
