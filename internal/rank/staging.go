package rank

import (
	"time"

	"github.com/gang-cluster/gang/internal/proctree"
)

// stagingInterval is how often the staging memory follows the growth of a rank.
const stagingInterval = 500 * time.Millisecond

// populateStaging keeps as much staging memory resident as the host's ranks use, so that no capture
// takes its page faults during a pause. It returns when the rank has ended.
func (r *Rank) populateStaging(pid int) {
	host := r.group.host
	var peakBytes uint64
	defer func() { host.stagingDemand.Add(-peakBytes) }()
	ticker := time.NewTicker(stagingInterval)
	defer ticker.Stop()
	for {
		if usedBytes := proctree.CountAnonymousBytes(pid); usedBytes > peakBytes {
			host.Staging.Populate(r.ctx, host.stagingDemand.Add(usedBytes-peakBytes))
			peakBytes = usedBytes
		}
		select {
		case <-ticker.C:
		case <-r.exited:
			return
		}
	}
}
