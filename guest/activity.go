package guest

// ReadActivity returns whether the rank is inside an MPI call, and a value that changes with each completed
// call. isKnown is false while the guest publishes nothing.
func (p *TimingPage) ReadActivity() (isInsideMPI bool, callCount uint64, isKnown bool) {
	page := p.readPage().page
	return page.InsideMPI&1 != 0, page.CallCount, page.GuestPID != 0
}
