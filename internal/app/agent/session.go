package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/base/timedcall"
	"github.com/gang-cluster/gang/internal/control/witness"
	"github.com/gang-cluster/gang/internal/storage/store"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	reconnectDelay    = 100 * time.Millisecond
	// inventoryInterval is how often the store's usage and jobs are read.
	inventoryInterval = time.Second
	// A host with less than minFreeDiskBytes gets no new ranks, copies or batch jobs.
	minFreeDiskBytes = 16 << 20
)

var (
	errLeaderSilent = errors.New("the leader sent nothing within the failure timeout")
	errStoreWiped   = errors.New("the store was wiped, and a new session reports its new identity")
	errOtherCluster = errors.New("the managers belong to another cluster")
)

type session = grpc.BidiStreamingClient[gangpb.HostReport, gangpb.HostDirective]

// runSessions keeps a session with the leader. Jobs run on while there is none.
func (a *agent) runSessions() error {
	if stored, err := os.ReadFile(a.getPath(clusterIDFileName)); err == nil { // checkClusterID reports an error.
		a.leader.SetClusterID(string(stored))
	}
	var lastMessage string
	return retry.Until(a.ctx, reconnectDelay, func() (bool, error) {
		err := a.runSession()
		if a.ctx.Err() == nil && err.Error() != lastMessage {
			level := slog.LevelInfo
			if status.Code(err) == codes.FailedPrecondition {
				level = slog.LevelError
			}
			a.config.Logger.Log(a.ctx, level, "no session with the leader", "error", err)
		}
		lastMessage = err.Error()
		return errors.Is(err, errOtherCluster) || errors.Is(err, gangpb.ErrProtocolMismatch), err
	})
}

// runSession always returns an error.
func (a *agent) runSession() error {
	ctx, cancel := context.WithCancelCause(a.ctx)
	defer cancel(nil)
	defer a.stop.hasSession.Store(false)
	var watchdog liveness.Watchdog
	go func() {
		if watchdog.WaitForSilence(ctx, a.failureTimeout.Get) {
			cancel(errLeaderSilent)
		}
	}()
	stream, err := a.control.Connect(ctx)
	if err != nil {
		return err
	}
	records := &recordReports{isReported: map[string]bool{}}
	go a.sendReports(ctx, stream, records, cancel)
	for {
		directive, err := stream.Recv()
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		watchdog.RecordAnswer()
		if directive.DiskRevisions != nil {
			a.witness.Observe(directive.DiskRevisions)
			a.leader.SetManagers(a.witness.ListManagerAddresses())
		}
		if !directive.Unchanged {
			if err := a.applyDirective(directive); err != nil {
				return err
			}
			a.directive.Store(directive)
			a.retention.replace(retentionList{slices.Clone(directive.Retention), records})
		}
		a.leaderContactTime.Store(new(time.Now()))
		a.stop.hasSession.Store(true)
		a.reportReady()
	}
}

// ReadManagerAddresses returns the addresses that the managers have last announced to the agent with this data directory.
func ReadManagerAddresses(dataDirectory string, logger *slog.Logger) []string {
	return witness.OpenHost(filepath.Join(dataDirectory, witnessFileName), logger).ListManagerAddresses()
}

// getLeaderContactTime returns the Unix epoch before the first directive.
func (a *agent) getLeaderContactTime() time.Time {
	return *cmp.Or(a.leaderContactTime.Load(), new(time.Unix(0, 0)))
}

// waitUntilMember relies on the leader evicting no silent host before the failure timeout. The margin covers the heartbeats' delay.
func (a *agent) waitUntilMember(ctx context.Context) error {
	return retry.Poll(ctx, reconnectDelay, func() (bool, error) {
		return time.Since(a.getLeaderContactTime()) < a.failureTimeout.Get()-heartbeatInterval, nil
	})
}

// sendReports ends with the stream, whose error Recv returns. It touches no disk and does not
// wait long for cgroup files, so that a busy host is not taken for a dead one.
func (a *agent) sendReports(ctx context.Context, stream session, records *recordReports, cancel context.CancelCauseFunc) {
	var reportedJobs []string
	var reportedBytes map[string]uint64
	description := proto.CloneOf(a.description)
	var loadReading timedcall.Call[*gangpb.HostLoad]
	load := &gangpb.HostLoad{}
	for isFirst := true; ; isFirst = false {
		inventory := a.retention.getInventory()
		if current, ok := loadReading.Run(heartbeatInterval, a.zones.GetLoad); ok {
			load = current
		}
		report := &gangpb.HostReport{Load: proto.CloneOf(load), Progress: a.coordinators.getProgress(), HasReportedRecords: records.isComplete.Load()}
		report.RecordVersions = a.retention.records.versions.takeChanges(ctx, isFirst)
		report.FailedRecordVersions = a.retention.records.failedVersions.takeChanges(ctx, isFirst)
		report.Health = a.buildHealthReport()
		report.Load.StoreUsedBytes, report.Load.StoreFreeBytes = inventory.usedBytes, inventory.freeBytes
		report.Load.IsDiskFull, report.Load.IsDiskLow = inventory.freeBytes < minFreeDiskBytes, inventory.freeBytes < a.diskReserveBytes
		report.Load.DiskReserveBytes = a.diskReserveBytes
		report.StoredBytes, reportedBytes = inventory.listChangedBytes(reportedBytes), inventory.bytesByJob
		if isFirst {
			report.Description, description.StoreId = description, inventory.storeID
			report.DiskRevisions = a.witness.GetRevisions()
		}
		if inventory.storeID != description.StoreId {
			cancel(errStoreWiped)
			return
		}
		if isFirst || !slices.Equal(inventory.jobIDs, reportedJobs) {
			report.StoredJobs, reportedJobs = &gangpb.StoredJobs{JobIds: inventory.jobIDs}, inventory.jobIDs
		}
		a.lastReport.Store(report)
		if stream.Send(report) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-a.retention.records.versions.changed:
		case <-a.retention.records.failedVersions.changed:
		case <-a.health.changed:
		case <-cadence.After(heartbeatInterval):
		}
	}
}

func (a *agent) applyDirective(directive *gangpb.HostDirective) error {
	// A leader of the first release admits every agent, and assigns it work until it exits.
	if err := gangpb.CheckProtocolVersions(gangpb.ClusterProtocolVersion, directive.ProtocolVersion); err != nil {
		return err
	}
	if err := a.checkClusterID(directive.ClusterId); err != nil {
		return err
	}
	a.failureTimeout.Set(directive.ConfiguredFailureTimeout.AsDuration(), directive.FailureTimeout.AsDuration())
	if a.config.Credentials.Revoke(directive.Revocations...) {
		if err := a.config.Credentials.SaveRevocations(a.getPath(revocationsFileName)); err != nil {
			a.config.Logger.Warn("a restarted agent will admit revoked peers until it reaches the leader", "error", err)
		}
	}
	var sources []store.ImageSources
	for _, image := range directive.RepairedImages {
		sources = append(sources, store.ImageSources{Reference: image.Reference, Addresses: image.Addresses})
	}
	a.store.SetExtraSources(sources)
	coordinatedJobs := directive.Jobs
	a.applyHealthDirective(directive)
	// A stale coordinator stops before its ranks, so that it does not report their end as a fault.
	a.coordinators.stopOthers(coordinatedJobs)
	a.worker.ExpectRestarts(directive.RestartingJobIds)
	a.worker.Assign(directive.Incarnations)
	a.worker.End(directive.EndedIncarnations)
	a.worker.RecordPublications(coordinatedJobs)
	a.worker.RecordPlacements(coordinatedJobs)
	a.coordinators.start(coordinatedJobs)
	a.coordinators.forgetRemovedJobs(directive.Retention)
	return nil
}

// checkClusterID binds the data directory to the first cluster that it joins. Managers that have
// lost their data know no job, and would otherwise have every checkpoint removed.
func (a *agent) checkClusterID(clusterID string) error {
	if a.clusterID == "" {
		path := a.getPath(clusterIDFileName)
		stored, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			stored, err = []byte(clusterID), atomicfile.Write(path, []byte(clusterID))
		}
		if err != nil {
			return err
		}
		a.clusterID = string(stored)
		a.leader.SetClusterID(a.clusterID)
	}
	if clusterID != a.clusterID {
		return fmt.Errorf("%w: cluster ID %s, expected %s; to join it and drop this host's checkpoints, remove %s",
			errOtherCluster, clusterID, a.clusterID, a.getPath(clusterIDFileName))
	}
	return nil
}
