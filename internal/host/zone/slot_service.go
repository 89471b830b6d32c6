package zone

import (
	"time"

	"golang.org/x/sys/unix"
)

// maxServiceNoise is the noise above which a slot's CPUs get no service thread. One that other work preempts
// can hold locks of the agent.
const maxServiceNoise = 0.25

// A service thread is a thread of the agent that works for a slot's VM while that waits for it. It runs on the slot's CPUs, so
// that neither side has to wake another CPU, and its time counts as the slot's own (journal/job-directory-speed.md).

// AcceptsServiceThread reports whether the slot's CPUs are its own and quiet.
func (s *Slot) AcceptsServiceThread() bool { return s.IsDedicated() && !s.isNoisy.Load() }

// BindServiceThread moves the calling thread to the slot's CPUs. It fails while a partition excludes the agent from them.
// A later change of the zones can undo it.
func (s *Slot) BindServiceThread() error { return unix.SchedSetaffinity(0, newCPUSet(s.GetCPUs())) }

// AddServiceTime counts the CPU time of a service thread as the slot's.
func (s *Slot) AddServiceTime(used time.Duration) {
	s.serviceTime.Add(int64(used))
	s.zones.agent.serviceTime.Add(int64(used))
}

func (s *Slot) updateNoisiness(noiseByCPU map[int]float64) {
	var noise float64
	for _, cpu := range s.GetCPUs() {
		noise = max(noise, noiseByCPU[cpu])
	}
	s.isNoisy.Store(noise > maxServiceNoise)
}
