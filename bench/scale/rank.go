package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// modelledGroup implements worker.Group without processes or streams.
type modelledGroup struct{ stepDuration time.Duration }

// openModelledGroup reads the step's duration from the program's first argument.
func openModelledGroup(config worker.GroupConfig) (worker.Group, error) {
	stepDuration, err := time.ParseDuration(config.Job.Spec.Programs[0].Arguments[1])
	return modelledGroup{stepDuration}, err
}

func (g modelledGroup) AddRank(_ context.Context, index int, _ bool) (worker.Rank, error) {
	return &modelledRank{index: index, stepDuration: g.stepDuration, epoch: rand.Uint64()}, nil
}

func (modelledGroup) SetPlacement(uint64, *gangpb.Job)       {}
func (modelledGroup) GetStagingMemory() worker.StagingMemory { return worker.StagingMemory{} }
func (modelledGroup) CheckStreams() error                    { return nil }
func (modelledGroup) ListUnreachableHosts() []string         { return nil }
func (modelledGroup) Close()                                 {}

// modelledRank computes for 90% of every step and never exits. Its image is one page.
type modelledRank struct {
	index        int
	stepDuration time.Duration
	epoch        uint64
	captured     worker.Snapshot

	mu        sync.Mutex
	startTime time.Time
}

func (r *modelledRank) Load(ctx context.Context, image sparse.Reader, _ []sparse.Extent, _ bool) error {
	page := make([]byte, sparse.PageSize)
	if err := image.ReadAt(ctx, page, 0); err != nil {
		return err
	}
	if index := binary.LittleEndian.Uint64(page); index != uint64(r.index) {
		return stepfailure.New(workerpb.Fatal, fmt.Errorf("the image is of rank %d, expected %d", index, r.index))
	}
	return nil
}

func (r *modelledRank) Start(context.Context, uint64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.startTime.IsZero() {
		r.startTime = time.Now()
	}
	return nil
}

func (r *modelledRank) ListSamples() []*stragglerpb.RankSample {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.startTime.IsZero() {
		return nil
	}
	return []*stragglerpb.RankSample{buildSample(r.index, r.epoch, time.Since(r.startTime), r.stepDuration)}
}

func buildSample(index int, epoch uint64, elapsed, stepDuration time.Duration) *stragglerpb.RankSample {
	const callsPerStep = 368
	return &stragglerpb.RankSample{
		Rank: uint32(index), Epoch: epoch, DedicatedCpus: true, ElapsedNanoseconds: int64(elapsed), MpiNanoseconds: int64(elapsed / 10),
		CpuNanoseconds: int64(elapsed), CallCount: int64(callsPerStep * elapsed / stepDuration), StepCount: int64(elapsed / stepDuration),
	}
}

func (r *modelledRank) BeginCapture(_ context.Context, _ []int, writer sparse.Writer) error {
	if writer != nil {
		r.captured = modelledSnapshot{r.index}
	}
	return nil
}

func (r *modelledRank) FinishCapture(context.Context) (worker.Snapshot, []*vnetpb.StreamCounters, error) {
	return r.captured, nil, nil
}

func (r *modelledRank) Precopy(context.Context, sparse.Writer) (worker.Snapshot, error) {
	return modelledSnapshot{r.index}, nil
}

func (r *modelledRank) Presave(ctx context.Context, writer sparse.Writer) (worker.Snapshot, error) {
	return r.Precopy(ctx, writer)
}

func (*modelledRank) CountChangedBytes() uint64    { return 0 }
func (r *modelledRank) EndCapture()                { r.captured = nil }
func (*modelledRank) Freeze(context.Context) error { return nil }
func (*modelledRank) Resume() error                { return nil }
func (*modelledRank) Stop(context.Context) error   { return nil }
func (*modelledRank) ForkBase()                    {}
func (*modelledRank) Disconnect()                  {}
func (*modelledRank) Close()                       {}
func (*modelledRank) ListPIDs() map[uint32]int32   { return nil }
func (*modelledRank) IsRunning() bool              { return false }
func (*modelledRank) GetExit() *workerpb.RankExit  { return nil }
func (*modelledRank) Signal(syscall.Signal)        {}

type modelledSnapshot struct{ rankIndex int }

func (s modelledSnapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	page := make([]byte, sparse.PageSize)
	binary.LittleEndian.PutUint64(page, uint64(s.rankIndex))
	binary.LittleEndian.PutUint64(page[8:], rand.Uint64())
	return writer.WriteAt(ctx, page, 0)
}

func (modelledSnapshot) Accept(sparse.Reader) {}
func (modelledSnapshot) Discard()             {}
