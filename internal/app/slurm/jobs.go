package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"

	"github.com/gang-cluster/gang/api/gangpb"
)

var errInvalidJobID = errors.New("Invalid job id specified") //nolint:staticcheck // Clients match Slurm's text.

// jobState is a state of a job in Slurm.
type jobState struct{ name, code string }

var (
	statePending     = jobState{"PENDING", "PD"}
	stateRunning     = jobState{"RUNNING", "R"}
	stateSuspended   = jobState{"SUSPENDED", "S"}
	stateCompleting  = jobState{"COMPLETING", "CG"}
	stateCompleted   = jobState{"COMPLETED", "CD"}
	stateCanceled    = jobState{"CANCELLED", "CA"}
	stateFailed      = jobState{"FAILED", "F"}
	stateTimeout     = jobState{"TIMEOUT", "TO"}
	stateOutOfMemory = jobState{"OUT_OF_MEMORY", "OOM"}
	stateNodeFailed  = jobState{"NODE_FAIL", "NF"}

	// jobStates also has the states that no job of gang has, because filters may name them.
	jobStates = []jobState{
		statePending, stateRunning, stateSuspended, stateCompleting, stateCompleted, stateCanceled, stateFailed, stateTimeout, stateOutOfMemory, stateNodeFailed,
		{"BOOT_FAIL", "BF"}, {"CONFIGURING", "CF"}, {"DEADLINE", "DL"}, {"PREEMPTED", "PR"}, {"REQUEUED", "RQ"},
		{"REQUEUE_FED", "RF"}, {"REQUEUE_HOLD", "RH"}, {"RESIZING", "RS"}, {"RESV_DEL_HOLD", "RD"}, {"REVOKED", "RV"}, {"SIGNALING", "SI"},
		{"SPECIAL_EXIT", "SE"}, {"STAGE_OUT", "SO"}, {"STOPPED", "ST"},
	}
)

// getJobState shows a recovery as RUNNING and a preemption as PENDING, because clients give a job up at NODE_FAIL or PREEMPTED.
// A job reaches a final state only once its files are written.
func getJobState(job *gangpb.JobSummary) jobState {
	switch state := job.GetState(); {
	case job.GetIsCompleting():
		return stateCompleting
	case state == gangpb.JobState_JOB_STATE_STARTING || state == gangpb.JobState_JOB_STATE_RUNNING || state == gangpb.JobState_JOB_STATE_RECOVERING:
		return stateRunning
	case job.GetWaitCause() == gangpb.WaitCause_WAIT_CAUSE_SUSPENDED && job.GetStartTime() != 0:
		return stateSuspended
	case !state.IsFinal():
		return statePending
	case state == gangpb.JobState_JOB_STATE_CANCELED:
		return stateCanceled
	case state == gangpb.JobState_JOB_STATE_SUCCEEDED && !job.GetHasUnwrittenOutput():
		return stateCompleted
	case job.GetCause() == gangpb.CauseTimeLimit:
		return stateTimeout
	case job.GetCause() == gangpb.CauseMemoryLimit:
		return stateOutOfMemory
	case job.GetCause() == gangpb.CauseHostFailed || job.GetCause() == gangpb.CauseHostUnreachable:
		return stateNodeFailed
	}
	return stateFailed
}

func hasEnded(job *gangpb.JobSummary) bool { return job.GetState().IsFinal() && !job.GetIsCompleting() }

// parseStates returns nil if line lacks the option, and for "all".
func parseStates(line commandLine, option string) (states []jobState, err error) {
	if line.has(option) {
		states = []jobState{}
	}
	for _, item := range line.listItems(option) {
		index := slices.IndexFunc(jobStates, func(state jobState) bool {
			return strings.EqualFold(item, state.name) || strings.EqualFold(item, state.code)
		})
		if strings.EqualFold(item, "all") {
			return nil, nil
		} else if index < 0 {
			return nil, fmt.Errorf("%q is not a job state such as PENDING or PD", item)
		}
		states = append(states, jobStates[index])
	}
	return states, nil
}

var waitReasons = map[gangpb.WaitCause]string{
	gangpb.WaitCause_WAIT_CAUSE_RESOURCES: "Resources", gangpb.WaitCause_WAIT_CAUSE_DEPENDENCY: "Dependency", gangpb.WaitCause_WAIT_CAUSE_BEGIN_TIME: "BeginTime",
	gangpb.WaitCause_WAIT_CAUSE_ARRAY_LIMIT: "JobArrayTaskLimit", gangpb.WaitCause_WAIT_CAUSE_SUSPENDED: "JobHeldUser",
	gangpb.WaitCause_WAIT_CAUSE_CPU_LIMIT: "AssocGrpCpuLimit", gangpb.WaitCause_WAIT_CAUSE_BATCH_JOB_LIMIT: "AssocMaxJobsLimit",
}

// getReasonCode returns one word, because clients split lines at spaces. `scontrol show job` has the sentence.
func getReasonCode(job *gangpb.JobSummary) string {
	switch state := getJobState(job); {
	case state == statePending:
		return cmp.Or(waitReasons[job.GetWaitCause()], "None")
	case state == stateTimeout:
		return "TimeLimit"
	case state == stateNodeFailed:
		return "NodeDown"
	case state == stateOutOfMemory:
		return "OutOfMemory"
	case job.GetCause() == gangpb.CauseDependencyFailed:
		return "DependencyNeverSatisfied"
	case state != stateFailed:
		return "None"
	case job.GetCause() == gangpb.CauseRankFailed:
		return "NonZeroExitCode"
	}
	return "SystemFailure"
}

// formatExitCode returns CODE:SIGNAL. As from a shell, the code of a script that a signal ended is 128 plus the signal.
func formatExitCode(job *gangpb.JobSummary) string {
	switch getJobState(job) {
	case stateFailed, stateNodeFailed:
		return fmt.Sprintf("%d:0", max(job.GetExitCode(), 1))
	case stateOutOfMemory:
		return "0:125"
	case stateCanceled, stateTimeout:
		if job.GetStartTime() != 0 {
			return "0:15"
		}
	}
	return "0:0"
}

// formatJobID returns NUMBER, or ARRAY_INDEX.
func formatJobID(job *gangpb.JobSummary) string {
	return job.GetSlurm().FormatJobID(job.GetNumber())
}

func formatNumber[T int | int32 | int64 | uint32 | uint64](number T) string {
	return strconv.FormatInt(int64(number), 10)
}

func getPartition(job *gangpb.JobSummary) string {
	return cmp.Or(job.GetSlurm().GetPartition(), defaultPartition)
}

// fetchJobs returns the jobs that some reference selects, or all if there is none.
func fetchJobs(ctx context.Context, cluster Cluster, references []jobReference, isActiveOnly bool) ([]*gangpb.JobSummary, error) {
	request, byNumber := &gangpb.ListJobSummariesRequest{ActiveOnly: isActiveOnly}, map[uint64][]jobReference{}
	for _, reference := range references {
		request.Numbers, byNumber[reference.number] = append(request.Numbers, reference.number), append(byNumber[reference.number], reference)
	}
	response, err := cluster.ListJobSummaries(ctx, request)
	return slices.DeleteFunc(response.GetJobs(), func(job *gangpb.JobSummary) bool {
		matches := func(reference jobReference) bool { return reference.matches(job) }
		return len(references) > 0 && !slices.ContainsFunc(byNumber[job.GetNumber()], matches) &&
			!slices.ContainsFunc(byNumber[job.GetSlurm().GetArray().GetJobNumber()], matches)
	}), err
}

func (r jobReference) selectJobs(jobs []*gangpb.JobSummary) []*gangpb.JobSummary {
	return slices.DeleteFunc(slices.Clone(jobs), func(job *gangpb.JobSummary) bool { return !r.matches(job) })
}

// getUserName returns the login name with this ID on this machine, or else fallback.
func (s *Session) getUserName(uid uint32, fallback string) string {
	name, isCached := s.userNames[uid]
	if !isCached {
		if account, err := user.LookupId(formatNumber(uid)); err == nil {
			name = account.Username
		}
		if s.userNames == nil {
			s.userNames = map[uint32]string{}
		}
		s.userNames[uid] = name
	}
	return cmp.Or(name, fallback)
}

func (s *Session) getOwnUserName() string {
	name, _ := s.getVariable("USER")
	return s.getUserName(uint32(os.Getuid()), cmp.Or(name, formatNumber(os.Getuid())))
}

func (s *Session) getOwnerName(job *gangpb.JobSummary) string {
	return s.getUserName(job.GetOwner().GetUid(), job.GetOwner().GetName())
}

var filterOptions = []string{"account", "name", "nodelist", "partition", "user"}

// filterJobs keeps the jobs that match the option me and the last value of each of filterOptions. An empty value matches no job.
// With takesLists, a value is a comma-separated list, and the case of a job's name does not matter.
func (s *Session) filterJobs(jobs []*gangpb.JobSummary, line commandLine, takesLists bool, cluster Cluster) (_ []*gangpb.JobSummary, err error) {
	filter, isName := map[string][]string{}, isSameText
	for _, name := range filterOptions {
		if line.has(name) {
			if filter[name] = []string{line.getValue(name)}; takesLists {
				filter[name], isName = splitItems(filter[name]), strings.EqualFold
			}
		}
	}
	if line.has("nodelist") {
		filter["nodelist"], err = expandHostLists([]string{line.getValue("nodelist")})
	}
	isOwnOnly, ownName := line.has("me"), cluster.GetUserName()
	matches := func(option string, isEqual func(first, second string) bool, values ...string) bool {
		allowed, isSet := filter[option]
		return !isSet || slices.ContainsFunc(values, func(value string) bool {
			return value != "" && slices.ContainsFunc(allowed, func(item string) bool { return isEqual(item, value) })
		})
	}
	// The caller's login name selects the jobs of its credentials, even if those are for another user ID.
	if slices.Contains(filter["user"], s.getOwnUserName()) {
		filter["user"] = append(filter["user"], ownName)
	}
	return slices.DeleteFunc(jobs, func(job *gangpb.JobSummary) bool {
		owner := job.GetOwner()
		return isOwnOnly && owner.GetName() != ownName || !matches("user", isSameText, s.getOwnerName(job), owner.GetName(), formatNumber(owner.GetUid())) ||
			!matches("account", strings.EqualFold, job.GetSlurm().GetAccount()) || !matches("name", isName, job.GetName()) ||
			!matches("partition", isSameText, strings.Split(getPartition(job), ",")...) || !matches("nodelist", isSameText, job.GetHosts()...)
	}), err
}

func isSameText(first, second string) bool { return first == second }

func filterStates(jobs []*gangpb.JobSummary, states []jobState, getState func(*gangpb.JobSummary) jobState) []*gangpb.JobSummary {
	return slices.DeleteFunc(jobs, func(job *gangpb.JobSummary) bool { return states != nil && !slices.Contains(states, getState(job)) })
}
