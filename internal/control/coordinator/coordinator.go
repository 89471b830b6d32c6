// Package coordinator holds the protocols of one incarnation of a job: start, cut, migration,
// failure detection, mitigation and end. It performs no I/O, reads no clock and starts no
// goroutine. Package driver connects it to the network.
//
// Invariants:
//   - Operation numbers increase. One cut and one migration may be open together. Any other operation
//     is open alone.
//   - At most one operation pauses the ranks, and the placement changes only in that pause.
//   - A checkpoint is sent for commit only if every host froze, captured and saved under the same
//     operation number, and the stream counters of that operation agree.
//   - Once a commit has been sent, its operation ends only on a definite answer from the leader.
//   - Timeouts abort operations and request restarts. They never commit anything.
package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/control/goodput"
	"github.com/gang-cluster/gang/internal/control/straggler"
	"github.com/gang-cluster/gang/internal/control/timeline"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// jobPhase is how far the incarnation has come.
type jobPhase int

const (
	// jobOpening loads the job directory and the logs.
	jobOpening jobPhase = iota
	// jobPreparing reserves slots and loads the ranks' images.
	jobPreparing
	jobStarting
	// jobRunning includes pauses, and the end up to its commit.
	jobRunning
	// jobOver means that the incarnation is over, or that its end is in the leader's hands.
	jobOver
)

func (p jobPhase) String() string {
	return [...]string{"opening", "preparing", "starting", "running", "over"}[p]
}

// Coordinator runs one incarnation. It is not safe for concurrent use.
type Coordinator struct {
	// job is a private copy. Its placement and checkpoint follow this incarnation's commits.
	job     *gangpb.Job
	now     time.Time
	effects Effects

	lastRequestID uint64
	continuations map[uint64]func(Reply)
	timers        []timer

	detector failureDetector
	hosts    map[string]*hostState
	// heldHosts are the keys of hosts whose ranks wait for a commit.
	heldHosts []string
	// outage is nil unless the running job waits for silent hosts or links. pauses is by host, former ones included.
	outage    *outage
	ownOutage *ownOutage
	pauses    map[string]pauseState
	// isRestored is set if the ranks continue from images.
	isRestored bool
	// hasUnsavableState is set once a batch job has had state that no cut can save.
	hasUnsavableState bool
	phase             jobPhase

	lastOperation  uint64
	savedOperation uint64
	// operations are the open ones, oldest first. cut and migration are nil or among them.
	operations []protocol
	cut        *cut
	migration  *migration
	// placementOperation is the newest migration that has changed the placement, or 0.
	placementOperation uint64
	// switchoverOverhead estimates the blackout of a migration without its transfer.
	switchoverOverhead time.Duration
	// checkpointTasks wait for a cut to begin, and migrationTasks for their turn.
	checkpointTasks, migrationTasks []Task

	publication publicationSchedule
	schedule    cutSchedule
	// redirectionTimes dates the last redirection for slowness, by workerpb.PendingCopy.Index.
	redirectionTimes map[uint32]time.Time
	stall            stallDetector
	ending           ending
	mitigator        *straggler.Mitigator
	linkProbes       linkProbes
	// failedDestinations are those of the moves that have failed since the last one succeeded.
	failedDestinations []string
	timeline           *timeline.Recorder
	// ledger continues the account of the checkpoint from which the incarnation started.
	ledger *goodput.Ledger
}

// New returns a coordinator for the incarnation in job. Its first effects start the ranks.
func New(now time.Time, job *gangpb.Job) (*Coordinator, Effects) {
	c := &Coordinator{
		job:                proto.CloneOf(job),
		now:                now,
		detector:           failureDetector{clock: liveness.NewClock(now), configuredTimeout: liveness.DefaultTimeout},
		isRestored:         len(job.Checkpoint.GetRanks()) > 0,
		switchoverOverhead: defaultSwitchoverOverhead,
		continuations:      map[uint64]func(Reply){},
		redirectionTimes:   map[uint32]time.Time{},
		pauses:             map[string]pauseState{},
		hosts:              map[string]*hostState{},
		ending:             ending{exits: map[uint32]*workerpb.RankExit{}},
		timeline:           timeline.NewRecorder(len(job.ListRankPlacements())),
		ledger:             goodput.NewLedger(len(job.ListRankPlacements()), job.Checkpoint.GetTimeAccount()),
		mitigator: straggler.NewMitigator(straggler.Config{
			RankCount:          len(job.ListRankPlacements()),
			RanksPerVM:         job.Spec.GetVMSize(),
			Enabled:            !job.Spec.MitigationDisabled && !job.Spec.IsBatch(),
			MemoryBytesPerRank: job.Spec.MemoryBytesPerRank,
		}),
	}
	c.trackPlacement()
	c.calibrateCosts(job.Checkpoint, 0, 0)
	c.startRanks()
	return c, c.takeEffects()
}

// Apply handles one event that happened at now, which never decreases.
func (c *Coordinator) Apply(now time.Time, event Event) Effects {
	c.detector.uptime = c.detector.clock.Advance(now)
	c.accountTime(now.Sub(c.now))
	c.observeGap(now.Sub(c.now))
	c.now = now
	event.applyTo(c)
	c.runDueTimers()
	if c.isRunning() {
		c.sendSignals()
	}
	if c.isRunning() && !c.ending.isPending() && !c.isInOutage() {
		c.checkStall()
	}
	if !c.isOver() && !c.isInOutage() {
		c.advanceEnding()
	}
	c.advanceOperations()
	if c.isRunning() && !c.ending.isPending() && !c.isInOutage() {
		c.startOperations()
	}
	return c.takeEffects()
}

// String names the phases of the job and of its open operations.
func (c *Coordinator) String() string {
	text := c.phase.String()
	if c.ending.isPending() {
		text += fmt.Sprintf(", end: %v", c.ending.phase)
	}
	for _, open := range c.operations {
		text += fmt.Sprintf(", operation %d: %v", open.getOperation().number, open)
	}
	return text
}

func (c *Coordinator) isRunning() bool { return c.phase == jobRunning }

func (c *Coordinator) isOver() bool { return c.phase == jobOver }

// GetProgress summarizes the job for display.
func (c *Coordinator) GetProgress() *gangpb.JobProgress {
	progress := c.mitigator.GetProgress()
	progress.WorkAtRisk = durationpb.New(c.getWorkAtRisk())
	progress.Held, progress.IsEnding, progress.IsSwitchingOver = c.isHeld(), c.ending.isPending(), c.isSwitchingOver()
	progress.Incarnation, progress.Outage = c.job.Incarnation, c.describeOutage()
	if progress.Outage != nil || c.stall.waitTime > max(minStallDuration, progress.StepTime.AsDuration()) {
		// The detector keeps the time of the last steps while no rank completes one.
		progress.StepTime, progress.QuietStepTime = nil, nil
	}
	c.addRankProgress(progress)
	progress.TimeAccount = c.ledger.ComputeAccount()
	return progress
}

func (c *Coordinator) takeEffects() Effects {
	effects := c.effects
	c.effects = Effects{}
	return effects
}

func (c *Coordinator) getIncarnation() *gangpb.JobIncarnation {
	return &gangpb.JobIncarnation{JobId: c.job.Id, Incarnation: c.job.Incarnation}
}

// trackPlacement tracks exactly the coordinator's host and the hosts that have ranks.
func (c *Coordinator) trackPlacement() {
	var placement []string
	for _, entry := range c.job.ListRankPlacements() {
		placement = append(placement, entry.Host)
	}
	c.mitigator.SetPlacement(placement)
	previous := c.hosts
	c.hosts = map[string]*hostState{}
	for _, host := range append(slices.Clone(placement), c.job.Coordinator) {
		if previous[host] == nil {
			previous[host] = &hostState{reportUptime: c.detector.uptime}
		}
		c.hosts[host] = previous[host]
	}
	c.heldHosts = slices.DeleteFunc(c.heldHosts, func(host string) bool { return c.hosts[host] == nil })
	c.updateWatch()
}

func (c *Coordinator) updateWatch() {
	hosts := c.listHosts()
	for _, open := range c.operations {
		hosts = slices.AppendSeq(hosts, maps.Keys(open.getOperation().reportUptimes))
	}
	c.effects.Watch = map[string]string{}
	for _, host := range hosts {
		c.effects.Watch[host] = c.job.Addresses[host].GetControl()
	}
}

// listHosts returns the coordinator's host and the hosts that have ranks, sorted.
func (c *Coordinator) listHosts() []string {
	return slices.Sorted(maps.Keys(c.hosts))
}

func (c *Coordinator) emit(event *gangpb.Event) {
	event.Job = c.job.Id
	if event.Time == nil {
		event.Time = timestamppb.New(c.now)
	}
	c.effects.Events = append(c.effects.Events, event)
}

// finish ends the coordinator's work. Waiting tasks get cause.
func (c *Coordinator) finish(cause error) {
	c.phase = jobOver
	for len(c.operations) > 0 {
		c.endOperation(c.operations[0], cause)
	}
	for _, task := range slices.Concat(c.checkpointTasks, c.migrationTasks) {
		c.completeTask(task, cause)
	}
	c.checkpointTasks, c.migrationTasks = nil, nil
}
