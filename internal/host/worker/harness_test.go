package worker_test

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
	"github.com/gang-cluster/gang/internal/storage/store/vfs"
)

const (
	pageSize    = 4096
	waitTimeout = 30 * time.Second
)

// rankState is what a test can see of a fakeRank, and the faults that it can inject.
type rankState struct {
	// memory is the rank's whole state. It is saved in the first page of its image.
	memory                        uint64
	isStarted, isFrozen, isClosed bool
	isDisconnected                bool
	resumeCount, discardCount     int
	signalCount                   int
	lastSignal                    syscall.Signal
	isKilled                      bool
	// failsNextFreeze makes one Freeze fail. blocksCapture makes BeginCapture wait for its context.
	failsNextFreeze, blocksCapture, isCapturing bool
	// nextWriteGate, if not nil, delays the WriteTo of the next snapshot until it is closed.
	nextWriteGate chan struct{}
}

func (s rankState) isRunning() bool { return s.isStarted && !s.isFrozen && !s.isClosed }

// fakeRank implements worker.Rank without a process.
type fakeRank struct {
	mu    sync.Mutex
	state rankState
	// isRestored ranks start frozen.
	isRestored bool
	captured   worker.Snapshot
}

func (r *fakeRank) update(change func(*rankState)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.state)
}

func (r *fakeRank) getState() (state rankState) {
	r.update(func(current *rankState) { state = *current })
	return state
}

func (r *fakeRank) Load(ctx context.Context, image sparse.Reader, _ []sparse.Extent, _ bool) error {
	page := make([]byte, pageSize)
	err := image.ReadAt(ctx, page, 0)
	r.update(func(s *rankState) { s.memory = binary.LittleEndian.Uint64(page) })
	return err
}

func (r *fakeRank) Start(context.Context, uint64) error {
	r.update(func(s *rankState) { s.isFrozen, s.isStarted = s.isFrozen || r.isRestored, true })
	return nil
}

func (r *fakeRank) Freeze(context.Context) (err error) {
	r.update(func(s *rankState) {
		if s.failsNextFreeze {
			s.failsNextFreeze, err = false, errors.New("injected freeze failure")
		} else {
			s.isFrozen = s.isStarted
		}
	})
	return err
}

func (r *fakeRank) Resume() error {
	r.update(func(s *rankState) { s.isFrozen, s.resumeCount = false, s.resumeCount+1 })
	return nil
}

func (r *fakeRank) BeginCapture(ctx context.Context, _ []int, writer sparse.Writer) error {
	r.update(func(s *rankState) { s.isCapturing = true })
	if r.getState().blocksCapture {
		<-ctx.Done()
		return ctx.Err()
	}
	if writer != nil {
		r.captured = r.takeSnapshot()
	}
	return nil
}

func (r *fakeRank) FinishCapture(context.Context) (worker.Snapshot, []*vnetpb.StreamCounters, error) {
	return r.captured, nil, nil
}

func (r *fakeRank) EndCapture() {
	r.captured = nil
	r.update(func(s *rankState) { s.isCapturing = false })
}

func (r *fakeRank) Precopy(context.Context, sparse.Writer) (worker.Snapshot, error) {
	return r.takeSnapshot(), nil
}

func (r *fakeRank) Presave(ctx context.Context, writer sparse.Writer) (worker.Snapshot, error) {
	return r.Precopy(ctx, writer)
}

func (r *fakeRank) CountChangedBytes() uint64              { return 0 }
func (r *fakeRank) Close()                                 { r.update(func(s *rankState) { s.isClosed = true }) }
func (r *fakeRank) ForkBase()                              {}
func (r *fakeRank) Disconnect()                            { r.update(func(s *rankState) { s.isDisconnected = true }) }
func (r *fakeRank) ListPIDs() map[uint32]int32             { return nil }
func (r *fakeRank) IsRunning() bool                        { return true }
func (r *fakeRank) GetExit() *workerpb.RankExit            { return nil }
func (r *fakeRank) ListSamples() []*stragglerpb.RankSample { return nil }

func (r *fakeRank) Signal(signal syscall.Signal) {
	r.update(func(s *rankState) { s.signalCount, s.lastSignal = s.signalCount+1, signal })
}

func (r *fakeRank) Stop(context.Context) error {
	r.update(func(s *rankState) { s.isKilled = true })
	return nil
}

type fakeSnapshot struct {
	rank      *fakeRank
	memory    uint64
	writeGate chan struct{}
}

func (r *fakeRank) takeSnapshot() *fakeSnapshot {
	taken := &fakeSnapshot{rank: r}
	r.update(func(s *rankState) { taken.memory, taken.writeGate, s.nextWriteGate = s.memory, s.nextWriteGate, nil })
	return taken
}

func (s *fakeSnapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	if s.writeGate != nil {
		select {
		case <-s.writeGate:
		case <-ctx.Done():
		}
	}
	page := make([]byte, pageSize)
	binary.LittleEndian.PutUint64(page, s.memory)
	return writer.WriteAt(ctx, page, 0)
}

func (s *fakeSnapshot) Accept(sparse.Reader) {}
func (s *fakeSnapshot) Discard()             { s.rank.update(func(state *rankState) { state.discardCount++ }) }

// fakeGroup implements worker.Group, and keeps the newest copy of each rank.
type fakeGroup struct {
	volume atomic.Pointer[fsvolume.Volume]
	mu     sync.Mutex
	ranks  map[int]*fakeRank
}

func (g *fakeGroup) AddRank(_ context.Context, index int, isRestored bool) (worker.Rank, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ranks[index] = &fakeRank{isRestored: isRestored}
	return g.ranks[index], nil
}

func (g *fakeGroup) getRank(index int) *fakeRank {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.ranks[index]
}

func (g *fakeGroup) SetPlacement(uint64, *gangpb.Job)       {}
func (g *fakeGroup) GetStagingMemory() worker.StagingMemory { return worker.StagingMemory{} }
func (g *fakeGroup) CheckStreams() error                    { return nil }
func (g *fakeGroup) ListUnreachableHosts() []string         { return nil }
func (g *fakeGroup) Close()                                 {}

// testHost is a worker.Host with a real store.
type testHost struct {
	*worker.Host
	*fakeGroup
	name, scratchDirectory string
	store                  *store.Store
	disk                   *testDisk
}

// testDisk is the file system of a store.
type testDisk struct {
	vfs.OS
	directory string
	// onPin, if set, is called after each update of a pin record.
	onPin atomic.Pointer[func()]
}

func (d *testDisk) Rename(oldPath, newPath string) error {
	err := d.OS.Rename(oldPath, newPath)
	if onPin := d.onPin.Load(); onPin != nil && filepath.Base(newPath) == "pins" {
		(*onPin)()
	}
	return err
}

// harness plays the coordinator of a job whose rank 0 is on host a and whose rank 1 is on host b.
type harness struct {
	// probeError is the result of every probe of a stream address.
	probeError error
	t          *testing.T
	a, b       *testHost
	job        *gangpb.Job
	// savedOperation and sequence go into each command.
	savedOperation, sequence uint64
	// openOperation, unless it is 0, is open beside the operation of each command.
	openOperation uint64
}

// newHarness returns a job that has completed operation 1, its start.
func newHarness(t *testing.T, interval time.Duration) *harness {
	h := &harness{t: t, job: &gangpb.Job{
		Id: "job", Incarnation: 1, Spec: &gangpb.JobSpec{CheckpointInterval: durationpb.New(interval)},
		Ranks: []*gangpb.RankPlacement{{Host: "a"}, {Host: "b"}}, Addresses: map[string]*gangpb.HostAddress{},
	}}
	h.a, h.b = h.startHost("a"), h.startHost("b")
	h.startIncarnation()
	return h
}

func (h *harness) startHost(name string) *testHost {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	disk := &testDisk{directory: h.t.TempDir()}
	blocks, err := store.Open(store.Config{Directory: disk.directory, Dial: dial, FS: disk})
	h.check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	h.check(err)
	// Serve returns an error when the store closes.
	go func() { _ = blocks.Serve(listener) }()
	h.job.Addresses[name] = &gangpb.HostAddress{Control: listener.Addr().String()}
	group, scratchDirectory := &fakeGroup{ranks: map[int]*fakeRank{}}, h.t.TempDir()
	host := worker.NewHost(worker.Config{
		Name: name, Directory: scratchDirectory, Store: blocks, Logger: slog.New(slog.DiscardHandler),
		OpenGroup: func(config worker.GroupConfig) (worker.Group, error) {
			group.volume.Store(config.Volume)
			return group, nil
		},
		ProbeStreamAddress: func(context.Context, string) error { return h.probeError },
		Ping:               func(context.Context, string) error { return nil },
	})
	h.t.Cleanup(func() {
		host.Close()
		h.check(blocks.Close())
	})
	return &testHost{host, group, name, scratchDirectory, blocks, disk}
}

func (h *harness) getIncarnation() *gangpb.JobIncarnation {
	return &gangpb.JobIncarnation{JobId: h.job.Id, Incarnation: h.job.Incarnation}
}

func (h *harness) startIncarnation() {
	h.t.Helper()
	for _, host := range []*testHost{h.a, h.b} {
		host.Assign([]*gangpb.JobIncarnation{h.getIncarnation()})
		h.runSteps(host, 1, h.newPrepare(), newStart(), newFinish())
	}
}

// addFence makes command the newest command of the given operation.
func (h *harness) addFence(operation uint64, command *workerpb.Command) *workerpb.Command {
	h.sequence++
	command.Job, command.Operation, command.SavedOperation, command.Sequence = h.getIncarnation(), operation, h.savedOperation, h.sequence
	if h.openOperation != 0 {
		command.NewestOperation, command.OpenOperations = h.openOperation, []uint64{h.openOperation}
	}
	return command
}

func (h *harness) execute(host *testHost, command *workerpb.Command) *workerpb.Result {
	pack, err := workerpb.NewPacker(command)
	if err != nil {
		h.t.Errorf("NewPacker returned %v", err)
		return nil
	}
	result, err := host.Execute(h.t.Context(), proto.CloneOf(pack(host.name)))
	if err != nil {
		h.t.Errorf("Execute returned %v, expected failures inside the result", err)
	}
	return result
}

// runSteps requires each command to succeed, and returns the last result.
func (h *harness) runSteps(host *testHost, operation uint64, commands ...*workerpb.Command) (result *workerpb.Result) {
	h.t.Helper()
	for _, command := range commands {
		if result = h.execute(host, h.addFence(operation, command)); result.Failure != nil {
			h.t.Fatalf("%T of operation %d: %v", command.Step, operation, result.Failure)
		}
	}
	return result
}

func (h *harness) expectFailure(result *workerpb.Result, expected workerpb.FailureKind) {
	h.t.Helper()
	if result.Failure == nil || result.Failure.Kind != expected {
		h.t.Fatalf("failure is %v, expected one of kind %v", result.Failure, expected)
	}
}

func (h *harness) expectRunning(rank *fakeRank, expected bool) {
	h.t.Helper()
	if state := rank.getState(); state.isRunning() != expected {
		h.t.Fatalf("rank is %+v, expected running=%t", state, expected)
	}
}

func (h *harness) waitUntil(rank *fakeRank, description string, condition func(rankState) bool) {
	h.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(rank.getState()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("rank is %+v after %v, expected it to be %s", rank.getState(), waitTimeout, description)
		}
	}
}

func (h *harness) check(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) newPrepare() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Prepare{Prepare: &workerpb.Prepare{Job: h.job}}}
}

func newStart() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Start{Start: &workerpb.Start{}}}
}

func newFinish() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Finish{Finish: &workerpb.Finish{}}}
}

func newFreeze(movingRanks ...uint32) *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Freeze{Freeze: &workerpb.Freeze{MovingRanks: movingRanks}}}
}

func newResume() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Resume{Resume: &workerpb.Resume{}}}
}

func (h *harness) newScan() *workerpb.Command {
	step := &workerpb.Scan{Ranks: []uint32{0}, DestinationAddresses: []string{h.job.Addresses["b"].Control}}
	return &workerpb.Command{Step: &workerpb.Command_Scan{Scan: step}}
}

func newPrecopy() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Precopy{Precopy: &workerpb.Precopy{}}}
}

func newCapture() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Capture{Capture: &workerpb.Capture{}}}
}

func (h *harness) newSave() *workerpb.Command {
	plan := &gangpb.CheckpointPlan{RankReplicas: []string{"b", "a"}, Addresses: h.job.Addresses}
	return &workerpb.Command{Step: &workerpb.Command_Save{Save: &workerpb.Save{Plan: plan}}}
}
