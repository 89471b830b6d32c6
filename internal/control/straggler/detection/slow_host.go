package detection

import "time"

// Speed probes of equal machines differ by up to a fifth for arithmetic, and by more than a third for memory, for seconds
// at a time. Beside a rank that only has more work, that must not pass for a slow host.
const (
	minHostSlowness = 1.15
	// Below minMemorySlowness, memory counts only for a job that has been measured to depend on it.
	minMemorySlowness = 2
)

// updateSlowness sets h.slowness, which is 1 unless the host's probes have been slow without interruption for longTermSeconds.
func (h *hostHistory) updateSlowness(now time.Time, b baseline) {
	slowness := 1.0
	if speed := h.signals.GetComputeSpeed(); speed > 0 {
		slowness = max(slowness, b.computeSpeed/speed)
	}
	if speed := h.signals.GetMemoryBytesPerSecond(); speed > 0 && b.memorySensitivity >= minSensitivity {
		if ratio := b.memoryBytesPerSecond / speed; b.isMemoryBound || ratio >= minMemorySlowness {
			slowness = max(slowness, ratio)
		}
	}
	if slowness < minHostSlowness || h.fastTime.IsZero() {
		h.fastTime = now
	}
	if h.slowness = 1; now.Sub(h.fastTime).Seconds() >= longTermSeconds {
		h.slowness = slowness
	}
}
