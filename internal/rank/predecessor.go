package rank

import (
	"context"

	"github.com/gang-cluster/gang/internal/vm"
	"github.com/gang-cluster/gang/internal/worker"
)

// predecessor implements worker.Predecessor.
type predecessor struct {
	*vm.Predecessor
	members []*member
}

// Retire implements worker.Retirer.
func (r *Rank) Retire(ctx context.Context) worker.Predecessor {
	machine := r.getMachine()
	if machine == nil || r.GetExit() != nil {
		return nil
	}
	r.EndCapture()
	if r.frozen == nil {
		var err error
		r.endpoint.BeginFreeze()
		if r.frozen, err = machine.Freeze(ctx); err != nil {
			r.group.logger.Debug("a restart will read the whole image", "rank", r.index, "error", err)
			return nil
		}
	}
	return &predecessor{Predecessor: r.frozen.Retire(), members: r.members}
}

func (p *predecessor) VacateSlots() {
	for _, m := range p.members {
		m.slot.Vacate()
	}
}
