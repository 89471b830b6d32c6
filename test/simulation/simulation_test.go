package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	maxHostCount = 6
	// The hosts join during warmupPeriod. Faults and user requests begin during faultPeriod, and all
	// jobs must have ended recoveryPeriod later.
	warmupPeriod   = time.Second
	faultPeriod    = 10 * time.Second
	recoveryPeriod = 4 * time.Minute
	// noWait is the eviction timeout with which a job restarts at the failure timeout.
	noWait = liveness.DefaultTimeout
)

// job is a job as its user and the checks know it.
type job struct {
	name, id             string
	owner                pki.Identity
	rankCount, stepCount int
	interval             time.Duration
	hashes               [][]uint64
	// Each cut adds changedBytes to a rank's image of imageBytes. They are 0 unless disks have a capacity.
	imageBytes, changedBytes uint64
	// requiredLabel is its constraint, or "".
	requiredLabel string
	// stored is the record in etcd, and committed its checkpoint as it was committed.
	stored                  *gangpb.Job
	committed               *gangpb.Checkpoint
	coordinatedIncarnations map[uint64]bool
	isCanceled, wasKilled   bool
	// resumePoint is the newest commit from which ranks can run, and output a final state that followed it.
	resumePoint, output *gangpb.Checkpoint
	// resumesAfterStop makes the user resume the job after a cancellation or its time limit.
	resumesAfterStop bool
	// activeTime is how long stored has been starting, running or recovering, up to storedAt.
	activeTime, storedAt time.Duration
}

func (j *job) setStepCount(stepCount int) {
	j.stepCount, j.hashes = stepCount, computeHashes(j.rankCount, stepCount)
}

// simulation is one schedule.
type simulation struct {
	engine
	rates           faultRates
	slotsPerHost    int
	hostMemoryBytes uint64
	maxDiskTime     time.Duration
	evictionTimeout time.Duration

	hosts       []*host
	hostsByName map[string]*host
	leaderNode  node
	// term is nil while no manager leads.
	term    *term
	stored  storage
	jobs    []*job
	stores  map[string]*imageStore
	images  []*image
	streams map[streamKey]*stream
	// pendingPlacements holds the migrations whose commit is unanswered, or was refused and caused a restart.
	pendingPlacements map[incarnation]*gangpb.Migration
	// onCommand is called when a command reaches a host.
	onCommand func(*host, *workerpb.Command)
	// faultEndTime is the end of the last outage that outlasts faultPeriod.
	faultEndTime time.Duration
	// counts counts faults, events and results by kind.
	counts map[string]int
}

// newSimulation returns a cluster with minHostCount to maxHostCount hosts.
func newSimulation(seed uint64, minHostCount int, evictionTimeout time.Duration, isTracing bool) *simulation {
	s := &simulation{
		evictionTimeout:   evictionTimeout,
		hostMemoryBytes:   1 << 40,
		engine:            engine{random: rand.New(rand.NewPCG(seed, 0)), isTracing: isTracing},
		hostsByName:       map[string]*host{},
		leaderNode:        node{name: "leader", index: maxHostCount},
		stored:            storage{hosts: map[string]*statepb.HostRecord{}, jobs: map[string]*statepb.JobRecord{}, limits: map[string]*gangpb.Limits{}},
		stores:            map[string]*imageStore{},
		streams:           map[streamKey]*stream{},
		pendingPlacements: map[incarnation]*gangpb.Migration{},
		onCommand:         func(*host, *workerpb.Command) {},
		counts:            map[string]int{},
	}
	s.rates, s.slotsPerHost = s.drawFaultRates(), s.drawInteger(1, 3)
	s.maxDiskTime = drawElement(&s.engine, []time.Duration{20 * time.Millisecond, 150 * time.Millisecond, 600 * time.Millisecond})
	s.startLeader()
	for index := range s.drawInteger(minHostCount, maxHostCount) {
		h := &host{node: node{name: fmt.Sprintf("host-%d", index), index: index}, store: s.newStore()}
		s.hosts, s.hostsByName[h.name] = append(s.hosts, h), h
		s.startAgent(h)
	}
	s.tracef("%d hosts with %d slots, rates %+v", len(s.hosts), s.slotsPerHost, s.rates)
	return s
}

// addJob submits a job that fits on all hosts but two.
func (s *simulation) addJob() {
	j := &job{
		name: fmt.Sprintf("job-%d", len(s.jobs)), owner: admin,
		rankCount: s.drawInteger(1, min(5, (len(s.hosts)-2)*s.slotsPerHost)), stepCount: s.drawInteger(8, 36),
		interval: s.drawDuration(time.Second, 4*time.Second), coordinatedIncarnations: map[uint64]bool{},
	}
	j.setStepCount(j.stepCount)
	s.jobs = append(s.jobs, j)
	s.tracef("%s has %d ranks, %d steps and an interval of %v", j.name, j.rankCount, j.stepCount, j.interval)
	s.schedule(nil, s.drawDuration(warmupPeriod, warmupPeriod+faultPeriod/4), func() { s.submitJob(j) })
}

// scheduleRandomly runs action count times during the fault period.
func (s *simulation) scheduleRandomly(count int, action func()) {
	for range count {
		s.schedule(nil, s.drawDuration(warmupPeriod, warmupPeriod+faultPeriod), action)
	}
}

// runSchedule runs the schedule that seed determines.
func runSchedule(seed uint64, isTracing bool) *simulation {
	s := newSchedule(seed, isTracing)
	s.runToCompletion()
	return s
}

// otherWaitOffset, added to a seed, selects the same schedule with the other eviction timeout.
const otherWaitOffset = 1_000_000_000

func newSchedule(seed uint64, isTracing bool) *simulation {
	evictionTimeouts := [...]time.Duration{liveness.DefaultEvictionTimeout, noWait}
	s := newSimulation(seed%otherWaitOffset, 3, evictionTimeouts[(seed+seed/otherWaitOffset)%2], isTracing)
	for _, h := range s.hosts {
		h.lacksStaging = s.drawBool(0.1)
	}
	for range s.drawInteger(1, 3) {
		s.addJob()
	}
	s.scheduleRandomly(s.drawInteger(0, 16), s.sendUserRequest)
	if len(s.hosts) >= 4 && s.drawBool(0.05) {
		// The only fault is one that never heals, and that the leader cannot see.
		s.rates = faultRates{}
		s.scheduleRandomly(1, func() {
			h := drawElement(&s.engine, s.hosts)
			s.recordFault("permanent partition", "%s from other hosts", h.name)
			s.isolateFromPeers(h, forever)
		})
	} else {
		s.scheduleRandomly(s.drawInteger(1, 6), func() { s.injectFault(drawElement(&s.engine, s.hosts)) })
	}
	return s
}

func (s *simulation) runToCompletion() {
	isComplete := false
	s.repeat(nil, heartbeatPeriod, func() bool {
		s.resumeJobs()
		pending := s.describePendingWork()
		if isComplete = pending == ""; !isComplete && s.now > max(s.faultEndTime, warmupPeriod+faultPeriod)+recoveryPeriod {
			s.reportViolation("liveness: %s %v after the last fault", pending, recoveryPeriod)
		}
		return true
	})
	for s.violation == nil && !isComplete {
		s.runNextEvent()
	}
}

func (s *simulation) findJob(name string) *job {
	return s.jobs[slices.IndexFunc(s.jobs, func(j *job) bool { return j.name == name })]
}

// listRanks returns the copies of ranks that are placed on hosts that run.
func (s *simulation) listRanks() []*rank {
	var ranks []*rank
	for _, h := range s.hosts {
		if h.agent != nil {
			for _, w := range h.agent.workers {
				ranks = append(ranks, w.members...)
			}
		}
	}
	return ranks
}

func (s *simulation) recordEvent(source string, event *gangpb.Event) {
	s.counts[event.Type]++
	s.tracef("%s: %s %s", source, event.Job, event.Message)
}
