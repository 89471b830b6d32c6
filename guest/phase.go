package guest

import "syscall"

// Phase is what a rank's MPI process did last. Images store its values.
type Phase int32

// The phases.
const (
	// PhaseUnknown is that of a page to which no timed call has written.
	PhaseUnknown Phase = iota
	PhaseComputing
	PhaseInsideMPI
	// PhaseFinalized begins when MPI_Finalize is called.
	PhaseFinalized
)

// CallState describes the rank's current MPI call.
type CallState struct {
	Phase Phase
	// CallMark changes when a call begins or returns, and BlockMark when a wait within a call blocks or wakes.
	CallMark, BlockMark uint64
	// CallCount counts the completed calls that do not only test for completion.
	CallCount uint64
	// TestCycleCount rises about 25 times a second while a loop of tests returns to the same registers and stack.
	TestCycleCount uint64
}

// ReadCallState returns the page's current state. With several tasks, each mark and count changes with that of any
// of them, and the slot computes while one of them does.
func (p *TimingPage) ReadCallState() (state CallState) {
	reading := p.readPage()
	for _, task := range append(reading.otherTasks, reading.page.taskCounters) {
		state.CallMark, state.BlockMark = state.CallMark+uint64(task.InsideMPI), state.BlockMark+uint64(task.Blocked)
		state.CallCount, state.TestCycleCount = state.CallCount+task.CallCount, state.TestCycleCount+task.TestCycleCount
		if phase := task.getPhase(); state.Phase == PhaseUnknown || phase == PhaseComputing {
			state.Phase = phase
		}
	}
	return state
}

func (c *taskCounters) getPhase() Phase {
	switch {
	case c.InsideMPI == 0:
		return PhaseUnknown
	case c.InsideMPI.isRunning():
		return PhaseInsideMPI
	case c.GuestPID == 0:
		return PhaseFinalized
	}
	return PhaseComputing
}

// IsFile reports whether the page is the file with the given numbers. A process maps it from MPI_Init on.
func (p *TimingPage) IsFile(device, inode uint64) bool {
	info, err := p.file.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Ino == inode && info.Sys().(*syscall.Stat_t).Dev == device
}
