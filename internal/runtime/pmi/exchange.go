package pmi

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/gang-cluster/gang/internal/protocol/pmipb"
)

// maxResponseBytes bounds the entries of one BarrierResponse, well below gRPC's message limit.
const maxResponseBytes = 1 << 20

// Exchange runs the barriers of one job and holds the entries that they published.
type Exchange struct {
	rankCount int

	mu             sync.Mutex
	completedCount uint64
	entries        []*pmipb.Entry            // Append-only.
	putsByRank     map[uint32][]*pmipb.Entry // The ranks that entered barrier completedCount+1.
	released       chan struct{}             // Closed when that barrier completes.
}

// NewExchange returns an Exchange that continues from state, which is nil for a new job.
func NewExchange(rankCount int, state *pmipb.ExchangeState) *Exchange {
	return &Exchange{
		rankCount:      rankCount,
		completedCount: state.GetCompletedBarrierCount(),
		entries:        slices.Clone(state.GetEntries()),
		putsByRank:     map[uint32][]*pmipb.Entry{},
		released:       make(chan struct{}),
	}
}

// Barrier returns once all ranks have entered barrier request.Sequence. It is idempotent for each
// rank and sequence, and a canceled call leaves the rank in the barrier.
func (e *Exchange) Barrier(ctx context.Context, request *pmipb.BarrierRequest) (*pmipb.BarrierResponse, error) {
	released, err := e.enterBarrier(request)
	if err != nil {
		return nil, err
	}
	if released != nil {
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return e.buildResponse(request), nil
}

// enterBarrier returns nil if the barrier had already completed.
func (e *Exchange) enterBarrier(request *pmipb.BarrierRequest) (<-chan struct{}, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch {
	case int(request.Rank) >= e.rankCount:
		return nil, fmt.Errorf("enter PMI barrier: rank %d is not below the rank count %d", request.Rank, e.rankCount)
	case request.Sequence > e.completedCount+1:
		return nil, fmt.Errorf("enter PMI barrier %d for rank %d: only %d barriers have completed", request.Sequence, request.Rank, e.completedCount)
	case request.Sequence <= e.completedCount:
		return nil, nil
	}
	released := e.released
	e.putsByRank[request.Rank] = request.Puts
	if len(e.putsByRank) == e.rankCount {
		for _, rank := range slices.Sorted(maps.Keys(e.putsByRank)) {
			e.entries = append(e.entries, e.putsByRank[rank]...)
		}
		clear(e.putsByRank)
		e.completedCount++
		close(released)
		e.released = make(chan struct{})
	}
	return released, nil
}

func (e *Exchange) buildResponse(request *pmipb.BarrierRequest) *pmipb.BarrierResponse {
	e.mu.Lock()
	defer e.mu.Unlock()
	response := &pmipb.BarrierResponse{EntryCount: uint64(len(e.entries))}
	if request.FirstEntryIndex == nil {
		return response
	}
	size := 0
	for _, entry := range e.entries[min(*request.FirstEntryIndex, response.EntryCount):] {
		if size += len(entry.Key) + len(entry.Value); size > maxResponseBytes {
			break
		}
		response.Entries = append(response.Entries, entry)
	}
	return response
}

// Snapshot returns the completed barriers. Call it after all sessions are frozen.
func (e *Exchange) Snapshot() *pmipb.ExchangeState {
	e.mu.Lock()
	defer e.mu.Unlock()
	return &pmipb.ExchangeState{CompletedBarrierCount: e.completedCount, Entries: slices.Clone(e.entries)}
}
