package coordinator

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	// minSaveTimeout leaves a job with a short interval time for a full image.
	minSaveTimeout = 5 * time.Minute
	// maxSaveTimeoutCount saves that time out with no commit between them lead to a restart.
	maxSaveTimeoutCount = 2
)

// computeReplicaTimeout returns how long a replica host may be silent before its images go to
// another. Waiting is worth as much as sending them again costs, so a quick cut gives up before the failure
// timeout and a long one after it. Each abort doubles the wait, in case the replicas are only busy.
func (c *Coordinator) computeReplicaTimeout() time.Duration {
	const maxDoublingCount = 3
	timeouts := c.detector.getTimeouts()
	timeout := min(max(c.estimateCutDuration(), timeouts.MinReplica), timeouts.MaxReplica)
	// The aborts may stem from the overload that has extended timeouts already.
	limit := liveness.ComputeTimeouts(c.detector.configuredTimeout * liveness.MaxFactor).MaxReplica
	return retry.ComputeBackoff(timeout, min(c.schedule.abortCount, maxDoublingCount), limit)
}

func (c *Coordinator) runSave(owner protocol, hosts []string, plan *gangpb.CheckpointPlan) {
	save := &workerpb.Save{Plan: plan, ReplicaTimeout: durationpb.New(c.computeReplicaTimeout()), HostAddresses: map[string]string{}}
	if t, isCut := owner.(*cut); isCut {
		save.KeepsDataSets = t.continuation == gangpb.Continuation_CONTINUATION_SUSPEND
	}
	// After a local save, ranks may have left the hosts that write their images.
	if save.Coordinator = c.job.Coordinator; !c.schedule.wasDiskFull {
		for _, placement := range c.job.Ranks {
			save.RankHosts = append(save.RankHosts, placement.Host)
		}
	}
	for _, host := range hosts {
		save.HostAddresses[host] = c.job.Addresses[host].GetControl()
	}
	c.runSaveStep(owner, hosts, plan, &workerpb.Command{Step: &workerpb.Command_Save{Save: save}})
}

// runSaveStep sends Save or Presave. A host whose disk hangs still answers pings and sends reports, so
// only a timeout, which counts from the last transfer of data, shows it.
func (c *Coordinator) runSaveStep(owner protocol, hosts []string, plan *gangpb.CheckpointPlan, command *workerpb.Command) {
	timeout := max(minSaveTimeout, 2*c.getInterval(), 3*c.estimateCutDuration()) << c.schedule.timeoutCount
	c.runStep(owner, hosts, timeout, command)
	owner.getOperation().step.replicas = c.newReplicaTable(plan, command)
}

// handleStalledSave follows the timeout of a Save step. The disk that hangs may be the replica's or the
// writer's: the next attempt has other replicas and twice the time, and after that the job restarts
// without the writer.
func (c *Coordinator) handleStalledSave(save *step, overdueHosts []string) {
	c.schedule.timeoutCount++
	if c.schedule.timeoutCount >= maxSaveTimeoutCount {
		c.requestRestart(fmt.Sprintf("host %s did not save its images within %v", overdueHosts[0], save.timeout), overdueHosts...)
		return
	}
	for _, entry := range save.replicas.entries {
		if slices.Contains(overdueHosts, entry.writer) {
			for _, host := range append(entry.formerHosts, entry.host) {
				c.avoidReplica(host)
			}
		}
	}
}

// handleCommitRefusal replaces the holders that have failed. Without any, it counts the refusal as a failed save, not as ErrRefused, which the
// job would wait out: a delayed duplicate of a refused request may still commit, after which the leader
// refuses every commit of this incarnation.
func (c *Coordinator) handleCommitRefusal(owner protocol, refusal error) {
	table := owner.getOperation().savedReplicas
	_, doubtful := c.listAnswers(table, true)
	c.replaceLostHolders(owner, table, doubtful, func() { c.failOperation(owner, stepfailure.New(workerpb.Transient, refusal)) })
}

func (c *Coordinator) getNextCheckpointID() uint64 {
	return c.job.Checkpoint.GetId() + 1
}

// assembleCheckpoint builds the commit record of an operation, which has rankCount rank images.
func (c *Coordinator) assembleCheckpoint(operation uint64, saved results, rankCount int) (*gangpb.Checkpoint, error) {
	checkpoint := &gangpb.Checkpoint{
		Id:          c.getNextCheckpointID(),
		Generation:  &gangpb.Generation{Incarnation: c.job.Incarnation, Operation: operation},
		Ranks:       make([]*gangpb.SavedImage, rankCount),
		CutTime:     timestamppb.New(c.now),
		TimeAccount: c.ledger.ComputeAccount(),
	}
	for _, answer := range saved {
		checkpoint.StoredBytes += answer.StoredBytes
		if answer.Directory != nil {
			checkpoint.Directory, checkpoint.Logs, checkpoint.HostFiles = answer.Directory, answer.Logs, answer.HostFiles
		}
		if answer.DirectoryVolume != nil {
			checkpoint.DirectoryVolumes = append(checkpoint.DirectoryVolumes, answer.DirectoryVolume)
		}
		for _, image := range answer.Images {
			if int(image.Rank) >= rankCount || checkpoint.Ranks[image.Rank] != nil {
				return nil, fmt.Errorf("checkpoint %d has an unexpected image of rank %d", checkpoint.Id, image.Rank)
			}
			checkpoint.Ranks[image.Rank] = image.Image
		}
	}
	for rank, image := range checkpoint.Ranks {
		if image == nil {
			return nil, fmt.Errorf("checkpoint %d has no image of rank %d", checkpoint.Id, rank)
		}
	}
	if checkpoint.Directory == nil || checkpoint.Logs == nil {
		return nil, fmt.Errorf("checkpoint %d has no image of the job directory or the logs", checkpoint.Id)
	}
	return checkpoint, nil
}
