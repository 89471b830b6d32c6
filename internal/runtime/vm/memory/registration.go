package memory

import (
	"context"
	"errors"
	"fmt"
)

// The kernel keeps registered and unregistered memory in separate mappings, and mremap fails across
// two. So the tracker registers only whole mappings, as listed while the process is stopped, and
// adjacent ones together, which mprotect or madvise may have split from one and may merge again.

// planRegistrationLocked returns the anonymous mappings that are new, moved or replaced, and the other
// ones. A private file mapping is never tracked: after MADV_DONTNEED, its pages would look unchanged.
func (t *Tracker) planRegistrationLocked(mappings []Mapping, pages pageStates) (missing []Mapping, kept pageSet) {
	tracked := listLargeAnonymousRuns(mappings, pages)
	unregistered := pages.populated.subtract(pages.registered.intersect(t.registered))
	for _, mapping := range mappings {
		switch extent := mapping.getExtent(); {
		case !mapping.isAnonymous():
		case t.registered.overlaps(extent) && !unregistered.overlaps(extent):
			kept.add(extent)
		case tracked.overlaps(extent):
			missing = append(missing, mapping)
		}
	}
	return missing, kept
}

// listLargeAnonymousRuns returns the runs of adjacent anonymous mappings that have pages and are worth tracking.
func listLargeAnonymousRuns(mappings []Mapping, pages pageStates) (runs pageSet) {
	var anonymous pageSet
	for _, mapping := range mappings {
		if mapping.isAnonymous() {
			anonymous.add(mapping.getExtent())
		}
	}
	for _, run := range anonymous {
		if run.Length >= minTrackedBytes && pages.populated.overlaps(run) {
			runs.add(run)
		}
	}
	return runs
}

func (m Mapping) isAnonymous() bool { return !m.FileBacked && !m.IsShared }

// registerMappingsLocked takes the current mappings of a stopped process. pages may be older.
func (t *Tracker) registerMappingsLocked(space *addressSpace, mappings []Mapping, pages pageStates) error {
	missing, kept := t.planRegistrationLocked(mappings, pages)
	var added pageSet
	for _, mapping := range missing {
		stale, err := space.listPages(mapping.getExtent(), stalePages)
		if err != nil || t.userfaultfd.register(mapping.getExtent()) != nil {
			continue
		}
		if len(stale) > 0 {
			if err := t.userfaultfd.unprotect(stale.getBounds()); err != nil {
				t.endTrackingLocked() // No later scan could tell these bits from valid ones.
				return fmt.Errorf("clear stale protection bits of the mapping %#x-%#x: %w", mapping.Start, mapping.End, err)
			}
		}
		added.add(mapping.getExtent())
	}
	t.registered = t.registered.intersect(kept).union(added)
	t.markChangedLocked(added)
	return nil
}

// stalePages selects the pages that have kept their protection bit after the end of a registration. A write leaves that
// bit set. mremap ends the registration of the mapping that it moves, and of each neighbor with which that merges.
var stalePages = scanQuery{excluded: pageIsRegistered | pageIsWritten, anyOf: pageIsPresent | pageIsSwapped}

// registerLiveMappingsLocked freezes the running process only if mappings has one to register.
func (t *Tracker) registerLiveMappingsLocked(ctx context.Context, space *addressSpace, mappings []Mapping, pages pageStates, freeze FreezeFunc) error {
	missing, kept := t.planRegistrationLocked(mappings, pages)
	if t.registered = t.registered.intersect(kept); len(missing) == 0 {
		return nil
	}
	var registerError error
	err := freeze(ctx, func(current []Mapping) { registerError = t.registerMappingsLocked(space, current, pages) })
	return errors.Join(err, registerError)
}
