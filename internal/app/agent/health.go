package agent

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/host/health"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/diskio"
)

const (
	// linkProtocol is the transport protocol of MeasureLink.
	linkProtocol       = "gang-link/1"
	pathSampleInterval = 2 * time.Second
)

// healthMonitor gathers the host's gangpb.HostHealth.
type healthMonitor struct {
	disk  *health.DiskMonitor
	check health.CommandCheck
	paths health.PathWatcher
	// sampler is nil if the host has no real VMs.
	sampler     *vnet.PathSampler
	streamPaths atomic.Pointer[[]*gangpb.StreamPath]
	// changed makes the next heartbeat early.
	changed chan struct{}
}

func (a *agent) openHealthMonitor() (err error) {
	m := &a.health
	m.changed = make(chan struct{}, 1)
	m.check.Command, m.check.HostName, m.check.Interval = a.config.HealthCheck, a.config.Name, cmp.Or(a.config.HealthCheckInterval, health.DefaultCheckInterval)
	m.paths.OnChange = m.reportSoon
	m.streamPaths.Store(new([]*gangpb.StreamPath))
	m.disk, err = health.NewDiskMonitor(a.config.DataDirectory)
	return err
}

func (m *healthMonitor) reportSoon() {
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

// monitorHealth returns when the agent shuts down.
func (a *agent) monitorHealth() error {
	go a.health.disk.Run(a.ctx, a.failureTimeout.Get)
	go a.health.check.Run(a.ctx)
	for {
		select {
		case <-a.ctx.Done():
			return nil
		case <-cadence.After(pathSampleInterval):
		}
		if a.health.sampler != nil {
			a.health.streamPaths.Store(new(a.health.sampler.Sample()))
		}
	}
}

func (a *agent) buildHealthReport() *gangpb.HostHealth {
	m := &a.health
	report := &gangpb.HostHealth{DiskId: m.disk.GetDiskID(), IsStopping: a.stop.isRequested.Load(), PathPresence: m.paths.GetPresence(), StreamPaths: *m.streamPaths.Load()}
	for _, fault := range []*gangpb.HostFault{m.disk.GetFault(), m.check.GetFault()} {
		if fault != nil {
			report.Faults = append(report.Faults, fault)
		}
	}
	return report
}

func (a *agent) applyHealthDirective(directive *gangpb.HostDirective) {
	a.store.AvoidDisk(directive.Health.GetAvoidsDisk())
	a.health.paths.Watch(a.ctx, directive.Health.GetWatchedPaths())
	pinnedJobs := slices.DeleteFunc(slices.Clone(directive.Jobs), func(job *gangpb.Job) bool { return !job.Spec.IsPinned() })
	a.stop.hasJobs.Store(len(directive.Incarnations) > len(pinnedJobs))
	a.stop.isPermitted.Store(directive.Health.GetMayStop())
}

func (s *agentService) MeasureLink(ctx context.Context, request *gangpb.MeasureLinkRequest) (*gangpb.LinkMeasurement, error) {
	conn, err := s.dial(ctx, request.GetAddress(), linkProtocol)
	if err != nil {
		return nil, err
	}
	return health.MeasureLink(ctx, conn, func() (*unix.TCPInfo, error) { return transport.ReadTCPInfo(conn) })
}

// runOnDisk returns the result of write, or UNAVAILABLE once the disk is avoided, so that the client tries another host.
// write then goes on in the background.
func (a *agent) runOnDisk(write func() error) error {
	result, disk := make(chan error, 1), a.store.WatchDisk()
	if disk.Err() == nil {
		go func() { result <- write() }()
	}
	select {
	case err := <-result:
		if !diskio.IsDiskError(err) {
			return err
		}
		return status.Errorf(codes.Unavailable, "host %s: %v", a.config.Name, err)
	case <-disk.Done():
		return status.Errorf(codes.Unavailable, "host %s: %v", a.config.Name, diskio.ErrAvoided)
	}
}
