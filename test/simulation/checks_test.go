package simulation

import (
	"slices"
	"strings"

	"github.com/gang-cluster/gang/api/gangpb"
)

// The checks use the models' state and the records in etcd, never a state machine's own accounting.
// Each runs at every event that can change its outcome.

// checkTransition runs before next replaces the job's record in etcd.
func (s *simulation) checkTransition(j *job, next *gangpb.Job) {
	previous := j.stored
	isResumed := j.resumesAfterStop && previous.GetState() != gangpb.JobState_JOB_STATE_SUCCEEDED && next.GetState() == gangpb.JobState_JOB_STATE_QUEUED
	if previous.GetState().IsFinal() && next.GetState() != previous.GetState() && !isResumed {
		s.reportViolation("result: %s changed from %v to %v", j.name, previous.GetState(), next.GetState())
	}
	if checkpoint := next.GetCheckpoint(); checkpoint != nil && !isSameCut(checkpoint, j.resumePoint) && !isSameCut(checkpoint, j.output) {
		s.checkCommit(j, checkpoint)
		if j.output = checkpoint; !checkpoint.IsOutput() {
			j.resumePoint, j.output = checkpoint, nil
		}
	}
	if j.committed = j.resumePoint; next.GetState().IsFinal() && j.output != nil {
		j.committed = j.output
	}
	if j.committed != nil && !isSameCut(next.GetCheckpoint(), j.committed) {
		s.reportViolation("P1: %s is %s with another checkpoint than %d", j.name, next.GetState().FormatName(), j.committed.Id)
	}
	if next.GetState().IsFinal() && !previous.GetState().IsFinal() {
		s.checkResult(j, next)
	}
}

func isSameCut(a, b *gangpb.Checkpoint) bool {
	return a != nil && b != nil && a.Generation.Compare(b.Generation) == 0
}

// checkCommit checks that checkpoint is one consistent cut of the placed incarnation, on two hosts (P1).
func (s *simulation) checkCommit(j *job, checkpoint *gangpb.Checkpoint) {
	if j.committed != nil && (checkpoint.Generation.Compare(j.committed.Generation) < 0 || !(incarnation{j, checkpoint.Generation.Incarnation}).isCurrent()) {
		s.reportViolation("P1: %s commits checkpoint %d of an incarnation or operation that is over", j.name, checkpoint.Id)
	}
	for _, saved := range checkpoint.ListImages() {
		if holders := saved.Holders; len(holders) < 2 || holders[0].Host == holders[1].Host {
			s.reportViolation("P1: %s commits checkpoint %d with an image on fewer than two hosts", j.name, checkpoint.Id)
		}
		if s.getImage(saved).generation.Compare(checkpoint.Generation) != 0 {
			s.reportViolation("P1: %s commits checkpoint %d with an image of another cut", j.name, checkpoint.Id)
		}
	}
	for index, saved := range checkpoint.Ranks {
		receiver, sender := s.getImage(saved).rank, s.getImage(checkpoint.Ranks[(index+j.rankCount-1)%j.rankCount]).rank
		if accounted := max(receiver.step-messageLag, 0) + len(receiver.inbox); accounted != sender.step {
			s.reportViolation("P3: checkpoint %d of %s has %d messages to rank %d, expected %d", checkpoint.Id, j.name, accounted, index, sender.step)
		}
		if written := s.getImage(checkpoint.Directory).output[index]; written != receiver.rankOutput {
			s.reportViolation("P1: checkpoint %d of %s has rank %d at step %d and its output at step %d", checkpoint.Id, j.name, index, receiver.step, written.step)
		}
	}
}

// checkHolders checks that every store that a commit record names pins its image (P1).
func (s *simulation) checkHolders() {
	for _, j := range s.jobs {
		for _, saved := range j.stored.ListImages() {
			for _, holder := range saved.Holders {
				if s.stored.hosts[holder.Host].GetDescription().GetStoreId() != holder.StoreId {
					s.reportViolation("P1: checkpoint %d of %s counts a copy in a wiped store of %s", j.stored.Checkpoint.Id, j.name, holder.Host)
				}
				if !s.stores[holder.StoreId].isPinned(s.getImage(saved)) {
					s.reportViolation("P1: %s does not pin an image of checkpoint %d of %s", holder.Host, j.stored.Checkpoint.Id, j.name)
				}
			}
		}
	}
}

// checkRestoredImage checks that an incarnation starts from the newest commit (P1).
func (s *simulation) checkRestoredImage(target incarnation, restored *image) {
	if committed := target.job.committed; target.isCurrent() && restored.generation.Compare(committed.Generation) != 0 {
		s.reportViolation("P1: %v restores an image that is not of checkpoint %d", target, committed.Id)
	}
}

// checkLostWork checks that a crash now would lose at most one interval of the rank's work (P2).
func (s *simulation) checkLostWork(r *rank) {
	j, atRisk := r.target.job, r.state.workTime
	if images := j.committed.Ranks; len(images) > 0 {
		atRisk -= s.getImage(images[r.index]).rank.workTime
	}
	if atRisk > j.interval && r.target.isCurrent() {
		s.reportViolation("P2: rank %d of %v ran %v past checkpoint %d, expected at most %v", r.index, r.target, atRisk, j.committed.Id, j.interval)
	}
}

// checkDelivery checks that a rank receives the next message of an undisturbed run (P3).
func (s *simulation) checkDelivery(r *rank, received message) {
	sequence := r.state.step - messageLag
	if expected := (message{sequence, r.target.job.hashes[sequence+1][r.getNeighbor(-1)]}); received != expected {
		s.reportViolation("P3: rank %d of %v received %v, expected %v", r.index, r.target, received, expected)
	}
}

// checkPlacement checks that a copy that starts to run is the only one, and is the committed one (P3).
// While the leader has not answered a request to commit it, the destination's copy may run instead.
func (s *simulation) checkPlacement(r *rank) {
	if r.target.isCurrent() && r.target.job.stored.Ranks[r.index].Host != r.host.name && !r.isPlacementPending() {
		s.reportViolation("P3: rank %d of %v runs on %s, but is placed on %s", r.index, r.target, r.host.name, r.target.job.stored.Ranks[r.index].Host)
	}
	for _, other := range s.listRanks() {
		if other != r && other.isRunning && other.target == r.target && other.index == r.index {
			s.reportViolation("P3: rank %d of %v runs on %s and on %s", r.index, r.target, r.host.name, other.host.name)
		}
	}
}

// withdrawPlacement checks that no destination's copy runs on after the leader has refused it (P3).
func (s *simulation) withdrawPlacement(target incarnation) {
	delete(s.pendingPlacements, target)
	for _, r := range s.listRanks() {
		if r.isRunning && r.target == target {
			s.checkPlacement(r)
		}
	}
}

func (r *rank) isPlacementPending() bool {
	pending := r.pendingPlacements[r.target]
	position := slices.Index(pending.GetRanks(), uint32(r.index))
	return position >= 0 && pending.ListDestinations()[position] == r.host.name
}

func (s *simulation) checkSingleCoordinator(target incarnation) {
	if target.job.coordinatedIncarnations[target.number] {
		s.reportViolation("fencing: %v has a second coordinator", target)
	}
	target.job.coordinatedIncarnations[target.number] = true
}

// checkReservedCapacity checks that ranks and migration destinations fit their hosts (P4).
func (s *simulation) checkReservedCapacity() {
	var counts [maxHostCount]int
	for _, j := range s.jobs {
		for _, placement := range j.stored.GetRanks() {
			counts[s.hostsByName[placement.Host].index]++
		}
		for _, destination := range j.stored.GetMigration().ListDestinations() {
			counts[s.hostsByName[destination].index]++
		}
	}
	for _, h := range s.hosts {
		if counts[h.index] > s.slotsPerHost {
			s.reportViolation("P4: %s has %d reservations, expected at most %d", h.name, counts[h.index], s.slotsPerHost)
		}
	}
}

// describePendingWork returns what keeps the schedule from being complete, or "": a job that has not
// ended, output that needs repair, or a pin that needs release.
func (s *simulation) describePendingWork() string {
	for _, j := range s.jobs {
		if state := j.stored.GetState(); !state.IsFinal() || j.awaitsResumption() {
			return j.name + " is " + state.FormatName()
		}
		if slices.ContainsFunc(j.stored.ListImages(), func(saved *gangpb.SavedImage) bool { return s.countCopies(saved) == 1 }) {
			return j.name + " has only one copy of its output"
		}
	}
	for _, h := range s.hosts {
		if slices.ContainsFunc(h.store.pins, func(p pin) bool { return p.generation.Compare(p.image.job.getOldestNeededGeneration()) < 0 }) {
			return h.name + " pins a superseded image"
		}
	}
	return ""
}

func (j *job) getOldestNeededGeneration() *gangpb.Generation {
	if j.stored.GetRetainedCheckpoint() != nil {
		return j.resumePoint.Generation
	}
	return j.committed.GetGeneration()
}

func (s *simulation) countCopies(saved *gangpb.SavedImage) (count int) {
	for _, holder := range saved.Holders {
		if s.stores[holder.StoreId].isIntact(s.getImage(saved)) {
			count++
		}
	}
	return count
}

// checkResult accepts the undisturbed result, a requested stop that keeps the newest cut, or a reported
// loss of every copy of some image.
func (s *simulation) checkResult(j *job, final *gangpb.Job) {
	s.counts["result "+final.State.FormatName()]++
	isLost := func(saved *gangpb.SavedImage) bool { return s.countCopies(saved) == 0 }
	switch {
	case final.State == gangpb.JobState_JOB_STATE_SUCCEEDED:
		for index, written := range s.getImage(final.Checkpoint.Directory).output {
			if expected := (rankOutput{j.stepCount, j.hashes[j.stepCount][index]}); written != expected {
				s.reportViolation("result: rank %d of %s wrote %v, expected %v", index, j.name, written, expected)
			}
		}
		if final.RetainedCheckpoint != nil {
			s.reportViolation("result: %s succeeded and keeps a second checkpoint", j.name)
		}
	case final.State == gangpb.JobState_JOB_STATE_CANCELED && j.isCanceled, final.Cause.GetKind() == gangpb.CauseTimeLimit && final.Spec.TimeLimit != nil:
		if j.resumePoint != nil && !keepsResumePoint(j, final) && !slices.ContainsFunc(j.stored.ListImages(), isLost) {
			s.reportViolation("result: %s was stopped and did not keep checkpoint %d", j.name, j.resumePoint.Id)
		}
	case slices.ContainsFunc(j.stored.GetCheckpoint().ListImages(), isLost) &&
		(strings.Contains(final.Reason, "is lost to wiped") || strings.Contains(final.Reason, "no intact copy")):
	default:
		s.reportViolation("result: %s %s: %s", j.name, final.State.FormatName(), final.Reason)
	}
}

func keepsResumePoint(j *job, record *gangpb.Job) bool {
	return slices.ContainsFunc(record.ListCheckpoints(), func(kept *gangpb.Checkpoint) bool {
		return isSameCut(kept, j.resumePoint) && len(kept.Ranks) == len(j.resumePoint.Ranks)
	})
}
