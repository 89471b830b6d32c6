// Package pmi serves the PMI-1 wire protocol, through which MPI ranks find each other.
//
// Each rank has a Session on its host's Server. Puts stay in the session until the rank enters a
// barrier, which the job's one Exchange runs. A Server fetches the entries that its ranks get, one
// by one or, once that has cost as much, all together.
//
// Invariants:
//   - A request is removed from its session in the same critical section that applies its effect
//     and queues its response. A saved session therefore repeats at most a barrier entry, which is
//     idempotent.
//   - A get sees every put of the barriers that its session has completed.
//
// Session.mu and Server.mu are never held together.
package pmi

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/gang-cluster/gang/internal/protocol/pmipb"
)

// Backend reaches the job's Exchange. It retries transport errors until ctx ends.
type Backend interface {
	Barrier(ctx context.Context, request *pmipb.BarrierRequest) (*pmipb.BarrierResponse, error)
}

// ServerConfig describes a job.
type ServerConfig struct {
	JobID     string
	RankCount int
	// RanksPerNode consecutive ranks form a node. 0 means 1.
	RanksPerNode int
	Backend      Backend
	// Logger is optional.
	Logger *slog.Logger
}

// Server serves the ranks of one job on one host.
type Server struct {
	config   ServerConfig
	ctx      context.Context
	cancel   context.CancelFunc
	sessions sync.WaitGroup

	mu           sync.Mutex // Held during a fetch, so that a host fetches each entry once.
	values       map[string]string
	entryCount   uint64
	barrierCount uint64 // values holds the entries of at least this many barriers.
	// lookups holds the results of requests for single keys since values was last fetched, and lookupCount counts those requests.
	lookups     map[string]lookup
	lookupCount uint64
	// publishedCount is the highest entry count that the Exchange has reported.
	publishedCount uint64
}

// lookupCost is the cost of a request for one key, in entries of a request for all.
const lookupCost = 16

// lookup is the newest entry with one key, or nil, as of at least barrierCount barriers and entryCount entries.
type lookup struct {
	entry                    *pmipb.Entry
	barrierCount, entryCount uint64
}

// NewServer returns a Server without sessions.
func NewServer(config ServerConfig) *Server {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	ctx, cancel := context.WithCancel(context.Background())
	// A node is a VM and not a host, so placement never changes the algorithm of a collective.
	values := map[string]string{"PMI_process_mapping": formatProcessMapping(config.RankCount, max(config.RanksPerNode, 1))}
	return &Server{config: config, ctx: ctx, cancel: cancel, values: values, lookups: map[string]lookup{}}
}

// formatProcessMapping returns blocks of the form (first node, node count, ranks on each).
func formatProcessMapping(rankCount, ranksPerNode int) string {
	nodeCount, remainder := rankCount/ranksPerNode, rankCount%ranksPerNode
	if remainder == 0 {
		return fmt.Sprintf("(vector,(0,%d,%d))", nodeCount, ranksPerNode)
	}
	return fmt.Sprintf("(vector,(0,%d,%d),(%[1]d,1,%[3]d))", nodeCount, ranksPerNode, remainder)
}

// Close closes all sessions and waits for them.
func (s *Server) Close() {
	s.cancel()
	s.sessions.Wait()
}

// getValue looks key up among the entries that the completed barriers of a session published. needsAll says that
// the caller will ask for most others too.
func (s *Server) getValue(ctx context.Context, rank int, session *pmipb.SessionState, key string, needsAll bool) (value string, found bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	barrierCount := session.CompletedBarrierCount
	isCurrent := func(barriers, entries uint64) bool {
		return barriers >= barrierCount && entries >= session.VisibleEntryCount
	}
	request := &pmipb.BarrierRequest{Rank: uint32(rank), Sequence: barrierCount}
	if !isCurrent(s.barrierCount, s.entryCount) {
		result, isCached := s.lookups[key]
		isCached = isCached && isCurrent(result.barrierCount, result.entryCount)
		switch {
		case isCached:
		case !needsAll && (s.lookupCount == 0 || s.entryCount+s.lookupCount*lookupCost < s.publishedCount):
			result, err = s.fetchEntry(ctx, request, key)
		default:
			result, err = lookup{}, s.fetchAllEntries(ctx, request)
		}
		if err != nil {
			return "", false, fmt.Errorf("fetch the entries of barrier %d: %w", barrierCount, err)
		}
		if result.entry != nil {
			return string(result.entry.Value), true, nil
		}
	}
	value, found = s.values[key]
	return value, found, nil
}

func (s *Server) fetchEntry(ctx context.Context, request *pmipb.BarrierRequest, key string) (lookup, error) {
	request.Key = []byte(key)
	response, err := s.config.Backend.Barrier(ctx, request)
	if err != nil {
		return lookup{}, err
	}
	result := lookup{barrierCount: request.Sequence, entryCount: response.EntryCount}
	if len(response.Entries) > 0 {
		result.entry = response.Entries[0]
	}
	s.lookups[key], s.lookupCount, s.publishedCount = result, s.lookupCount+1, response.EntryCount
	return result, nil
}

func (s *Server) fetchAllEntries(ctx context.Context, request *pmipb.BarrierRequest) error {
	for {
		request.FirstEntryIndex = new(s.entryCount)
		response, err := s.config.Backend.Barrier(ctx, request)
		if err != nil {
			return err
		}
		for _, entry := range response.Entries {
			s.values[string(entry.Key)] = string(entry.Value)
		}
		if s.entryCount += uint64(len(response.Entries)); s.entryCount >= response.EntryCount {
			s.barrierCount, s.lookupCount = max(s.barrierCount, request.Sequence), 0
			clear(s.lookups)
			return nil
		}
	}
}
