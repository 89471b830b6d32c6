package leader_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// storage models etcd, and checks the invariants without the Core's own accounting.
type storage struct {
	lastJobNumber uint64

	clusterID string
	hosts     map[string]*statepb.HostRecord
	jobs      map[string]*statepb.JobRecord
	tokens    map[string]*statepb.JoinToken
	events    []*gangpb.Event
	removals  []string
	cleanups  []*gangpb.Job
	limits    map[string]*gangpb.Limits
	usage     map[string]*statepb.UsageRecord

	isRestorePending bool
}

func newStorage() *storage {
	return &storage{
		hosts: map[string]*statepb.HostRecord{}, jobs: map[string]*statepb.JobRecord{}, tokens: map[string]*statepb.JoinToken{},
		limits: map[string]*gangpb.Limits{}, usage: map[string]*statepb.UsageRecord{},
	}
}

// buildSnapshot lists records in map order, which the Core must not depend on.
func (s *storage) buildSnapshot() *statepb.Snapshot {
	return &statepb.Snapshot{
		ClusterId:     s.clusterID,
		Hosts:         slices.Collect(maps.Values(s.hosts)),
		Jobs:          slices.Collect(maps.Values(s.jobs)),
		JoinTokens:    slices.Collect(maps.Values(s.tokens)),
		Events:        s.events,
		RemovedJobIds: s.removals,
		Cleanups:      slices.Clone(s.cleanups),
		LastJobNumber: s.lastJobNumber,
		Limits:        slices.Collect(maps.Values(s.limits)),
		UsageRecords:  slices.Collect(maps.Values(s.usage)),

		IsRestorePending: s.isRestorePending,
	}
}

func (s *storage) apply(change *statepb.Change) error {
	s.clusterID = cmp.Or(change.GetClusterId(), s.clusterID)
	s.lastJobNumber = cmp.Or(change.GetLastJobNumber(), s.lastJobNumber)
	if change.IsRestorePending != nil {
		s.isRestorePending = change.GetIsRestorePending()
	}
	if record := change.GetHost(); record != nil {
		name := record.GetDescription().GetName()
		if s.hosts[name].GetDescription().GetInstanceId() != record.GetDescription().GetInstanceId() && s.countUsedSlots()[name] > 0 {
			return fmt.Errorf("host %s has ranks from an earlier agent process", name)
		}
		s.hosts[name] = record
	}
	if record := change.GetJob(); record != nil {
		// A backup is stored before the cluster ID.
		isRestored := s.clusterID == "" || slices.ContainsFunc(change.GetEvents(), func(event *gangpb.Event) bool { return event.GetType() == gangpb.EventRecordRestored })
		if err := s.validateTransition(s.jobs[record.GetJob().GetId()].GetJob(), record.GetJob(), change.GetEvents()); err != nil && !isRestored {
			return err
		}
		s.jobs[record.GetJob().GetId()] = record
	}
	if token := change.GetJoinToken(); token != nil {
		s.tokens[token.GetHash()] = token
	}
	if limits := change.GetLimits(); limits != nil {
		s.limits[limits.GetSubject().Format()] = limits
	}
	if subject := change.GetRemovedLimits(); subject != nil {
		delete(s.limits, subject.Format())
	}
	for _, record := range change.GetUsageRecords() {
		s.usage[fmt.Sprint(record.GetOwner(), "/", record.GetFirstDay())] = record
	}
	s.events = append(s.events, change.GetEvents()...)
	if removed := change.GetRemovedEvents(); len(removed) > 0 {
		s.events = slices.DeleteFunc(s.events, func(event *gangpb.Event) bool { return slices.Contains(removed, event.GetSequence()) })
	}
	delete(s.hosts, change.GetRemovedHost())
	delete(s.jobs, change.GetRemovedJob())
	if id := change.GetRemovedJob(); id != "" {
		s.removals = append(s.removals, id)
	}
	if cleanup := change.GetCleanup(); cleanup != nil {
		s.cleanups = append(s.cleanups, cleanup)
	}
	s.cleanups = slices.DeleteFunc(s.cleanups, func(cleanup *gangpb.Job) bool { return cleanup.GetId() == change.GetEndedCleanup() })
	delete(s.tokens, change.GetRemovedJoinToken())
	return cmp.Or(s.validateReservedCapacity(), s.validateHolders())
}

func (s *storage) countUsedSlots() map[string]int {
	used := map[string]int{}
	for _, record := range s.jobs {
		if job := record.GetJob(); job.GetSpec().GetKind() == gangpb.JobKind_JOB_KIND_MPI {
			for _, name := range listHosts(job) {
				used[name]++
			}
			if migration := job.GetMigration(); migration != nil {
				used[migration.GetDestination()] += len(migration.GetRanks())
			}
		}
	}
	return used
}

func (s *storage) validateReservedCapacity() error {
	for name, count := range s.countUsedSlots() {
		if record := s.hosts[name]; record == nil || record.GetDown() || count > int(record.GetDescription().GetReservedCpuCount()) {
			return fmt.Errorf("host %s has %d ranks, and is %v", name, count, record)
		}
	}
	return nil
}

func (s *storage) validateHolders() error {
	for _, record := range s.jobs {
		for _, image := range record.GetJob().ListImages() {
			seen := map[string]bool{}
			for _, holder := range image.GetHolders() {
				if seen[holder.GetHost()] || s.hosts[holder.GetHost()].GetDescription().GetStoreId() != holder.GetStoreId() {
					return fmt.Errorf("holder %v of image %v is repeated or wiped", holder, image)
				}
				seen[holder.GetHost()] = true
			}
		}
	}
	return nil
}

func (s *storage) validateTransition(before, after *gangpb.Job, events []*gangpb.Event) error {
	startCount := len(slices.DeleteFunc(slices.Clone(events), func(event *gangpb.Event) bool {
		return !slices.Contains([]string{gangpb.EventJobStarted, gangpb.EventJobRestarted, gangpb.EventJobResumed}, event.GetType())
	}))
	isPlaced := len(before.GetRanks()) == 0 && len(after.GetRanks()) > 0
	isCommit := after.GetCheckpoint().GetId() != before.GetCheckpoint().GetId() || before.GetCheckpoint() == nil && after.GetCheckpoint() != nil
	hasFewerThan := func(count int) bool {
		return slices.ContainsFunc(after.GetCheckpoint().ListImages(), func(image *gangpb.SavedImage) bool { return len(image.GetHolders()) < count })
	}
	isResumable := before.GetState() != gangpb.JobState_JOB_STATE_SUCCEEDED && after.GetCheckpoint() != nil && !after.GetCheckpoint().IsOutput()
	isResumed := isResumable && after.GetState() == gangpb.JobState_JOB_STATE_QUEUED
	switch {
	case before.GetState().IsFinal() && after.GetState() != before.GetState() && !isResumed:
		return errors.New("a finished job changed its state")
	case len(after.GetRanks()) != 0 && len(after.GetRanks()) != after.GetSpec().CountRanks():
		return errors.New("only some ranks are placed")
	case after.GetIncarnation() != before.GetIncarnation()+uint64(startCount) || isPlaced != (startCount == 1):
		return errors.New("a placement lacks a new incarnation or exactly one event")
	case isPlaced && hasFewerThan(1):
		return errors.New("a job starts without a copy of some image")
	case isCommit && hasFewerThan(2):
		return errors.New("a checkpoint is committed with fewer than two copies")
	case isCommit && before.GetCheckpoint() != nil && (after.GetCheckpoint().GetId() != before.GetCheckpoint().GetId()+1 ||
		len(before.GetRanks()) == 0 || after.GetCheckpoint().GetGeneration().GetIncarnation() != before.GetIncarnation()):
		return errors.New("a commit skips an ID or comes from an incarnation that has ended")
	}
	return nil
}
