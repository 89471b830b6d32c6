package web

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	fakeHostCount = 1200
	fakeJobCount  = 40
	fakeRankCount = 256
	slowRank      = 70
	markup        = `<img src=x onerror="document.title='markup'"></td>&amp;`
)

// fakeCluster is a cluster of the largest supported size, with markup in every user's text.
type fakeCluster struct {
	gangpb.ClusterClient
	hosts  []*gangpb.Host
	jobs   []*gangpb.Job
	events []*gangpb.Event
	isDown atomic.Bool
}

func newFakeCluster() *fakeCluster {
	c, random, now := &fakeCluster{}, rand.New(rand.NewPCG(1, 2)), time.Now()
	for index := range fakeHostCount {
		used := min(10, random.Uint32N(40))
		c.hosts = append(c.hosts, &gangpb.Host{
			Description: &gangpb.HostDescription{Name: fmt.Sprint("host-", index), Rack: fmt.Sprint("r", index/40), ReservedCpuCount: 10, ReservedMemoryBytes: 80 << 30, Version: "v1"},
			State:       gangpb.HostState_HOST_STATE_READY, ReservedCpusUsed: used, ReservedMemoryBytesUsed: uint64(used) << 33,
			Load: &gangpb.HostLoad{Noise: random.ExpFloat64() / 30, CommodityShare: min(1, 20*random.Float64()), StoreUsedBytes: 1 << 37, StoreFreeBytes: 1 << 39},
		})
	}
	c.hosts[17].State, c.hosts[17].Load, c.hosts[400].State = gangpb.HostState_HOST_STATE_DOWN, nil, gangpb.HostState_HOST_STATE_DRAINING
	for index := range fakeJobCount {
		job := &gangpb.Job{
			Id: fmt.Sprint("j", index), Owner: &gangpb.Owner{Name: "ada"}, State: gangpb.JobState_JOB_STATE_RUNNING, Incarnation: 2,
			Spec:        &gangpb.JobSpec{Name: fmt.Sprint("ocean-", index), Programs: []*gangpb.Program{{RankCount: fakeRankCount}}, CheckpointInterval: durationpb.New(10 * time.Minute)},
			SubmitTime:  timestamppb.New(now.Add(-time.Hour)),
			StartTime:   timestamppb.New(now.Add(-time.Hour)),
			Progress:    &gangpb.JobProgress{StepTime: durationpb.New(50 * time.Millisecond), WorkAtRisk: durationpb.New(time.Duration(random.IntN(600)) * time.Second)},
			TimeAccount: &gangpb.TimeAccount{ProductiveSeconds: 3420, CheckpointSeconds: 18, StragglerSeconds: 54, RollbackSeconds: 108},
		}
		for rank := range fakeRankCount {
			job.Ranks = append(job.Ranks, &gangpb.RankPlacement{Host: fmt.Sprint("host-", 26*index+rank/10)})
		}
		c.jobs = append(c.jobs, job)
	}
	c.jobs = append(c.jobs, &gangpb.Job{
		Id: "queued", State: gangpb.JobState_JOB_STATE_QUEUED, Reason: markup, Owner: &gangpb.Owner{Name: markup}, SubmitTime: timestamppb.New(now),
		Spec: &gangpb.JobSpec{Name: markup, Programs: []*gangpb.Program{{RankCount: 1}}},
	})
	c.events = []*gangpb.Event{
		{Time: timestamppb.New(now.Add(-3 * time.Minute)), Type: gangpb.EventCheckpointCommitted, Job: "j0", Message: "checkpoint 6 saved"},
		{Time: timestamppb.New(now.Add(-time.Minute)), Type: gangpb.EventMigrationCompleted, Job: "j0", Rank: new(uint32(200)), Message: markup},
	}
	return c
}

func (c *fakeCluster) GetUserName() string { return "ada" }

func (c *fakeCluster) ListHosts(context.Context, *emptypb.Empty, ...grpc.CallOption) (*gangpb.ListHostsResponse, error) {
	if c.isDown.Load() {
		return nil, status.Error(codes.Unavailable, "no manager runs")
	}
	return &gangpb.ListHostsResponse{Hosts: c.hosts}, nil
}

func (c *fakeCluster) ListJobs(context.Context, *gangpb.ListJobsRequest, ...grpc.CallOption) (*gangpb.ListJobsResponse, error) {
	return &gangpb.ListJobsResponse{Jobs: c.jobs}, nil
}

func (c *fakeCluster) ListLimits(context.Context, *emptypb.Empty, ...grpc.CallOption) (*gangpb.ListLimitsResponse, error) {
	unlimited := new(int32(gangpb.Unlimited))
	return &gangpb.ListLimitsResponse{Statuses: []*gangpb.LimitStatus{
		{Limits: &gangpb.Limits{Subject: gangpb.NewDefaultSubject(), MaxReservedCpus: new(int32(512)), MaxBatchJobs: unlimited, MaxPriority: new(int32(0))}},
		{Limits: &gangpb.Limits{Subject: gangpb.NewGroupSubject(100), MaxReservedCpus: unlimited, MaxBatchJobs: new(int32(200))}, BatchJobs: 200, WaitingJobs: 17},
		{Limits: &gangpb.Limits{Subject: gangpb.NewUserSubject(markup), MaxReservedCpus: new(int32(12000)), MaxBatchJobs: unlimited, MaxPriority: unlimited}, ReservedCpus: 10240},
	}}, nil
}

func (c *fakeCluster) GetUsage(_ context.Context, request *gangpb.GetUsageRequest, _ ...grpc.CallOption) (*gangpb.GetUsageResponse, error) {
	return &gangpb.GetUsageResponse{StartTime: request.GetStartTime(), Owners: []*gangpb.OwnerUsage{
		{Owner: markup, Usage: &gangpb.Usage{JobCount: 9000, BatchCpuSeconds: 5400}},
		{Owner: "ada", Usage: &gangpb.Usage{JobCount: 1200, ReservedCpuSeconds: 2e6 * 3600, LostCpuSeconds: 1e5 * 3600}},
	}}, nil
}

func (c *fakeCluster) GetJob(_ context.Context, request *gangpb.JobRequest, _ ...grpc.CallOption) (*gangpb.Job, error) {
	if index := slices.IndexFunc(c.jobs, func(job *gangpb.Job) bool { return job.Id == request.Job }); index >= 0 {
		return c.jobs[index], nil
	}
	return nil, status.Errorf(codes.NotFound, "job %q does not exist", request.Job)
}

// GetTimeline has slowRank outside MPI all the time, and every other rank for about half of it.
func (c *fakeCluster) GetTimeline(_ context.Context, job *gangpb.Job, span time.Duration, startTime time.Time) (*gangpb.Timeline, error) {
	columnDuration := span / 360
	timeline := &gangpb.Timeline{ColumnDuration: durationpb.New(columnDuration)}
	for index := range 360 {
		columnTime := time.Now().Truncate(columnDuration).Add(time.Duration(index)*columnDuration - span)
		if columnTime.Before(startTime) || len(job.Ranks) == 0 {
			continue
		}
		column := &gangpb.TimelineColumn{StartTime: timestamppb.New(columnTime), StepSeconds: 0.05, DelayPercents: make([]byte, fakeRankCount)}
		for rank := range fakeRankCount {
			column.ComputePercents = append(column.ComputePercents, byte(45+(rank*7+index*3)%11))
		}
		column.ComputePercents[slowRank] = 100
		timeline.Columns = append(timeline.Columns, column)
	}
	return timeline, nil
}

func (c *fakeCluster) ReadEvents(ctx context.Context, _ string, _ bool, handle func(*gangpb.Event) error) error {
	for index, event := range c.events {
		event.Sequence = uint64(index + 1)
		if err := handle(event); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

// startDashboard serves cluster until the test ends, and returns its login URLs.
func startDashboard(t *testing.T, cluster Cluster) <-chan string {
	loginURLs, result := make(chan string, 8), make(chan error, 1)
	go func() {
		defer close(loginURLs)
		result <- Serve(t.Context(), Config{
			Cluster: cluster, ListenAddress: "127.0.0.1:0", FormatError: func(err error) string { return status.Convert(err).Message() },
			OnLoginURL: func(url string) { loginURLs <- url },
		})
	}()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return loginURLs
}
