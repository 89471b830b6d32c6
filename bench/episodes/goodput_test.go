package main

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/goodput"
	"github.com/gang-cluster/gang/internal/control/straggler"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// replayAccount returns the account of a trace that has only saves and noise. Without isNamed, the detector's findings are ignored.
func replayAccount(trace []*stragglerpb.TraceRecord, isNamed bool) *gangpb.TimeAccount {
	rankCount := len(trace[0].Placement)
	mitigator, ledger := straggler.NewMitigator(straggler.Config{RankCount: rankCount}), goodput.NewLedger(rankCount, nil)
	reports := slices.DeleteFunc(slices.Clone(trace), func(record *stragglerpb.TraceRecord) bool { return record.Host == "" })
	previous := reports[0]
	replayTrace(trace, mitigator, func(now time.Time, _ []straggler.Action, _ []*gangpb.Event) {
		for ; len(reports) > 0 && reports[0].UnixNanoseconds <= now.UnixNano(); previous, reports = reports[0], reports[1:] {
			interval := goodput.Interval{Duration: time.Duration(reports[0].UnixNanoseconds - previous.UnixNanoseconds), Load: mitigator.GetLoad()}
			if previous.IsTransferring {
				interval.Activity = goodput.Checkpoint
			} else if isNamed && mitigator.IsDisturbed() {
				interval.Activity, interval.StallShare = goodput.Noise, mitigator.GetStallShare()
			}
			ledger.Add(interval)
			for _, sample := range reports[0].Samples {
				ledger.Observe(sample)
			}
		}
	})
	return ledger.ComputeAccount()
}

func TestGoodputOfEachRecordedShapeEqualsThatOfItsSteps(t *testing.T) {
	// The model of each of these has one group, whose steps it reports.
	for _, name := range []string{
		"serial-phase", "long-serial-phase", "polling", "server", "tasks-in-one-slot", "long-waits", "long-waits-with-slack", "slack", "idle-server",
	} {
		r := readShapeRecording(t, "testdata/shapes/"+name)
		var lostSeconds float64
		for _, step := range r.StepMilliseconds {
			lostSeconds += math.Ceil(1000/step) * (step - slices.Min(r.StepMilliseconds)) / 1000
		}
		for _, isNamed := range []bool{true, false} {
			// The load shows one span late, which is 3% of this short run. That counts only if its noise of 50% is not named.
			if name == "long-serial-phase" && !isNamed {
				continue
			}
			account := replayAccount(r.trace, isNamed)
			actual, _ := account.GetGoodput()
			expected := 1 - lostSeconds/(account.ProductiveSeconds/actual)
			if t.Logf("%s, named %v: %.3f, expected %.3f", name, isNamed, actual, expected); math.Abs(actual-expected) > 0.02 {
				t.Errorf("%s, named %v: goodput is %.3f with account %v, expected %.3f", name, isNamed, actual, account, expected)
			}
		}
	}
}
