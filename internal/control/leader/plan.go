package leader

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// PlanCheckpoint implements gangpb.ControlServer.PlanCheckpoint for the agent on host caller.
func (c *Core) PlanCheckpoint(caller string, request *gangpb.PlanCheckpointRequest) (*gangpb.CheckpointPlan, error) {
	isInput := request.GetJob().GetIncarnation() == 0
	var j *job
	var err error
	if isInput {
		j, err = c.findUpload(caller, request.GetJob().GetJobId())
	} else {
		j, err = c.findIncarnation(caller, request.GetJob())
	}
	if err != nil {
		return nil, err
	}
	c.recordAbortedCut(j, request)
	c.recordSlowHosts(request.GetSlowHosts())
	if err := c.checkNoRescue(j); err != nil {
		return nil, status.Errorf(codes.Aborted, "plan checkpoint of job %s: %v", j.GetId(), err)
	}
	if c.countRequiredCopies(j.GetSpec()) == 1 {
		return &gangpb.CheckpointPlan{RankReplicas: make([]string, len(j.GetRanks()))}, nil
	}
	// The first copies: of each rank's image, and then of the directory.
	sources := []string{caller}
	if !isInput {
		sources = append(listRankHosts(j.Job), caller)
	}
	if len(request.GetReplacements()) > 0 && !isInput {
		return c.replaceReplicas(j, request), nil
	}
	var substitutes map[string]string
	if !isInput {
		substitutes = c.selectSubstitutes(j, sources, request.GetAvoidHosts())
	}
	replicas, err := c.selectCutReplicas(j, sources, request.GetAvoidHosts(), request.GetCurrentReplicas(), substitutes)
	if err != nil {
		return nil, err
	}
	if request.GetWasDiskFull() {
		c.setDiskWaitReason(j, "its save has found a disk full, and is repeated")
	}
	var delay time.Duration
	// The rare cuts of batch jobs reserve no time.
	if !isInput && !j.isBatch() {
		c.setReplicas(j, replicas)
		j.cutWriters = nil
		if request.GetDeadline() == nil {
			j.cutWriters = sources
		}
		delay = c.reserveCut(j, slices.Concat(sources, replicas), request)
	}
	addresses := c.collectAddresses(sources, replicas, slices.Collect(maps.Values(substitutes)))
	return &gangpb.CheckpointPlan{
		Delay:            durationpb.New(delay),
		RankReplicas:     replicas[:len(replicas)-1],
		DirectoryReplica: replicas[len(replicas)-1],
		Addresses:        addresses,
		Substitutes:      substitutes,
		Signals:          j.saved.GetJob().GetSignals(),
		SlowHosts:        slices.DeleteFunc(c.listSlowHosts(), func(name string) bool { return addresses[name] == nil }),
	}, nil
}

// reserveCut reserves the time of the job's next cut, which writes one image for each entry of
// writers, and returns the delay until it starts. A cut that can wait and must is not reserved.
func (c *Core) reserveCut(j *job, writers []string, request *gangpb.PlanCheckpointRequest) time.Duration {
	interval := j.GetSpec().GetCheckpointInterval().AsDuration()
	deadline := min(max(request.GetDeadline().AsDuration(), 0), MaxDuration)
	duration := min(request.GetExpectedDuration().AsDuration(), MaxDuration)
	if duration <= 0 {
		// With no measurement, assume the longest cut that can be repeated without holds.
		duration = interval / 2
	}
	duration = max(duration, min(j.extendForWholeImages(duration), interval/3))
	var reserved []scheduler.Cut
	for _, other := range c.jobs {
		if other != j && other.cut != nil {
			reserved = append(reserved, *other.cut)
		}
	}
	cut := scheduler.Cut{Duration: duration, Shares: c.estimateShares(j, writers, duration), Loss: j.measureCutCost().MeanLoss}
	if request.GetCanWait() && cut.MustWait(c.now, reserved) {
		j.cut = nil
		return scheduler.GetRetryDelay(interval)
	}
	// The deadline is one interval after the previous cut.
	periodEnd := deadline - interval + c.computeCutPeriod(j)
	delay := scheduler.ScheduleCut(c.now, deadline, periodEnd, cut, reserved)
	cut.Start = c.now.Add(delay)
	j.cut = &cut
	return delay
}

// extendForWholeImages takes the duration of a cut that sends changes. It returns more if a planned replica host lacks its image.
func (j *job) extendForWholeImages(duration time.Duration) time.Duration {
	previous := j.GetCheckpoint()
	for index, image := range previous.GetRanks() {
		if !isHolder(image, j.getPlannedReplica(index)) {
			return time.Duration(min(float64(duration)*float64(sumRankImageBytes(previous))/float64(max(previous.GetStoredBytes(), 1)), float64(MaxDuration)))
		}
	}
	return duration
}

func (j *job) measureCutCost() (cost scheduler.CutCost) {
	if previous := j.GetCheckpoint(); len(previous.GetRanks()) > 0 {
		cost = scheduler.CutCost{Pause: previous.GetPause().AsDuration(), Duration: previous.GetCommitTime().AsTime().Sub(previous.GetCutTime().AsTime())}
		// The account ends at the cut, so it covers the earlier checkpoints.
		cost.MeanLoss = time.Duration(previous.GetTimeAccount().GetCheckpointSeconds() * float64(time.Second) / float64(max(previous.GetId(), 2)-1))
	}
	return cost
}

func (c *Core) computeCutPeriod(j *job) time.Duration {
	history := scheduler.FailureHistory{HostCount: len(c.hosts), FailureCount: c.hostFailureCount, ObservedTime: c.uptime}
	return scheduler.ComputeCutPeriod(j.GetSpec().GetCheckpointInterval().AsDuration(), j.measureCutCost(), len(countNames(listRankHosts(j.Job))), history)
}

// estimateShares returns the part of each host's budget that a cut like the job's last one uses: of
// its storage bandwidth or its staging memory, whichever is larger. Where the bandwidth is unknown,
// the host that writes the most images is taken to be saturated.
func (c *Core) estimateShares(j *job, writers []string, duration time.Duration) map[string]float64 {
	imageCounts, rankCounts := countNames(writers), countNames(listRankHosts(j.Job))
	maxImageCount := slices.Max(slices.Collect(maps.Values(imageCounts)))
	imageBytes := float64(j.GetCheckpoint().GetStoredBytes()) / float64(len(j.GetRanks()))
	shares := make(map[string]float64, len(imageCounts))
	for name, imageCount := range imageCounts {
		description := c.hostsByName[name].record.GetDescription()
		share := imageCount / maxImageCount
		if bandwidth := description.GetStorageBytesPerSecond(); bandwidth > 0 && j.GetCheckpoint().GetId() > 0 {
			share = imageCount * imageBytes / (float64(bandwidth) * duration.Seconds())
		}
		if stagingBytes := description.GetStagingMemoryBytes(); stagingBytes > 0 {
			share = max(share, rankCounts[name]*imageBytes/float64(stagingBytes))
		}
		shares[name] = min(share, 1)
	}
	return shares
}

func countNames(names []string) map[string]float64 {
	counts := map[string]float64{}
	for _, name := range names {
		counts[name]++
	}
	return counts
}
