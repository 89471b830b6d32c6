package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/jobspec"
	"github.com/gang-cluster/gang/internal/base/config"
)

func (a *application) newSubmitCommand() *cobra.Command {
	var dryRun, wait bool
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit the jobs in a YAML file",
		Long: "Submit one job or many, and print their IDs. The keys are the long flags of `gang run`, and\n" +
			"command, programs, ensemble and batch. No job is submitted unless all are valid. A host that\n" +
			"sees a job's output directory writes its output, and otherwise `gang wait` does.\n" +
			"FILE may be - for standard input.",
		Example: `  gang submit night.yaml

  # night.yaml
  defaults:
    ranks: 256
    memory_per_rank: 8GiB
    command: ./ocean --steps 720000
  jobs:
    - {name: atlantic, input: runs/atlantic, output: results/atlantic}
    - {name: pacific, input: runs/pacific, output: results/pacific, priority: 1}
    - {name: storms, ensemble: 20, command: ./ocean --seed $GANG_ENSEMBLE_INDEX}
    - {name: maps, after: storms, batch: true, command: ./draw-maps}`,
		Args:              expectArguments("FILE"),
		ValidArgsFunction: completeInOrder(cobra.FixedCompletions([]string{"yaml", "yml"}, cobra.ShellCompDirectiveFilterFileExt)),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			jobs, err := a.validateJobFile(ctx, cluster, arguments[0])
			if err != nil {
				return err
			}
			if dryRun {
				var specs []*gangpb.JobSpec
				for _, job := range jobs {
					specs = append(specs, job.spec)
				}
				return writeSpecs(a.stdout, specs...)
			}
			ids, err := a.submitJobs(ctx, cluster, jobs)
			if err != nil || !wait {
				return err
			}
			return a.waitForJobs(ctx, cluster, ids)
		}),
	}
	command.Flags().BoolVar(&wait, "wait", false, "then wait for the jobs and write their output")
	command.Flags().BoolVar(&dryRun, "dry-run", false, "check the jobs and print them without submitting them")
	return command
}

// fileJob is a job of a job file.
type fileJob struct {
	settings *config.Job
	spec     *gangpb.JobSpec
}

// hasName reports whether name is that of the job or of its ensemble.
func (j fileJob) hasName(name string) bool {
	return name != "" && (j.spec.GetName() == name || j.settings.EnsembleName == name)
}

// validateJobFile returns the file's jobs once the cluster has accepted each in a dry run.
func (a *application) validateJobFile(ctx context.Context, cluster *client.Client, path string) ([]fileJob, error) {
	if path == "-" {
		path = os.Stdin.Name()
	}
	jobs, err := readFileJobs(path)
	if err != nil {
		return nil, err
	}
	jobCounts, isPrinted := map[string]int{}, map[string]bool{}
	dryRuns := submitInParallel(len(jobs), func(index int) (result submission) {
		var spec *gangpb.JobSpec
		if spec, result.err = omitDependenciesInFile(jobs, index); result.err == nil {
			onWarning := func(message string) { result.warnings = append(result.warnings, message) }
			_, result.err = cluster.SubmitJob(ctx, spec, client.SubmitOptions{DryRun: true, IsInSeries: true, OutputOnly: jobs[index].settings.OutputOnly, OnWarning: onWarning})
		}
		return result
	})
	for index, result := range dryRuns {
		job, spec := jobs[index], jobs[index].spec
		for _, message := range result.warnings {
			if !isPrinted[message] {
				isPrinted[message] = true
				a.printMessage("warning: %s", message)
			}
		}
		if result.err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, job.settings.Line, result.err)
		}
		// A job that runs after others starts from their files.
		if len(job.spec.GetAfter()) > 0 {
			continue
		}
		if jobCounts[spec.GetOutputDirectory()]++; jobCounts[spec.GetOutputDirectory()] == 2 {
			a.printMessage("warning: several jobs have the output directory %s, where a later job's file moves an earlier one of the same name to NAME.replaced", spec.GetOutputDirectory())
		}
	}
	if err := checkJointAdmission(ctx, cluster, jobs); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return jobs, nil
}

// checkJointAdmission tests whether the jobs with no_queue fit together.
func checkJointAdmission(ctx context.Context, cluster *client.Client, jobs []fileJob) error {
	request := &gangpb.CreateJobRequest{DryRun: true}
	for _, job := range jobs {
		if len(job.spec.GetAfter()) > 0 {
			continue
		}
		spec := proto.CloneOf(job.spec)
		spec.Environment, request.JointSpecs = nil, append(request.JointSpecs, spec)
		if spec.GetNoQueue() {
			request.Spec = spec
		}
	}
	if request.Spec == nil {
		return nil
	}
	_, err := cluster.CreateJob(ctx, request)
	return err
}

func readFileJobs(path string) ([]fileJob, error) {
	entries, err := config.ReadJobFile(path)
	if err != nil && hasDirectives(path) {
		return nil, fmt.Errorf("%s is a script with #SBATCH lines, not a YAML file; submit it with `gang sbatch %[1]s`", path)
	} else if err != nil {
		return nil, err
	}
	submitter, err := jobspec.GetCurrentSubmitter()
	if err != nil {
		return nil, err
	}
	jobs, ensembles := make([]fileJob, len(entries)), map[string]*gangpb.Ensemble{}
	for index, settings := range entries {
		var spec *gangpb.JobSpec
		if settings.IsBatch {
			spec, err = submitter.BuildBatchSpec(settings, "")
		} else {
			spec, err = submitter.BuildMPISpec(settings)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, settings.Line, err)
		}
		if name := settings.EnsembleName; name != "" && ensembles[name] == nil {
			ensembles[name] = &gangpb.Ensemble{Id: rand.Text(), Name: name, MemberCount: uint32(settings.EnsembleSize)}
		}
		spec.Ensemble, jobs[index] = ensembles[settings.EnsembleName], fileJob{settings, spec}
	}
	return jobs, nil
}

// omitDependenciesInFile returns the spec of jobs[index] with only the dependencies that exist already.
func omitDependenciesInFile(jobs []fileJob, index int) (*gangpb.JobSpec, error) {
	spec := proto.CloneOf(jobs[index].spec)
	if spec.GetNoQueue() {
		// The cluster refuses any dependency of such a job.
		return spec, nil
	}
	spec.After = nil
	for _, dependency := range jobs[index].spec.GetAfter() {
		hasName := func(job fileJob) bool { return job.hasName(dependency.GetJob()) }
		switch later := slices.IndexFunc(jobs[index:], hasName); {
		case later >= 0 && jobs[index+later].settings.Name != "":
			return nil, fmt.Errorf("after: %q is on line %d, but must come before the jobs that run after it", dependency.GetJob(), jobs[index+later].settings.Line)
		case !slices.ContainsFunc(jobs[:index], hasName):
			spec.After = append(spec.After, dependency)
		}
	}
	return spec, nil
}

func (a *application) submitJobs(ctx context.Context, cluster *client.Client, jobs []fileJob) ([]string, error) {
	var ids []string
	// By the time that a job is submitted, one of its names could select a newer job in the cluster.
	idsByName := map[string]string{}
	for len(ids) < len(jobs) {
		group := jobs[len(ids):]
		group = group[:max(countIndependentBatchJobs(group), 1)]
		for _, dependency := range group[0].spec.GetAfter() {
			dependency.Job = cmp.Or(idsByName[dependency.GetJob()], dependency.GetJob())
		}
		var failure error
		failedName, isRefused := "", false
		for index, result := range a.submitGroup(ctx, cluster, group) {
			spec, err := group[index].spec, result.err
			if err == nil {
				err = a.printJobID(result.job)
			}
			isRefused = isRefused || status.Code(err) == codes.ResourceExhausted || result.job.GetCause().GetKind() == gangpb.CauseRefused
			if err != nil {
				failure, failedName = cmp.Or(failure, err), cmp.Or(failedName, spec.GetName())
				continue
			}
			ids, idsByName[spec.GetName()] = append(ids, result.job.GetId()), result.job.GetId()
			if ensemble := spec.GetEnsemble(); ensemble != nil {
				idsByName[ensemble.GetName()] = ensemble.GetId()
			}
		}
		if isRefused {
			// Another job has taken the slots since the dry run.
			ids = a.withdrawJobs(ctx, cluster, ids)
		}
		if failure != nil {
			return nil, fmt.Errorf("submit %s, after %d of %d jobs: %w", failedName, len(ids), len(jobs), failure)
		}
	}
	return ids, nil
}

// withdrawJobs kills the jobs, the last one first, and returns the IDs of those that remain.
func (a *application) withdrawJobs(ctx context.Context, cluster *client.Client, ids []string) []string {
	for index, id := range slices.Backward(ids) {
		if _, err := cluster.KillJob(ctx, &gangpb.JobRequest{Job: id}); err != nil {
			a.printMessage("cancel job %s: %s", id, formatError(err))
			return ids[:index+1]
		}
		a.printMessage("canceled job %s, because a later job of the file was refused", id)
	}
	return nil
}
