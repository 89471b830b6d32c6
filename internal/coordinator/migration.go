package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/straggler"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

const (
	// minRepeatedRoundTime is the duration of a pre-copy round from which another one is worth its cost.
	minRepeatedRoundTime = time.Second
	// maxFrozenCommitTime is how long the frozen gang waits for the leader to record a placement.
	maxFrozenCommitTime = 250 * time.Millisecond
)

// migration moves ranks of one host to another without a rollback.
//
// The source stays intact until the ranks are placed on their destination, which does not run before
// then. A failure before that resumes the source. A failure after it restarts the job.
type migration struct {
	*Coordinator
	task        Task
	ranks       []uint32
	number      uint64
	source      string
	destination string
	// isRequested is set once the leader is asked for a reservation.
	isRequested bool
	// isRecorded is set once the leader has committed the placement, and isPlaced once hosts are sent it.
	isRecorded, isPlaced bool
	startTime            time.Time
	// freezeTime is zero until the gang is asked to freeze, and resumeTime until it runs with the new placement.
	freezeTime, resumeTime time.Time
	// lastStoredBytes is what the latest copy added. The last copy is the one inside the blackout.
	lastStoredBytes uint64
}

func (c *Coordinator) startMigration(task Task) {
	m := &migration{Coordinator: c, task: task, ranks: task.Migrate.Ranks, startTime: c.now}
	m.number = c.beginOperation(true, m.end).number
	if err := m.findSource(); err != nil {
		c.endOperation(err)
		return
	}
	request := &gangpb.ReserveMigrationRequest{
		Job:       c.getIncarnation(),
		Migration: &gangpb.Migration{Operation: m.number, Ranks: m.ranks, Destination: task.Migrate.Destination},
	}
	if task.remedy != nil {
		request.AvoidHosts, request.MaxNoise = task.remedy.AvoidHosts, task.remedy.MaxNoise
	}
	m.isRequested = true
	c.askLeader(request, m.precopy)
}

func (m *migration) findSource() error {
	if len(m.ranks) == 0 || len(slices.Compact(slices.Sorted(slices.Values(m.ranks)))) != len(m.ranks) {
		return fmt.Errorf("%w: ranks %v, expected at least one and no repeats", ErrRefused, m.ranks)
	}
	for _, rank := range m.ranks {
		if int(rank) >= len(m.job.Ranks) {
			return fmt.Errorf("%w: rank %d does not exist; the job has %d ranks", ErrRefused, rank, len(m.job.Ranks))
		}
		if m.source = m.job.Ranks[rank].Host; m.source != m.job.Ranks[m.ranks[0]].Host {
			return fmt.Errorf("%w: ranks %v are on different hosts", ErrRefused, m.ranks)
		}
	}
	if m.source == m.task.Migrate.Destination {
		return fmt.Errorf("%w: rank %d is already on %s", ErrRefused, m.ranks[0], m.source)
	}
	return nil
}

func (m *migration) precopy(reply proto.Message) {
	reservation := reply.(*gangpb.ReserveMigrationResponse)
	m.destination = reservation.Destination
	m.job.Addresses[m.destination] = reservation.Address
	m.watchCandidate(m.destination)
	if m.task.remedy != nil {
		m.mitigator.NoteCopyStart(m.now)
	}
	m.emitForEachRank(gangpb.EventMigrationStarted, "is moving", "", nil)
	m.runPrecopyRound(transferTimeout)
}

// runPrecopyRound copies the running ranks' changes, and repeats that while it converges: as long as
// a round is slow, but takes at most half of previousDuration.
func (m *migration) runPrecopyRound(previousDuration time.Duration) {
	startTime := m.now
	step := &workerpb.Precopy{Ranks: m.ranks, DestinationAddress: m.job.Addresses[m.destination].GetControl()}
	command := &workerpb.Command{Step: &workerpb.Command_Precopy{Precopy: step}}
	m.runStep([]string{m.source}, transferTimeout, command, func(copied results) {
		m.receive(copied, false, func(results) {
			if duration := m.now.Sub(startTime); duration >= minRepeatedRoundTime && duration <= previousDuration/2 {
				m.runPrecopyRound(duration)
			} else {
				m.switchOver()
			}
		})
	})
}

// receive has the destination load the images in copied.
func (m *migration) receive(copied results, final bool, next func(results)) {
	step := &workerpb.Receive{Job: m.describeJob(), Source: m.source, Final: final}
	m.lastStoredBytes = 0
	for _, answer := range copied {
		step.Images = append(step.Images, answer.Images...)
		m.lastStoredBytes += answer.StoredBytes
		if len(answer.Images) > 0 {
			step.WorkAtRisk = answer.WorkAtRisk
		}
	}
	m.runStep([]string{m.destination}, transferTimeout, &workerpb.Command{Step: &workerpb.Command_Receive{Receive: step}}, next)
}

// describeJob returns a copy of the job for hosts, without the checkpoint that only a start needs.
func (m *migration) describeJob() *gangpb.Job {
	return proto.CloneOf(&gangpb.Job{
		Id: m.job.Id, Spec: m.job.Spec, Owner: m.job.Owner, Incarnation: m.job.Incarnation, Ranks: m.job.Ranks,
		Coordinator: m.job.Coordinator, NetworkSecret: m.job.NetworkSecret, Addresses: m.job.Addresses,
	})
}

func (m *migration) switchOver() {
	if m.task.remedy != nil && m.mitigator.HasNoiseEnded() {
		m.endOperation(straggler.ErrNoiseEnded)
		return
	}
	m.freezeTime = m.now
	m.freezeAndCapture(m.ranks, func(captured results) {
		if m.verifyStreams(captured) {
			m.receive(captured, true, m.commit)
		}
	})
}

func (m *migration) commit(received results) {
	request := &gangpb.FinishMigrationRequest{Job: m.getIncarnation(), Operation: m.number, Commit: true}
	for _, rank := range m.ranks {
		request.Pids = append(request.Pids, received[0].Pids[rank])
	}
	m.active.interruptible = false
	m.askLeader(request, func(proto.Message) {
		m.isRecorded = true
		m.placeRanks()
		m.endIfComplete()
	})
	// The reservation covers both hosts until the leader records the placement, so the gang need not
	// stay frozen while the managers stall. A refusal then restarts the job.
	m.runAfter(maxFrozenCommitTime, m.placeRanks)
}

// placeRanks resumes the gang with the ranks on their destination. It acts once.
func (m *migration) placeRanks() {
	if m.isPlaced || m.active == nil || m.active.number != m.number {
		return
	}
	m.isPlaced = true
	for _, rank := range m.ranks {
		m.job.Ranks[rank].Host = m.destination
	}
	m.adoptPlacement()
	m.watchCandidate(m.source)
	place := &workerpb.Command{Step: &workerpb.Command_Place{Place: &workerpb.Place{Job: m.describeJob()}}}
	m.runStep(m.active.involvedHosts, pauseTimeout, place, func(results) {
		m.watchCandidate("")
		m.runStep(m.listHosts(), pauseTimeout, newStartCommand(), func(results) {
			m.resumeTime, m.active.pause = m.now, noPause
			m.mitigator.NotePause(m.freezeTime, m.resumeTime)
			m.endIfComplete()
		})
	})
}

func (m *migration) endIfComplete() {
	if m.isRecorded && !m.resumeTime.IsZero() {
		m.endOperation(nil)
	}
}

func (m *migration) end(cause error) {
	if !m.freezeTime.IsZero() && m.resumeTime.IsZero() {
		m.resumeTime = m.now
		m.mitigator.NotePause(m.freezeTime, m.resumeTime)
	}
	blackout := m.resumeTime.Sub(m.freezeTime)
	refused := m.destination == "" && errors.Is(cause, ErrRefused)
	if m.task.remedy != nil {
		outcome := straggler.Outcome{Err: cause, JobTimeLost: blackout}
		if refused {
			outcome.Err = straggler.ErrNoDestination
		}
		m.mitigator.ReportOutcome(m.now, *m.task.remedy, outcome)
	}
	numbers := map[string]float64{"blackout_seconds": blackout.Seconds(), "duration_seconds": m.now.Sub(m.startTime).Seconds()}
	switch {
	case cause == nil:
		numbers["blackout_bytes"] = float64(m.lastStoredBytes)
		m.emitForEachRank(gangpb.EventMigrationCompleted, "moved", fmt.Sprintf(" with a blackout of %v", blackout.Round(time.Millisecond)), numbers)
	case m.destination != "":
		m.emitForEachRank(gangpb.EventMigrationAborted, "did not move", ": "+cause.Error(), numbers)
	}
	m.completeTask(m.task, cause)
	switch {
	case cause == nil || m.done:
	case m.isPlaced:
		m.restartAfter(cause)
	case m.isRequested:
		// A delayed duplicate of a refused request could still reserve slots.
		m.callLeader(&gangpb.FinishMigrationRequest{Job: m.getIncarnation(), Operation: m.number}, func(Reply) {})
	}
}

func (m *migration) emitForEachRank(eventType, verb, suffix string, numbers map[string]float64) {
	if m.task.remedy != nil {
		if numbers == nil {
			numbers = map[string]float64{}
		}
		numbers["predicted_cost_seconds"] = m.task.remedy.PredictedCost.Seconds()
	}
	for _, rank := range m.ranks {
		m.emit(&gangpb.Event{
			Type:    eventType,
			Rank:    &rank,
			Host:    m.destination,
			Message: fmt.Sprintf("rank %d %s from %s to %s%s", rank, verb, m.source, m.destination, suffix),
			Numbers: numbers,
			Labels:  map[string]string{"source": m.source, "destination": m.destination},
		})
	}
}
