// Package goodput divides a job's running time into productive time and losses, by its real progress.
// It performs no I/O and reads no clock.
//
// Progress is the number of MPI calls. A disturbance, such as a save, has lost its duration less the
// time that its calls take at the undisturbed rate of that phase of the program.
package goodput

import (
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	// A rank that computes for this long without an MPI call, as when it initializes its fields, hides
	// the job's progress.
	maxCallGap = time.Second
	// surveyInterval is that of the ranks' samples.
	surveyInterval = 100 * time.Millisecond
	// MinOutage is the least duration of an interval of Outage. A sample that is as long covers one.
	MinOutage = time.Second
)

// Activity is what can slow the job at some time.
type Activity int

// The activities. If several go on, the caller selects one.
const (
	Quiet Activity = iota
	Checkpoint
	Migration
	Noise
	// Outage is time in which the coordinator itself did not run. The ranks may have, until they needed its host.
	Outage
	activityCount
)

// Interval is a span of time in which the job's state did not change.
type Interval struct {
	Duration time.Duration
	Activity Activity
	// IsPaused: the ranks were frozen for Activity.
	IsPaused bool
	// StallShare is the detector's estimate of the loss to noise. It counts where none can be measured.
	StallShare float64
	Wait       Wait
	// Load is the most foreign work on any host of the job, in CPUs. It may have a constant part.
	Load float64
	// OmitsProgress: a call of the job waited for the cluster, which takes another time in a replay. The accounts are not affected.
	OmitsProgress bool
}

type rankState struct {
	sample *stragglerpb.RankSample
	// callGap is the CPU time outside MPI since the last call.
	callGap time.Duration
	// callSeconds is Ledger.activitySeconds as of that call.
	callSeconds [activityCount]float64
	// mpiShare and directoryShare are the shares of the last sample's time in which the rank waited.
	mpiShare, directoryShare float64
}

// Ledger is the account of one incarnation. It is not safe for concurrent use.
type Ledger struct {
	// closed holds everything but the open period.
	closed *gangpb.TimeAccount
	period period
	// activitySeconds is the time of each activity in which the ranks ran and progress was visible.
	activitySeconds [activityCount]float64
	// undecidedSeconds is the time of the latest intervals with MayBeStalled.
	undecidedSeconds float64
	slowdowns        slowdownMeter

	ranks []rankState
	// guestPIDs has the last MPI process of each rank.
	guestPIDs []uint64
	// activity and isPaused are those of the latest interval, and quietLoadLevel that of the latest quiet one.
	activity       Activity
	isPaused       bool
	quietLoadLevel int
	// isProgressVisible and directoryShare are from the last survey of ranks.
	isProgressVisible bool
	directoryShare    float64
	surveyAge         time.Duration
}

// NewLedger returns a ledger that continues account, which may be nil.
func NewLedger(rankCount int, account *gangpb.TimeAccount) *Ledger {
	closed := account.Add(nil)
	closed.UnpausedSeconds = account.GetUnpausedTime().Seconds()
	return &Ledger{closed: closed, period: period{open: &segment{}}, ranks: make([]rankState, rankCount), guestPIDs: make([]uint64, rankCount)}
}

// Observe records a sample, whose rank must be below the rank count. It keeps the message.
func (l *Ledger) Observe(sample *stragglerpb.RankSample) {
	// Another program makes calls at another rate.
	if pid := sample.GuestPid; pid != 0 && pid != l.guestPIDs[sample.Rank] {
		l.guestPIDs[sample.Rank] = pid
		if len(l.period.segments)+len(l.period.earlier) > 0 {
			l.closePeriod()
			l.period.earlier = nil
		}
	}
	rank := &l.ranks[sample.Rank]
	previous := rank.sample
	elapsed := sample.ElapsedNanoseconds - previous.GetElapsedNanoseconds()
	if sample.Epoch == 0 || previous.GetEpoch() != sample.Epoch || elapsed <= 0 {
		*rank = rankState{sample: sample, callSeconds: l.activitySeconds}
		return
	}
	// Guests write the counters.
	computeShare := func(nanoseconds int64) float64 { return max(0, min(float64(nanoseconds)/float64(elapsed), 1)) }
	rank.sample, rank.mpiShare = sample, computeShare(sample.MpiNanoseconds-previous.MpiNanoseconds)
	rank.directoryShare = computeShare(sample.DirectoryWaitNanoseconds - previous.DirectoryWaitNanoseconds)
	callCount := max(0, sample.CallCount-previous.CallCount)
	if rank.callGap += time.Duration(float64(elapsed) * min(1-rank.mpiShare, computeShare(sample.CpuNanoseconds-previous.CpuNanoseconds))); callCount > 0 {
		rank.callGap = 0
	}
	open, spansOutage := l.period.open, time.Duration(elapsed) >= MinOutage && l.activitySeconds[Outage] > rank.callSeconds[Outage]
	if callCount > 0 {
		l.addCalls(rank, float64(callCount))
	}
	if !l.isProgressVisible || l.isPaused || spansOutage {
		return
	}
	// A wait for the CPU is a loss, and no computation.
	waitShare := rank.mpiShare + computeShare(sample.RunDelayNanoseconds-previous.RunDelayNanoseconds)*(1-rank.mpiShare)
	seconds, stepCount := time.Duration(elapsed).Seconds(), max(0, sample.StepCount-previous.StepCount)
	open.workSeconds += seconds * max(0, 1-waitShare-rank.directoryShare)
	open.callCount, open.stepCount = open.callCount+float64(callCount), open.stepCount+float64(stepCount)
	if l.activity == Quiet {
		l.slowdowns.observe(seconds, waitShare, rank.directoryShare, callCount, stepCount)
	}
}

// addCalls divides a rank's calls among the activities since its previous ones. A long step ends in one activity, but may have run in another.
func (l *Ledger) addCalls(rank *rankState, callCount float64) {
	var seconds [activityCount]float64
	var totalSeconds float64
	for activity := range seconds {
		seconds[activity] = l.activitySeconds[activity] - rank.callSeconds[activity]
		totalSeconds += seconds[activity]
	}
	if rank.callSeconds = l.activitySeconds; !l.isProgressVisible {
		return
	}
	if totalSeconds == 0 {
		seconds[l.activity], totalSeconds = 1, 1
	}
	for activity := range seconds {
		l.period.open.totals[activity].callCount += callCount * seconds[activity] / totalSeconds
	}
	l.period.open.loads[l.quietLoadLevel].callCount += callCount * seconds[Quiet] / totalSeconds
}

func (l *Ledger) surveyRanks() {
	var maxDirectoryShare, meanWaitShare float64
	l.isProgressVisible, l.surveyAge = false, 0
	hasCallGap := false
	for _, rank := range l.ranks {
		l.isProgressVisible = l.isProgressVisible || rank.sample.GetEpoch() != 0
		hasCallGap = hasCallGap || rank.callGap > maxCallGap
		maxDirectoryShare = max(maxDirectoryShare, rank.directoryShare)
		meanWaitShare += min(1, rank.mpiShare+rank.directoryShare) / float64(len(l.ranks))
	}
	l.isProgressVisible = l.isProgressVisible && !hasCallGap
	// A writer rank costs the job nothing while the others compute.
	l.directoryShare = min(maxDirectoryShare, meanWaitShare)
}

// AddHold records time in which the ranks waited for an overdue checkpoint.
func (l *Ledger) AddHold(duration time.Duration) {
	l.closed.HoldSeconds += duration.Seconds()
	l.isPaused = true
}

// AddUnpausedTime advances the job's clock.
func (l *Ledger) AddUnpausedTime(duration time.Duration) {
	l.closed.UnpausedSeconds += duration.Seconds()
}

// GetUnpausedTime returns the job's clock.
func (l *Ledger) GetUnpausedTime() time.Duration {
	return time.Duration(l.closed.UnpausedSeconds * float64(time.Second)).Round(time.Millisecond)
}

// Add records the next interval of the job's time.
func (l *Ledger) Add(interval Interval) {
	if progressSeconds := l.closed.ProgressSeconds; interval.OmitsProgress {
		defer func() { l.closed.ProgressSeconds = progressSeconds }()
	}
	if l.surveyAge += interval.Duration; l.surveyAge >= surveyInterval {
		l.surveyRanks()
	}
	if l.period.open.isComplete(len(l.ranks)) {
		if l.period.closeSegment(); l.period.isComplete() {
			l.closePeriod()
		}
	}
	l.activity, l.isPaused = interval.Activity, interval.IsPaused
	open := l.period.open
	seconds, sum := interval.Duration.Seconds(), &open.totals[interval.Activity]
	if interval.Wait == Stalled {
		l.slowdowns.open = window{}
	}
	if interval.IsPaused {
		sum.seconds += seconds
		sum.pauseSeconds += seconds
		return
	}
	seconds = l.bookWait(interval.Wait, seconds)
	l.closed.DirectorySeconds += seconds * l.directoryShare
	seconds *= 1 - l.directoryShare
	stallSeconds := seconds * interval.StallShare
	l.closed.ProgressSeconds += seconds - stallSeconds
	if !l.isProgressVisible {
		l.closed.StragglerSeconds += stallSeconds
		l.closed.ProductiveSeconds += seconds - stallSeconds
		return
	}
	sum.seconds += seconds
	sum.stallSeconds += stallSeconds
	l.activitySeconds[interval.Activity] += seconds
	if interval.Activity == Outage {
		l.slowdowns.open = window{hasOutage: true}
		return
	}
	if open.runSeconds += seconds; interval.Activity == Quiet {
		open.quietSeconds, open.loadSeconds = open.quietSeconds+seconds, open.loadSeconds+seconds*interval.Load
		l.quietLoadLevel = getLoadLevel(interval.Load)
		open.loads[l.quietLoadLevel].seconds += seconds
		isFirstPeriod := len(l.period.earlier) == 0
		l.closed.UnexplainedSeconds += l.period.removeNewest(Quiet, l.slowdowns.add(seconds, len(l.ranks), isFirstPeriod))
	}
}

func (l *Ledger) closePeriod() {
	l.closed, l.period = l.closed.Add(l.period.computeAccount()), l.period.beginNext()
}

// GetRunTime returns the TimeAccount.GetRunTime of ComputeAccount.
func (l *Ledger) GetRunTime() time.Duration { return l.closed.GetRunTime() }

// ComputeAccount returns the account so far. The losses of the open period can still change.
func (l *Ledger) ComputeAccount() *gangpb.TimeAccount {
	open := l.period.computeAccount()
	open.ProductiveSeconds += l.undecidedSeconds
	return l.closed.Add(open)
}
