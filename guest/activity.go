package guest

// ReadActivity returns whether the rank is inside an MPI call, and a value that changes with each completed
// call. isKnown is false while the guest publishes nothing.
func (p *TimingPage) ReadActivity() (isInsideMPI bool, callCount uint64, isKnown bool) {
	reading := p.readPage()
	for _, task := range reading.listTasks() {
		isInsideMPI, callCount, isKnown = isInsideMPI || task.InsideMPI.isRunning(), callCount+task.CallCount, true
	}
	return isInsideMPI, callCount, isKnown
}
