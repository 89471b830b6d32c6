package transfer

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// LaterChanges is what a job's successors have written to its output directory before its own output arrives.
// The zero value is empty. Its maps are indexed by local paths.
type LaterChanges struct {
	// isRemoved has the inherited paths that a successor removed or, if false, replaced.
	isRemoved map[string]bool
	isWritten map[string]bool
	updates   map[string]*jobfspb.Record_Update
}

// AddSuccessor reads the listing of a stream that was applied to successorDirectory. Successors are added in the order of their ends.
func (l *LaterChanges) AddSuccessor(ctx context.Context, r io.Reader, successorDirectory, outputDirectory string) error {
	changes, err := NewStreamReader(ctx, r).ReadListing(maxOutputRecordCount)
	if err != nil {
		return err
	}
	if l.isRemoved == nil {
		*l = LaterChanges{isRemoved: map[string]bool{}, isWritten: map[string]bool{}, updates: map[string]*jobfspb.Record_Update{}}
	}
	// A path may be both in the output directory and in another root.
	listLocalPaths := func(entry *jobfspb.Entry) []string {
		truePath := Relocation{To: successorDirectory}.RelocatePath(string(entry.Path))
		if name, isWithin := getPathWithin(outputDirectory, truePath); isWithin {
			return []string{truePath, name}
		}
		return []string{truePath}
	}
	for _, input := range changes.Removals {
		for _, name := range listLocalPaths(input) {
			if input.IsInherited {
				l.isRemoved[name] = true
				delete(l.isWritten, name)
			}
		}
	}
	for _, entry := range changes.Entries {
		for _, name := range listLocalPaths(entry) {
			if l.isWritten[name] = true; entry.ReplacedInput.GetIsInherited() && entry.AppendOffset == nil {
				l.isRemoved[name] = false
			}
		}
	}
	for _, update := range changes.Updates {
		for _, name := range listLocalPaths(update.Input) {
			l.updates[name] = update
		}
	}
	return nil
}

// isSuperseded reports whether a successor has replaced or removed name or a directory above it.
func (l *LaterChanges) isSuperseded(name string) bool {
	for ; len(l.isRemoved) > 0 && name != "." && name != "/"; name = path.Dir(name) {
		if _, isChanged := l.isRemoved[name]; isChanged {
			return true
		}
	}
	return false
}

// hasRemoved reports whether a successor has removed name, which no later one has written.
func (l *LaterChanges) hasRemoved(name string) bool { return l.isRemoved[name] && !l.isWritten[name] }

// mergeLaterChanges adjusts the listing, so that it leaves what the job and then its successors would have left.
func (a *applier) mergeLaterChanges() {
	later, changes := &a.options.LaterChanges, a.changes
	var removals []*jobfspb.Entry
	for _, entry := range changes.Entries {
		name := string(entry.Path)
		if update := later.updates[name]; update != nil && update.Input.IsInherited && dirformat.IsDirectory(update.Mode) == dirformat.IsDirectory(entry.Mode) {
			entry.Mode, entry.GroupId, entry.ModificationTime = entry.Mode&^0o7777|update.Mode&0o7777, update.GroupId, update.ModificationTime
		}
		if later.isRemoved[name] && string(entry.ReplacedInput.GetPath()) == name {
			removals = append(removals, entry.ReplacedInput)
		}
		if target := string(entry.HardLinkTarget); target != "" && later.isSuperseded(target) && !later.isSuperseded(name) {
			a.isLinkTarget[target] = true
		}
	}
	changes.Removals = slices.DeleteFunc(append(removals, changes.Removals...), func(input *jobfspb.Entry) bool { return later.isWritten[string(input.Path)] })
	changes.Updates = slices.DeleteFunc(changes.Updates, func(update *jobfspb.Record_Update) bool { return later.updates[string(update.Input.Path)] != nil })
}

// skipEntry consumes a superseded entry. If another hard link needs its contents, they stay in a temporary file until the end.
func (a *applier) skipEntry(entry *jobfspb.Entry) error {
	if !a.isLinkTarget[string(entry.Path)] || !HasContents(entry) {
		return a.discardContents(entry)
	}
	temporaryPath, err := a.lease.newTemporaryPath(".")
	if err != nil {
		return err
	}
	file, err := a.root.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer a.startSync(file)
	a.localPaths[string(entry.Path)], a.temporaryPaths = temporaryPath, append(a.temporaryPaths, temporaryPath)
	return a.writeFile(entry, file, temporaryPath, nil)
}

// checkInheritedInputs precedes all changes. In a live base, the job's change of an inherited file must follow the output that has that file,
// unless the path is free. It would otherwise conflict with the version that the ancestor has replaced, or precede the ancestor's lines.
func (a *applier) checkInheritedInputs() error {
	if a.options.UnwrittenAncestor == "" {
		return nil
	}
	changes := slices.Clone(a.changes.Entries)
	for _, input := range a.changes.Removals {
		if !a.record.appliedChanges[computeRemovalKey(input)] {
			changes = append(changes, &jobfspb.Entry{Path: input.Path, ReplacedInput: input})
		}
	}
	for _, entry := range changes {
		name := string(entry.Path)
		if !entry.ReplacedInput.GetIsInherited() || entry.IsOmitted || a.isSkipped[name] || !a.isInLiveBase(name) {
			continue
		}
		existing := a.statWithoutLinks(name)
		if existing == nil && entry.AppendOffset == nil || existing != nil && (existing.IsDir() || a.isOwnVersion(entry, name, existing)) {
			continue
		}
		return fmt.Errorf("the job has changed the inherited file %q, so the output of job %s must precede it; `gang wait %[2]s` writes that", name, a.options.UnwrittenAncestor)
	}
	return nil
}
