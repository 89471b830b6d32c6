package store

import (
	"context"

	"golang.org/x/time/rate"
)

// pacer limits what a store sends while ranks run: checkpoints, pre-copies and repairs. A link that they
// fill has a standing queue, in which every message of a rank waits.
type pacer struct{ limiter *rate.Limiter }

// newPacer returns a pacer without a limit if bytesPerSecond is 0.
func newPacer(bytesPerSecond uint64) pacer {
	if bytesPerSecond == 0 {
		return pacer{rate.NewLimiter(rate.Inf, 0)}
	}
	return pacer{rate.NewLimiter(rate.Limit(bytesPerSecond), batchSize)}
}

// waitToSend returns when payload, which is at most one batch, may be sent.
func (p pacer) waitToSend(ctx context.Context, payload []byte) error {
	return p.limiter.WaitN(ctx, len(payload))
}

// PaceReads makes the sources pace the blocks that they send for the image, because no rank waits for
// them. It must precede any concurrent use of the image.
func (i *Image) PaceReads() { i.sources.isPaced = true }
