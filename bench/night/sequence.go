package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nodes"
)

const (
	// outageDuration is less than the time for which a job waits for a silent host, at the default interval.
	outageDuration = 15 * time.Second
	// failureDuration exceeds that time.
	failureDuration   = 2 * time.Minute
	eventPollInterval = time.Second
)

// faultSequence takes job 0 through one fault of each kind, as early as the job is ready for it, and then stops it.
// So a run on many machines lasts no longer than its events. All nodes follow it, and node 0 decides.
type faultSequence struct {
	*gangNode
	schedule schedule
	// events are the job's, on node 0.
	events []harness.Event
	noise  *noise
	// noiseStart and failure are known on all nodes.
	noiseStart time.Time
	failure    failure
}

// run waits for events until jobContext ends.
func (s *faultSequence) run(ctx, jobContext context.Context) error {
	for _, stage := range []struct {
		name string
		// control runs on node 0, and then inject, unless it is nil, on all nodes.
		control, inject func(context.Context) error
	}{
		{"first full checkpoint", s.waitForFullCheckpoint, s.injectNoise},
		{"move", s.waitForMove, nil},
		{"steps after the move", s.waitForQuietSteps, s.injectOutage},
		{"outage and second checkpoint", s.waitForSecondCheckpoint, nil},
		{"quiet steps", s.waitForQuietSteps, s.injectPowerLoss},
		{"recovery", s.waitForRecovery, nil},
		{"last steps", s.stopJob, nil},
	} {
		if s.isControl() {
			if err := stage.control(jobContext); err != nil {
				return fmt.Errorf("wait for the %s: %w", stage.name, err)
			}
			fmt.Printf("%.0f s: end of the %s\n", time.Since(s.schedule.Origin).Seconds(), stage.name)
		}
		if stage.inject != nil {
			if err := stage.inject(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForEvents returns when isDone, which may read s.events, is true.
func (s *faultSequence) waitForEvents(ctx context.Context, isDone func() bool) error {
	job, err := s.Client.GetJob(ctx, getJobName(0))
	for err == nil {
		var events []harness.Event
		events, err = s.Client.SaveEvents(ctx, s.getResultPath(s.gangNode.run, "events.json"))
		if s.events = selectJobEvents(events, job.ID); err != nil || isDone() {
			break
		}
		harness.SleepUntil(ctx, time.Now().Add(eventPollInterval))
	}
	return err
}

// hasEnded reports whether an operation has ended after instant, with an event of endType.
func (s *faultSequence) hasEnded(kind operationEvents, endType string, instant time.Time) bool {
	return slices.ContainsFunc(listOperations(s.events, kind), func(o operation) bool { return o.end.Type == endType && o.end.Time.After(instant) })
}

func (s *faultSequence) isRunning(kind operationEvents) bool {
	return slices.ContainsFunc(listOperations(s.events, kind), func(o operation) bool { return o.end.Type == "" })
}

func (s *faultSequence) waitForFullCheckpoint(ctx context.Context) error {
	return s.waitForEvents(ctx, func() bool {
		var storedBytes float64
		for _, save := range listOperations(s.events, saveEvents) {
			storedBytes += save.end.StoredBytes
		}
		return storedBytes >= float64(s.rankCount*s.rankMebibytes*mebibyte)
	})
}

func (s *faultSequence) injectNoise(ctx context.Context) (err error) {
	if s.noiseStart, err = nodes.BroadcastValue(s.peers, time.Now()); err == nil {
		s.noise = s.startNoise(ctx, s.gangNode.run.mode, schedule{Origin: s.noiseStart, NodeIndexes: s.schedule.NodeIndexes}, s.runLoad)
	}
	return err
}

// waitForMove requests a move if the noise ends without one.
func (s *faultSequence) waitForMove(ctx context.Context) error {
	hasMoved := func() bool { return s.hasEnded(moveEvents, gangpb.EventMigrationCompleted, s.noiseStart) }
	err := s.waitForEvents(ctx, func() bool {
		return hasMoved() || !s.isRunning(moveEvents) && time.Since(s.noiseStart) > s.episodeDuration
	})
	if err != nil || hasMoved() {
		return err
	}
	fmt.Println("the noise ended without a move, so one is requested")
	_, err = s.Client.Run(ctx, "migrate", getJobName(0), strconv.Itoa(s.rankCount/2))
	return err
}

// selectHost returns, on all nodes, the present host of a rank that the seed and faultIndex select.
func (s *faultSequence) selectHost(ctx context.Context, faultIndex int) (selected failure, err error) {
	if s.isControl() {
		job, err := s.Client.WaitUntilRunning(ctx, getJobName(0))
		if err != nil {
			return selected, err
		}
		selected = failure{job.Ranks[(int(s.seed)+faultIndex*s.rankCount/3)%len(job.Ranks)].Host, time.Now()}
	}
	return nodes.BroadcastValue(s.peers, selected)
}

func (s *faultSequence) injectOutage(ctx context.Context) error {
	selected, err := s.selectHost(ctx, 1)
	if err != nil {
		return err
	}
	isSelected := selected.Host == nodes.GetHostName(s.nodeIndex)
	if isSelected {
		err = s.Disconnect()
	}
	harness.SleepUntil(ctx, time.Now().Add(min(outageDuration, cmp.Or(s.interval/10, outageDuration))))
	if isSelected {
		err = errors.Join(err, s.Reconnect())
	}
	return err
}

// waitForSecondCheckpoint waits for one that the product has scheduled.
func (s *faultSequence) waitForSecondCheckpoint(ctx context.Context) error {
	return s.waitForEvents(ctx, func() bool {
		return s.hasEnded(saveEvents, gangpb.EventCheckpointCommitted, s.noiseStart) && !s.isRunning(outageEvents)
	})
}

func (s *faultSequence) waitForQuietSteps(ctx context.Context) error {
	harness.SleepUntil(ctx, time.Now().Add(s.referenceDuration))
	return ctx.Err()
}

func (s *faultSequence) injectPowerLoss(ctx context.Context) (err error) {
	if s.failure, err = s.selectHost(ctx, 2); err != nil {
		return err
	}
	return s.applyFailure(ctx, s.failure, failureDuration)
}

func (s *faultSequence) waitForRecovery(ctx context.Context) error {
	return s.waitForEvents(ctx, func() bool { return s.hasEnded(recoveryEvents, gangpb.EventJobRecovered, s.failure.Time) })
}

func (s *faultSequence) stopJob(ctx context.Context) error {
	if err := s.waitForQuietSteps(ctx); err != nil {
		return err
	}
	_, err := s.Client.Run(ctx, "signal", getJobName(0), "USR2")
	return err
}
