// Package agent wires one host together: its zones, store, network, ranks and the
// coordinators that the leader assigns to it.
package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/metrics"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/control/witness"
	"github.com/gang-cluster/gang/internal/host/health"
	"github.com/gang-cluster/gang/internal/host/machine"
	"github.com/gang-cluster/gang/internal/host/rank"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/host/zone"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/joblog"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// storeProtocol is the transport protocol of checkpoint blocks.
const storeProtocol = "gang-store/1"

type agent struct {
	config      Config
	description *gangpb.HostDescription
	// ctx ends when the agent shuts down.
	ctx context.Context
	// closers run in reverse order at shutdown.
	closers []func()

	mux     *transport.Mux
	streams net.Listener
	peerConnections
	control gangpb.ControlClient
	cluster gangpb.ClusterClient
	// failureTimeout follows the leader's directives.
	failureTimeout liveness.Timeout

	zones            *zone.Zones
	store            *store.Store
	pacer            *pacing.Pacer
	worker           *worker.Host
	coordinators     *coordinators
	events           *eventPublisher
	retention        *retentionQueue
	diskReserveBytes uint64
	transferMemory   transferMemory
	witness          *witness.Host
	leader           *transport.LeaderConn
	health           healthMonitor
	stop             stopState
	reportReady      func()
	// lastReport is kept for the metrics. leaderContactTime is that of the last directive, or nil.
	lastReport        atomic.Pointer[gangpb.HostReport]
	leaderContactTime atomic.Pointer[time.Time]
	// directive is the newest that the agent has applied, or nil.
	directive atomic.Pointer[gangpb.HostDirective]
	// clusterID is empty until the first directive. Only the goroutine of runSessions uses it.
	clusterID string
}

// Run runs an agent until stopCtx ends, and then for up to Config.GetStopTimeout. It kills the host's VMs before it returns.
func Run(stopCtx context.Context, config Config) error {
	ctx, shutDown := context.WithCancel(context.WithoutCancel(stopCtx))
	defer shutDown()
	tasks, ctx := errgroup.WithContext(ctx)
	a := &agent{config: config, ctx: ctx, reportReady: func() {}}
	a.transferMemory = newTransferMemory(zone.GetAgentMemoryBytes() / directoryMemoryDivisor)
	if config.OnReady != nil {
		a.reportReady = sync.OnceFunc(config.OnReady)
	}
	for _, open := range []func() error{a.prepareDirectory, a.openHealthMonitor, a.openNetwork, a.selectAdvertiseHost, a.openPeerConnections, a.openZones, a.openStore, a.openWorker, a.openRetention, a.describeHost} {
		if err := open(); err != nil {
			a.close()
			return err
		}
	}
	metrics.RegisterAgent(config.Metrics, func() metrics.AgentState {
		return metrics.AgentState{Description: a.description, Report: a.lastReport.Load(), LeaderContactTime: a.getLeaderContactTime()}
	})
	a.serve(tasks)
	select {
	case <-ctx.Done():
	case <-stopCtx.Done():
		if config.GetStopTimeout != nil {
			a.handOverJobs(config.GetStopTimeout())
		}
	}
	shutDown()
	a.close()
	return tasks.Wait()
}

func (a *agent) onClose(closer func()) {
	a.closers = append(a.closers, closer)
}

func (a *agent) close() {
	for _, closer := range slices.Backward(a.closers) {
		closer()
	}
}

func (a *agent) getPath(name string) string {
	return filepath.Join(a.config.DataDirectory, name)
}

func (a *agent) getUnsavedLogs() joblog.Archive {
	return joblog.Archive{Directory: a.getPath(batchDirectoryName)}
}

// prepareDirectory makes all paths canonical, and removes the scratch files of a predecessor.
func (a *agent) prepareDirectory() error {
	if err := os.MkdirAll(a.config.DataDirectory, 0o700); err != nil {
		return err
	}
	paths := append([]string{a.config.DataDirectory}, a.config.HiddenPaths...)
	for index, path := range paths {
		absolute, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		if paths[index], err = filepath.EvalSymlinks(absolute); err != nil {
			return err
		}
	}
	a.config.DataDirectory, a.config.HiddenPaths = paths[0], paths
	return os.RemoveAll(a.getPath(scratchDirectoryName))
}

func (a *agent) openNetwork() (err error) {
	if err := a.config.Credentials.LoadRevocations(a.getPath(revocationsFileName)); err != nil {
		return err
	}
	if a.mux, err = transport.Listen(a.config.ListenAddress, a.config.Credentials); err != nil {
		return err
	}
	a.onClose(func() { _ = a.mux.Close() })
	if a.streams, err = net.Listen("tcp", a.config.StreamListenAddress); err != nil {
		return err
	}
	a.onClose(func() { _ = a.streams.Close() })
	leader, err := transport.DialLeader(a.config.Managers, a.config.Credentials)
	if err != nil {
		return err
	}
	leader.SetFailureTimeout(a.failureTimeout.Get)
	a.control, a.cluster = gangpb.NewControlClient(leader), gangpb.NewClusterClient(leader)
	a.witness, a.leader = witness.OpenHost(a.getPath(witnessFileName), a.config.Logger), leader
	leader.SetManagers(a.witness.ListManagerAddresses())
	a.events = newEventPublisher(a.control, a.config.Logger)
	a.onClose(func() { _ = leader.Close() })
	return nil
}

func (a *agent) openZones() (err error) {
	a.config.StagingMemoryBytes = cmp.Or(a.config.StagingMemoryBytes, a.config.ReservedMemoryBytes/2)
	a.zones, err = zone.Open(zone.Config{
		Name: a.config.Name, CPUs: a.config.CPUs, ReservedCPUCount: a.config.ReservedCPUCount, SharedCPUs: a.config.SharedCPUs,
		ReservedMemoryBytes: a.config.ReservedMemoryBytes, StagingMemoryBytes: a.config.StagingMemoryBytes,
		NeighborCgroups: a.config.NeighborCgroups, StateDirectory: GetZoneDirectory(a.config.DataDirectory), Logger: a.config.Logger,
	})
	if err != nil {
		return err
	}
	a.onClose(a.zones.Close)
	return nil
}

// computeOverlayMemory returns how much new data the host keeps in memory while its disk is faulty. The default staging memory leaves twice that much free.
func (a *agent) computeOverlayMemory() (uint64, error) {
	const minOverlayBytes, machineMemoryDivisor = 256 << 20, 16
	machineBytes, err := machine.GetMemoryBytes()
	return min(max(a.config.StagingMemoryBytes, minOverlayBytes), machineBytes/machineMemoryDivisor), err
}

func (a *agent) openStore() error {
	overlayBytes, err := a.computeOverlayMemory()
	if err != nil {
		return err
	}
	a.pacer = pacing.NewPacer(pacing.Config{Dial: a.newDialer(probeProtocol, transport.NewTimestampedConn), MaxBytesPerSecond: selectMaxRate(a.ctx, a.config)})
	a.onClose(a.pacer.Close)
	a.store, err = store.Open(store.Config{
		Directory:          a.getPath(storeDirectoryName),
		Dial:               a.newDialer(storeProtocol, transport.NewBulkConn),
		Pacer:              a.pacer,
		Address:            a.getAdvertisedAddress(a.mux.Addr()),
		OnDamage:           a.reportDamage,
		OverlayMemoryBytes: overlayBytes,
		Logger:             a.config.Logger,
	})
	if err != nil {
		return err
	}
	a.onClose(func() { _ = a.store.Close() })
	return nil
}

func (a *agent) openRetention() error {
	records := openRecordCopies(a.config.DataDirectory, a.config.Credentials.GetAuthorityFingerprint(), a.control, a.config.Logger)
	a.diskReserveBytes = diskspace.GetReserve(a.config.DataDirectory)
	a.retention = newRetentionQueue(a.store, a.getUnsavedLogs(), records, a.config.Logger)
	return nil
}

func (a *agent) openWorker() error {
	openGroup := a.config.OpenGroup
	if openGroup == nil {
		if err := a.zones.ConfineAgent(); err != nil {
			a.config.Logger.Info("the agent competes with ranks for CPU time", "error", err)
		}
		stopWatcher, err := fusedev.StartExitWatcher(a.config.DataDirectory)
		if err != nil {
			return err
		}
		a.onClose(stopWatcher)
		staging, err := memory.NewPool(a.config.StagingMemoryBytes)
		if err != nil {
			return err
		}
		ranks := &rank.Host{
			Name: a.config.Name, Zones: a.zones, Network: vnet.NewHost(a.streams, a.config.Logger), Staging: staging, Pacer: a.pacer,
			HiddenPaths: a.config.HiddenPaths, CommandDirectory: filepath.Join(a.getPath(scratchDirectoryName), "commands"),
			ConnectShared: a.connectShared, DialDirectory: a.dialDirectory, FailureTimeout: &a.failureTimeout, Logger: a.config.Logger,
		}
		ranks.VMDirectories.Path, ranks.VMDirectories.Disk = filepath.Join(a.getPath(scratchDirectoryName), "vms"), a.store.GetDisk()
		a.onClose(ranks.Network.Close)
		openGroup, a.health.sampler = ranks.OpenGroup, ranks.Network.NewPathSampler()
	}
	a.worker = worker.NewHost(worker.Config{
		Name: a.config.Name, Directory: a.getPath(scratchDirectoryName), Store: a.store, Zones: cmp.Or[worker.Zones](a.config.Zones, a.zones),
		UnsavedLogs: a.getUnsavedLogs(), WaitUntilMember: a.waitUntilMember, CallForJob: a.callForJob,
		OpenGroup: openGroup, ConnectWorker: a.connectWorker, Ping: a.ping, HiddenPaths: a.config.HiddenPaths, ProbeStreamAddress: probeStreamAddress, FailureTimeout: &a.failureTimeout, Logger: a.config.Logger,
	})
	a.onClose(a.worker.Close)
	a.coordinators = &coordinators{agent: a}
	a.onClose(a.coordinators.close)
	return nil
}

// selectAdvertiseHost applies the default of Config.AdvertiseHost.
func (a *agent) selectAdvertiseHost() (err error) {
	switch address := a.mux.Addr().(*net.TCPAddr).IP; {
	case a.config.AdvertiseHost != "":
	case !address.IsUnspecified():
		a.config.AdvertiseHost = address.String()
	default:
		a.config.AdvertiseHost, err = os.Hostname()
	}
	return err
}

func (a *agent) getAdvertisedAddress(listening net.Addr) string {
	return net.JoinHostPort(a.config.AdvertiseHost, fmt.Sprint(listening.(*net.TCPAddr).Port))
}

func (a *agent) describeHost() error {
	a.description = &gangpb.HostDescription{
		Name: a.config.Name, Rack: a.config.Rack, Labels: a.config.Labels, Version: a.config.Version, ProtocolVersion: gangpb.ClusterProtocolVersion,
		Address: &gangpb.HostAddress{
			Control: a.getAdvertisedAddress(a.mux.Addr()),
			Stream:  a.getAdvertisedAddress(a.streams.Addr()),
		},
		InstanceId: rand.Text(), AgentPid: int32(os.Getpid()), CpuClass: vm.GetCPUClass(),
		ReservedCpuCount: uint32(a.config.ReservedCPUCount), ReservedMemoryBytes: a.config.ReservedMemoryBytes,
		StagingMemoryBytes: a.config.StagingMemoryBytes, StorageBytesPerSecond: a.config.StorageBytesPerSecond,
		Isolation: a.zones.ListIsolation(), CommodityMemoryBytes: a.zones.GetCommodityBytes(), BatchDirectoryBytes: a.transferMemory.capacityBytes,
	}
	for _, cpu := range a.zones.ListCPUs() {
		a.description.Cpus = append(a.description.Cpus, int32(cpu))
	}
	return nil
}

// serve starts every service. One that ends before the shutdown stops the agent.
func (a *agent) serve(tasks *errgroup.Group) {
	server := transport.NewGRPCServer(a.config.Credentials, map[string][]pki.Role{
		gangpb.Agent_ServiceDesc.ServiceName:   {pki.RoleManager},
		gangpb.Agent_Ping_FullMethodName:       {pki.RoleManager, pki.RoleAgent},
		gangpb.JobData_ServiceDesc.ServiceName: {pki.RoleAdmin, pki.RoleUser},
	})
	gangpb.RegisterAgentServer(server, &agentService{agent: a})
	gangpb.RegisterJobDataServer(server, &jobDataService{agent: a})
	a.onClose(server.Stop)
	peerServer := a.newPeerServer()
	calls, blocks, volumes := a.mux.GetListener(transport.ProtocolGRPC), a.mux.GetListener(storeProtocol), a.mux.GetListener(volumeProtocol)
	probes, measurements := a.mux.GetListener(probeProtocol), a.mux.GetListener(linkProtocol)
	for _, service := range []func() error{
		func() error { return server.Serve(calls) },
		func() error { return a.store.Serve(transport.AdaptListener(blocks, transport.NewBulkConn)) },
		func() error { return a.pacer.Serve(transport.AdaptListener(probes, transport.NewTimestampedConn)) },
		func() error { return peerServer.Serve(a.peerCalls) },
		func() error { return a.worker.ServeDirectories(a.directories) },
		func() error {
			return a.worker.ServeDirectories(transport.AdaptListener(volumes, transport.NewBatchedConn))
		},
		func() error { return a.events.run(a.ctx) },
		func() error { return a.retention.run(a.ctx) },
		func() error { return a.witness.SavePeriodically(a.ctx) },
		func() error { return health.ServeLinkMeasurements(measurements) },
		a.monitorHealth,
		a.fetchRetentionFromCoordinators,
		a.runSessions,
	} {
		tasks.Go(func() error {
			if err := service(); a.ctx.Err() == nil {
				return cmp.Or(err, errors.New("a service of the agent stopped"))
			}
			return nil
		})
	}
}

func (a *agent) dial(ctx context.Context, address, protocol string) (net.Conn, error) {
	return transport.Dial(ctx, a.config.Credentials, address, protocol)
}
