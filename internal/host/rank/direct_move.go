package rank

// DeferMemory implements worker.DirectMover.
func (r *Rank) DeferMemory(keepsBase bool) {
	if machine := r.getMachine(); machine != nil {
		machine.DeferMemory(keepsBase)
	}
}

// FollowWrites implements worker.WriteFollower.
func (s *snapshot) FollowWrites() {
	if s.machine != nil {
		s.machine.FollowWrites()
	}
}
