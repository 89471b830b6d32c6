package transfer

import (
	"fmt"
	"maps"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// outsideDirectory, in the output directory, receives the output for the roots that are not written at their true paths.
const outsideDirectory = "outside" + divertedSuffix

// GetDirectory returns the directory in which a transfer creates files for the root.
func (r Root) GetDirectory() string {
	if r.IsFile {
		return path.Dir(r.Path)
	}
	return r.Path
}

// relocateLinks makes the links that the job created lead to the same files from the output directory.
func (a *applier) relocateLinks() {
	directory, err := resolvePath(a.root.top.Name())
	if err != nil || a.options.WorkingDirectory == "" || a.options.WorkingDirectory == directory {
		return
	}
	modes := IndexModes(a.changes.Entries)
	relocation := Relocation{From: a.options.WorkingDirectory, To: directory, GetMovedMode: func(jobPath string) uint32 { return modes[jobPath] }}
	relocation.IsLeftBehind = func(jobPath string) bool {
		_, oldErr := os.Lstat(path.Join(relocation.From, jobPath))
		_, newErr := os.Lstat(path.Join(relocation.To, jobPath))
		// What the job wrote below a link of its input is not there yet.
		return newErr != nil && (oldErr == nil || hasLinkAbove(relocation.From, jobPath))
	}
	for _, entry := range a.changes.Entries {
		if !entry.IsRestoredInput {
			entry.SymlinkTarget = relocation.RelocateLink(string(entry.Path), entry.SymlinkTarget)
		}
	}
}

func hasLinkAbove(directory, jobPath string) bool {
	for name := path.Dir(jobPath); name != "."; name = path.Dir(name) {
		if _, err := os.Readlink(path.Join(directory, name)); err == nil {
			return true
		}
	}
	return false
}

// IndexModes maps the path of each entry to its mode.
func IndexModes(entries []*jobfspb.Entry) map[string]uint32 {
	modes := make(map[string]uint32, len(entries))
	for _, entry := range entries {
		modes[string(entry.Path)] = entry.Mode
	}
	return modes
}

// attachRoots opens the roots that this or an earlier transfer changes, and replaces each job path outside the working
// directory by a local path: its true path, or else one below outsideDirectory.
func (a *applier) attachRoots() error {
	roots, isUsed := map[string]Root{}, map[Root]bool{}
	for _, root := range a.options.Roots {
		if roots[root.Path] = root; a.record.writtenRoots[root.Path] {
			isUsed[root] = true
		}
	}
	// owners has the root of each listed job path that the job could change through a mount.
	owners := map[string]Root{}
	findOwner := func(entry *jobfspb.Entry, isRemoval bool) {
		if jobPath := string(entry.Path); dirformat.IsOutside(jobPath) {
			if root, isFound := findRoot(roots, dirformat.GetTruePath("", jobPath), entry.Mode, isRemoval); isFound {
				owners[jobPath], isUsed[root] = root, true
			}
		}
	}
	for _, entry := range a.changes.Entries {
		findOwner(entry, false)
	}
	for _, input := range a.changes.Removals {
		findOwner(input, true)
	}
	for _, update := range a.changes.Updates {
		findOwner(update.Input, false)
	}
	for _, root := range a.options.Roots {
		if isUsed[root] {
			if err := a.attachRoot(root); err != nil {
				return err
			}
		}
	}
	// These can concern only a root that has been written.
	for _, removal := range a.changes.OutputRemovals {
		findOwner(removal, true)
	}
	a.convertListing(func(jobPath string) string {
		truePath := dirformat.GetTruePath("", jobPath)
		if root, isOwned := owners[jobPath]; isOwned && a.attachedRoots[root.Path] {
			return truePath
		}
		return path.Join(outsideDirectory, truePath)
	})
	return nil
}

// findRoot returns the root in which truePath can get the given mode. A root itself keeps its name and its type.
func findRoot(roots map[string]Root, truePath string, mode uint32, isRemoval bool) (Root, bool) {
	if root, isRoot := roots[truePath]; isRoot {
		return root, !isRemoval && (root.IsFile && dirformat.IsRegular(mode) || !root.IsFile && dirformat.IsDirectory(mode))
	}
	for truePath != "/" {
		truePath = path.Dir(truePath)
		if root, isRoot := roots[truePath]; isRoot {
			return root, !root.IsFile
		}
	}
	return Root{}, false
}

func (a *applier) attachRoot(root Root) error {
	directory := root.GetDirectory()
	if a.options.CheckDirectory != nil {
		if err := a.options.CheckDirectory(directory); err != nil {
			return err
		}
	}
	if err := a.root.attachDirectory(directory); err != nil {
		a.addWarning(fmt.Sprintf("the job's output for %q is in %q: %v", root.Path, path.Join(outsideDirectory, root.Path), err))
		return nil
	}
	a.attachedRoots[root.Path], a.record.writtenRoots[root.Path] = true, true
	a.localPaths[directory] = directory
	return nil
}

// convertListing applies getLocalPath to the job paths outside the working directory.
func (a *applier) convertListing(getLocalPath func(jobPath string) string) {
	convert := func(name *[]byte) {
		if dirformat.IsOutside(string(*name)) {
			*name = []byte(getLocalPath(string(*name)))
		}
	}
	isDiverted := map[*jobfspb.Entry]bool{}
	for _, entry := range a.changes.Entries {
		isOutside := dirformat.IsOutside(string(entry.Path))
		convert(&entry.Path)
		convert(&entry.HardLinkTarget)
		if entry.ReplacedInput != nil {
			entry.ReplacedInput.Path = entry.Path
		}
		if input := entry.LinkedInput; input != nil && dirformat.IsOutside(string(input.Path)) {
			input.Path = []byte(dirformat.GetTruePath("", string(input.Path)))
		}
		if isOutside && !path.IsAbs(string(entry.Path)) {
			isDiverted[entry] = true
		}
	}
	// The directories above the roots are listed too, and are needed only for what is diverted.
	isNeeded := map[string]bool{}
	for _, entry := range slices.Backward(a.changes.Entries) {
		if name := string(entry.Path); isDiverted[entry] && (isNeeded[name] || !entry.IsInputDirectory) {
			isNeeded[name], isNeeded[path.Dir(name)] = true, true
		}
	}
	a.changes.Entries = slices.DeleteFunc(a.changes.Entries, func(entry *jobfspb.Entry) bool { return isDiverted[entry] && !isNeeded[string(entry.Path)] })
	if isNeeded[outsideDirectory] && !a.summary.IsPartial {
		a.appendWarning(fmt.Sprintf("what the job wrote outside its working directory is in %q", outsideDirectory))
	}
	for _, input := range slices.Concat(a.changes.Removals, a.changes.OutputRemovals) {
		convert(&input.Path)
	}
	for _, update := range a.changes.Updates {
		convert(&update.Input.Path)
	}
}

// findObsoleteRootOutput is findObsoleteOutput for the output directory and each attached root.
func (a *applier) findObsoleteRootOutput(modes map[string]uint32) (removals []removal) {
	modes["/"] = unix.S_IFDIR
	for _, localPath := range append(slices.Sorted(maps.Keys(a.attachedRoots)), ".") {
		removals = a.findObsoleteOutput(removals, localPath, modes)
	}
	return removals
}

// getJobPath is the inverse of attachRoots for a local path that is not diverted.
func getJobPath(localPath string) string {
	if path.IsAbs(localPath) {
		return path.Join(dirformat.RootsDirectory, localPath)
	}
	return localPath
}

// getUndivertedPath is the inverse of getJobPath.
func getUndivertedPath(jobPath string) string {
	if dirformat.IsOutside(jobPath) {
		return dirformat.GetTruePath("", jobPath)
	}
	return jobPath
}

func isValidLocalPath(localPath []byte) bool {
	return isValidPath(localPath) || len(localPath) > 0 && localPath[0] == '/' && isValidPath(localPath[1:])
}
