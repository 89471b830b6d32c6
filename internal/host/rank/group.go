// Package rank assembles a VM from its parts: a network endpoint, a mount of the job directory and, for
// each of its ranks, a slot in the reserved zone or a group in the commodity zone, a PMI session, standard streams and a timing page.
// It implements worker.Group and worker.Rank.
package rank

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/host/zone"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/pmi"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/pacing"
)

// Host is what all ranks of a host share.
type Host struct {
	Name        string
	Zones       *zone.Zones
	Network     *vnet.Host
	Staging     *memory.Pool
	Pacer       *pacing.Pacer
	HiddenPaths []string
	// CommandDirectory receives the commands for job scripts.
	CommandDirectory string
	// VMDirectories has the files and mounts of each VM.
	VMDirectories sandbox.DirectorySet
	// ConnectShared returns a client for the agent at address.
	ConnectShared func(address string) (workerpb.SharedClient, error)
	// DialDirectory opens a connection for service to the agent at address.
	DialDirectory  func(ctx context.Context, address string, service worker.DirectoryService) (net.Conn, error)
	FailureTimeout *liveness.Timeout
	Logger         *slog.Logger

	// stagingDemand is the sum of the running ranks' peak memory use, in bytes.
	stagingDemand atomic.Uint64
	commands      stepCommands
}

type group struct {
	host   *Host
	config worker.GroupConfig
	logger *slog.Logger

	shared  *sharedClient
	network *vnet.Job
	pmi     *pmi.Server
	files   *fsclient.Client
	hold    holdState
	clock   clockRelay
	// batch is set once the rank of a batch job has been added.
	batch atomic.Pointer[zone.BatchGroup]
}

// OpenGroup prepares the host for ranks of config.Job.
func (h *Host) OpenGroup(config worker.GroupConfig) (worker.Group, error) {
	job := config.Job
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	g := &group{host: h, config: config, logger: h.Logger.With("job", job.Id, "incarnation", job.Incarnation)}
	g.shared = &sharedClient{
		host: h, address: job.Addresses[job.Coordinator].GetControl(),
		job: &gangpb.JobIncarnation{JobId: job.Id, Incarnation: job.Incarnation},
	}
	var err error
	g.network, err = h.Network.OpenJob(vnet.JobConfig{
		ID: job.Id, Incarnation: job.Incarnation, Secret: job.NetworkSecret, HostName: h.Name,
		Placement: listLocations(job), OnStreamFailure: g.reportBroken, FailureTimeout: h.FailureTimeout, UsesKernelTCP: job.Spec.IsBatch(),
		Outbound: vnet.OutboundConfig{Destinations: job.ListGatewayDestinations(), CallGateway: g.shared.callGateway},
	})
	if err != nil {
		return nil, err
	}
	g.pmi = pmi.NewServer(pmi.ServerConfig{JobID: job.Id, RankCount: job.Spec.CountRanks(), RanksPerNode: job.Spec.GetVMSize(), Backend: g.shared, Logger: g.logger})
	g.files = fsclient.New(fsclient.Config{
		Volume: config.Volume, DialVolume: g.shared.dialVolume, Address: job.Addresses[h.Name].GetControl(),
		Dial: g.dialDirectory, CacheDirectory: filepath.Join(config.Directory, "cache"),
		Logger: g.logger, OnFailure: g.reportBroken, OnSlowVolume: config.OnSlowVolume,
		Base: guestenv.NewBaseReader(job, h.HiddenPaths), MountPoints: guestenv.ListMountPoints(job.Spec),
	})
	g.clock.start(g.shared)
	return g, nil
}

func listLocations(job *gangpb.Job) []vnet.Location {
	locations := make([]vnet.Location, len(job.Ranks))
	for index, placement := range job.Ranks {
		locations[index] = vnet.Location{Host: placement.Host, Address: job.Addresses[placement.Host].GetStream()}
	}
	return locations
}

func (g *group) reportBroken(err error) {
	g.config.OnFailure(stepfailure.New(workerpb.Broken, fmt.Errorf("host %s: %w", g.host.Name, err)))
}

func (g *group) SetPlacement(operation uint64, job *gangpb.Job) {
	g.network.SetPlacement(operation, listLocations(job))
}

func (g *group) CheckStreams() error {
	return classifyError(g.network.CheckStreams())
}

func (g *group) ListUnreachableHosts() []string {
	return g.network.ListUnreachableHosts(g.host.FailureTimeout.Get())
}

// HasSilentLink implements worker.LinkObserver.
func (g *group) HasSilentLink() bool {
	const minSilence = 1500 * time.Millisecond // The same as for a host's reports to the coordinator.
	return len(g.network.ListUnreachableHosts(minSilence)) > 0
}

func (g *group) GetStagingMemory() worker.StagingMemory {
	capacity, free := g.host.Staging.CountBytes()
	return worker.StagingMemory{Capacity: capacity, Free: free, Demand: g.host.stagingDemand.Load()}
}

func (g *group) Close() {
	g.files.Close()
	g.pmi.Close()
	g.network.Close()
	g.hold.close()
	g.clock.stop()
}

// classifyError marks the errors after which the job must fail or restart.
func classifyError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, vnet.ErrStreamFailed):
		return stepfailure.New(workerpb.Broken, err)
	case errors.Is(err, vnet.ErrUnsupported) || isPermanentlyUnsupported(err):
		return stepfailure.New(workerpb.Fatal, err)
	case errors.Is(err, vnet.ErrTransient) || errors.Is(err, vnet.ErrTransientState) || errors.As(err, new(*vm.UnsupportedError)):
		return &workerpb.Failure{Kind: workerpb.Transient, Message: err.Error(), IsMomentary: true}
	default:
		return err
	}
}
