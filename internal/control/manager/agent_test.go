package manager_test

import (
	"context"
	cryptorand "crypto/rand"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/control/witness"
)

// scriptedAgent speaks the agents' side of the protocol over real gRPC. It runs no VM and stores no
// image.
type scriptedAgent struct {
	gangpb.UnimplementedAgentServer
	cluster     *testCluster
	description *gangpb.HostDescription
	control     gangpb.ControlClient
	witness     *witness.Host
	crash       func()
	// isPaused stops its reports and its replies to pings.
	isPaused  atomic.Bool
	operation atomic.Uint64
	// cutMu makes cuts take turns, as in a coordinator. Two leaders may each have sent a request.
	cutMu sync.Mutex
}

func (c *testCluster) startAgent(name, storeID string) *scriptedAgent {
	credentials := pkitest.IssueCredentials(c.t, c.authority, pki.RoleAgent, name)
	mux, err := transport.Listen(allocateAddress(), credentials)
	check(c.t, err)
	conn, err := transport.DialLeader(c.addresses, credentials)
	check(c.t, err)
	agent := &scriptedAgent{cluster: c, control: gangpb.NewControlClient(conn), description: &gangpb.HostDescription{
		ProtocolVersion:     gangpb.ClusterProtocolVersion,
		Name:                name,
		Address:             &gangpb.HostAddress{Control: mux.Addr().String()},
		StoreId:             storeID,
		InstanceId:          cryptorand.Text(),
		Rack:                name[:len(name)-1],
		ReservedCpuCount:    c.slotsPerHost,
		ReservedMemoryBytes: 1 << 40,
	}}
	agent.witness = witness.OpenHost(filepath.Join(c.t.TempDir(), "witness"), slog.Default())
	server := transport.NewGRPCServer(credentials, map[string][]pki.Role{gangpb.Agent_ServiceDesc.ServiceName: {pki.RoleManager}})
	gangpb.RegisterAgentServer(server, agent)
	ctx, cancel := context.WithCancel(c.ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { _ = server.Serve(mux.GetListener(transport.ProtocolGRPC)) })
	goroutines.Go(func() {
		for ctx.Err() == nil {
			agent.runSession(ctx)
			time.Sleep(20 * time.Millisecond)
		}
	})
	agent.crash = sync.OnceFunc(func() {
		_ = mux.Close()
		server.Stop()
		cancel()
		_ = conn.Close()
	})
	c.t.Cleanup(func() {
		agent.crash()
		goroutines.Wait()
	})
	c.agents.Store(name, agent)
	return agent
}

func (a *scriptedAgent) runSession(agentContext context.Context) {
	ctx, cancel := context.WithCancel(agentContext)
	defer cancel()
	stream, err := a.control.Connect(ctx)
	if err != nil {
		return
	}
	var recordVersions atomic.Pointer[map[string]uint64]
	recordVersions.Store(new(map[string]uint64))
	go func() {
		report := &gangpb.HostReport{Description: a.description, StoredJobs: &gangpb.StoredJobs{}, DiskRevisions: a.witness.GetRevisions()}
		for ctx.Err() == nil {
			if !a.isPaused.Load() {
				report.RecordVersions = *recordVersions.Load()
				_ = stream.Send(report)
				report = &gangpb.HostReport{Load: &gangpb.HostLoad{CommodityShare: 1}}
			}
			time.Sleep(500 * time.Millisecond)
		}
	}()
	for {
		directive, err := stream.Recv()
		if err != nil {
			return
		}
		a.witness.Observe(directive.GetDiskRevisions())
		versions := maps.Collect(maps.All(*recordVersions.Load()))
		for _, retention := range directive.GetRetention() {
			versions[retention.GetJobId()] = retention.GetRecordVersion()
		}
		recordVersions.Store(&versions)
		for _, job := range directive.GetJobs() {
			go a.followDirective(agentContext, job)
		}
	}
}

// followDirective ignores errors, because the next directive repeats whatever is still to do.
func (a *scriptedAgent) followDirective(ctx context.Context, job *gangpb.Job) {
	incarnation := &gangpb.JobIncarnation{JobId: job.GetId(), Incarnation: job.GetIncarnation()}
	if job.GetStopRequest() != nil {
		_, _ = a.control.EndJob(ctx, &gangpb.EndJobRequest{Job: incarnation, Result: job.GetStopRequest()})
	} else if job.GetState() != running {
		_, _ = a.control.ReportStarted(ctx, &gangpb.ReportStartedRequest{Job: incarnation, Pids: make([]int32, len(job.GetRanks()))})
	}
}

func (a *scriptedAgent) Ping(ctx context.Context, _ *emptypb.Empty) (*gangpb.PingResponse, error) {
	if a.isPaused.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &gangpb.PingResponse{InstanceId: a.description.GetInstanceId()}, nil
}

func (a *scriptedAgent) getHolder() *gangpb.Holder {
	return &gangpb.Holder{Host: a.description.GetName(), StoreId: a.description.GetStoreId()}
}

func (a *scriptedAgent) CopyImage(context.Context, *gangpb.CopyImageRequest) (*gangpb.Holder, error) {
	return a.getHolder(), nil
}

// Checkpoint with incarnation 0 commits the input.
func (a *scriptedAgent) Checkpoint(ctx context.Context, request *gangpb.CheckpointRequest) (*emptypb.Empty, error) {
	a.cutMu.Lock()
	defer a.cutMu.Unlock()
	job, err := a.cluster.admin.GetJob(ctx, &gangpb.JobRequest{Job: request.GetJob().GetJobId()})
	if err != nil {
		return nil, err
	}
	plan, err := a.control.PlanCheckpoint(ctx, &gangpb.PlanCheckpointRequest{Job: request.GetJob()})
	if err != nil {
		return nil, err
	}
	newImage := func(source, replica string) *gangpb.SavedImage {
		holders := []*gangpb.Holder{a.cluster.getAgent(source).getHolder(), a.cluster.getAgent(replica).getHolder()}
		return &gangpb.SavedImage{Reference: []byte(cryptorand.Text()), Holders: holders, SizeBytes: 8 << 30}
	}
	checkpoint := &gangpb.Checkpoint{Directory: newImage(a.description.GetName(), plan.GetDirectoryReplica())}
	if incarnation := request.GetJob().GetIncarnation(); incarnation > 0 {
		checkpoint.Id = job.GetCheckpoint().GetId() + 1
		checkpoint.Generation = &gangpb.Generation{Incarnation: incarnation, Operation: a.operation.Add(1)}
		checkpoint.Logs = newImage(a.description.GetName(), plan.GetDirectoryReplica())
		for rank, placement := range job.GetRanks() {
			checkpoint.Ranks = append(checkpoint.Ranks, newImage(placement.GetHost(), plan.GetRankReplicas()[rank]))
		}
	}
	return a.control.CommitCheckpoint(ctx, &gangpb.CommitCheckpointRequest{Job: request.GetJob(), Checkpoint: checkpoint, Continuation: request.GetContinuation()})
}

func (a *scriptedAgent) Migrate(ctx context.Context, request *gangpb.MigrateRequest) (*emptypb.Empty, error) {
	migration := &gangpb.Migration{Operation: a.operation.Add(1), Ranks: request.GetRanks(), Destination: request.GetDestination()}
	if _, err := a.control.ReserveMigration(ctx, &gangpb.ReserveMigrationRequest{Job: request.GetJob(), Migration: migration}); err != nil {
		return nil, err
	}
	pids := make([]int32, len(request.GetRanks()))
	return a.control.FinishMigration(ctx, &gangpb.FinishMigrationRequest{Job: request.GetJob(), Operation: migration.GetOperation(), Commit: true, Pids: pids})
}
