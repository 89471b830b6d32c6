// Package pmi serves the PMI-1 wire protocol, through which MPI ranks find each other.
//
// Each rank has a Session on its host's Server. Puts stay in the session until the rank enters a
// barrier, which the job's one Exchange runs. A Server caches the published entries, so that gets
// are local.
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
}

// NewServer returns a Server without sessions.
func NewServer(config ServerConfig) *Server {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	ctx, cancel := context.WithCancel(context.Background())
	// A node is a VM and not a host, so placement never changes the algorithm of a collective.
	values := map[string]string{"PMI_process_mapping": formatProcessMapping(config.RankCount, max(config.RanksPerNode, 1))}
	return &Server{config: config, ctx: ctx, cancel: cancel, values: values}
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

// getValue looks key up among the entries that the completed barriers of a session published.
func (s *Server) getValue(ctx context.Context, rank int, session *pmipb.SessionState, key string) (value string, found bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for barrierCount := session.CompletedBarrierCount; s.barrierCount < barrierCount || s.entryCount < session.VisibleEntryCount; {
		request := &pmipb.BarrierRequest{Rank: uint32(rank), Sequence: barrierCount, FirstEntryIndex: new(s.entryCount)}
		response, err := s.config.Backend.Barrier(ctx, request)
		if err != nil {
			return "", false, fmt.Errorf("fetch the entries of barrier %d: %w", barrierCount, err)
		}
		for _, entry := range response.Entries {
			s.values[string(entry.Key)] = string(entry.Value)
		}
		if s.entryCount += uint64(len(response.Entries)); s.entryCount >= response.EntryCount {
			s.barrierCount = max(s.barrierCount, barrierCount)
		}
	}
	value, found = s.values[key]
	return value, found, nil
}
