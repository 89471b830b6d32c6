package leader

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// Each checkpoint of a running job verifies and pins its copies anew. For any other job, the leader
// has each holder copy the image onto itself, which finds and heals damaged blocks and a lost pin.
const (
	verificationInterval = 24 * time.Hour
	// verificationDelay precedes a copy's first verification, and follows one that failed. It is short
	// enough that changes of leader do not postpone verifications forever.
	verificationDelay = time.Hour
)

// heldCopy names one copy of an image of a job.
type heldCopy struct {
	image imageKey
	host  string
}

// verifyIdleCopies starts the verifications that are due, on hosts that take part in no other copy.
func (c *Core) verifyIdleCopies() {
	for _, j := range c.jobs {
		if j.isPlaced() {
			j.verificationTimes = nil
			continue
		}
		for key, image := range iterateJobImages(j.saved.GetJob()) {
			for _, holder := range image.GetHolders() {
				held := heldCopy{key, holder.GetHost()}
				if _, isKnown := j.verificationTimes[held]; !isKnown {
					j.scheduleVerification(held, c.uptime+verificationDelay)
				}
				if c.hasReached(j.verificationTimes[held]) && len(c.copies) < maxCopyCount/2 {
					c.startVerification(j, held, image)
				}
			}
		}
	}
}

func (j *job) scheduleVerification(held heldCopy, uptime time.Duration) {
	if j.verificationTimes == nil {
		j.verificationTimes = map[heldCopy]time.Duration{}
	}
	j.verificationTimes[held] = uptime
}

func (c *Core) startVerification(j *job, held heldCopy, image *gangpb.SavedImage) {
	sources := slices.DeleteFunc(c.listLiveHolders(image), func(name string) bool { return name == held.host })
	isInvolved := func(name string) bool { return name == held.host || slices.Contains(sources, name) }
	isBusy := slices.ContainsFunc(c.copies, func(other *imageCopy) bool { return slices.ContainsFunc(other.hosts, isInvolved) })
	if c.isHostLive(held.host) && len(sources) > 0 && !isBusy {
		j.scheduleVerification(held, c.uptime+verificationDelay)
		c.startCopy(j, held.image, image, c.hostsByName[held.host], sources)
	}
}

// expediteVerifications makes the copies on a host due, whose disk may have changed while its agent was down.
func (c *Core) expediteVerifications(name string) {
	for _, j := range c.jobs {
		for held := range j.verificationTimes {
			if held.host == name {
				j.verificationTimes[held] = c.uptime
			}
		}
	}
}
