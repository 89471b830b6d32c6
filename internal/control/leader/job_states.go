package leader

import "github.com/gang-cluster/gang/api/gangpb"

// The job states, under short names.
const (
	stateUploading  = gangpb.JobState_JOB_STATE_UPLOADING
	stateQueued     = gangpb.JobState_JOB_STATE_QUEUED
	stateStarting   = gangpb.JobState_JOB_STATE_STARTING
	stateRunning    = gangpb.JobState_JOB_STATE_RUNNING
	stateRecovering = gangpb.JobState_JOB_STATE_RECOVERING
	stateSuspended  = gangpb.JobState_JOB_STATE_SUSPENDED
	stateSucceeded  = gangpb.JobState_JOB_STATE_SUCCEEDED
	stateFailed     = gangpb.JobState_JOB_STATE_FAILED
	stateCanceled   = gangpb.JobState_JOB_STATE_CANCELED
)

// jobTrigger is a reason for which a job changes its state.
type jobTrigger string

const (
	triggerSubmit            jobTrigger = "submit"
	triggerFinishSharedInput jobTrigger = "finish shared input"
	triggerPlace             jobTrigger = "place"
	triggerConfirmStart      jobTrigger = "confirm start"
	triggerRestart           jobTrigger = "restart"
	triggerSuspend           jobTrigger = "suspend"
	triggerRequeue           jobTrigger = "requeue"
	triggerSucceed           jobTrigger = "succeed"
	triggerFail              jobTrigger = "fail"
	triggerCancel            jobTrigger = "cancel"
	// triggerRestore stops a job whose record is from a backup, or is about to be replaced by a newer copy.
	triggerRestore jobTrigger = "restore"
)

type jobStates = []gangpb.JobState

// jobTransitions is the life cycle of a job, which begins in stateUploading. A recovering job is
// first unplaced and then placed, until its coordinator confirms the start.
var jobTransitions = transitionTable[gangpb.JobState, jobTrigger]{
	{triggerSubmit, jobStates{stateUploading}, stateQueued},
	{triggerFinishSharedInput, jobStates{stateUploading}, stateSucceeded},
	// A suspended job is placed without a request if it was preempted.
	{triggerPlace, jobStates{stateQueued, stateSuspended}, stateStarting},
	{triggerPlace, jobStates{stateRecovering}, stateRecovering},
	{triggerConfirmStart, jobStates{stateStarting, stateRecovering}, stateRunning},
	{triggerRestart, jobStates{stateStarting, stateRunning, stateRecovering}, stateRecovering},
	{triggerSuspend, jobStates{stateQueued, stateStarting, stateRunning, stateRecovering}, stateSuspended},
	{triggerRequeue, jobStates{stateSuspended, stateFailed, stateCanceled}, stateQueued},
	{triggerSucceed, jobStates{stateStarting, stateRunning, stateRecovering}, stateSucceeded},
	{triggerFail, jobStates{stateUploading, stateQueued, stateStarting, stateRunning, stateRecovering, stateSuspended}, stateFailed},
	// A user's cancellation replaces that for a failed dependency.
	{triggerCancel, jobStates{stateUploading, stateQueued, stateStarting, stateRunning, stateRecovering, stateSuspended, stateCanceled}, stateCanceled},
	{triggerRestore, jobStates{
		stateUploading, stateQueued, stateStarting, stateRunning, stateRecovering, stateSuspended, stateSucceeded, stateFailed, stateCanceled,
	}, stateSuspended},
}

// endTriggers holds the trigger for each final state.
var endTriggers = map[gangpb.JobState]jobTrigger{stateSucceeded: triggerSucceed, stateFailed: triggerFail, stateCanceled: triggerCancel}

// applyJobTrigger is the only writer of a record's state.
func applyJobTrigger(record *gangpb.Job, trigger jobTrigger) (err error) {
	record.State, err = jobTransitions.findNextState(record.GetState(), trigger)
	return err
}

// changeJobState applies trigger to the job's working copy. The caller saves the job.
func (c *Core) changeJobState(j *job, trigger jobTrigger) {
	c.reportInvalidTransition("job", j.GetId(), applyJobTrigger(j.Job, trigger))
}
