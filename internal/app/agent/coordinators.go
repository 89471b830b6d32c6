package agent

import (
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/coordinator/driver"
	"github.com/gang-cluster/gang/internal/storage/joblog"
)

// coordinators is the set of coordinators on this host, by job ID.
type coordinators struct {
	agent *agent

	mu      sync.Mutex
	drivers map[string]*driver.Driver
	// stopped holds, by job ID, the incarnations whose coordinators have stopped, and whether their restart was requested.
	stopped map[string]map[uint64]bool
	closed  bool
}

// stopOthers stops every coordinator whose incarnation is not in jobs.
func (c *coordinators) stopOthers(jobs []*gangpb.Job) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, running := range c.drivers {
		if !slices.ContainsFunc(jobs, func(job *gangpb.Job) bool {
			return job.Id == id && job.Incarnation == running.GetIncarnation().Incarnation
		}) {
			running.Close()
			delete(c.drivers, id)
			if c.stopped[id] == nil {
				c.stopped[id] = map[uint64]bool{}
			}
			c.stopped[id][running.GetIncarnation().Incarnation] = false
		}
	}
}

// start starts a coordinator for each job that has none, and passes signals and stop requests on.
func (c *coordinators) start(jobs []*gangpb.Job) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return
	}
	if c.drivers == nil {
		c.drivers, c.stopped = map[string]*driver.Driver{}, map[string]map[uint64]bool{}
	}
	for _, job := range jobs {
		if isRestarting, hasStopped := c.stopped[job.Id][job.Incarnation]; hasStopped {
			// A second coordinator would reuse the incarnation's operation numbers.
			if c.stopped[job.Id][job.Incarnation] = true; !isRestarting {
				go c.agent.requestRestart(job)
			}
			continue
		}
		if c.drivers[job.Id] == nil {
			incarnation := getIncarnation(job)
			c.drivers[job.Id] = driver.Start(driver.Config{
				Job: job, Leader: c.agent.control, Connect: c.agent.peers.Get, Publish: c.agent.events.publish,
				FailureTimeout:     &c.agent.failureTimeout,
				GetLog:             func() *joblog.Log { return c.agent.worker.GetLog(incarnation) },
				RecordUnpausedTime: func(unpausedTime time.Duration) { c.agent.worker.RecordUnpausedTime(incarnation, unpausedTime) },
				Logger:             c.agent.config.Logger.With("job", job.Id, "incarnation", job.Incarnation),
			})
		}
		c.drivers[job.Id].UpdateSignals(job.Signals)
		if job.Publication != nil {
			c.drivers[job.Id].UpdatePublication(job.Publication)
		}
		if job.StopRequest != nil {
			c.drivers[job.Id].RequestStop(job.StopRequest)
		}
	}
}

func (c *coordinators) forgetRemovedJobs(retention []*gangpb.Retention) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, entry := range retention {
		if entry.Remove {
			delete(c.stopped, entry.JobId)
		}
	}
}

func (c *coordinators) close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.stopOthers(nil)
}

// find returns the coordinator of target, or nil.
func (c *coordinators) find(target *gangpb.JobIncarnation) *driver.Driver {
	c.mu.Lock()
	defer c.mu.Unlock()
	if running := c.drivers[target.GetJobId()]; running != nil && running.GetIncarnation().Incarnation == target.Incarnation {
		return running
	}
	return nil
}

func (c *coordinators) getProgress() map[string]*gangpb.JobProgress {
	c.mu.Lock()
	defer c.mu.Unlock()
	progress := map[string]*gangpb.JobProgress{}
	for id, running := range c.drivers {
		if current := running.GetProgress(); current != nil {
			progress[id] = current
		}
	}
	return progress
}

func getIncarnation(job *gangpb.Job) *gangpb.JobIncarnation {
	return &gangpb.JobIncarnation{JobId: job.Id, Incarnation: job.Incarnation}
}
