package coordinator

import (
	"slices"
	"time"
)

const (
	// A rate covers one to two windows of 1/rateWindowDivisor of the checkpoint interval, within these bounds.
	minRateWindow     = 3 * time.Second
	maxRateWindow     = 10 * time.Second
	rateWindowDivisor = 20
	// minWriterCount writers have a median that one slow host does not determine.
	minWriterCount = 3
)

func (c *Coordinator) getRateWindow() time.Duration {
	return min(max(c.getInterval()/rateWindowDivisor, minRateWindow), maxRateWindow)
}

// progressSample is workerpb.PendingCopy.SentBytes at one time.
type progressSample struct {
	time      time.Time
	sentBytes uint64
}

func (s progressSample) computeRateSince(earlier progressSample) float64 {
	return float64(s.sentBytes-earlier.sentBytes) / s.time.Sub(earlier.time).Seconds()
}

// rateMeter measures the transfer to one replica host, from its first acknowledgment on.
type rateMeter struct {
	// The recent rate is that from older to newest. newer replaces older once it has the age of a window.
	first, older, newer, newest progressSample
}

func (m *rateMeter) addSample(sample progressSample, window time.Duration) {
	switch {
	case sample.sentBytes == 0 || sample.sentBytes < m.newest.sentBytes:
	case m.first.time.IsZero():
		*m = rateMeter{sample, sample, sample, sample}
	default:
		if m.newest = sample; sample.time.Sub(m.newer.time) >= window {
			m.older, m.newer = m.newer, sample
		}
	}
}

// getRecentRate returns bytes per second, or 0 if the transfer is younger than window or has stalled.
func (m *rateMeter) getRecentRate(window time.Duration) float64 {
	if m.newest.time.Sub(m.older.time) < window {
		return 0
	}
	return m.newest.computeRateSince(m.older)
}

// writerProgress sums up the copies of one writer in a step.
type writerProgress struct {
	// pending are the unfinished copies, which have remainingBytes, and together recentRate.
	pending        []*replica
	remainingBytes float64
	recentRate     float64
	// first and last have the earliest and the latest time of all copies' samples, and the sums of their bytes.
	first, last progressSample
}

// getRate returns bytes per second, or 0 if that is unknown.
func (p *writerProgress) getRate() float64 {
	if p.remainingBytes > 0 || !p.last.time.After(p.first.time) {
		return p.recentRate
	}
	return p.last.computeRateSince(p.first)
}

// measureWriters returns the progress of the step's hosts, and the median of their rates, which is 0 if too few have one.
func (s *step) measureWriters(window time.Duration) (writers map[string]*writerProgress, typicalRate float64) {
	writers = make(map[string]*writerProgress, len(s.hosts))
	for _, host := range s.hosts {
		progress := &writerProgress{pending: s.listPendingCopies(host)}
		for _, entry := range progress.pending {
			progress.remainingBytes += float64(entry.pending.RemainingBytes)
			progress.recentRate += entry.meter.getRecentRate(window)
		}
		writers[host] = progress
	}
	for _, entry := range s.replicas.entries {
		if progress, meter := writers[entry.writer], &entry.meter; progress != nil && !meter.first.time.IsZero() {
			if progress.first.time.IsZero() {
				progress.first.time = meter.first.time
			}
			progress.first = progressSample{getEarliest(progress.first.time, meter.first.time), progress.first.sentBytes + meter.first.sentBytes}
			progress.last = progressSample{getLatest(progress.last.time, meter.newest.time), progress.last.sentBytes + meter.newest.sentBytes}
		}
	}
	var rates []float64
	for _, progress := range writers {
		if rate := progress.getRate(); rate > 0 {
			rates = append(rates, rate)
		}
	}
	if len(s.hosts) < minWriterCount || 2*len(rates) < len(s.hosts) {
		return writers, 0
	}
	slices.Sort(rates)
	return writers, rates[len(rates)/2]
}
