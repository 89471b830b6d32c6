// Package straggler finds the ranks that a noisy neighbor slows, and chooses a remedy by its cost.
//
// The package performs no I/O and reads no clock. docs/stragglers.md describes its rules.
//
// Invariants:
//   - At most one Migrate action awaits its outcome. Only a Restart can supersede it.
//   - An action that moves ranks is issued only after the noise has cost as much as that action is
//     predicted to, which is the ski-rental rule, or if the job's credit covers the difference.
//     The credit grows by creditRate of the running time, which bounds the loss to early moves.
//     moveBudget also bounds the loss to moves that turn out not to pay.
//   - No rank moves on CauseCommodity unless two throttles have confirmed that cause.
package straggler

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
)

// Config describes one job.
type Config struct {
	RankCount int
	// Enabled allows remedies. Without it, stragglers are only reported.
	Enabled            bool
	MemoryBytesPerRank uint64
}

// Mitigator is the straggler state machine of one job. It is not safe for concurrent use.
type Mitigator struct {
	config    Config
	detector  *detector
	costs     costModel
	hostCount int
	hosts     map[string]*hostState
	// rankBackoffs delay further moves of ranks that were as slow after a move.
	rankBackoffs []backoff
	trialBackoff backoff
	move         *move // the migration or restart that is not yet assessed, if any
	decideTime   time.Time
	stallShare   float64
	budget       moveBudget
	// These limit how often ranks are named, on dedicated and on shared CPUs.
	dedicatedNaming, sharedNaming *rate.Limiter
	events                        []*gangpb.Event // to be returned by the next Decide
	summary                       string
	// trace is nil unless the inputs are recorded.
	trace func(*stragglerpb.TraceRecord)
}

// NewMitigator returns a Mitigator that ignores samples until SetPlacement is called.
func NewMitigator(config Config) *Mitigator {
	return &Mitigator{
		config: config, detector: newDetector(config.RankCount), costs: newCostModel(config.MemoryBytesPerRank),
		hosts: map[string]*hostState{}, rankBackoffs: make([]backoff, config.RankCount), budget: moveBudget{credit: initialCredit},
		dedicatedNaming: rate.NewLimiter(rate.Every(dedicatedNamingInterval), dedicatedNamingBurst),
		sharedNaming:    rate.NewLimiter(rate.Every(sharedNamingInterval), sharedNamingBurst),
	}
}

// SetPlacement sets the host of each rank. A rank whose host changes loses its history.
func (m *Mitigator) SetPlacement(hosts []string) {
	m.detector.setPlacement(hosts)
	m.tracePlacement()
	m.hostCount = len(slices.Compact(slices.Sorted(slices.Values(hosts))))
}

// Observe records one host's report. It keeps the messages, so the caller must not modify them.
func (m *Mitigator) Observe(now time.Time, host string, samples []*stragglerpb.RankSample, signals *stragglerpb.HostSignals) {
	if m.trace != nil {
		m.trace(&stragglerpb.TraceRecord{UnixNanoseconds: now.UnixNano(), Host: host, Samples: samples, Signals: signals})
	}
	m.detector.observe(now, host, samples, signals)
}

// NotePause excludes a cut, a hold or a move from the evidence. Call it when the pause has ended.
func (m *Mitigator) NotePause(start, end time.Time) {
	if m.trace != nil {
		m.trace(&stragglerpb.TraceRecord{UnixNanoseconds: end.UnixNano(), PauseNanoseconds: int64(end.Sub(start))})
	}
	m.detector.notePause(end)
	if end.After(m.decideTime) {
		m.decideTime = end // Noise costs a stopped job nothing.
	}
}

// NoteCheckpoint calibrates the cost model with a checkpoint that took duration from its freeze
// until its commit, and stopped the job for pause.
func (m *Mitigator) NoteCheckpoint(sizeBytesByRank []uint64, storedBytes uint64, duration, pause time.Duration) {
	m.costs.noteCheckpoint(sizeBytesByRank, storedBytes, max(duration, pause), pause, m.hostCount)
}

// Decide returns the remedies to apply now, and the events since the previous call. Call it at
// least once for each report of a host. workAtRisk is the running time that a restart would lose. The events have no job.
func (m *Mitigator) Decide(now time.Time, workAtRisk time.Duration) ([]Action, []*gangpb.Event) {
	interval := max(0, min(now.Sub(m.decideTime), maxSampleAge))
	m.decideTime = now
	m.budget.advance(interval)
	findings := m.detector.evaluate(now)
	m.updateEpisodes(now, interval, findings)
	m.assessMove(now, findings)

	var actions []Action
	for _, name := range slices.Sorted(maps.Keys(m.hosts)) {
		host := m.hosts[name]
		m.assessThrottle(now, host)
		if m.config.Enabled && host.hasStraggler(now) {
			actions = append(actions, m.chooseActions(now, host, workAtRisk)...)
		}
	}
	events := m.events
	m.events = nil
	return actions, events
}

// GetStallShare returns the share of its running time that the job now loses to stragglers.
func (m *Mitigator) GetStallShare() float64 { return m.stallShare }

// GetProgress returns the step times and the latest decision. The other fields are the caller's.
func (m *Mitigator) GetProgress() *gangpb.JobProgress {
	progress := &gangpb.JobProgress{Mitigation: m.summary}
	if seconds := m.detector.getStepSeconds(); seconds > 0 {
		progress.StepTime = durationpb.New(toDuration(seconds))
		progress.QuietStepTime = durationpb.New(toDuration(seconds * (1 - m.stallShare)))
	}
	return progress
}
