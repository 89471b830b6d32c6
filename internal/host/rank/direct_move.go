package rank

// DeferMemory implements worker.DirectMover.
func (r *Rank) DeferMemory() {
	if machine := r.getMachine(); machine != nil {
		machine.DeferMemory()
	}
}
