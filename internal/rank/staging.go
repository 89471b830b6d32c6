package rank

import (
	"time"

	"github.com/gang-cluster/gang/internal/proctree"
)

// The interval at which the staging memory follows a rank's size doubles while the rank does not grow.
const (
	minStagingInterval = 500 * time.Millisecond
	maxStagingInterval = 4 * time.Second
)

// populateStaging keeps as much staging memory resident as the host's ranks use, so that no capture
// takes its page faults during a pause. It returns when the rank has ended.
func (r *Rank) populateStaging(pid int) {
	host := r.group.host
	var peakBytes uint64
	defer func() { host.stagingDemand.Add(-peakBytes) }()
	for interval := minStagingInterval; ; interval = min(2*interval, maxStagingInterval) {
		if usedBytes := proctree.CountAnonymousBytes(pid); usedBytes > peakBytes {
			host.Staging.Populate(r.ctx, host.stagingDemand.Add(usedBytes-peakBytes))
			peakBytes, interval = usedBytes, minStagingInterval
		}
		select {
		case <-time.After(interval):
		case <-r.exited:
			return
		}
	}
}
