package transfer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// Programs claim a piece of work by renaming its file. A job renames privately, so the output is the first to find that it was not the only one.

// findClaims selects the inputs that the job has renamed, and that no earlier transfer can have removed. It precedes recordIntent.
func (a *applier) findClaims() {
	for _, input := range a.changes.Removals {
		name := string(input.Path)
		if !input.IsRenamed || input.FirstChangeTime == 0 || input.IsInherited || !a.isInLiveBase(name) || a.record.appliedChanges[computeRemovalKey(input)] {
			continue
		}
		if a.statWithoutLinks(name) != nil {
			a.isClaimed[name] = true
		} else if !a.mayHaveRemoved(input) {
			// This precedes the writing of the destination, which a repetition would take for evidence.
			a.isClaimed[name] = true
			a.reportLostClaim(name)
		}
	}
}

func (a *applier) mayHaveRemoved(input *jobfspb.Entry) bool {
	// The records of earlier releases have no times.
	isDisplaced := slices.ContainsFunc(a.listDisplacedVersions(string(input.Path)), func(displaced *jobfspb.Entry) bool {
		return displaced.ModificationTime == 0 || displaced.ModificationTime == input.ModificationTime || dirformat.IsDirectory(input.Mode)
	})
	if isDisplaced || a.options.PreviousOutput != PreviousOutputNone {
		return true
	}
	// The final transfer has deleted the record, if it has completed.
	destination := getUndivertedPath(string(input.RenamedPath))
	if !isValidPath(input.RenamedPath) {
		return false
	}
	info := a.statWithoutLinks(destination)
	return info != nil && a.readOrigin(destination, info).isOutput()
}

// recordClaims is recordIntent for the final transfer, whose repetition must not take its removals for someone else's.
func (a *applier) recordClaims() error {
	if len(a.isClaimed) == 0 {
		return nil
	}
	for _, input := range a.changes.Removals {
		if name := string(input.Path); a.isClaimed[name] && a.statWithoutLinks(name) != nil {
			a.record.addDisplacedInput(input)
		}
	}
	if err := a.lease.saveRecord(a.record); errors.Is(err, ErrLeaseRevoked) {
		return err
	}
	return nil // A full disk must not prevent a removal.
}

// reportLostClaim follows the finding that localPath does not exist.
func (a *applier) reportLostClaim(localPath string) {
	if a.isClaimed[localPath] {
		delete(a.isClaimed, localPath)
		a.addConflict(fmt.Sprintf("the job renamed %q, which someone else has also renamed or removed", localPath), "")
	}
}
