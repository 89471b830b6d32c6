package sequencer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// pauseTest is a host whose ranks run, with a checkpoint interval of a minute.
type pauseTest struct {
	*testing.T
	sequencer *Sequencer
	now       time.Time
	sequence  uint64
}

func startPauseTest(t *testing.T) *pauseTest {
	p := &pauseTest{T: t, sequencer: New("host", 1), now: time.Unix(1, 0)}
	job := &gangpb.Job{Spec: &gangpb.JobSpec{CheckpointInterval: durationpb.New(time.Minute)}, Ranks: []*gangpb.RankPlacement{{Host: "host"}}}
	p.completeAll(p.submit(&workerpb.Command{Operation: 1, Step: &workerpb.Command_Prepare{Prepare: &workerpb.Prepare{Job: job}}}))
	p.completeAll(p.submit(&workerpb.Command{Operation: 1, Step: &workerpb.Command_Start{Start: &workerpb.Start{}}}))
	return p
}

func (p *pauseTest) submit(command *workerpb.Command) Effects {
	p.sequence++
	command.Sequence = p.sequence
	return p.sequencer.Submit(p.now, &Step{Command: command, Result: &workerpb.Result{}})
}

func newPause(isPaused bool) *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Pause{Pause: &workerpb.Pause{IsPaused: isPaused}}}
}

// completeAll returns the kinds of the actions that effects leads to.
func (p *pauseTest) completeAll(effects Effects) (kinds []Kind) {
	if effects.Failure != nil {
		p.Fatalf("the incarnation failed: %v", effects.Failure)
	}
	for _, action := range effects.Actions {
		kinds = append(append(kinds, action.Kind), p.completeAll(p.sequencer.Complete(p.now, action, nil))...)
	}
	return kinds
}

func (p *pauseTest) expectActions(effects Effects, expected ...Kind) {
	p.Helper()
	if actual := p.completeAll(effects); !slices.Equal(actual, expected) {
		p.Errorf("the actions are %v, expected %v", actual, expected)
	}
}

func (p *pauseTest) expectWorkAtRiskAfter(delay, expected time.Duration) {
	p.Helper()
	p.now = p.now.Add(delay)
	if actual, _, _ := p.sequencer.GetWorkAtRisk(p.now); actual != expected {
		p.Errorf("the work at risk is %v, expected %v", actual, expected)
	}
}

func TestPauseOutlastsOperationsAndOlderCommands(t *testing.T) {
	p := startPauseTest(t)
	p.expectActions(p.submit(newPause(true)), FreezeRanks)
	p.expectActions(p.sequencer.Submit(p.now, &Step{Command: newPause(false)}))
	p.completeAll(p.submit(&workerpb.Command{Operation: 2, Step: &workerpb.Command_Freeze{Freeze: &workerpb.Freeze{}}}))
	p.expectActions(p.submit(&workerpb.Command{Operation: 2, Step: &workerpb.Command_Finish{Finish: &workerpb.Finish{}}}),
		EndCapture, ReleaseOperation, FreezeRanks, DeliverSignals)
	p.expectWorkAtRiskAfter(time.Hour, 0)
	p.expectActions(p.submit(newPause(false)), ResumeRanks)
	p.expectWorkAtRiskAfter(time.Second, time.Second)
}

func TestClockStopsWhileFreezeWaitsForSystemCall(t *testing.T) {
	p := startPauseTest(t)
	effects := p.submit(newPause(true))
	p.expectWorkAtRiskAfter(time.Second, time.Second)
	p.expectActions(p.sequencer.RecordHalt(p.now, effects.Actions[0]))
	p.expectWorkAtRiskAfter(time.Hour, time.Second)
	p.expectActions(p.submit(newPause(false)))
	p.expectActions(effects, FreezeRanks, ResumeRanks)
	p.expectActions(p.sequencer.RecordHalt(p.now, effects.Actions[0]))
	p.expectWorkAtRiskAfter(time.Second, 2*time.Second)
}

func TestFailedPauseResumesRanks(t *testing.T) {
	p := startPauseTest(t)
	p.expectActions(p.sequencer.Complete(p.now, p.submit(newPause(true)).Actions[0], errors.New("a debugger traces the rank")), ResumeRanks)
	p.expectWorkAtRiskAfter(time.Second, time.Second)
}

func TestGracePeriodEndsPause(t *testing.T) {
	p := startPauseTest(t)
	p.expectActions(p.submit(newPause(true)), FreezeRanks)
	stop := &workerpb.Command{Operation: 2, Step: &workerpb.Command_Stop{Stop: &workerpb.Stop{GracePeriod: durationpb.New(time.Second)}}}
	if kinds := p.completeAll(p.submit(stop)); !slices.Contains(kinds, ResumeRanks) {
		t.Errorf("the actions are %v, expected ResumeRanks among them", kinds)
	}
}
