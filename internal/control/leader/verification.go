package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
)

// Each checkpoint of a running job verifies and pins its copies anew. For any other job, and for all jobs
// after an agent's restart, the leader has each holder copy the image onto itself, which finds and heals
// damaged blocks and a lost pin.
const (
	verificationInterval = 24 * time.Hour
	// verificationDelay precedes a copy's first verification, and bounds the back-off after one that failed.
	// It is short enough that changes of leader do not postpone verifications forever.
	verificationDelay = time.Hour
)

// heldCopy names one copy of an image of a job.
type heldCopy struct {
	image imageKey
	host  string
}

// verification is the schedule of one heldCopy.
type verification struct {
	dueAt        time.Duration
	failureCount int
	// isRequired keeps the host's NeedsVerification set until the copy is verified.
	isRequired bool
}

// verifyCopies starts the verifications that are due, on hosts that take part in no other copy.
func (r *repairer) verifyCopies() {
	hasUnverifiedCopy := map[string]bool{}
	// A job that may restart goes first.
	for _, isFinal := range []bool{false, true} {
		for _, j := range r.jobs {
			if j.GetState().IsFinal() == isFinal {
				r.verifyJobCopies(j, hasUnverifiedCopy)
			}
		}
	}
	for _, h := range r.hosts {
		if h.record.GetNeedsVerification() && !hasUnverifiedCopy[h.name] {
			r.core.markHostVerified(h)
		}
	}
}

// verifyJobCopies adds the hosts with a required verification to hasUnverifiedCopy.
func (r *repairer) verifyJobCopies(j *job, hasUnverifiedCopy map[string]bool) {
	maps.DeleteFunc(j.verifications, func(held heldCopy, scheduled verification) bool {
		return j.isPlaced() && !scheduled.isRequired || held.image.findCheckpoint(j.Job) == nil
	})
	if j.isPlaced() && len(j.verifications) == 0 {
		return
	}
	for key, image := range iterateJobImages(j.saved.GetJob()) {
		for _, holder := range image.GetHolders() {
			held := heldCopy{key, holder.GetHost()}
			scheduled, isKnown := j.verifications[held]
			hasUnverifiedCopy[held.host] = hasUnverifiedCopy[held.host] || scheduled.isRequired
			if !isKnown {
				j.scheduleVerification(held, verification{dueAt: r.uptime + verificationDelay})
			} else if r.hasReached(scheduled.dueAt) && len(r.copies) < maxCopyCount/2 {
				r.startVerification(j, held, image)
			}
		}
	}
}

func (j *job) scheduleVerification(held heldCopy, scheduled verification) {
	if j.verifications == nil {
		j.verifications = map[heldCopy]verification{}
	}
	j.verifications[held] = scheduled
}

// delayVerification follows a copy to held that failed for a reason that may pass.
func (r *repairer) delayVerification(j *job, held heldCopy) {
	if scheduled, isKnown := j.verifications[held]; isKnown {
		scheduled.dueAt = r.uptime + retry.ComputeBackoff(repairRetryDelay, scheduled.failureCount, verificationDelay)
		scheduled.failureCount++
		j.verifications[held] = scheduled
	}
}

// startVerification needs no other holder: without one it cannot heal the copy, but it shows whether that is whole.
func (r *repairer) startVerification(j *job, held heldCopy, image *gangpb.SavedImage) {
	sources := slices.DeleteFunc(r.listLiveHolders(image), func(name string) bool { return name == held.host })
	isInvolved := func(name string) bool { return name == held.host || slices.Contains(sources, name) }
	isBusy := slices.ContainsFunc(r.copies, func(other *imageCopy) bool { return slices.ContainsFunc(other.hosts, isInvolved) })
	if r.isHostLive(held.host) && !isBusy && (len(sources) > 0 || !slices.ContainsFunc(listHolderHosts(image), r.core.isAwaited)) {
		r.startCopy(j, held.image, image, r.hostsByName[held.host], sources)
	}
}

// requireVerifications makes the copies on a host due, whose disk may have changed unobserved.
func (r *repairer) requireVerifications(name string) {
	for _, j := range r.jobs {
		j.requireVerifications(func(holder string) bool { return holder == name })
	}
	// The answer of the host's previous agent says nothing about its present disk.
	r.cancelCopies(func(pending *imageCopy) bool { return pending.hosts[0] == name })
}

// requireVerifications makes the job's copies due on the hosts that include selects.
func (j *job) requireVerifications(include func(name string) bool) {
	for key, image := range iterateJobImages(j.Job) {
		for _, holder := range image.GetHolders() {
			if include(holder.GetHost()) {
				j.scheduleVerification(heldCopy{key, holder.GetHost()}, verification{isRequired: true})
			}
		}
	}
}

// resumeVerifications repeats those that an earlier leader has not finished.
func (r *repairer) resumeVerifications() {
	for _, j := range r.jobs {
		j.requireVerifications(func(name string) bool { return r.hostsByName[name].record.GetNeedsVerification() })
	}
}
