package coordinator

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// startup is the operation that launches the ranks, or restores all of them from the job's checkpoint.
// Its phase is the job's.
type startup struct {
	operation
	job *gangpb.Job
}

func (c *Coordinator) startRanks() {
	s := &startup{job: proto.CloneOf(c.job)}
	c.beginOperation(s)
	open := &workerpb.Command{Step: &workerpb.Command_OpenShared{OpenShared: &workerpb.OpenShared{Job: s.job}}}
	c.runStep(s, []string{c.job.Coordinator}, transferTimeout, open)
}

func (*startup) String() string { return "start" }

func (*startup) isInterruptible() bool { return true }

func (s *startup) completeStep(c *Coordinator, answers results) {
	switch c.phase {
	case jobOpening:
		c.phase = jobPreparing
		c.runStep(s, c.listHosts(), transferTimeout, &workerpb.Command{Step: &workerpb.Command_Prepare{Prepare: &workerpb.Prepare{Job: s.job}}})
	case jobPreparing:
		c.phase, c.schedule.startTime = jobStarting, c.now
		c.runStep(s, c.listHosts(), pauseTimeout, newStartCommand())
	default:
		c.reportStarted(answers)
		c.phase = jobRunning
		c.endOperation(s, nil)
		c.scheduleFirstCut()
	}
}

func (*startup) end(c *Coordinator, cause error) { c.restartUnlessFatal(cause) }

func newStartCommand() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Start{Start: &workerpb.Start{}}}
}

func (c *Coordinator) reportStarted(answers results) {
	request := &gangpb.ReportStartedRequest{Job: c.getIncarnation(), Pids: make([]int32, len(c.job.ListRankPlacements()))}
	for _, answer := range answers {
		for rank, pid := range answer.Pids {
			if int(rank) < len(request.Pids) {
				request.Pids[rank] = pid
			}
		}
	}
	c.callLeader(request, func(Reply) {})
}

// firstCutDelay is when a new job takes its first cut, so that state that cannot be saved shows
// within seconds.
const firstCutDelay = 2 * time.Second

func (c *Coordinator) scheduleFirstCut() {
	if len(c.job.Checkpoint.GetRanks()) == 0 {
		c.schedule.dueTime = c.now.Add(min(firstCutDelay, c.getInterval()/2))
		return
	}
	c.scheduleCut(c.schedule.startTime)
}
