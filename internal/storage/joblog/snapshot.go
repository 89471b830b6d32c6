package joblog

import (
	"context"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/joblog/joblogpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const formatVersion = 1

// RegionCount is the number of leading regions of an image that a log uses.
const RegionCount = 3

var (
	stateRegion   = sparse.GetRegion(0)
	recordsRegion = sparse.GetRegion(1)
	stdinRegion   = sparse.GetRegion(2)
)

// Snapshot is a log as of one cut.
type Snapshot struct {
	log   *Log
	state *joblogpb.State
	// The sizes that the base image already holds.
	savedRecordsSize uint64
	savedStdinSize   uint64
}

// Snapshot records the log's sizes. It copies no records.
func (l *Log) Snapshot() *Snapshot {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := &joblogpb.State{RecordsSize: l.records.size, StdinSize: l.stdin.size, StdinEnded: l.stdinEnded, FileInodes: l.fileInodes}
	for key, tail := range l.tails {
		state.Tails = append(state.Tails, &gangpb.LogRecord{Rank: key.rank, Stream: key.stream, Offset: tail.offset, Data: tail.data})
	}
	slices.SortFunc(state.Tails, func(a, b *gangpb.LogRecord) int {
		return compareStreamKeys(streamKey{a.Rank, a.Stream}, streamKey{b.Rank, b.Stream})
	})
	return &Snapshot{log: l, state: state, savedRecordsSize: l.records.savedSize, savedStdinSize: l.stdin.savedSize}
}

// WriteTo writes the changes since the last accepted snapshot, whose image is the writer's base.
func (s *Snapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	if err := s.log.records.writeRange(ctx, writer, s.savedRecordsSize, s.state.RecordsSize); err != nil {
		return err
	}
	if err := s.log.stdin.writeRange(ctx, writer, s.savedStdinSize, s.state.StdinSize); err != nil {
		return err
	}
	return sparse.WriteMessage(ctx, writer, stateRegion, formatVersion, s.state)
}

// Accept makes the image that WriteTo produced the base of the next snapshot.
func (s *Snapshot) Accept() {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	s.log.records.savedSize = s.state.RecordsSize
	s.log.positions.accepted.Store(s.state.RecordsSize)
	s.log.stdin.savedSize = s.state.StdinSize
}
