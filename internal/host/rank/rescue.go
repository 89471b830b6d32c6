package rank

import "github.com/gang-cluster/gang/internal/host/worker"

var _ worker.Rescuable = (*Rank)(nil)

// ForkEmptyBase implements worker.Rescuable.
func (r *Rank) ForkEmptyBase() {
	if machine := r.getMachine(); machine != nil {
		machine.ForkEmptyBase()
	}
}
