package vnet

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	guestlibrary "github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/host/mpienv"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/runtime/pmi"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
)

const (
	pmiDescriptor = 3
	mpiTimeout    = 3 * time.Minute
)

// mpiJob runs an MPI program in VMs on a network. The ranks share one pipe as stdout.
type mpiJob struct {
	*network
	program     string
	library     string // The directory of the guest libraries.
	timingPage  string
	pool        *memory.Pool
	pmiServer   *pmi.Server
	ranks       []*mpiRank
	stdout      *os.File
	output      chan string
	abortedWith chan int
}

type mpiRank struct {
	vm        *vm.VM
	endpoint  *Endpoint
	session   *pmi.Session
	pmiFileID uint64
	frozen    *vm.Frozen // Nil unless the rank is frozen.
	files     []vm.ExternalFile
}

// startMPIJob gives rank r the MPI_APPNUM r. environment overrides the settings of package mpienv.
func startMPIJob(n *network, environment []string, arguments ...string) *mpiJob {
	t, rankCount := n.t, len(n.hostIndexes)
	j := &mpiJob{
		network:     n,
		program:     arguments[0],
		library:     t.TempDir(),
		timingPage:  filepath.Join(t.TempDir(), "timing"),
		pool:        must(memory.NewPool(256 << 20)),
		pmiServer:   pmi.NewServer(pmi.ServerConfig{JobID: "job", RankCount: rankCount, Backend: pmi.NewExchange(rankCount, nil)}),
		ranks:       make([]*mpiRank, rankCount),
		output:      make(chan string, 1),
		abortedWith: make(chan int, rankCount),
	}
	t.Cleanup(j.pmiServer.Close)
	checkNoError(t, guestlibrary.GetLibraries().Install(j.library))
	must(guestlibrary.CreateTimingPage(j.timingPage, false)).Close()
	reader, writer, err := os.Pipe()
	checkNoError(t, err)
	j.stdout = writer
	t.Cleanup(func() { writer.Close() })
	go func() {
		defer reader.Close()
		j.output <- string(must(io.ReadAll(reader)))
	}()
	checkNoError(t, n.runForEachRank(func(ctx context.Context, rank int) error { return j.launchRank(ctx, rank, environment, arguments) }))
	return j
}

func (j *mpiJob) buildVMConfig(rank int) vm.Config {
	config := buildSandboxConfig(rank, j.program)
	config.Mounts = append(config.Mounts,
		sandbox.Mount{Source: j.library, Target: guestlibrary.LibraryDirectory},
		sandbox.Mount{Source: j.timingPage, Target: guestlibrary.TimingPath, Writable: true})
	if prefix := os.Getenv("GANG_TEST_MPICH5_PREFIX"); prefix != "" {
		config.Mounts = append(config.Mounts, sandbox.Mount{Source: prefix, Target: prefix})
	}
	return vm.Config{Sandbox: config, Pool: j.pool, HostFiles: &hostfile.Set{}, VolatilePaths: []string{guestlibrary.TimingPath}}
}

func (j *mpiJob) launchRank(ctx context.Context, rank int, environment, arguments []string) error {
	r := &mpiRank{endpoint: j.getJob(rank).AddEndpoint(rank)}
	session, pmiSocket, err := j.pmiServer.OpenSession(pmi.SessionConfig{Rank: rank, ApplicationIndex: rank, OnAbort: func(code int) { j.abortedWith <- code }})
	if err != nil {
		return err
	}
	defer pmiSocket.Close()
	settings := mpienv.BuildEnvironment(mpienv.Config{Rank: rank, RankCount: len(j.ranks), PMIDescriptor: pmiDescriptor, PMILibrary: guestlibrary.PMILibraryPath})
	settings = slices.DeleteFunc(slices.Concat(settings, guestlibrary.BuildEnvironment(0)), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		return slices.ContainsFunc(environment, func(override string) bool { return strings.HasPrefix(override, name+"=") })
	})
	command := sandbox.Command{Path: j.program, Arguments: arguments, Environment: append(settings, environment...), Files: []*os.File{nil, j.stdout, j.stdout, pmiSocket}}
	command.Files[0] = must(os.Open(os.DevNull))
	defer command.Files[0].Close()
	launch, err := vm.PrepareLaunch(ctx, j.buildVMConfig(rank))
	if err == nil {
		r.vm, err = launch.Run(ctx, command, r.endpoint.Serve)
	}
	if err != nil {
		return err
	}
	j.t.Cleanup(r.vm.Kill)
	r.endpoint.SetFileReplacer(r.vm)
	r.session, r.pmiFileID, j.ranks[rank] = session, must(getFileID(int(pmiSocket.Fd()))), r
	return nil
}

// wait returns the output once all ranks have exited successfully.
func (j *mpiJob) wait() string {
	j.t.Helper()
	killRanks := func() {
		for _, r := range j.ranks {
			r.vm.Kill()
		}
	}
	defer time.AfterFunc(mpiTimeout, killRanks).Stop()
	_ = j.runForEachRank(func(_ context.Context, rank int) error {
		if status := j.ranks[rank].vm.Wait(); status != (sandbox.ExitStatus{}) {
			j.t.Errorf("rank %d ended with %+v", rank, status)
			killRanks()
		}
		return nil
	})
	j.stdout.Close()
	output := <-j.output
	if err := j.checkStreams(); err != nil || j.t.Failed() {
		j.t.Fatalf("CheckStreams: %v; output:\n%s", err, output)
	}
	return output
}

func (r *mpiRank) freeze(ctx context.Context, scope Scope) (err error) {
	r.endpoint.BeginFreeze()
	r.files = nil
	if r.frozen, err = r.vm.Freeze(ctx); err == nil {
		r.files, err = r.frozen.ListExternalFiles()
	}
	if err != nil && !errors.Is(err, vm.ErrExited) {
		return err
	}
	var files []ExternalFile
	for _, file := range r.files {
		files = append(files, ExternalFile(file))
	}
	return r.endpoint.CaptureSendQueues(files, scope)
}

// capture freezes the job. It returns nil if all ranks have exited.
func (j *mpiJob) capture(scope Scope) []*vnetpb.Endpoint {
	j.t.Helper()
	checkNoError(j.t, j.runForEachRank(func(ctx context.Context, rank int) error { return j.ranks[rank].freeze(ctx, scope) }))
	if !slices.ContainsFunc(j.ranks, func(r *mpiRank) bool { return r.frozen != nil }) {
		return nil
	}
	states, err := j.captureEndpoints(func(rank int) *Endpoint { return j.ranks[rank].endpoint })
	checkNoError(j.t, err)
	return states
}

func (r *mpiRank) resume() error {
	defer r.endpoint.EndFreeze()
	if r.frozen == nil {
		return nil
	}
	return r.frozen.Resume()
}

func (r *mpiRank) reconnect(ctx context.Context, operation uint64) error {
	return r.endpoint.ReconnectAndInstall(ctx, operation, func(files map[uint64]*os.File) error {
		if r.frozen == nil {
			return nil
		}
		return r.frozen.ReplaceFiles(ctx, files)
	})
}

// reconnectStreams replaces every stream of the captured job, and resumes it.
func (j *mpiJob) reconnectStreams() {
	j.t.Helper()
	j.commitPlacement(j.hostIndexes)
	checkNoError(j.t, j.runForEachRank(func(ctx context.Context, rank int) error {
		return errors.Join(j.ranks[rank].reconnect(ctx, j.operation), j.ranks[rank].resume())
	}))
}
