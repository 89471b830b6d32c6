// Package straggler chooses the cheapest remedy for the ranks that package detection finds: another
// core, a throttle of one neighbor, a migration, and a restart. The job's pace judges each.
//
// The package performs no I/O and reads no clock. docs/stragglers.md describes its rules.
//
// Invariants:
//   - A host has at most one remedy that awaits its assessment, and gets no other until then.
//   - At most one Migrate action awaits its outcome. Only a Restart can supersede it.
//   - Every throttle expires unless it is renewed.
package straggler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/straggler/detection"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// Config describes one job.
type Config struct {
	RankCount int
	// RanksPerVM consecutive ranks move together. 0 means 1.
	RanksPerVM int
	// Enabled allows remedies. Without it, stragglers are only reported.
	Enabled            bool
	MemoryBytesPerRank uint64
}

// Mitigator is the straggler state machine of one job. It is not safe for concurrent use.
type Mitigator struct {
	config     Config
	detector   *detection.Detector
	placement  []string
	hosts      map[string]*hostState
	costs      costModel
	limits     moveLimits
	background background
	durations  noiseDurations
	move       *move // the migration or restart that is not yet assessed, if any
	decideTime time.Time
	workAtRisk time.Duration // as of decideTime
	stallShare float64
	// These limit how often ranks are named, on dedicated and on shared CPUs.
	dedicatedNaming, sharedNaming *rate.Limiter
	// actions and events are returned by the next Decide.
	actions []Action
	events  []*gangpb.Event
	summary string

	isTransferring bool
	// trace is nil unless the inputs are recorded.
	trace func(*stragglerpb.TraceRecord)
}

// NewMitigator returns a Mitigator that ignores samples until SetPlacement is called.
func NewMitigator(config Config) *Mitigator {
	config.RanksPerVM = max(1, config.RanksPerVM)
	return &Mitigator{
		config: config, detector: detection.NewDetector(config.RankCount), hosts: map[string]*hostState{},
		costs:           newCostModel(config.MemoryBytesPerRank * uint64(config.RanksPerVM)),
		dedicatedNaming: rate.NewLimiter(rate.Every(dedicatedNamingInterval), dedicatedNamingBurst),
		sharedNaming:    rate.NewLimiter(rate.Every(sharedNamingInterval), sharedNamingBurst),
	}
}

// SetPlacement sets the host of each rank. It keeps hosts, so the caller must not modify them.
func (m *Mitigator) SetPlacement(hosts []string) {
	m.placement = hosts
	m.detector.SetPlacement(hosts)
	m.recordTrace(&stragglerpb.TraceRecord{Placement: hosts})
}

// SetTransferring says whether a save or a pre-copy of the job runs.
func (m *Mitigator) SetTransferring(isTransferring bool) {
	m.isTransferring = isTransferring
	m.detector.SetTransferring(isTransferring)
}

// Observe records one host's report. It keeps the messages, so the caller must not modify them.
func (m *Mitigator) Observe(now time.Time, host string, samples []*stragglerpb.RankSample, signals *stragglerpb.HostSignals) {
	if m.trace != nil {
		m.trace(&stragglerpb.TraceRecord{UnixNanoseconds: now.UnixNano(), Host: host, Samples: samples, Signals: signals, IsTransferring: m.isTransferring})
	}
	m.detector.Observe(now, host, samples, signals)
	for _, sample := range samples {
		m.costs.observeMemory(sample.MemoryBytes*uint64(m.config.RanksPerVM), m.config.RankCount)
	}
}

// RecordPause excludes a cut, a hold or a move from the evidence. Call it when the pause has ended.
func (m *Mitigator) RecordPause(start, end time.Time) {
	m.recordTrace(&stragglerpb.TraceRecord{UnixNanoseconds: end.UnixNano(), PauseNanoseconds: int64(end.Sub(start))})
	m.detector.RecordPause(start, end)
	if end.After(m.decideTime) {
		m.decideTime = end // Noise costs a stopped job nothing.
	}
}

// RecordCheckpoint calibrates the cost model with a checkpoint that took duration from its freeze until its commit.
func (m *Mitigator) RecordCheckpoint(sizeBytesByVM []uint64, storedBytes uint64, duration time.Duration) {
	m.costs.recordCheckpoint(sizeBytesByVM, storedBytes, duration, m.detector.CountHosts())
}

// RecordPresave follows RecordCheckpoint. presavedBytes of its storedBytes had stopped changing before the cut.
func (m *Mitigator) RecordPresave(presavedBytes uint64) { m.costs.recordPresave(presavedBytes) }

// NeedsLinkRate reports whether a probe of a link between two of the job's hosts could change a decision.
func (m *Mitigator) NeedsLinkRate() bool {
	vmsPerHost := float64(m.config.RankCount) / float64(m.config.RanksPerVM*max(m.detector.CountHosts(), 1))
	return m.config.Enabled && m.costs.linkBytesPerSecond < workerpb.FastLinkBytesPerSecond && vmsPerHost*m.costs.residentBytes >= minProbedHostBytes
}

// HasEpisode reports whether noise on host slows the job.
func (m *Mitigator) HasEpisode(host string) bool {
	return m.hosts[host] != nil && m.hosts[host].episode != nil
}

// RecordLinkRate takes the result of such a probe.
func (m *Mitigator) RecordLinkRate(bytesPerSecond float64) { m.costs.recordLinkProbe(bytesPerSecond) }

// Decide returns the remedies to apply now, and the events since the previous call, which have no job.
// Call it at least once for each report of a host. workAtRisk is the running time that a restart would lose.
func (m *Mitigator) Decide(now time.Time, workAtRisk time.Duration) ([]Action, []*gangpb.Event) {
	interval := max(0, min(now.Sub(m.decideTime), detection.MaxSampleAge))
	m.workAtRisk = workAtRisk
	m.decideTime, m.background.startTime = now, cmp.Or(m.background.startTime, now)
	m.updateEpisodes(now, interval, m.detector.Evaluate(now))
	m.assessMove(now)
	for _, name := range slices.Sorted(maps.Keys(m.hosts)) {
		host := m.hosts[name]
		m.assessLocalRemedy(now, host)
		m.checkThrottles(now, host)
		m.adjustThrottles(now, host)
		if m.config.Enabled && host.attempt == nil {
			m.startCheapestRemedy(now, host)
		}
	}
	actions, events := m.actions, m.events
	m.actions, m.events = nil, nil
	return actions, events
}

func (m *Mitigator) startCheapestRemedy(now time.Time, host *hostState) {
	if host.hasStraggler && (m.startRepin(now, host) || m.startThrottle(now, host)) {
		return
	}
	m.considerMove(now, host)
}

// ReportOutcome records the result of an action that Decide returned.
func (m *Mitigator) ReportOutcome(now time.Time, action Action, outcome Outcome) {
	host := m.hosts[action.Host]
	switch {
	case host == nil:
	case action.Kind == Migrate || action.Kind == Restart:
		m.finishMove(now, host, action, outcome)
	case outcome.Err != nil:
		m.cancelLocalRemedy(now, host, action, outcome.Err)
	}
}

// GetStallShare returns the share of its running time that the job now loses to stragglers.
func (m *Mitigator) GetStallShare() float64 { return m.stallShare }

// GetLoad returns the most foreign work on any host of the job, in CPUs, whether or not it does harm.
func (m *Mitigator) GetLoad() float64 { return m.detector.GetLoad() }

// IsDisturbed reports whether a host of the job has a straggler, a throttle or new load of unknown effect.
func (m *Mitigator) IsDisturbed() bool {
	for _, host := range m.hosts {
		if host.episode != nil || len(host.throttles) > 0 {
			return true
		}
	}
	return m.detector.HasNewLoad()
}

// GetProgress returns the step times and the latest decision. The other fields are the caller's.
func (m *Mitigator) GetProgress() *gangpb.JobProgress {
	progress := &gangpb.JobProgress{Mitigation: m.summary}
	if seconds := m.detector.ComputeStepSeconds(); seconds > 0 {
		progress.StepTime = durationpb.New(toDuration(seconds))
		progress.QuietStepTime = durationpb.New(toDuration(seconds * (1 - m.stallShare)))
	}
	return progress
}

// SetTrace passes the placement and every further input of the detector to record, which may be nil.
func (m *Mitigator) SetTrace(record func(*stragglerpb.TraceRecord)) {
	m.trace = record
	m.recordTrace(&stragglerpb.TraceRecord{Placement: m.placement})
}

func (m *Mitigator) recordTrace(record *stragglerpb.TraceRecord) {
	if m.trace != nil {
		m.trace(record)
	}
}
