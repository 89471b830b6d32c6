package goodput

import "time"

// AddOutage records time in which the ranks were paused for a silent host or link.
func (l *Ledger) AddOutage(duration time.Duration) {
	l.closed.OutageSeconds += duration.Seconds()
	l.isPaused = true
}

// ReclassifyAsOutage moves the newest duration to the outages: the ranks stood still before the silence was noticed.
func (l *Ledger) ReclassifyAsOutage(duration time.Duration) {
	seconds := 0.0
	if l.slowdowns.open.hasOutage = true; l.isProgressVisible {
		seconds = l.period.removeNewest(l.activity, duration.Seconds())
	} else {
		seconds = min(duration.Seconds(), l.closed.ProductiveSeconds)
		l.closed.ProductiveSeconds -= seconds
	}
	l.closed.OutageSeconds += seconds
}
