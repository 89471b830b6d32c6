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

	mu          sync.Mutex
	entries     []*pmipb.Entry // Append-only.
	newestByKey map[string]*pmipb.Entry
	groups      map[string]*barrierGroup // By BarrierRequest.Group.
}

// barrierGroup is the barriers of one set of ranks.
type barrierGroup struct {
	completedCount uint64
	putsByRank     map[uint32][]*pmipb.Entry // The ranks that entered barrier completedCount+1.
	released       chan struct{}             // Closed when that barrier completes.
}

func newBarrierGroup(completedCount uint64) *barrierGroup {
	return &barrierGroup{completedCount: completedCount, putsByRank: map[uint32][]*pmipb.Entry{}, released: make(chan struct{})}
}

// NewExchange returns an Exchange that continues from state, which is nil for a new job.
func NewExchange(rankCount int, state *pmipb.ExchangeState) *Exchange {
	e := &Exchange{rankCount: rankCount, newestByKey: map[string]*pmipb.Entry{}, groups: map[string]*barrierGroup{"": newBarrierGroup(state.GetCompletedBarrierCount())}}
	e.publish(state.GetEntries())
	for name, count := range state.GetGroupBarrierCounts() {
		e.groups[name] = newBarrierGroup(count)
	}
	return e
}

// Barrier returns once all ranks of request.Group have entered barrier request.Sequence. It is idempotent for each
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
	memberCount, err := countGroupMembers(request.Group, int(request.Rank), e.rankCount)
	if err != nil {
		return nil, fmt.Errorf("enter PMI barrier: %w", err)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.groups[request.Group] == nil {
		e.groups[request.Group] = newBarrierGroup(0)
	}
	g := e.groups[request.Group]
	switch {
	case request.Sequence > g.completedCount+1:
		return nil, fmt.Errorf("enter PMI barrier %d for rank %d: only %d barriers have completed", request.Sequence, request.Rank, g.completedCount)
	case request.Sequence <= g.completedCount:
		return nil, nil
	}
	g.putsByRank[request.Rank] = request.Puts
	if len(g.putsByRank) == memberCount {
		for _, rank := range slices.Sorted(maps.Keys(g.putsByRank)) {
			e.publish(g.putsByRank[rank])
		}
		close(g.released)
		e.groups[request.Group] = newBarrierGroup(g.completedCount + 1)
	}
	return g.released, nil
}

func (e *Exchange) publish(entries []*pmipb.Entry) {
	e.entries = append(e.entries, entries...)
	for _, entry := range entries {
		e.newestByKey[string(entry.Key)] = entry
	}
}

func (e *Exchange) buildResponse(request *pmipb.BarrierRequest) *pmipb.BarrierResponse {
	e.mu.Lock()
	defer e.mu.Unlock()
	response := &pmipb.BarrierResponse{EntryCount: uint64(len(e.entries))}
	if entry := e.newestByKey[string(request.Key)]; entry != nil && request.Key != nil {
		response.Entries = []*pmipb.Entry{entry}
	}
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
	state := &pmipb.ExchangeState{CompletedBarrierCount: e.groups[""].completedCount, Entries: slices.Clone(e.entries), GroupBarrierCounts: map[string]uint64{}}
	for name, g := range e.groups {
		if name != "" {
			state.GroupBarrierCounts[name] = g.completedCount
		}
	}
	return state
}
