package coordinator

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// startRanks launches the ranks, or restores all of them from the job's checkpoint.
func (c *Coordinator) startRanks() {
	c.beginOperation(true, c.restartUnlessFatal)
	job := proto.CloneOf(c.job)
	open := &workerpb.Command{Step: &workerpb.Command_OpenShared{OpenShared: &workerpb.OpenShared{Job: job}}}
	prepare := &workerpb.Command{Step: &workerpb.Command_Prepare{Prepare: &workerpb.Prepare{Job: job}}}
	c.runStep([]string{c.job.Coordinator}, transferTimeout, open, func(results) {
		c.ending.sharedStateOpen = true
		c.runStep(c.listHosts(), transferTimeout, prepare, func(results) {
			c.schedule.startTime = c.now
			c.runStep(c.listHosts(), pauseTimeout, newStartCommand(), c.reportStarted)
		})
	})
}

func newStartCommand() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Start{Start: &workerpb.Start{}}}
}

func (c *Coordinator) reportStarted(answers results) {
	request := &gangpb.ReportStartedRequest{Job: c.getIncarnation(), Pids: make([]int32, len(c.job.Ranks))}
	for _, answer := range answers {
		for rank, pid := range answer.Pids {
			if int(rank) < len(request.Pids) {
				request.Pids[rank] = pid
			}
		}
	}
	c.callLeader(request, func(Reply) {})
	c.started = true
	c.endOperation(nil)
	c.scheduleFirstCut()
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
