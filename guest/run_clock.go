package guest

import "github.com/gang-cluster/gang/internal/base/runclock"

// SetRunClock shows reading to the processes that read this page with runclock.NewFileClock.
func (p *TimingPage) SetRunClock(reading runclock.Reading) {
	_ = reading.Store(p.file) // It fails only if the page is closed, or the guest has filled its file system.
}
