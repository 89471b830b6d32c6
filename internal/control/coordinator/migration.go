package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/straggler"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// maxFrozenCommitTime is how long the frozen gang waits for the leader to record a placement.
const maxFrozenCommitTime = 250 * time.Millisecond

// migrationPhase is what a migration waits for. Those from migrationScanning to migrationPreloading
// repeat in rounds. Those from migrationFreezing on are the switchover, and are in their order.
type migrationPhase int

const (
	migrationReserving migrationPhase = iota
	// migrationScanning waits for the source to find what the running ranks have changed.
	migrationScanning
	// migrationProbing waits for the destinations to measure their links to the source.
	migrationProbing
	// migrationObserving lets time pass before the next scan.
	migrationObserving
	// migrationPrecopying waits for the source's copy of the running ranks, and migrationPreloading for
	// the destinations to load it.
	migrationPrecopying
	migrationPreloading
	// migrationDeferred waits for a cut to resume the ranks.
	migrationDeferred
	migrationFreezing
	migrationCapturing
	// migrationLoading is the last phase in which a failure only resumes the source.
	migrationLoading
	// migrationCommitting waits for the leader, for at most maxFrozenCommitTime.
	migrationCommitting
	// migrationPlacing is the first phase in which a failure restarts the job.
	migrationPlacing
	migrationStarting
	// migrationConfirming waits for a leader that is late, while the gang runs.
	migrationConfirming
)

func (p migrationPhase) String() string {
	return [...]string{
		"reserving", "scanning", "probing", "observing", "pre-copying", "preloading", "deferred",
		"freezing", "capturing", "loading", "committing", "placing", "starting", "confirming",
	}[p]
}

// migration moves ranks of one host to others without a rollback. The source stays intact until the
// ranks are placed on their destinations, where they do not run before then.
type migration struct {
	operation
	phase     migrationPhase
	task      Task
	ranks     []uint32
	source    string
	startTime time.Time
	// destinations has an entry for each of ranks, from migrationScanning on.
	destinations []string
	precopy      precopy
	// freezeTime is set from migrationFreezing on, commitTime from migrationCommitting on, and resumeTime
	// in migrationConfirming.
	freezeTime, commitTime, resumeTime time.Time
	// blackoutBytes is what the destinations read while the gang is frozen.
	blackoutBytes uint64
	// loadTime is when migrationLoading began.
	loadTime time.Time
	// isRecorded is set once the leader has committed the placement, in any phase from migrationCommitting on.
	isRecorded bool
}

func (c *Coordinator) queueMigration(task Task) {
	c.migrationTasks = append(c.migrationTasks, task)
}

func (c *Coordinator) startMigration(task Task) {
	m := &migration{task: task, ranks: c.job.Spec.ListVMs(task.Migrate.Ranks...), startTime: c.now}
	if err := m.findSource(c.job); err != nil {
		m.reportOutcome(c, err, 0)
		return
	}
	c.beginOperation(m)
	c.migration = m
	request := &gangpb.ReserveMigrationRequest{
		Job:                 c.getIncarnation(),
		Migration:           &gangpb.Migration{Operation: m.number, Ranks: m.ranks, Destination: task.Migrate.Destination},
		MaxDestinationCount: task.Migrate.MaxDestinationCount,
		FailedDestinations:  c.failedDestinations,
	}
	if task.earlierFailure != nil {
		request.AvoidHosts = c.failedDestinations
	}
	if task.remedy != nil {
		request.AvoidHosts, request.MaxNoise = task.remedy.AvoidHosts, task.remedy.MaxNoise
		request.MaxDestinationCount = uint32(task.remedy.MaxDestinationCount)
	}
	c.askLeader(m, request)
}

func (m *migration) findSource(job *gangpb.Job) error {
	ranks := m.task.Migrate.Ranks
	if len(ranks) == 0 || len(slices.Compact(slices.Sorted(slices.Values(ranks)))) != len(ranks) {
		return fmt.Errorf("%w: ranks %v, expected at least one and no repeats", ErrRefused, ranks)
	}
	for _, rank := range ranks {
		m.source = job.FindRankHost(rank)
		if m.source == "" {
			return fmt.Errorf("%w: rank %d does not exist; the job has %d ranks", ErrRefused, rank, len(job.ListRankPlacements()))
		}
		if m.source != job.FindRankHost(ranks[0]) {
			return fmt.Errorf("%w: ranks %v are on different hosts", ErrRefused, ranks)
		}
	}
	if m.task.remedy != nil && m.source != m.task.remedy.Host {
		return straggler.ErrNoiseEnded
	}
	if m.source == m.task.Migrate.Destination {
		return fmt.Errorf("%w: rank %d is already on %s", ErrRefused, ranks[0], m.source)
	}
	return nil
}

func (m *migration) String() string { return fmt.Sprintf("migration %v", m.phase) }

func (m *migration) isInterruptible() bool { return m.phase < migrationCommitting }

func (m *migration) pausesRanks() bool {
	return m.phase >= migrationFreezing && m.phase < migrationConfirming
}

// isSwitchingOver reports whether a migration has frozen the ranks, or the leader may not know where they are.
func (c *Coordinator) isSwitchingOver() bool {
	return c.migration != nil && c.migration.phase >= migrationFreezing
}

// isPrecopying reports whether the memory of running ranks is on its way to other hosts.
func (c *Coordinator) isPrecopying() bool {
	return c.migration != nil && c.migration.phase > migrationReserving && c.migration.phase < migrationDeferred
}

// listDestinationHosts returns each destination once, sorted.
func (m *migration) listDestinationHosts() []string {
	return slices.Compact(slices.Sorted(slices.Values(m.destinations)))
}

func (m *migration) handleLeaderReply(c *Coordinator, reply Reply) {
	switch {
	case reply.Err != nil:
		c.endOperation(m, reply.Err)
	case m.phase == migrationReserving:
		m.beginPrecopy(c, reply.Message.(*gangpb.ReserveMigrationResponse))
	case m.phase == migrationConfirming:
		c.endOperation(m, nil)
	default:
		m.isRecorded = true
	}
}

func (m *migration) advance(c *Coordinator) {
	if err := m.reviewRemedy(c); err != nil {
		c.endOperation(m, err)
		return
	}
	switch {
	case m.phase == migrationObserving && c.now.Sub(m.precopy.firstScanTime) >= workerpb.ObservationTime:
		m.beginScan(c)
	case m.phase == migrationDeferred && (c.cut == nil || !c.cut.ownsRanks()) && m.requestBlackout(c):
		m.phase, m.freezeTime = migrationFreezing, c.now
		c.runStep(m, c.listHosts(), pauseTimeout, newFreezeCommand(m.ranks))
	case m.phase == migrationCommitting && (m.isRecorded || c.now.Sub(m.commitTime) >= maxFrozenCommitTime):
		// The reservation covers all hosts until the leader records the placement, so the gang need not
		// stay frozen while the managers stall. A refusal then restarts the job.
		m.placeRanks(c)
	}
}

func (m *migration) completeStep(c *Coordinator, answers results) {
	switch m.phase {
	case migrationFreezing:
		m.phase = migrationCapturing
		c.runStep(m, c.listHosts(), pauseTimeout, newCaptureCommand())
	case migrationCapturing:
		if c.verifyStreams(m, answers) {
			exported := answers[slices.Index(c.listHosts(), m.source)]
			m.phase, m.blackoutBytes = migrationLoading, exported.StoredBytes
			m.loadTime = c.now
			m.receive(c, exported)
		}
	case migrationLoading:
		m.commit(c, answers)
	case migrationPlacing:
		m.phase = migrationStarting
		c.requireHosts(&m.operation)
		c.runStep(m, c.listHosts(), pauseTimeout, newStartCommand())
	case migrationStarting:
		m.phase, m.resumeTime = migrationConfirming, c.now
		c.mitigator.RecordPause(m.freezeTime, m.resumeTime)
		if m.isRecorded {
			c.endOperation(m, nil)
		}
	default:
		m.completePrecopyStep(c, answers)
	}
}

// receive has each destination load its part of the images that the source has exported.
func (m *migration) receive(c *Coordinator, exported *workerpb.Result) {
	hosts, description := m.listDestinationHosts(), c.describeJob()
	commands := make([]*workerpb.Command, len(hosts))
	for index, host := range hosts {
		step := &workerpb.Receive{Job: description, Source: m.source, Final: m.phase == migrationLoading, WorkAtRisk: exported.WorkAtRisk}
		step.IsUrgent = m.isRoundUrgent()
		for _, image := range exported.Images {
			if position := slices.Index(m.ranks, image.Rank); position >= 0 && m.destinations[position] == host {
				step.Images = append(step.Images, image)
			}
		}
		commands[index] = &workerpb.Command{Step: &workerpb.Command_Receive{Receive: step}}
	}
	c.runCommands(m, hosts, transferTimeout, commands)
}

// describeJob returns a copy of the job for hosts, without the checkpoint that only a start needs.
func (c *Coordinator) describeJob() *gangpb.Job {
	return proto.CloneOf(&gangpb.Job{
		Id: c.job.Id, Spec: c.job.Spec, Owner: c.job.Owner, Incarnation: c.job.Incarnation, Ranks: c.job.Ranks,
		Coordinator: c.job.Coordinator, NetworkSecret: c.job.NetworkSecret, Addresses: c.job.Addresses,
		Number: c.job.Number, OutboundNetworks: c.job.OutboundNetworks,
	})
}

func (m *migration) commit(c *Coordinator, received results) {
	pids := map[uint32]int32{}
	for _, answer := range received {
		maps.Copy(pids, answer.Pids)
	}
	request := &gangpb.FinishMigrationRequest{Job: c.getIncarnation(), Operation: m.number, Commit: true}
	for _, rank := range c.job.Spec.ListVMRanks(m.ranks...) {
		request.Pids = append(request.Pids, pids[rank])
	}
	m.phase, m.commitTime = migrationCommitting, c.now
	c.askLeader(m, request)
}

func (m *migration) placeRanks(c *Coordinator) {
	m.phase, c.placementOperation = migrationPlacing, m.number
	for position, rank := range m.ranks {
		c.job.Ranks[rank].Host = m.destinations[position]
	}
	c.trackPlacement()
	c.requireHosts(&m.operation, m.source)
	c.runStep(m, m.involvedHosts, pauseTimeout, &workerpb.Command{Step: &workerpb.Command_Place{Place: &workerpb.Place{Job: c.describeJob()}}})
}

func (m *migration) end(c *Coordinator, cause error) {
	c.migration = nil
	if m.pausesRanks() {
		m.resumeTime = c.now
		c.mitigator.RecordPause(m.freezeTime, m.resumeTime)
	}
	blackout := m.resumeTime.Sub(m.freezeTime)
	numbers := map[string]float64{"blackout_seconds": blackout.Seconds(), "duration_seconds": c.now.Sub(m.startTime).Seconds()}
	switch {
	case cause == nil:
		if !m.isDirect() && !m.precopy.followsWrites {
			c.recordSwitchoverOverhead(blackout - m.precopy.predictTransfer(m.precopy.newest.copyBytes, m.precopy.newest.omittedBytes))
		}
		numbers["round_count"] = float64(m.precopy.roundCount)
		numbers["blackout_bytes"] = float64(m.blackoutBytes)
		m.emitForEachRank(c, gangpb.EventMigrationCompleted, "moved", fmt.Sprintf(" with a blackout of %v", blackout.Round(time.Millisecond)), numbers)
	case m.phase != migrationReserving:
		m.emitForEachRank(c, gangpb.EventMigrationAborted, "did not move", ": "+cause.Error(), numbers)
	}
	m.reportOutcome(c, cause, blackout)
	switch {
	case cause == nil || c.isOver():
	case m.phase >= migrationPlacing:
		c.restartAfter(cause)
	default:
		// A delayed duplicate of a refused request could still reserve slots.
		c.callLeader(&gangpb.FinishMigrationRequest{Job: c.getIncarnation(), Operation: m.number}, func(Reply) {})
	}
}

func (m *migration) reportOutcome(c *Coordinator, cause error, blackout time.Duration) {
	switch {
	case cause == nil:
		c.failedDestinations = nil
	case m.phase == migrationReserving && errors.Is(cause, ErrRefused):
		cause = cmp.Or(m.task.earlierFailure, cause)
	case getFaultyHost(cause) != "" && len(m.destinations) > 0:
		c.failedDestinations = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.failedDestinations, m.destinations))))
		if m.task.remedy == nil && m.task.Migrate.Destination == "" && m.task.earlierFailure == nil && m.phase < migrationCommitting && c.isRunning() {
			m.task.earlierFailure = cause
			c.queueMigration(m.task)
			return
		}
	}
	if m.task.remedy != nil {
		outcome := straggler.Outcome{Err: cause, JobTimeLost: blackout}
		if m.phase == migrationReserving && errors.Is(cause, ErrRefused) {
			outcome.Err = fmt.Errorf("%w: %w", straggler.ErrNoDestination, cause)
		}
		c.mitigator.ReportOutcome(c.now, *m.task.remedy, outcome)
	}
	c.completeTask(m.task, cause)
}

func (m *migration) emitForEachRank(c *Coordinator, eventType, verb, suffix string, numbers map[string]float64) {
	if predicted := m.precopy.predictedBlackout; predicted > 0 {
		numbers["predicted_cost_seconds"] = predicted.Seconds()
	} else if m.task.remedy != nil {
		numbers["predicted_cost_seconds"] = m.task.remedy.PredictedCost.Seconds()
	}
	for _, rank := range c.job.Spec.ListVMRanks(m.ranks...) {
		destination := m.destinations[slices.Index(m.ranks, c.job.Spec.FindVM(rank))]
		c.emit(&gangpb.Event{
			Type:    eventType,
			Rank:    &rank,
			Host:    destination,
			Message: fmt.Sprintf("rank %d %s from %s to %s%s", rank, verb, m.source, destination, suffix),
			Numbers: numbers,
			Labels:  map[string]string{"source": m.source, "destination": destination},
		})
	}
}
