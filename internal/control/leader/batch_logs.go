package leader

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

// A batch job that ends without a checkpoint leaves its log on its host. That host saves it as an image of the job's input,
// which is then repaired and drained like any other.

// batchLogTask is the hostTask that does so.
type batchLogTask struct {
	hostTask
	// settledIncarnation is the newest whose log its host lacks.
	settledIncarnation uint64
	lastError          string
}

// findUnsavedLogHost returns the live host that may have the only copy of the job's log, or nil.
func (s *hostSet) findUnsavedLogHost(j *job) *host {
	if !j.isBatch() || !j.GetState().IsFinal() || j.GetCheckpoint() == nil || j.GetCheckpoint().GetLogs() != nil || j.batchLog.settledIncarnation == j.GetIncarnation() {
		return nil
	}
	if h := s.hostsByName[j.GetCoordinator()]; h != nil && h.isLive() && !h.avoidsDisk() {
		return h
	}
	return nil
}

func (c *Core) saveBatchLogs() {
	for _, j := range c.jobs {
		if !j.isBatch() {
			continue
		}
		if log := j.GetCheckpoint().GetLogs(); log != nil && len(log.GetHolders()) == 0 && j.dropInputLog() {
			c.saveJob(j) // The input alone lets it resume.
		}
		task := &j.batchLog.hostTask
		task.queue = "logs"
		if h := c.findUnsavedLogHost(j); c.tasks.isTaskIdle(task) && h != nil && c.hasReached(task.retryAt) && c.tasks.hasTaskCapacity(h, task) {
			request, incarnation := &gangpb.SaveLogRequest{JobId: j.GetId(), Generation: j.GetCheckpoint().GetGeneration()}, j.GetIncarnation()
			c.tasks.startTask(task, h, request, func(result CallResult) {
				// The job may have been removed or resumed since.
				if c.jobsByID[j.GetId()] == j && j.GetIncarnation() == incarnation && c.findUnsavedLogHost(j) == h {
					c.completeBatchLog(j, result)
				}
			})
		}
	}
}

func (c *Core) completeBatchLog(j *job, result CallResult) {
	switch code := status.Code(result.Err); {
	case code == codes.NotFound:
		j.batchLog.settledIncarnation = j.GetIncarnation()
	case result.Err != nil || len(result.Log.GetHolders()) != 1 || !c.isCurrentStore(result.Log.GetHolders()[0]):
		j.batchLog.retryAt, j.batchLog.lastError = c.uptime+taskRetryDelay, truncateText(status.Convert(result.Err).Message(), maxSummaryReasonLength)
	default:
		j.Checkpoint.Logs = result.Log
		c.saveJob(j)
	}
}

// dropInputLog removes the image that completeBatchLog has added, and reports whether the checkpoint is one that can have it.
func (j *job) dropInputLog() bool {
	if j.GetCheckpoint() == nil || j.GetCheckpoint().GetGeneration().GetIncarnation() > 0 {
		return false
	}
	j.Checkpoint.Logs = nil
	return true
}
