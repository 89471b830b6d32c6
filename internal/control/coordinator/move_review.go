package coordinator

import (
	"time"

	"github.com/gang-cluster/gang/internal/control/straggler"
)

// minMeasuredLoadTime is how long the blackout of a direct move runs before its rate is judged.
const minMeasuredLoadTime = 2 * time.Second

// isDirect reports whether the migration leaves all memory to the blackout. Its one round only builds the VMs.
func (m *migration) isDirect() bool { return m.task.remedy != nil && m.task.remedy.IsDirect }

// requestBlackout returns false while the policy delays a remedy.
func (m *migration) requestBlackout(c *Coordinator) bool {
	return m.task.remedy == nil || c.mitigator.BeginBlackout(c.now, *m.task.remedy)
}

// reviewRemedy returns why a remedy should be aborted now, or nil.
func (m *migration) reviewRemedy(c *Coordinator) error {
	switch remedy := m.task.remedy; {
	case remedy == nil || m.phase == migrationReserving:
		return nil
	case m.phase <= migrationDeferred && !c.mitigator.IsMoveNeeded(*remedy):
		return straggler.ErrNoiseEnded
	case m.phase == migrationLoading && remedy.IsDirect:
		return m.reviewDirectLoad(c)
	}
	return nil
}

// reviewDirectLoad takes the place of a probe, which would run without the CPUs of the frozen ranks.
func (m *migration) reviewDirectLoad(c *Coordinator) error {
	var loadedBytes uint64
	for _, host := range m.step.hosts {
		loadedBytes += m.step.progress[host].countBytes()
	}
	elapsed := c.now.Sub(m.loadTime)
	if elapsed < minMeasuredLoadTime || loadedBytes == 0 || loadedBytes >= m.blackoutBytes {
		return nil
	}
	bytesPerSecond := float64(loadedBytes) / elapsed.Seconds()
	remainingTime := time.Duration(float64(m.blackoutBytes-loadedBytes) / bytesPerSecond * float64(time.Second))
	return c.mitigator.ReviewBlackout(c.now, *m.task.remedy, straggler.MoveMeasurement{
		ChangedBytes: m.blackoutBytes, BytesPerSecond: bytesPerSecond, PredictedBlackout: c.now.Sub(m.freezeTime) + remainingTime, IsFinal: true,
	}, remainingTime)
}
