// Package leader holds the decisions of the leading manager: host membership, the ledger, the life
// cycle of jobs, commit validation, repair, drain and retention.
//
// A Core performs no I/O, reads no clock, starts no goroutine and does not depend on map order, so
// equal inputs give equal outputs. Its driver repeats these steps:
//
//  1. Call Tick with the time, and then any number of input methods.
//  2. Call Flush.
//  3. Store Effects.Changes in order, guarded by leadership. With no changes, verify leadership.
//  4. Release the input methods' results and the other effects.
//
// If step 3 fails, the driver discards the Core and builds another from what is stored.
//
// Invariants, which also hold after any prefix of the changes:
//   - The ranks and migration destinations on a host never exceed its reserved zone.
//   - A job has ranks and a coordinator only on hosts that are not down, and whose agent process is
//     the one that they were placed on.
//   - Each incarnation of a job is placed once, from the checkpoint that is newest at that time.
//   - A checkpoint is committed with every image on two hosts, by the incarnation that is placed.
//
// Errors are gRPC statuses, as specified in package gangpb. Messages that cross the boundary of a
// Core, in either direction, are shared and must not be modified afterwards.
package leader

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	// TickInterval is the longest time that the driver should let pass between calls of Tick.
	TickInterval = 25 * time.Millisecond
	// reconcileInterval bounds the delay of decisions that depend on time alone.
	reconcileInterval = time.Second
)

// Effects is what the driver must do after a batch of inputs.
type Effects struct {
	Changes    []*statepb.Change
	Directives []Directive
	Calls      []Call
	// CanceledCalls have results that no longer matter.
	CanceledCalls []CallID
	// ChangedJobs holds the IDs of jobs that changed or were removed.
	ChangedJobs []string
	// InvalidTransitions are changes of state that no table permits, and thus defects of this package. The driver logs them.
	InvalidTransitions []error
	// HasResigned makes the driver end the term once Changes are stored, and have another manager lead. Changes is not empty.
	HasResigned bool
}

// IsEmpty reports whether there is nothing to do.
func (e *Effects) IsEmpty() bool {
	return len(e.Changes)+len(e.Directives)+len(e.Calls)+len(e.CanceledCalls)+len(e.ChangedJobs)+len(e.InvalidTransitions) == 0
}

// Core is the state of one term of leadership.
type Core struct {
	termClock
	hostSet
	jobSet
	callTable

	// Each component shares some of the above, and reaches the rest of Core only through its own interface.
	tasks    *taskRunner
	chains   *chainRunner
	delivery *deliverer
	repair   *repairer

	managerName      string
	preemptingUsers  []string
	outboundNetworks []string
	clusterID        string
	isRestorePending bool
	// removedSinceRestore holds the IDs of jobs that this term removed while hosts must keep their data.
	removedSinceRestore map[string]bool
	// foreignRecordHosts have records from restored managers that these have replaced again, and have not returned them yet.
	foreignRecordHosts map[string]bool
	undoneRestore      undoneRestore
	random             *rand.ChaCha8

	lastSession SessionID
	detector    failureDetector
	isolation   isolation
	// hostFailureCount counts the failures of this term.
	hostFailureCount int
	watchedPaths     map[string]*watchedPath
	linkSurvey       linkSurvey
	// blockedJobs need hosts, and lacked only slots that other jobs hold in the newest scheduleJobs. The highest priority is first.
	blockedJobs     []*job
	defragmentation defragmentation
	// deadlineCheckAt is the uptime of the next prediction for deadlines.
	deadlineCheckAt time.Duration
	// staleHosts need a new directive.
	staleHosts map[string]bool

	inputs   inputIndex
	removals removalSet

	events               eventLog
	joinTokens           joinTokenSet
	authorityFingerprint string
	revocations          revocationList
	limits               limitTable
	removedUsage         usageArchive

	effects Effects
}

// Config holds the settings of the manager that leads.
type Config struct {
	Name string
	// Lineage is that of the stored records, as in gangpb.DiskRevisions.
	Lineage string
	// HasOtherManagers lets the leader resign when it hears few hosts.
	HasOtherManagers bool
	// FailureTimeout is the silence after which a host is suspected. Zero means liveness.DefaultTimeout.
	FailureTimeout time.Duration
	// EvictionTimeout is the longest wait for a suspected host. Zero means liveness.DefaultEvictionTimeout.
	EvictionTimeout time.Duration
	// PreemptingUsers may preempt the jobs of other users, as administrators may.
	PreemptingUsers []string
	// OutboundNetworks are the destinations that every new job may reach.
	OutboundNetworks []string
	// AuthorityFingerprint identifies the cluster's current certificate authority.
	AuthorityFingerprint string
}

// New starts a term from the stored state. The seed must be secret, because the jobs' network secrets
// derive from it.
func New(config Config, snapshot *statepb.Snapshot, seed [32]byte, now time.Time) *Core {
	c := &Core{
		clusterID:            snapshot.GetClusterId(),
		isRestorePending:     snapshot.GetIsRestorePending(),
		removedSinceRestore:  map[string]bool{},
		foreignRecordHosts:   map[string]bool{},
		undoneRestore:        newUndoneRestore(config.Lineage, snapshot),
		random:               rand.NewChaCha8(seed),
		termClock:            termClock{now: now, clock: liveness.NewClock(now)},
		hostSet:              hostSet{hostsByName: map[string]*host{}},
		jobSet:               jobSet{jobsByID: map[string]*job{}, jobsByNumber: map[uint64]*job{}, lastJobNumber: snapshot.GetLastJobNumber()},
		detector:             newFailureDetector(config.FailureTimeout, config.EvictionTimeout),
		isolation:            isolation{hasOtherManagers: config.HasOtherManagers, followsResignation: endsWithResignation(snapshot.GetEvents())},
		managerName:          config.Name,
		preemptingUsers:      config.PreemptingUsers,
		outboundNetworks:     config.OutboundNetworks,
		staleHosts:           map[string]bool{},
		inputs:               inputIndex{},
		removals:             newRemovalSet(snapshot.GetRemovedJobIds()),
		authorityFingerprint: config.AuthorityFingerprint,
		events:               newEventLog(snapshot.GetEvents()),
		joinTokens:           newJoinTokenSet(snapshot.GetJoinTokens()),
		revocations:          snapshot.GetRevocations(),
		limits:               newLimitTable(snapshot.GetLimits()),
		removedUsage:         newUsageArchive(snapshot.GetUsageRecords()),
	}
	c.connectComponents()
	for _, view := range snapshot.GetCleanups() {
		c.delivery.addCleanup(view)
	}
	if c.clusterID == "" {
		c.clusterID = hex.EncodeToString(c.generateBytes(16))
	}
	for _, record := range snapshot.GetHosts() {
		c.addHost(record)
	}
	bySequence := func(a, b *statepb.JobRecord) int { return cmp.Compare(a.GetSequence(), b.GetSequence()) }
	for _, record := range slices.SortedFunc(slices.Values(snapshot.GetJobs()), bySequence) {
		c.loadJob(proto.CloneOf(record))
	}
	c.repair.resumeVerifications()
	c.record(&statepb.Change{ClusterId: c.clusterID}, &gangpb.Event{
		Type:    gangpb.EventLeaderElected,
		Message: fmt.Sprintf("manager %s is the leader", config.Name),
		Labels:  map[string]string{"manager": config.Name},
	})
	c.bindJoinTokens()
	c.indexStoredNumbers()
	return c
}

func (c *Core) connectComponents() {
	c.callTable = callTable{calls: map[CallID]func(CallResult){}, effects: &c.effects}
	c.tasks = &taskRunner{termClock: &c.termClock, hostSet: &c.hostSet, callTable: &c.callTable}
	c.chains = &chainRunner{termClock: &c.termClock, hostSet: &c.hostSet, jobSet: &c.jobSet, tasks: c.tasks, core: c}
	c.delivery = &deliverer{termClock: &c.termClock, hostSet: &c.hostSet, jobSet: &c.jobSet, tasks: c.tasks, core: c}
	c.repair = &repairer{termClock: &c.termClock, hostSet: &c.hostSet, jobSet: &c.jobSet, callTable: &c.callTable, core: c}
}

// Tick sets the time of the inputs that follow.
func (c *Core) Tick(now time.Time) {
	logicalTime := c.GetLogicalTime()
	c.now, c.uptime = now, c.clock.Advance(now)
	// The wall clock may have been set back.
	c.observeLogicalTime(logicalTime)
}

// Flush makes the decisions that follow from the inputs so far, and hands over all effects.
func (c *Core) Flush() Effects {
	c.detectFailures()
	if c.uptime >= c.reconcileAt {
		c.reconcileAt = c.uptime + reconcileInterval
		c.reconcile()
	}
	c.emitDirectives()
	effects := c.effects
	c.effects = Effects{}
	return effects
}

// reconcile derives all pending work from the current state, so a new leader continues whatever
// its predecessor left unfinished.
func (c *Core) reconcile() {
	c.evictSilentHosts()
	c.sendWarnings()
	c.enforceDeadlines()
	c.openReleaseGates()
	c.reviewHealth()
	c.advanceMaintenance()
	c.permitStops()
	if c.IsAwaitingRecords() {
		// The records may name checkpoints that are gone, and outputs that are written.
		return
	}
	c.completeRestoredCancellations()
	c.failLostOutputs()
	c.completeArrays()
	c.replacePreviousRuns()
	c.chains.advanceChains()
	c.scheduleJobs()
	c.warnOfDeadlines()
	c.delivery.publishCheckpoints()
	c.delivery.deliverOutputs()
	c.saveBatchLogs()
	c.repair.repairImages()
	c.repair.verifyCopies()
	c.drainHosts()
	c.restartJobsOnFaultyDisks()
	c.saveUsage()
	c.expireRecords()
}

// record queues change for storage, with events in the same transaction.
func (c *Core) record(change *statepb.Change, events ...*gangpb.Event) {
	for _, event := range events {
		if event.GetTime() == nil {
			event.Time = timestamppb.New(c.now)
		}
		replaceInvalidUTF8(event)
		c.events.append(event)
	}
	change.Events = events
	c.effects.Changes = append(c.effects.Changes, change)
}

func (c *Core) generateBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = c.random.Read(data) // It cannot fail.
	return data
}
