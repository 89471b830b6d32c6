// Package goodput divides a job's running time into productive time and losses, by its real progress.
// It performs no I/O and reads no clock.
//
// Progress is the number of MPI calls. A disturbance, such as a save, has lost its duration less the
// time that its calls take at the rate of the undisturbed time around it.
package goodput

import (
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	// A period has its own quiet rate, because programs have phases. It ends with that much quiet time,
	// or at maxPeriodSeconds. With less than minQuietSeconds, the rate of the previous period holds.
	periodQuietSeconds = 120
	maxPeriodSeconds   = 1200
	minQuietSeconds    = 2
	// Less than trustedQuietSeconds at a job's start may be the time that the detector took to find noise that was already there.
	trustedQuietSeconds = 20
	// A rank that computes for this long without an MPI call, as when it initializes its fields, hides
	// the job's progress.
	maxCallGap = time.Second
	// surveyInterval is that of the ranks' samples.
	surveyInterval = 100 * time.Millisecond
)

// Activity is what can slow the job at some time.
type Activity int

// The activities. If several go on, the caller selects one.
const (
	Quiet Activity = iota
	Checkpoint
	Migration
	Noise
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
}

// total is the sum of one activity's intervals in which progress was visible.
type total struct {
	seconds, callCount float64
	// pauseSeconds is a part of seconds, and stallSeconds the detector's estimate of the loss.
	pauseSeconds, stallSeconds float64
}

type rankState struct {
	sample *stragglerpb.RankSample
	// callGap is the CPU time outside MPI since the last call.
	callGap time.Duration
	// mpiShare and directoryShare are the shares of the last sample's time in which the rank waited.
	mpiShare, directoryShare float64
}

// Ledger is the account of one incarnation. It is not safe for concurrent use.
type Ledger struct {
	// closed holds everything but the totals of the open period.
	closed *gangpb.TimeAccount
	totals [activityCount]total
	// quietRate is the calls a second of the last period that had enough quiet time, or 0.
	quietRate float64
	// undecidedSeconds is the time of the latest intervals with MayBeStalled.
	undecidedSeconds float64
	slowdowns        slowdownMeter
	loads            loadMeter

	ranks []rankState
	// guestPIDs has the last MPI process of each rank.
	guestPIDs []uint64
	activity  Activity
	// isProgressVisible and directoryShare are from the last survey of ranks.
	isProgressVisible bool
	directoryShare    float64
	surveyAge         time.Duration
}

// NewLedger returns a ledger that continues account, which may be nil.
func NewLedger(rankCount int, account *gangpb.TimeAccount) *Ledger {
	closed := account.Add(nil)
	closed.UnpausedSeconds = account.GetUnpausedTime().Seconds()
	return &Ledger{closed: closed, ranks: make([]rankState, rankCount), guestPIDs: make([]uint64, rankCount)}
}

// Observe records a sample, whose rank must be below the rank count. It keeps the message.
func (l *Ledger) Observe(sample *stragglerpb.RankSample) {
	// Another program makes calls at another rate.
	if pid := sample.GuestPid; pid != 0 && pid != l.guestPIDs[sample.Rank] {
		l.guestPIDs[sample.Rank] = pid
		if l.computeQuietRate() > 0 {
			l.closePeriod(0)
		}
	}
	rank := &l.ranks[sample.Rank]
	previous := rank.sample
	elapsed := sample.ElapsedNanoseconds - previous.GetElapsedNanoseconds()
	if sample.Epoch == 0 || previous.GetEpoch() != sample.Epoch || elapsed <= 0 {
		*rank = rankState{sample: sample}
		return
	}
	// Guests write the counters.
	computeShare := func(nanoseconds int64) float64 { return max(0, min(float64(nanoseconds)/float64(elapsed), 1)) }
	rank.sample, rank.mpiShare = sample, computeShare(sample.MpiNanoseconds-previous.MpiNanoseconds)
	rank.directoryShare = computeShare(sample.DirectoryWaitNanoseconds - previous.DirectoryWaitNanoseconds)
	callCount := sample.CallCount - previous.CallCount
	if l.activity == Quiet && l.isProgressVisible {
		// A wait for the CPU is a loss, and no computation.
		delayShare := computeShare(sample.RunDelayNanoseconds - previous.RunDelayNanoseconds)
		waitShare := rank.mpiShare + delayShare*(1-rank.mpiShare)
		l.slowdowns.observe(time.Duration(elapsed).Seconds(), waitShare, rank.directoryShare, callCount, sample.StepCount-previous.StepCount)
		l.loads.addCalls(float64(max(callCount, 0)))
	}
	if callCount <= 0 {
		rank.callGap += time.Duration(float64(elapsed) * min(1-rank.mpiShare, computeShare(sample.CpuNanoseconds-previous.CpuNanoseconds)))
		return
	}
	if rank.callGap = 0; l.isProgressVisible {
		l.totals[l.activity].callCount += float64(callCount)
	}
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
func (l *Ledger) AddHold(duration time.Duration) { l.closed.HoldSeconds += duration.Seconds() }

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
	if l.surveyAge += interval.Duration; l.surveyAge >= surveyInterval {
		l.surveyRanks()
	}
	l.activity = interval.Activity
	seconds, sum := interval.Duration.Seconds(), &l.totals[interval.Activity]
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
	if interval.Activity == Quiet {
		l.loads.addTime(seconds, interval.Load)
		isFirstPeriod := l.quietRate == 0
		lostSeconds := min(l.slowdowns.add(seconds, len(l.ranks), isFirstPeriod), sum.seconds)
		sum.seconds -= lostSeconds
		l.closed.UnexplainedSeconds += lostSeconds
	}
	if min(l.totals[Quiet].seconds, l.loads.sumUnloadedSeconds()) >= periodQuietSeconds || l.sumSeconds() >= maxPeriodSeconds {
		l.closePeriod(l.computeQuietRate())
	}
}

func (l *Ledger) closePeriod(quietRate float64) {
	l.closed, l.quietRate, l.totals = l.ComputeAccount(), quietRate, [activityCount]total{}
	l.loads.closePeriod()
}

func (l *Ledger) sumSeconds() (seconds float64) {
	for _, t := range l.totals {
		seconds += t.seconds
	}
	return seconds
}

func (l *Ledger) computeQuietRate() float64 {
	if quiet := l.totals[Quiet]; quiet.seconds >= minQuietSeconds {
		return max(quiet.callCount/quiet.seconds, l.loads.computeUnloadedRate())
	}
	return l.quietRate
}

func (l *Ledger) computeLoss(activity Activity) float64 {
	t, rate := l.totals[activity], l.computeQuietRate()
	// Noise that lasts for a whole period may have slowed the quiet rate of the previous one too.
	if rate == 0 || activity == Noise && l.totals[Quiet].seconds < minQuietSeconds {
		return t.pauseSeconds + t.stallSeconds
	}
	if l.totals[Quiet].seconds < trustedQuietSeconds && l.quietRate == 0 {
		return max(t.pauseSeconds+t.stallSeconds, t.seconds-t.callCount/rate)
	}
	return max(t.pauseSeconds, t.seconds-t.callCount/rate)
}

// GetRunTime returns the TimeAccount.GetRunTime of ComputeAccount.
func (l *Ledger) GetRunTime() time.Duration { return l.closed.GetRunTime() }

// ComputeAccount returns the account so far. The losses of the open period can still change.
func (l *Ledger) ComputeAccount() *gangpb.TimeAccount {
	open := &gangpb.TimeAccount{
		CheckpointSeconds: l.computeLoss(Checkpoint), MigrationSeconds: l.computeLoss(Migration), StragglerSeconds: l.computeLoss(Noise),
	}
	if l.totals[Quiet].seconds >= minQuietSeconds {
		open.StragglerSeconds += l.computeLoss(Quiet)
	}
	open.ProductiveSeconds = l.undecidedSeconds + max(0, l.sumSeconds()-open.CheckpointSeconds-open.MigrationSeconds-open.StragglerSeconds)
	return l.closed.Add(open)
}
