package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/kballard/go-shellquote"
	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

const (
	// maxScriptBytes is Slurm's default.
	maxScriptBytes = 4 << 20
	// maxConcurrentCallCount bounds the submissions in progress.
	maxConcurrentCallCount = 16
)

var sbatchCommand = &Command{
	Name: "sbatch", Summary: "Submit a job script", operands: "[SCRIPT [ARGUMENT...]]",
	options: sbatchOptions, variables: sbatchVariables, endsAtOperand: true, run: (*Session).runSbatch,
}

func (s *Session) runSbatch(ctx context.Context, line commandLine) error {
	script, err := s.readScript(line)
	if err != nil {
		return err
	}
	request, err := s.parseRequest(line, script)
	if err != nil {
		return err
	}
	if _, isSet := s.getVariable("ENVIRONMENT"); !isSet {
		request.variables["ENVIRONMENT"] = "BATCH"
	}
	common, err := s.buildSpec(ctx, request, script)
	if err != nil {
		return err
	}
	cluster, err := s.Connect()
	if err != nil {
		return err
	}
	// In a job, the directories would be that job's own, and would hide the new logs from it.
	_, isInJob := cluster.(*jobCluster)
	request.createsLogDirectories = !isInJob
	batch := &batchSubmission{Session: s, cluster: cluster, request: request, script: script, common: common}
	jobs, err := batch.submitJobs(ctx)
	if len(jobs) > 0 && jobs[0].GetSpec() != nil && jobs[0].GetSpec().GetConstraint() != common.GetConstraint() {
		fmt.Fprintln(s.Stderr, "sbatch: warning: --constraint has no effect, because no host has labels")
	}
	switch {
	case err != nil:
		return fmt.Errorf("Batch job submission failed: %w", err) //nolint:staticcheck // Clients match Slurm's text.
	case request.has("test-only"):
		_, err = fmt.Fprintln(s.Stderr, "sbatch: the job is valid, and fits the cluster")
		return err
	case request.has("parsable"):
		_, err = fmt.Fprintln(s.Stdout, jobs[0].GetNumber())
	case !request.has("quiet"):
		_, err = fmt.Fprintln(s.Stdout, "Submitted batch job", jobs[0].GetNumber())
	}
	if err != nil || !request.has("wait") {
		return err
	}
	return waitForJobs(ctx, cluster, jobs)
}

func (s *Session) readScript(line commandLine) (script batchScript, err error) {
	input := s.Stdin
	switch {
	case slices.Contains(line.operands[:min(len(line.operands), 1)], ":"):
		return script, errHeterogeneous
	case line.has("wrap") && len(line.operands) > 0:
		return script, fmt.Errorf("--wrap takes no script, but %s follows", shellquote.Join(line.operands...))
	case line.has("wrap"):
		return batchScript{text: "#!/bin/sh\n" + line.getValue("wrap") + "\n", defaultName: "wrap"}, nil
	case len(line.operands) == 0:
		script.defaultName = "sbatch"
	default:
		script = batchScript{path: s.findScript(line.operands[0]), defaultName: filepath.Base(line.operands[0]), arguments: line.operands[1:]}
		// A socket, which some clients pass, cannot be opened again.
		if script.path != os.Stdin.Name() {
			file, err := os.Open(script.path)
			if err != nil {
				return script, err
			}
			defer file.Close()
			input = file
		}
	}
	contents, err := io.ReadAll(io.LimitReader(input, maxScriptBytes+1))
	if err != nil {
		return script, err
	}
	if len(contents) > maxScriptBytes {
		return script, fmt.Errorf("the script has more than %d bytes", maxScriptBytes)
	}
	script.text = string(contents)
	return script, checkScript(script.text)
}

// findScript tries the current directory, and then PATH.
func (s *Session) findScript(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	path := s.Submitter.WorkingDirectory + "/" + strings.TrimPrefix(name, "./")
	if _, err := os.Stat(path); err != nil && !strings.Contains(name, "/") {
		if found, err := exec.LookPath(name); err == nil {
			return found
		}
	}
	return path
}

// parseRequest lets line, which includes the SBATCH_ variables, override the script's directives.
func (s *Session) parseRequest(line commandLine, script batchScript) (*batchRequest, error) {
	directives, err := parseDirectives(sbatchOptions, script.text)
	if err != nil {
		return nil, err
	}
	line = line.prepend(directives)
	// Slurm applies the directives of these other schedulers.
	for _, prefix := range []string{"#PBS", "#BSUB", "#SLURM -"} {
		if !hasHeaderLine(script.text, prefix) || line.has("ignore-pbs") {
			continue
		}
		if prefix = strings.TrimSuffix(prefix, " -"); !HasDirectives(script.text) {
			return nil, fmt.Errorf("%s directives are not supported; add #SBATCH lines, or pass the options with --ignore-pbs", prefix)
		}
		fmt.Fprintf(s.Stderr, "sbatch: warning: the script's %s directives have no effect; --ignore-pbs omits this warning\n", prefix)
	}
	return newBatchRequest(line, s.Now)
}

// batchSubmission creates the jobs of one call of sbatch.
type batchSubmission struct {
	*Session
	cluster Cluster
	request *batchRequest
	script  batchScript
	common  *gangpb.JobSpec
	// earlierJobs has the jobs that each of request.dependencies selects.
	earlierJobs [][]*gangpb.JobSummary
}

// submitJobs returns the job, or the tasks of an array in order. After an error none remains, if the cluster can be reached.
func (b *batchSubmission) submitJobs(ctx context.Context) ([]*gangpb.Job, error) {
	if err := b.resolveDependencies(ctx); err != nil {
		return nil, err
	}
	if err := b.prepareSharedLogs(ctx); err != nil {
		return nil, err
	}
	array, isDryRun := b.request.array, b.request.has("test-only")
	if len(array.indexes) == 0 {
		job, err := b.submitJob(ctx, b.buildTaskSpec(nil), isDryRun)
		return []*gangpb.Job{job}, err
	}
	jobs := make([]*gangpb.Job, len(array.indexes))
	buildSpec := func(position int) *gangpb.JobSpec {
		return b.buildTaskSpec(&gangpb.ArrayTask{JobNumber: jobs[0].GetNumber(), Index: array.indexes[position], MaxRunningCount: array.maxRunningCount})
	}
	first := buildSpec(0)
	first.Slurm.Array.AwaitedTaskCount = uint32(len(jobs))
	var err error
	if jobs[0], err = b.submitJob(ctx, first, isDryRun); err != nil || isDryRun {
		return jobs[:1], err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	// Tasks start in the order of their creation, which matters most to an array with a low limit.
	group.SetLimit(int(min(maxConcurrentCallCount, cmp.Or(array.maxRunningCount, maxConcurrentCallCount))))
	for position := 1; position < len(jobs) && groupCtx.Err() == nil; position++ {
		spec := buildSpec(position)
		group.Go(func() (err error) {
			jobs[position], err = b.submitJob(groupCtx, spec, false)
			return err
		})
	}
	if err = errors.Join(group.Wait(), ctx.Err()); err != nil {
		for _, job := range slices.Backward(jobs) {
			if job == nil {
				continue
			}
			if _, killErr := b.cluster.KillJob(context.WithoutCancel(ctx), &gangpb.JobRequest{Job: job.GetId()}); killErr != nil {
				return nil, fmt.Errorf("%w; some tasks remain, which `scancel %d` cancels", err, jobs[0].GetNumber())
			}
		}
	}
	return jobs, err
}

// prepareSharedLogs creates the logs to which several jobs may append, because two jobs that both create a file have a conflict.
// A log of all tasks of an array is truncated now, instead of by each task.
func (b *batchSubmission) prepareSharedLogs(ctx context.Context) error {
	flags := os.O_WRONLY | os.O_CREATE | syscall.O_NONBLOCK
	if b.request.variables[openModeVariable] != "a" {
		flags |= os.O_TRUNC
	}
	logs := b.completeSpec(b.common, b.request, b.script, nil).GetPublishedLogs()
	if indexes := b.request.array.indexes; len(indexes) > 0 {
		others := b.completeSpec(b.common, b.request, b.script, &gangpb.ArrayTask{Index: indexes[0]}).GetPublishedLogs()
		logs = slices.DeleteFunc(logs, func(log string) bool { return !slices.Contains(others, log) })
	} else if flags&os.O_TRUNC != 0 {
		return nil
	}
	logs = slices.DeleteFunc(logs, func(log string) bool { return escapePercent(gangpb.ExpandJobNumbers(log, 0, 0)) != log })
	if len(logs) == 0 || b.request.has("test-only") {
		return nil
	}
	// A job that is refused must change no file.
	if _, err := b.submitJob(ctx, b.buildTaskSpec(nil), true); err != nil {
		return err
	}
	for _, log := range logs {
		path := gangpb.ExpandJobNumbers(log, 0, 0)
		if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
			return err
		}
		file, err := os.OpenFile(path, flags, 0o666)
		if err != nil {
			return err
		}
		_ = file.Close() // Nothing was written.
		b.request.sharedLogs = append(b.request.sharedLogs, log)
	}
	return nil
}

func (b *batchSubmission) resolveDependencies(ctx context.Context) error {
	var references []jobReference
	for _, entry := range b.request.dependencies {
		references = append(references, entry.reference)
	}
	if len(references) == 0 {
		return nil
	}
	jobs, err := fetchJobs(ctx, b.cluster, references, false)
	if err != nil {
		return err
	}
	for _, entry := range b.request.dependencies {
		selected := entry.reference.selectJobs(jobs)
		if len(selected) == 0 {
			return fmt.Errorf("Job dependency problem: job %s does not exist", entry.reference.text) //nolint:staticcheck // Clients match Slurm's text.
		}
		if len(selected) > 1 && entry.condition == gangpb.DependencyCondition_DEPENDENCY_CONDITION_FAILED {
			return fmt.Errorf("afternotok on the array %s is not supported; use afterany, and test the tasks with sacct", entry.reference.text)
		}
		b.earlierJobs = append(b.earlierJobs, selected)
	}
	return nil
}

func (b *batchSubmission) buildTaskSpec(task *gangpb.ArrayTask) *gangpb.JobSpec {
	spec := b.completeSpec(b.common, b.request, b.script, task)
	for index, entry := range b.request.dependencies {
		awaited := b.earlierJobs[index]
		// A task without a counterpart waits for the whole array.
		if position := slices.IndexFunc(awaited, func(earlier *gangpb.JobSummary) bool {
			other := earlier.GetSlurm().GetArray()
			return entry.isCorresponding && task != nil && other != nil && other.GetIndex() == task.GetIndex()
		}); position >= 0 {
			awaited = awaited[position : position+1]
		}
		for _, earlier := range awaited {
			spec.After = append(spec.After, &gangpb.Dependency{Job: earlier.GetId(), Condition: entry.condition, IsOrderOnly: true})
		}
	}
	return spec
}

func (b *batchSubmission) submitJob(ctx context.Context, spec *gangpb.JobSpec, isDryRun bool) (*gangpb.Job, error) {
	job, err := b.cluster.SubmitJob(ctx, spec, client.SubmitOptions{
		Stdin: io.NewSectionReader(strings.NewReader(b.script.text), 0, int64(len(b.script.text))), IsUnattended: true, DryRun: isDryRun,
		IsInSeries: spec.GetSlurm().GetArray() != nil,
	})
	if err == nil && !isDryRun && b.request.createsLogDirectories {
		createLogDirectories(spec, job.GetNumber())
	}
	return job, err
}

// createLogDirectories follows the submission, which assigns number. A directory that the job creates itself has no
// live base, so the job would not see the input that submitit puts beside the log after sbatch has returned.
func createLogDirectories(spec *gangpb.JobSpec, number uint64) {
	for _, log := range spec.GetPublishedLogs() {
		path := gangpb.ExpandJobNumbers(log, number, spec.GetSlurm().GetArray().GetJobNumber())
		_ = os.MkdirAll(filepath.Dir(path), 0o777) // scriptLauncher tries again, and reports the error.
	}
}

// waitForJobs returns the highest exit code of the jobs, once their files are written.
func waitForJobs(ctx context.Context, cluster Cluster, jobs []*gangpb.Job) error {
	var highest ExitCode
	for _, job := range jobs {
		job, err := cluster.FollowJob(ctx, job.GetId(), nil)
		if err == nil {
			job, err = cluster.WaitForDelivery(ctx, job)
		}
		if err != nil {
			return err
		}
		if job.GetHasUnfetchedOutput() || slices.ContainsFunc(job.GetOutputDelivery().GetWarnings(), dirformat.IsConflict) {
			return fmt.Errorf("the output of job %d is not written, or has a conflict; see `gang status %[1]d`", job.GetNumber())
		}
		highest = max(highest, getWaitExitCode(job))
	}
	return highest
}

// getWaitExitCode returns 1 for a job that was ended by a signal, as Slurm does.
func getWaitExitCode(job *gangpb.Job) ExitCode {
	if cause := job.GetCause().GetKind(); job.GetState() == gangpb.JobState_JOB_STATE_CANCELED || cause == gangpb.CauseTimeLimit || cause == gangpb.CauseMemoryLimit {
		return 1
	}
	return ExitCode(job.GetExitCode())
}
