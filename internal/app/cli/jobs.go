package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/kballard/go-shellquote"
	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

func (a *application) newJobsCommand() *cobra.Command {
	request := &gangpb.ListJobsRequest{}
	command := &cobra.Command{
		Use:     "jobs",
		Short:   "List jobs",
		Example: "  gang jobs\n  gang jobs --active --json",
		Args:    expectArguments(),
	}
	command.Flags().BoolVar(&request.ActiveOnly, "active", false, "omit jobs that have ended")
	return a.completeViewCommand(command, &viewOptions{}, func(ctx context.Context, cluster *client.Client, _ []string) (view, error) {
		return fetchJobs(ctx, cluster, request)
	})
}

func (a *application) newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "status JOB",
		Short:             "Show a job's state, checkpoint and placement",
		Example:           "  gang status atlantic\n  gang status atlantic --json",
		Args:              expectArguments("JOB"),
		ValidArgsFunction: completeInOrder(a.completeJob),
	}
	return a.completeViewCommand(command, &viewOptions{}, func(ctx context.Context, cluster *client.Client, arguments []string) (view, error) {
		job, err := cluster.GetJob(ctx, &gangpb.JobRequest{Job: arguments[0]})
		return newJobView(job), err
	})
}

type jobView struct {
	ID          string             `json:"id"`
	Name        string             `json:"name"`
	State       string             `json:"state"`
	Incarnation uint64             `json:"incarnation"`
	Ranks       []rankView         `json:"ranks"`
	Checkpoint  *checkpointView    `json:"checkpoint"`
	Kind        string             `json:"kind"`
	Number      uint64             `json:"number"`
	Owner       string             `json:"owner"`
	RankCount   int                `json:"rank_count"`
	RanksPerVM  int                `json:"ranks_per_vm"`
	Priority    int32              `json:"priority"`
	Reason      string             `json:"reason"`
	Cause       *causeView         `json:"cause"`
	Coordinator string             `json:"coordinator"`
	ExitCode    *int               `json:"exit_code"`
	SubmitTime  *string            `json:"submit_time"`
	StartTime   *string            `json:"start_time"`
	EndTime     *string            `json:"end_time"`
	Progress    *progressView      `json:"progress"`
	Goodput     *float64           `json:"goodput"`
	LostSeconds map[string]float64 `json:"lost_seconds"`

	HasUnfetchedOutput bool     `json:"has_unfetched_output"`
	IsResumable        bool     `json:"is_resumable"`
	TimeLimitSeconds   *float64 `json:"time_limit_seconds"`
	After              []string `json:"after"`
	Ensemble           string   `json:"ensemble"`
	PreemptedBy        string   `json:"preempted_by"`
	OutputDelivery     string   `json:"output_delivery"`
	EffectivePriority  int32    `json:"effective_priority"`

	job *gangpb.Job
}

type causeView struct {
	Kind  string `json:"kind"`
	Host  string `json:"host"`
	Image string `json:"image"`
}

// newCauseView returns nil if no cause is recorded.
func newCauseView(cause *gangpb.Cause) *causeView {
	if cause.GetKind().FormatName() == "" {
		return nil
	}
	return &causeView{Kind: cause.GetKind().FormatName(), Host: cause.GetHost(), Image: cause.GetImage()}
}

type rankView struct {
	Rank int    `json:"rank"`
	Host string `json:"host"`
	PID  int32  `json:"pid"`
	// MemoryBytes is omitted until it is known.
	MemoryBytes uint64 `json:"memory_bytes,omitempty"`
}

type checkpointView struct {
	ID           uint64   `json:"id"`
	StoredBytes  uint64   `json:"stored_bytes"`
	PauseSeconds float64  `json:"pause_seconds"`
	CutTime      *string  `json:"cut_time"`
	CommitTime   *string  `json:"commit_time"`
	Hosts        []string `json:"hosts,omitempty"`
}

type progressView struct {
	StepSeconds       float64 `json:"step_seconds"`
	QuietStepSeconds  float64 `json:"quiet_step_seconds"`
	WorkAtRiskSeconds float64 `json:"work_at_risk_seconds"`
	Held              bool    `json:"held"`
	OutageSeconds     float64 `json:"outage_seconds"`
	Mitigation        string  `json:"mitigation"`
	StallSeconds      float64 `json:"stall_seconds,omitempty"`
}

func newJobView(job *gangpb.Job) jobView {
	v := jobView{
		ID:          job.GetId(),
		Number:      job.GetNumber(),
		Name:        job.GetSpec().GetName(),
		State:       formatState(job),
		Incarnation: job.GetIncarnation(),
		Ranks:       []rankView{},
		Checkpoint:  newCheckpointView(job.GetCheckpoint()),
		Kind:        strings.ToLower(strings.TrimPrefix(job.GetSpec().GetKind().String(), "JOB_KIND_")),
		Owner:       job.GetOwner().GetName(),
		RankCount:   job.GetSpec().CountRanks(),
		RanksPerVM:  job.GetSpec().GetVMSize(),
		Priority:    job.GetSpec().GetPriority(),
		Reason:      job.DescribeReason(),
		Cause:       newCauseView(job.GetCause()),
		Coordinator: job.GetCoordinator(),
		SubmitTime:  formatTime(job.GetSubmitTime()),
		StartTime:   formatTime(job.GetStartTime()),
		EndTime:     formatTime(job.GetEndTime()),

		After:          listDependencies(job.GetSpec()),
		Ensemble:       job.GetSpec().GetEnsemble().GetName(),
		PreemptedBy:    job.GetPreemptedBy(),
		OutputDelivery: strings.ToLower(strings.TrimPrefix(job.GetOutputDelivery().GetState().String(), "DELIVERY_STATE_")),

		EffectivePriority: job.GetEffectivePriority(),

		job: job,
	}
	for rank, placement := range job.ListRankPlacements() {
		v.Ranks = append(v.Ranks, rankView{Rank: rank, Host: placement.GetHost(), PID: placement.GetPid()})
		if sizes := job.GetProgress().GetRankMemoryMebibytes(); rank < len(sizes) {
			v.Ranks[rank].MemoryBytes = uint64(sizes[rank]) << 20
		}
	}
	if job.GetState().IsFinal() {
		v.ExitCode, v.HasUnfetchedOutput, v.IsResumable = new(getExitCode(job)), job.GetHasUnfetchedOutput() && !job.GetIsOutputLost(), job.GetIsResumable()
	}
	if limit := job.GetSpec().GetTimeLimit(); limit != nil {
		v.TimeLimitSeconds = new(limit.AsDuration().Seconds())
	}
	if goodput, isKnown := job.GetTimeAccount().GetGoodput(); isKnown {
		v.Goodput, v.LostSeconds = &goodput, map[string]float64{}
		for _, loss := range job.GetTimeAccount().ListLosses() {
			v.LostSeconds[loss.Cause] = loss.Seconds
		}
	}
	if progress := job.GetProgress(); progress != nil {
		v.Progress = &progressView{
			StepSeconds:       progress.GetStepTime().AsDuration().Seconds(),
			QuietStepSeconds:  progress.GetQuietStepTime().AsDuration().Seconds(),
			WorkAtRiskSeconds: progress.GetWorkAtRisk().AsDuration().Seconds(),
			StallSeconds:      progress.GetStallDuration().AsDuration().Seconds(),
			OutageSeconds:     progress.GetOutage().GetDuration().AsDuration().Seconds(),
			Held:              progress.GetHeld(),
			Mitigation:        progress.GetMitigation(),
		}
	}
	return v
}

// newCheckpointView returns nil for the input, which users do not regard as a checkpoint.
func newCheckpointView(checkpoint *gangpb.Checkpoint) *checkpointView {
	if checkpoint.GetId() == 0 {
		return nil
	}
	var hosts []string
	for _, image := range checkpoint.ListImages() {
		for _, holder := range image.GetHolders() {
			hosts = append(hosts, holder.GetHost())
		}
	}
	slices.SortFunc(hosts, compareNames)
	return &checkpointView{
		ID:           checkpoint.GetId(),
		StoredBytes:  checkpoint.GetStoredBytes(),
		PauseSeconds: checkpoint.GetPause().AsDuration().Seconds(),
		CutTime:      formatTime(checkpoint.GetCutTime()),
		CommitTime:   formatTime(checkpoint.GetCommitTime()),
		Hosts:        slices.Compact(hosts),
	}
}

// formatState shows a job whose input is still being uploaded as queued.
func formatState(job *gangpb.Job) string {
	if job.GetState() == gangpb.JobState_JOB_STATE_UPLOADING {
		return gangpb.JobState_JOB_STATE_QUEUED.FormatName()
	}
	return job.GetState().FormatName()
}

func (v jobView) writeText(output io.Writer, hasHeader bool) error {
	fields := newTable(output)
	fields.addField("Job", v.ID)
	fields.addField("Number", strconv.FormatUint(v.Number, 10))
	fields.addField("Owner", v.Owner)
	fields.addField("State", v.State)
	fields.addField("Reason", v.formatReason())
	if v.ExitCode != nil {
		fields.addField("Exit code", strconv.Itoa(*v.ExitCode))
	}
	switch state, detail := v.job.DescribeOutput(); state {
	case gangpb.OutputBeingWritten:
		fields.addField("Files", "being written to the output directory")
		fields.addField("Delayed because", detail)
	case gangpb.OutputWritten:
		fields.addField("Files", strings.TrimSuffix("written to the output directory; "+detail, "; "))
	case gangpb.OutputNotFetched:
		fields.addField("Files", "not fetched yet; `gang wait` or `gang fetch` writes them")
		fields.addField("Not written because", detail)
	default:
		fields.addField("Files", string(state))
	}
	if publication := v.job.GetPublication(); publication != nil && !v.job.GetState().IsFinal() {
		fields.addField("Published checkpoint", strconv.FormatUint(publication.GetCheckpointId(), 10))
		fields.addField("Publication delayed", publication.GetReason())
		fields.addField("Publication warnings", strings.Join(publication.GetWarnings(), "; "))
	}
	if v.job.GetIsDeadlineAtRisk() && !v.job.GetState().IsFinal() {
		fields.addField("Warning", "the job may miss its deadline")
	}
	if v.IsResumable {
		fields.addField("Resumable", "until it expires, normally 7 days after its end; `gang resume` continues it, and `gang remove` frees its checkpoint")
	}
	addSpecFields(fields, v.job.GetSpec())
	fields.addField("Priority limit", describePriorityLimit(v.job))
	fields.addField("Submitted", v.job.GetSubmitTime().AsTime().Local().Format(time.DateTime))
	fields.addField("Elapsed", v.formatElapsed())
	fields.addField("Incarnation", strconv.FormatUint(v.Incarnation, 10))
	fields.addField("Coordinator", v.Coordinator)
	if checkpoint := v.job.GetCheckpoint(); v.Checkpoint != nil {
		fields.addField("Checkpoint", fmt.Sprintf("%d, saved %s, %s stored, paused for %s", checkpoint.GetId(),
			humanize.Time(checkpoint.GetCommitTime().AsTime()), humanize.IBytes(checkpoint.GetStoredBytes()), formatDuration(checkpoint.GetPause().AsDuration())))
	}
	if checkpoint := v.job.GetPreStallCheckpoint(); checkpoint != nil {
		fields.addField("Before the stall", fmt.Sprintf("checkpoint %d; once the job has ended, `gang resume --before-stall` continues from it", checkpoint.GetId()))
	}
	fields.addField("Work at risk", v.formatWorkAtRisk())
	fields.addField("Step time", v.formatStepTime())
	fields.addField("Goodput", v.formatGoodput())
	fields.addField("Time lost", v.formatLosses())
	fields.addField("Mitigation", v.job.GetProgress().GetMitigation())
	if err := fields.flush(); err != nil || len(v.Ranks) == 0 {
		return err
	}
	fmt.Fprintln(output)
	ranks := newTable(output)
	if hasHeader {
		ranks.addRow("RANK", "HOST", "PID", "MEMORY")
	}
	for _, rank := range v.Ranks {
		memory := ""
		if rank.MemoryBytes > 0 {
			memory = humanize.IBytes(rank.MemoryBytes)
		}
		ranks.addRow(strconv.Itoa(rank.Rank), rank.Host, strconv.Itoa(int(rank.PID)), memory)
	}
	return ranks.flush()
}

func (v jobView) formatReason() string {
	if outage := v.job.GetProgress().GetOutage(); outage != nil {
		return fmt.Sprintf("paused for %s: %s", formatDuration(outage.GetDuration().AsDuration()), cmp.Or(v.Reason, outage.FormatCause()))
	}
	if v.job.GetProgress().GetHeld() {
		return "held until a checkpoint is saved"
	}
	if request := v.job.GetStopRequest(); request != nil && !v.job.GetState().IsFinal() {
		return "ending: " + request.GetReason()
	}
	if state := v.job.GetProgress().GetUnsavableState(); state != "" && !v.job.GetState().IsFinal() {
		return "its checkpoint waits, for at most the checkpoint interval: " + state
	}
	if stall := v.job.GetProgress().GetStallDuration(); stall != nil {
		return fmt.Sprintf("stalled for %s: all ranks wait in MPI calls; `gang stack` shows where", formatDuration(stall.AsDuration()))
	}
	return v.Reason
}

func (v jobView) formatElapsed() string {
	if v.job.GetStartTime() == nil {
		return ""
	}
	end := time.Now()
	if v.job.GetEndTime() != nil {
		end = v.job.GetEndTime().AsTime()
	}
	return formatDuration(max(end.Sub(v.job.GetStartTime().AsTime())-time.Duration(v.job.GetStoppedSeconds()*float64(time.Second)), 0))
}

func (v jobView) formatWorkAtRisk() string {
	if workAtRisk := v.job.GetProgress().GetWorkAtRisk(); workAtRisk != nil {
		return formatDuration(workAtRisk.AsDuration())
	}
	return ""
}

func (v jobView) formatStepTime() string {
	current, quiet := v.job.GetProgress().GetStepTime().AsDuration(), v.job.GetProgress().GetQuietStepTime().AsDuration()
	switch {
	case current == 0:
		return ""
	case quiet == 0:
		return formatDuration(current)
	}
	return fmt.Sprintf("%s (%+.0f%%)", formatDuration(current), 100*(current.Seconds()/quiet.Seconds()-1))
}

func listDependencies(spec *gangpb.JobSpec) []string {
	references := []string{}
	for _, dependency := range spec.GetAfter() {
		references = append(references, dependency.GetJob())
	}
	return references
}

func addSpecFields(fields table, spec *gangpb.JobSpec) {
	fields.addField("Name", spec.GetName())
	for _, program := range spec.GetPrograms() {
		description := fmt.Sprintf("%d x %s", program.GetRankCount(), shellquote.Join(spec.ListCommandWords(program)...))
		if directory := program.GetWorkingDirectory(); directory != "" {
			description += " (in " + shellquote.Join(directory) + ")"
		}
		if limit := program.GetMemoryBytesPerRank(); limit > 0 {
			description += fmt.Sprintf(" (limited to %s)", humanize.IBytes(limit))
		}
		fields.addField("Program", description)
	}
	fields.addField("After", strings.Join(listDependencies(spec), " "))
	if spec.GetKind() == gangpb.JobKind_JOB_KIND_MPI {
		fields.addField("Each rank", countNoun(int(spec.GetCpusPerRank()), "CPU")+", "+humanize.IBytes(spec.GetMemoryBytesPerRank()))
		if spec.GetVMSize() > 1 {
			fields.addField("Ranks per VM", strconv.Itoa(spec.GetVMSize()))
		}
		fields.addField("Checkpoint interval", spec.GetCheckpointInterval().AsDuration().String())
	}
	if spec.GetBatchCpuCount() > 0 {
		fields.addField("CPUs", strconv.Itoa(int(spec.GetBatchCpuCount())))
	}
	if spec.GetBatchMemoryBytes() > 0 {
		fields.addField("Memory", humanize.IBytes(spec.GetBatchMemoryBytes()))
	}
	if spec.GetRequeues() {
		fields.addField("Requeue", "yes")
	}
	fields.addField("Input", spec.GetWorkingDirectory())
	fields.addField("Output", spec.GetOutputDirectory())
	fields.addField("Constraint", spec.GetConstraint())
	fields.addField("Mounts", shellquote.Join(spec.GetMounts()...))
	if spec.GetTimeLimit() != nil {
		fields.addField("Time limit", spec.GetTimeLimit().AsDuration().String())
	}
	if spec.GetStallTimeout() != nil {
		fields.addField("Stall timeout", spec.GetStallTimeout().AsDuration().String())
	}
	fields.addField("Published", shellquote.Join(spec.GetPublishedPaths()...))
	fields.addField("Logs", shellquote.Join(spec.GetPublishedLogs()...))
	if spec.GetBeginTime() != nil {
		fields.addField("Begin time", spec.GetBeginTime().AsTime().Local().Format(time.DateTime))
	}
	if spec.GetDeadline() != nil {
		fields.addField("Deadline", spec.GetDeadline().AsTime().Local().Format(time.DateTime))
	}
	if spec.GetPriority() != 0 {
		fields.addField("Priority", strconv.Itoa(int(spec.GetPriority())))
	}
	if spec.GetMitigationDisabled() {
		fields.addField("Mitigation", "off")
	}
}

// writeSpecs prints the result of a dry run.
func writeSpecs(output io.Writer, specs ...*gangpb.JobSpec) error {
	for index, spec := range specs {
		if index > 0 {
			fmt.Fprintln(output)
		}
		fields := newTable(output)
		addSpecFields(fields, spec)
		fields.addField("Environment", shellquote.Join(hideInheritedValues(spec.GetEnvironment())...))
		if err := fields.flush(); err != nil {
			return err
		}
	}
	return nil
}

type jobListView []jobView

func fetchJobs(ctx context.Context, cluster *client.Client, request *gangpb.ListJobsRequest) (jobListView, error) {
	response, err := cluster.ListJobs(ctx, request)
	jobs := jobListView{}
	for _, job := range response.GetJobs() {
		jobs = append(jobs, newJobView(job))
	}
	slices.SortStableFunc(jobs, func(a, b jobView) int { return a.job.GetSubmitTime().AsTime().Compare(b.job.GetSubmitTime().AsTime()) })
	return jobs, err
}

func (jobs jobListView) writeText(output io.Writer, hasHeader bool) error {
	rows := newTable(output)
	if hasHeader {
		rows.addRow("ID", "NAME", "OWNER", "KIND", "STATE", "RANKS", "ELAPSED", "CHECKPOINT", "NUMBER", "REASON")
	}
	for _, v := range jobs {
		checkpoint := ""
		if v.Checkpoint != nil {
			checkpoint = strconv.FormatUint(v.Checkpoint.ID, 10)
		}
		rows.addRow(v.ID, v.Name, v.Owner, v.Kind, v.State, strconv.Itoa(v.RankCount), v.formatElapsed(), checkpoint, strconv.FormatUint(v.Number, 10), v.formatReason())
	}
	return rows.flush()
}
