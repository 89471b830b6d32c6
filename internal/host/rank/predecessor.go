package rank

import (
	"context"

	"github.com/gang-cluster/gang/internal/host/worker"
)

// Retire implements worker.Predecessor.
func (r *Rank) Retire(ctx context.Context) (isRetired bool) {
	machine := r.getMachine()
	if machine == nil || r.GetExit() != nil {
		return false
	}
	r.EndCapture()
	if r.frozen == nil {
		var err error
		r.endpoint.BeginFreeze()
		if r.frozen, err = machine.Freeze(ctx); err != nil {
			r.group.logger.Debug("a restart will read the whole image", "rank", r.index, "error", err)
			return false
		}
	}
	r.lendCPUs()
	return true
}

// KeepPages implements worker.Predecessor.
func (r *Rank) KeepPages(ctx context.Context, image worker.HashedImage) worker.KeptPages {
	return r.frozen.KeepPages(ctx, image, image.MatchesPage)
}
