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

// ReadCallState returns the page's current state.
func (p *TimingPage) ReadCallState() CallState {
	page := p.readPage().page
	state := CallState{CallMark: uint64(page.InsideMPI), BlockMark: uint64(page.Blocked), CallCount: page.CallCount, TestCycleCount: page.TestCycleCount}
	switch {
	case page.InsideMPI == 0:
	case page.InsideMPI&1 != 0:
		state.Phase = PhaseInsideMPI
	case page.GuestPID == 0:
		state.Phase = PhaseFinalized
	default:
		state.Phase = PhaseComputing
	}
	return state
}

// IsFile reports whether the page is the file with the given numbers. A process maps it from MPI_Init on.
func (p *TimingPage) IsFile(device, inode uint64) bool {
	info, err := p.file.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Ino == inode && info.Sys().(*syscall.Stat_t).Dev == device
}
