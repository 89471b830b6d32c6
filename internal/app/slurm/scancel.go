package slurm

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

// cancelPollInterval is how often scancel tests whether a cancellation is on record.
const cancelPollInterval = 50 * time.Millisecond

// maxConcurrentStopCount bounds the cancellations or signals in progress. Each waits about 100 ms for the report of a host.
const maxConcurrentStopCount = 128

var scancelCommand = &Command{
	Name: "scancel", Summary: "Cancel or signal jobs", operands: "[JOB...]", run: (*Session).runScancel,
	options: newOptionTable(optionApplied, "A|account= b|batch f|full me n|name|jobname|job-name= w|nodelist= p|partition= Q|quiet s|signal= t|state= u|user=").join(
		newOptionTable(optionIgnored, "M|clusters|cluster= ctld H|hurry v|verbose"),
		newRefusedOptions("list the jobs with squeue first", "i|interactive"),
	),
	variables: map[string]string{
		"SCANCEL_ACCOUNT": "account", "SCANCEL_BATCH": "batch", "SCANCEL_FULL": "full", "SCANCEL_NAME": "name", "SCANCEL_PARTITION": "partition",
		"SCANCEL_STATE": "state", "SCANCEL_USER": "user",
	},
}

func (s *Session) runScancel(ctx context.Context, line commandLine) error {
	var signal syscall.Signal
	signalErr := line.parseOption("signal", func(text string) (err error) {
		signal, err = config.ParseSignal(text)
		return err
	})
	states, stateErr := parseStates(line, "state")
	references, referenceErr := parseJobReferences(line.operands)
	if err := cmp.Or(signalErr, stateErr, referenceErr); err != nil {
		return err
	}
	if index := slices.IndexFunc(references, func(reference jobReference) bool { return reference.step != "" }); index >= 0 {
		return fmt.Errorf("%s is a step; only whole jobs can be canceled, and --signal reaches all their steps", references[index].text)
	}
	hasFilter := line.has("me") || slices.ContainsFunc(append([]string{"state"}, filterOptions...), func(name string) bool { return line.getValue(name) != "" })
	if len(references) == 0 && !hasFilter {
		return errors.New("no job is specified")
	}
	cluster, err := s.Connect()
	if err != nil {
		return err
	}
	jobs, err := fetchJobs(ctx, cluster, references, false)
	if err != nil {
		return err
	}
	isCancellation := signal == 0 || signal == syscall.SIGKILL
	var result error
	for _, reference := range references {
		// As in Slurm, it is no failure to cancel a job that is gone.
		if slices.ContainsFunc(reference.selectJobs(jobs), func(job *gangpb.JobSummary) bool { return isCancellation || !job.GetState().IsFinal() }) {
			continue
		}
		if !line.has("quiet") {
			s.printJobError(reference.text, errInvalidJobID)
		}
		if !isCancellation {
			result = ExitCode(1)
		}
	}
	if len(references) == 0 && !line.has("user") {
		line.settings = append(line.settings, setting{name: "me"})
	}
	// A job that a dependency has stopped would start again if that is resumed.
	jobs = slices.DeleteFunc(jobs, func(job *gangpb.JobSummary) bool {
		return job.GetState().IsFinal() && (!isCancellation || job.GetCause() != gangpb.CauseDependencyFailed)
	})
	if jobs, err = s.filterJobs(filterStates(jobs, states, getJobState), line, false, cluster); err != nil {
		return err
	}
	return cmp.Or(s.stopJobs(jobs, func(job *gangpb.JobSummary) error {
		if isCancellation {
			return cancelJob(ctx, cluster, job.GetId(), signal == syscall.SIGKILL)
		}
		_, err := cluster.SignalJob(ctx, &gangpb.SignalJobRequest{Job: job.GetId(), Signal: int32(signal), RequestId: rand.Text(), Target: selectSignalTarget(line)})
		return err
	}), result)
}

func selectSignalTarget(line commandLine) gangpb.SignalTarget {
	switch {
	case line.has("full"):
		return gangpb.SignalTarget_SIGNAL_TARGET_ALL
	case line.has("batch"):
		return gangpb.SignalTarget_SIGNAL_TARGET_SCRIPT
	}
	return gangpb.SignalTarget_SIGNAL_TARGET_STEPS
}

func (s *Session) printJobError(jobID string, err error) {
	fmt.Fprintf(s.Stderr, "scancel: error: Kill job error on job id %s: %s\n", jobID, s.FormatError(err))
}

// stopJobs calls stop for each job. Jobs without hosts go first, the newest first, so that none starts because another has ended.
func (s *Session) stopJobs(jobs []*gangpb.JobSummary, stop func(*gangpb.JobSummary) error) error {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentStopCount)
	for _, holdsHosts := range []bool{false, true} {
		for _, job := range slices.Backward(jobs) {
			if len(job.GetHosts()) > 0 != holdsHosts {
				continue
			}
			group.Go(func() error {
				err := stop(job)
				if err == nil {
					return nil
				}
				mu.Lock()
				defer mu.Unlock()
				s.printJobError(formatJobID(job), err)
				return ExitCode(1)
			})
		}
		_ = group.Wait() // The last call returns the error again.
	}
	return group.Wait()
}

// cancelJob returns once the cancellation is on record. The job may still be saving its output.
func cancelJob(ctx context.Context, cluster Cluster, jobID string, isForced bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, call, result := &gangpb.JobRequest{Job: jobID}, cluster.CancelJob, make(chan error, 1)
	if isForced {
		call = cluster.KillJob
	}
	go func() {
		_, err := call(ctx, request)
		result <- err
	}()
	for {
		select {
		case err := <-result:
			if status.Code(err) == codes.NotFound {
				return nil // The job was listed, so it has ended and expired since.
			}
			return err
		case <-time.After(cancelPollInterval):
		}
		job, _ := cluster.GetJob(ctx, request) // The other call reports a lasting error.
		if stop := job.GetStopRequest(); stop.GetState() == gangpb.JobState_JOB_STATE_CANCELED && (stop.GetIsForced() || !isForced) {
			return nil
		}
	}
}
