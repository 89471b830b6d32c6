package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// A commit waits for the last second copy, and the slowest of hundreds of paths is many times slower than the
// typical one. A host that lags far behind therefore gets other replica hosts. See journal/slow-replicas.md.
const (
	// minRedirectionDelay is the age of a save before which its rates say little.
	minRedirectionDelay = 10 * time.Second
	// redirectionGainFactor is the margin for the case that the writer itself is slow.
	redirectionGainFactor = 2
	// redirectionSpaceFactor times a host's images must be free on a new replica host, which still writes its own
	// images and its share of copies.
	redirectionSpaceFactor = 3
	// redirectionPeriod is the least time between two redirections of one writer. Each sends its images whole.
	redirectionPeriod = time.Hour
)

// transferProgress is what a host has reported during a step, until its answer.
type transferProgress struct {
	firstBytes, lastBytes uint64
	lastTime              time.Time
}

func (p transferProgress) countBytes() uint64 { return p.lastBytes - p.firstBytes }

// redirectedImage is the second copy of a rank's image for the rest of a cut.
type redirectedImage struct {
	writer, replica string
}

// finishedSave is a host's completed part of a step.
type finishedSave struct {
	duration                      time.Duration
	transferredBytes, storedBytes float64
}

// findTypicalSave returns the save of median duration, once half of the hosts have finished.
func (s *step) findTypicalSave() (typical finishedSave, exists bool) {
	var saves []finishedSave
	for index, host := range s.hosts {
		if result, progress := s.results[index], s.progress[host]; result.GetStoredBytes() > 0 && progress.countBytes() > 0 {
			saves = append(saves, finishedSave{progress.lastTime.Sub(s.startTime), float64(progress.countBytes()), float64(result.StoredBytes)})
		}
	}
	if len(saves) < 2 || 2*len(saves) < len(s.hosts) {
		return typical, false
	}
	slices.SortFunc(saves, func(a, b finishedSave) int { return cmp.Compare(a.duration, b.duration) })
	return saves[len(saves)/2], true
}

// redirectSlowWriters compares each unfinished host's remaining time with that of whole images at the typical rate.
// It assumes the typical amount of work, so a host that only has more is never redirected.
func (c *Coordinator) redirectSlowWriters() {
	t := c.cut
	if !c.isSaving() || t.step == nil || t.localSaveHosts != nil || t.placementOperation != c.placementOperation {
		return
	}
	current, elapsed := t.step, c.now.Sub(t.step.startTime)
	if elapsed < minRedirectionDelay || c.now.Sub(current.reviewTime) < time.Second {
		return
	}
	current.reviewTime = c.now
	typical, exists := current.findTypicalSave()
	if !exists {
		return
	}
	savedBytes := map[string]float64{}
	for rank, image := range c.job.Checkpoint.GetRanks() {
		savedBytes[c.job.Ranks[rank].Host] += float64(image.GetSizeBytes())
	}
	for index, host := range current.hosts {
		// A host that transfers nothing has no slow replica, but a silent one or a hung disk.
		fraction := float64(current.progress[host].countBytes()) / typical.transferredBytes
		if current.results[index] != nil || fraction == 0 || c.now.Sub(c.redirectionTimes[host]) < redirectionPeriod {
			continue
		}
		remainingSeconds := elapsed.Seconds() * (1/fraction - 1)
		imageBytes := max(savedBytes[host], typical.storedBytes)
		restartSeconds := typical.duration.Seconds() * imageBytes / typical.storedBytes
		if remainingSeconds > max(redirectionGainFactor*restartSeconds, minRedirectionDelay.Seconds()) {
			c.requestOtherReplicas(t, host, fraction, imageBytes)
			return // The next request avoids the hosts that this one gets.
		}
	}
}

func (c *Coordinator) requestOtherReplicas(t *cut, writer string, fraction, imageBytes float64) {
	c.redirectionTimes[writer] = c.now
	current, request := t.step, c.newPlanRequest()
	t.unusableReplicas = append(t.unusableReplicas, current.replicas[writer]...)
	request.AvoidHosts, request.ReplacementFreeBytes = append(request.AvoidHosts, t.unusableReplicas...), uint64(redirectionSpaceFactor*imageBytes)
	c.callLeader(request, func(reply Reply) {
		plan, _ := reply.Message.(*gangpb.CheckpointPlan)
		if reply.Err != nil || c.cut != t || t.step != current || current.results[current.indexes[writer]] != nil || t.placementOperation != c.placementOperation {
			return
		}
		step := &workerpb.Redirect{Operation: t.number, Replicas: map[uint32]string{}, Addresses: map[string]string{}}
		for rank, replica := range plan.RankReplicas {
			// The leader names the writer if it has just recorded a move of the rank.
			if c.job.Ranks[rank].Host == writer && replica != writer && replica != "" && !slices.Contains(request.AvoidHosts, replica) {
				current.replicas[writer], t.unusableReplicas = append(current.replicas[writer], replica), append(t.unusableReplicas, replica)
				step.Replicas[uint32(rank)], step.Addresses[replica] = replica, plan.Addresses[replica].GetControl()
				t.redirectedImages[rank], c.job.Addresses[replica] = redirectedImage{writer, replica}, plan.Addresses[replica]
			}
		}
		if len(step.Replicas) > 0 {
			c.emit(c.newCutEvent(gangpb.EventSaveRedirected, writer, fmt.Sprintf("gets other replica hosts for host %s, which has saved %.0f%% of the typical amount", writer, 100*fraction)))
			// If the command is lost, the save only stays slow.
			c.broadcast([]string{writer}, 0, &workerpb.Command{Step: &workerpb.Command_Redirect{Redirect: step}}, func(results, *workerpb.Failure) {})
		}
	})
}

// keepRedirections changes a plan that follows a presave, because the leader prefers the holders of the last checkpoint.
func (c *Coordinator) keepRedirections(current *operation, plan *gangpb.CheckpointPlan) {
	for rank, image := range current.redirectedImages {
		if c.job.Ranks[rank].Host == image.writer {
			plan.RankReplicas[rank], plan.Addresses[image.replica] = image.replica, c.job.Addresses[image.replica]
		}
	}
	clear(current.redirectedImages)
}
