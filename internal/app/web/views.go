package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// clusterEventCount is the number of incidents on the cluster's page. A job's page has all of its own.
const clusterEventCount = 300

// usagePeriod is how far back the cluster's page counts usage.
const usagePeriod = 30 * 24 * time.Hour

type clusterView struct {
	User                   string      `json:"user"`
	TimeMilliseconds       int64       `json:"time_milliseconds"`
	Hosts                  []hostView  `json:"hosts"`
	Jobs                   []jobView   `json:"jobs"`
	Events                 []eventView `json:"events"`
	EventCount             int         `json:"event_count"`
	Limits                 []limitView `json:"limits"`
	Usage                  []usageView `json:"usage"`
	UsageStartMilliseconds int64       `json:"usage_start_milliseconds"`
}

type hostView struct {
	Name             string  `json:"name"`
	State            string  `json:"state"`
	Rack             string  `json:"rack"`
	Version          string  `json:"version"`
	CPUsUsed         uint32  `json:"cpus_used"`
	CPUsTotal        uint32  `json:"cpus_total"`
	MemoryBytesUsed  uint64  `json:"memory_bytes_used"`
	MemoryBytesTotal uint64  `json:"memory_bytes_total"`
	StoreUsedBytes   uint64  `json:"store_used_bytes"`
	StoreFreeBytes   uint64  `json:"store_free_bytes"`
	Noise            float64 `json:"noise"`
	CommodityShare   float64 `json:"commodity_share"`
	BatchJobCount    uint32  `json:"batch_job_count"`
	// Fault is the reason of the host's quarantine, or else of one of its faults.
	Fault  string   `json:"fault"`
	Labels []string `json:"labels"`
	// Drain is nil unless one has been requested. It may begin later.
	Drain *drainView `json:"drain"`
}

type drainView struct {
	Reason               string `json:"reason"`
	User                 string `json:"user"`
	StartMilliseconds    int64  `json:"start_milliseconds"`
	EvictionMilliseconds int64  `json:"eviction_milliseconds"`
}

// limitView has the limits as the commands print them. Only a group's MaxPriority can be empty.
type limitView struct {
	Subject         string `json:"subject"`
	ReservedCPUs    int64  `json:"reserved_cpus"`
	MaxReservedCPUs string `json:"max_reserved_cpus"`
	BatchJobs       int64  `json:"batch_jobs"`
	MaxBatchJobs    string `json:"max_batch_jobs"`
	MaxPriority     string `json:"max_priority"`
	WaitingJobs     int64  `json:"waiting_jobs"`
}

type usageView struct {
	Owner              string  `json:"owner"`
	JobCount           int64   `json:"job_count"`
	ReservedCPUSeconds float64 `json:"reserved_cpu_seconds"`
	LostCPUSeconds     float64 `json:"lost_cpu_seconds"`
	BatchCPUSeconds    float64 `json:"batch_cpu_seconds"`
}

type jobView struct {
	ID                 string        `json:"id"`
	Number             uint64        `json:"number"`
	SlurmID            string        `json:"slurm_id"`
	Name               string        `json:"name"`
	Owner              string        `json:"owner"`
	State              string        `json:"state"`
	Reason             string        `json:"reason"`
	Mitigation         string        `json:"mitigation"`
	IsBatch            bool          `json:"is_batch"`
	StallSeconds       float64       `json:"stall_seconds"`
	OutageSeconds      float64       `json:"outage_seconds"`
	IsAwaitingRelease  bool          `json:"is_awaiting_release"`
	MaxRankMemoryBytes uint64        `json:"max_rank_memory_bytes"`
	IsHeld             bool          `json:"is_held"`
	RankCount          int           `json:"rank_count"`
	Priority           int32         `json:"priority"`
	EffectivePriority  int32         `json:"effective_priority"`
	Constraint         string        `json:"constraint"`
	Incarnation        uint64        `json:"incarnation"`
	Checkpoint         uint64        `json:"checkpoint"`
	SubmitMilliseconds int64         `json:"submit_milliseconds"`
	StartMilliseconds  int64         `json:"start_milliseconds"`
	EndMilliseconds    int64         `json:"end_milliseconds"`
	StoppedSeconds     float64       `json:"stopped_seconds"`
	StepSeconds        float64       `json:"step_seconds"`
	QuietStepSeconds   float64       `json:"quiet_step_seconds"`
	WorkAtRiskSeconds  float64       `json:"work_at_risk_seconds"`
	IntervalSeconds    float64       `json:"interval_seconds"`
	ProductiveSeconds  float64       `json:"productive_seconds"`
	Losses             []gangpb.Loss `json:"losses"`
	IsMitigationOff    bool          `json:"is_mitigation_off"`
	ResumeCommand      string        `json:"resume_command"`
	ExitCode           int32         `json:"exit_code"`
	// Output is empty while the job has not ended.
	Output                 string `json:"output"`
	CheckpointMilliseconds int64  `json:"checkpoint_milliseconds"`
	// WaitMilliseconds is when the job last entered the queue.
	WaitMilliseconds int64 `json:"wait_milliseconds"`
	// After has the jobs that this one runs after.
	After []dependencyView `json:"after"`
	// EventCounts is by type, without routine events.
	EventCounts map[string]int `json:"event_counts"`
}

type dependencyView struct {
	ID string `json:"id"`
	// Name is set for the members of a whole ensemble, and is otherwise the ID.
	Name string `json:"name"`
}

type jobDetailView struct {
	User             string     `json:"user"`
	TimeMilliseconds int64      `json:"time_milliseconds"`
	Job              jobView    `json:"job"`
	RankHosts        []string   `json:"rank_hosts"`
	Commands         [][]string `json:"commands"`
	OutputDirectory  string     `json:"output_directory"`
	// History has the step times of the job's whole life, in columns of HistoryMilliseconds.
	History             []columnView `json:"history"`
	HistoryMilliseconds int64        `json:"history_milliseconds"`
	Events              []eventView  `json:"events"`
	// TimelineError says why Columns is empty although the job runs.
	TimelineError      string       `json:"timeline_error"`
	ColumnMilliseconds int64        `json:"column_milliseconds"`
	Columns            []columnView `json:"columns"`
}

type columnView struct {
	StartMilliseconds int64   `json:"start_milliseconds"`
	StepSeconds       float64 `json:"step_seconds"`
	ComputePercents   []byte  `json:"compute_percents"`
	DelayPercents     []byte  `json:"delay_percents"`
}

// convertTime returns Unix milliseconds, and 0 for an unset time.
func convertTime(timestamp *timestamppb.Timestamp) int64 {
	return timestamp.AsTime().UnixMilli()
}

func newHostView(host *gangpb.Host) hostView {
	description, load := host.GetDescription(), host.GetLoad()
	faults := append([]*gangpb.HostFault{host.GetQuarantine().GetFault()}, host.GetFaults()...)
	return hostView{
		Fault: cmp.Or(faults...).GetReason(), Labels: append([]string{}, description.GetLabels()...), Drain: newDrainView(host.GetMaintenance()),
		Name: description.GetName(), State: host.GetState().FormatName(), Rack: description.GetRack(), Version: description.GetVersion(),
		CPUsUsed: host.GetReservedCpusUsed(), CPUsTotal: description.GetReservedCpuCount(),
		MemoryBytesUsed: host.GetReservedMemoryBytesUsed(), MemoryBytesTotal: description.GetReservedMemoryBytes(),
		StoreUsedBytes: load.GetStoreUsedBytes(), StoreFreeBytes: load.GetStoreFreeBytes(),
		Noise: load.GetNoise(), CommodityShare: load.GetCommodityShare(), BatchJobCount: host.GetBatchJobCount(),
	}
}

func newDrainView(maintenance *gangpb.Maintenance) *drainView {
	if maintenance.GetStartTime() == nil {
		return nil
	}
	return &drainView{maintenance.GetReason(), maintenance.GetUser(), convertTime(maintenance.GetStartTime()), convertTime(maintenance.GetEvictionTime())}
}

func newLimitView(entry *gangpb.LimitStatus) limitView {
	limits := entry.GetLimits()
	view := limitView{
		Subject: limits.GetSubject().Format(), ReservedCPUs: entry.GetReservedCpus(), BatchJobs: entry.GetBatchJobs(), WaitingJobs: entry.GetWaitingJobs(),
		MaxReservedCPUs: gangpb.FormatLimit(limits.GetMaxReservedCpus()), MaxBatchJobs: gangpb.FormatLimit(limits.GetMaxBatchJobs()),
	}
	if limits.MaxPriority != nil {
		view.MaxPriority = gangpb.FormatLimit(limits.GetMaxPriority())
	}
	return view
}

func describeOutput(job *gangpb.Job) string {
	state, detail := job.DescribeOutput()
	if detail == "" {
		return string(state)
	}
	return string(state) + ": " + detail
}

func describeState(job *gangpb.Job) string {
	switch {
	case job.GetProgress().GetOutage() != nil:
		return "paused"
	case job.GetStopRequest() != nil && !job.GetState().IsFinal():
		return "ending"
	}
	return job.GetState().FormatName()
}

func describeReason(job *gangpb.Job) string {
	if job.GetState().IsFinal() {
		return job.GetReason()
	}
	if outage := job.GetProgress().GetOutage(); outage != nil {
		return cmp.Or(job.GetReason(), outage.FormatCause())
	}
	return cmp.Or(job.GetStopRequest().GetReason(), job.DescribeReason())
}

// buildResumeCommand returns "" if the job cannot be resumed by itself.
func buildResumeCommand(job *gangpb.Job) string {
	kind := job.GetCause().GetKind()
	if !job.GetIsResumable() || kind == gangpb.CauseDependencyFailed {
		return ""
	}
	command := "gang resume " + job.GetId()
	if job.GetPreStallCheckpoint() != nil {
		command += " --before-stall"
	}
	return command + map[gangpb.CauseKind]string{gangpb.CauseTimeLimit: " --time-limit DURATION", gangpb.CauseMemoryLimit: " --memory-per-rank SIZE"}[kind]
}

func listDependencies(spec *gangpb.JobSpec) []dependencyView {
	views := []dependencyView{}
	for _, dependency := range spec.GetAfter() {
		views = append(views, dependencyView{ID: dependency.GetJob(), Name: cmp.Or(dependency.GetSubdirectory(), dependency.GetJob())})
	}
	return views
}

func (s *server) newJobView(job *gangpb.Job) jobView {
	spec, progress := job.GetSpec(), job.GetProgress()
	eventCounts, requeueMilliseconds := s.events.summarizeJob(job.GetId())
	return jobView{
		ID: job.GetId(), Name: spec.GetName(), Owner: job.GetOwner().GetName(), State: describeState(job),
		Number: job.GetNumber(), SlurmID: spec.GetSlurm().FormatJobID(job.GetNumber()),
		OutageSeconds: progress.GetOutage().GetDuration().AsDuration().Seconds(), IsAwaitingRelease: job.IsAwaitingRelease(),
		Reason: describeReason(job), StoppedSeconds: job.GetStoppedSeconds(), Mitigation: progress.GetMitigation(),
		IsBatch: spec.GetKind() == gangpb.JobKind_JOB_KIND_BATCH, IsHeld: progress.GetHeld(),
		StallSeconds: progress.GetStallDuration().AsDuration().Seconds(), MaxRankMemoryBytes: uint64(slices.Max(append([]uint32{0}, progress.GetRankMemoryMebibytes()...))) << 20,
		RankCount: spec.CountRanks(), Priority: spec.GetPriority(), Incarnation: job.GetIncarnation(), Checkpoint: job.GetCheckpoint().GetId(),
		SubmitMilliseconds: convertTime(job.GetSubmitTime()), StartMilliseconds: convertTime(job.GetStartTime()), EndMilliseconds: convertTime(job.GetEndTime()),
		StepSeconds: progress.GetStepTime().AsDuration().Seconds(), QuietStepSeconds: progress.GetQuietStepTime().AsDuration().Seconds(),
		WorkAtRiskSeconds: progress.GetWorkAtRisk().AsDuration().Seconds(), IntervalSeconds: spec.GetCheckpointInterval().AsDuration().Seconds(),
		ProductiveSeconds: job.GetTimeAccount().GetProductiveSeconds(), Losses: job.GetTimeAccount().ListLosses(),
		IsMitigationOff: spec.GetMitigationDisabled(), ResumeCommand: buildResumeCommand(job), ExitCode: job.GetExitCode(), Output: describeOutput(job),
		CheckpointMilliseconds: convertTime(job.GetCheckpoint().GetCommitTime()), EventCounts: eventCounts,
		WaitMilliseconds: max(convertTime(job.GetSubmitTime()), convertTime(job.GetRequeueTime()), requeueMilliseconds), After: listDependencies(spec),
		EffectivePriority: job.GetEffectivePriority(), Constraint: spec.GetConstraint(),
	}
}

func (s *server) getCluster(ctx context.Context, _ url.Values) (*clusterView, error) {
	hosts, err := s.cluster.ListHosts(ctx, &emptypb.Empty{})
	if err != nil {
		return nil, err
	}
	jobs, err := s.cluster.ListJobs(ctx, &gangpb.ListJobsRequest{})
	if err != nil {
		return nil, err
	}
	limits, err := s.cluster.ListLimits(ctx, &emptypb.Empty{})
	if err != nil {
		return nil, err
	}
	usage, err := s.cluster.GetUsage(ctx, &gangpb.GetUsageRequest{StartTime: timestamppb.New(time.Now().Add(-usagePeriod))})
	if err != nil {
		return nil, err
	}
	view := &clusterView{
		User: s.cluster.GetUserName(), TimeMilliseconds: time.Now().UnixMilli(), Hosts: []hostView{}, Jobs: []jobView{},
		Limits: []limitView{}, Usage: []usageView{}, UsageStartMilliseconds: convertTime(usage.GetStartTime()),
	}
	for _, entry := range limits.GetStatuses() {
		view.Limits = append(view.Limits, newLimitView(entry))
	}
	for _, owner := range usage.GetOwners() {
		total := owner.GetUsage()
		view.Usage = append(view.Usage, usageView{owner.GetOwner(), total.GetJobCount(), total.GetReservedCpuSeconds(), total.GetLostCpuSeconds(), total.GetBatchCpuSeconds()})
	}
	view.Events, view.EventCount = s.events.listIncidents(clusterEventCount)
	for _, host := range hosts.GetHosts() {
		view.Hosts = append(view.Hosts, newHostView(host))
	}
	for _, job := range jobs.GetJobs() {
		view.Jobs = append(view.Jobs, s.newJobView(job))
	}
	return view, nil
}

func listHistoryColumns(history *gangpb.StepHistory) (columns []columnView, columnMilliseconds int64) {
	columns, columnMilliseconds = []columnView{}, history.GetColumnDuration().AsDuration().Milliseconds()
	for index, seconds := range history.GetStepSeconds() {
		columns = append(columns, columnView{StartMilliseconds: convertTime(history.GetStartTime()) + int64(index)*columnMilliseconds, StepSeconds: float64(seconds)})
	}
	return columns, columnMilliseconds
}

// getJob takes the parameters job, span_milliseconds and start_milliseconds.
func (s *server) getJob(ctx context.Context, query url.Values) (*jobDetailView, error) {
	span, spanErr := strconv.ParseInt(query.Get("span_milliseconds"), 10, 32)
	start, startErr := strconv.ParseInt(query.Get("start_milliseconds"), 10, 48)
	if err := errors.Join(spanErr, startErr); err != nil {
		return nil, fmt.Errorf("%w: %w", errBadQuery, err)
	}
	job, err := s.cluster.GetJob(ctx, &gangpb.JobRequest{Job: query.Get("job")})
	if err != nil {
		return nil, err
	}
	view := &jobDetailView{
		User: s.cluster.GetUserName(), TimeMilliseconds: time.Now().UnixMilli(), Job: s.newJobView(job), RankHosts: []string{}, Columns: []columnView{},
		Events: s.events.listJobEvents(job.GetId()), OutputDirectory: job.GetSpec().GetOutputDirectory(),
	}
	for _, program := range job.GetSpec().GetPrograms() {
		view.Commands = append(view.Commands, job.GetSpec().ListCommandWords(program))
	}
	view.History, view.HistoryMilliseconds = listHistoryColumns(job.GetStepHistory())
	for _, placement := range job.ListRankPlacements() {
		view.RankHosts = append(view.RankHosts, placement.GetHost())
	}
	timeline, err := s.cluster.GetTimeline(ctx, job, time.Duration(span)*time.Millisecond, time.UnixMilli(start))
	view.TimelineError, view.ColumnMilliseconds = status.Convert(err).Message(), timeline.GetColumnDuration().AsDuration().Milliseconds()
	for _, column := range timeline.GetColumns() {
		view.Columns = append(view.Columns, columnView{convertTime(column.GetStartTime()), column.GetStepSeconds(), column.GetComputePercents(), column.GetDelayPercents()})
	}
	return view, nil
}
