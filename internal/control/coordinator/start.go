package coordinator

import (
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// startup is the operation that launches the ranks, or restores all of them from the job's checkpoint.
// Its phase is the job's.
type startup struct {
	operation
	job   *gangpb.Job
	times *gangpb.StartTimes
	// stepTime is when the current step began.
	stepTime time.Time
}

func (c *Coordinator) startRanks() {
	s := &startup{job: proto.CloneOf(c.job), times: &gangpb.StartTimes{}, stepTime: c.now}
	c.beginOperation(s)
	c.schedule.growth.peakBytes = map[uint32]uint64{}
	c.recordSavedMemory(0)
	open := &workerpb.Command{Step: &workerpb.Command_OpenShared{OpenShared: &workerpb.OpenShared{Job: s.job}}}
	c.runStep(s, []string{c.job.Coordinator}, transferTimeout, open)
}

func (*startup) String() string { return "start" }

func (*startup) isInterruptible() bool { return true }

func (s *startup) completeStep(c *Coordinator, answers results) {
	duration := durationpb.New(c.now.Sub(s.stepTime))
	s.stepTime = c.now
	switch c.phase {
	case jobOpening:
		c.phase, s.times.Open = jobPreparing, duration
		c.runStep(s, c.listHosts(), transferTimeout, &workerpb.Command{Step: &workerpb.Command_Prepare{Prepare: &workerpb.Prepare{Job: s.job}}})
	case jobPreparing:
		c.phase, c.schedule.startTime = jobStarting, c.now
		s.recordPrepareTimes(duration, answers)
		c.runStep(s, c.listHosts(), pauseTimeout, c.newStartupCommand())
	default:
		s.times.Connect = duration
		c.reportStarted(answers, s.times)
		c.phase = jobRunning
		c.endOperation(s, nil)
		c.planReplay()
		c.scheduleFirstCut(s.times.Prepare.AsDuration() + duration.AsDuration())
	}
}

func (*startup) end(c *Coordinator, cause error) { c.restartUnlessFatal(cause) }

func newStartCommand() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Start{Start: &workerpb.Start{}}}
}

func (s *startup) recordPrepareTimes(duration *durationpb.Duration, answers results) {
	getTotal := func(times *gangpb.PrepareTimes) time.Duration {
		return times.GetTeardown().AsDuration() + times.GetSetup().AsDuration() + times.GetLoad().AsDuration()
	}
	s.times.Prepare = duration
	for _, answer := range answers {
		times := answer.GetPrepareTimes()
		s.times.ImageBytes += times.GetImageBytes()
		s.times.KeptBytes += times.GetKeptBytes()
		if getTotal(times) > getTotal(s.times.SlowestHost) {
			s.times.SlowestHost = times
		}
	}
}

func (c *Coordinator) reportStarted(answers results, times *gangpb.StartTimes) {
	request := &gangpb.ReportStartedRequest{Job: c.getIncarnation(), Times: times, Pids: make([]int32, len(c.job.ListRankPlacements()))}
	for _, answer := range answers {
		for rank, pid := range answer.Pids {
			if int(rank) < len(request.Pids) {
				request.Pids[rank] = pid
			}
		}
	}
	c.callLeader(request, func(Reply) {})
}

// A new job takes its first cut early, so that state that cannot be saved shows within seconds. If its ranks were slow to
// launch, they are as slow in MPI_Init, and a cut would compete with that for memory that is about to change.
const (
	minFirstCutDelay     = 2 * time.Second
	firstCutLaunchFactor = 4
)

func (c *Coordinator) scheduleFirstCut(launchDuration time.Duration) {
	if len(c.job.Checkpoint.GetRanks()) == 0 && !c.job.Spec.IsBatch() {
		c.schedule.dueTime = c.now.Add(min(max(minFirstCutDelay, firstCutLaunchFactor*launchDuration), c.getInterval()/2))
		return
	}
	c.scheduleCut(c.schedule.startTime)
}
