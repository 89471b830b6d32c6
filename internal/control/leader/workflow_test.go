package leader_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

var workflowSeedCount = flag.Uint64("workflow-seeds", 40, "number of random workflows")

// workflowRun acts as the users, the coordinators and the writers of outputs, and checks the leader against modelJob.
type workflowRun struct {
	*harness
	random *rand.Rand
	jobs   []*modelJob
	arrays []*modelArray
	// replays repeat the calls that each run has made, by its ID.
	replays map[string][]func(parent *gangpb.Job)
	backup  *statepb.Backup
	// mayRemoveFiles is set while a user removes a job.
	mayRemoveFiles bool
	history        []string
}

func (w *workflowRun) fail(format string, arguments ...any) {
	w.t.Helper()
	w.t.Fatalf("%s\nafter:\n%s", fmt.Sprintf(format, arguments...), strings.Join(w.history, "\n"))
}

func (w *workflowRun) logAction(values ...any) {
	w.history = append(w.history, strings.TrimSpace(fmt.Sprintln(values...)))
}

func (w *workflowRun) settle() {
	w.flush()
	w.checkModel()
}

// updateStoredJobs lets each host report the jobs whose directory or record it has.
func (w *workflowRun) updateStoredJobs() {
	for name, a := range w.agents {
		a.storedJobs = &gangpb.StoredJobs{}
		for id, record := range w.stored.jobs {
			if a.records[id] != nil || slices.Contains(listDirectoryHolders(record.GetJob()), name) {
				a.storedJobs.JobIds = append(a.storedJobs.JobIds, id)
			}
		}
	}
}

// pickRun returns a run that has a record and is selected, or nil.
func (w *workflowRun) pickRun(isSelected func(*modelJob, *modelRun) bool) (*modelJob, *modelRun) {
	var pickedJob *modelJob
	var pickedRun *modelRun
	count := 0
	for _, j := range w.jobs {
		for _, r := range j.runs {
			if r.isRemoved || !isSelected(j, r) {
				continue
			}
			if count++; w.random.IntN(count) == 0 {
				pickedJob, pickedRun = j, r
			}
		}
	}
	return pickedJob, pickedRun
}

func isNewestRun(j *modelJob, r *modelRun) bool { return r == j.getNewestRun() }
func isPlacedRun(_ *modelJob, r *modelRun) bool { return len(r.record.GetRanks()) > 0 }

// buildJob draws a job's start conditions. array may be nil.
func (w *workflowRun) buildJob(array *modelArray) (*modelJob, *gangpb.JobSpec) {
	j, spec := &modelJob{array: array, name: fmt.Sprint("name-", w.random.IntN(2)), isSingleton: w.random.IntN(5) == 0}, newDeliveredSpec()
	spec.Name, spec.Slurm = j.name, &gangpb.SlurmJob{IsSingleton: j.isSingleton}
	if w.random.IntN(6) == 0 {
		j.beginTime = w.now.Add(time.Duration(w.random.IntN(8)) * time.Second)
		spec.BeginTime = timestamppb.New(j.beginTime)
	}
	if array != nil {
		spec.Slurm.Array = &gangpb.ArrayTask{Index: uint32(len(array.tasks)), MaxRunningCount: uint32(array.maxRunCount), AwaitedTaskCount: uint32(array.taskCount)}
		if len(array.tasks) > 0 {
			spec.Slurm.Array.JobNumber, spec.Slurm.Array.AwaitedTaskCount = array.tasks[0].number, 0
		}
	}
	for range w.random.IntN(3) {
		// sbatch may have listed a run that is replaced since.
		earlier, run := w.pickRun(func(j *modelJob, _ *modelRun) bool { return !j.getNewestRun().isRemoved })
		if earlier == nil {
			break
		}
		condition := []gangpb.DependencyCondition{
			gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED, gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED,
			gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED, gangpb.DependencyCondition_DEPENDENCY_CONDITION_FAILED,
		}[w.random.IntN(4)]
		j.dependencies = append(j.dependencies, modelDependency{earlier, condition})
		spec.After = append(spec.After, &gangpb.Dependency{Job: run.record.GetId(), Condition: condition, IsOrderOnly: true})
		w.logAction("  after", earlier.number, condition)
	}
	return j, spec
}

// addRun precedes the flush that follows the run's submission.
func (w *workflowRun) addRun(j *modelJob, id string) {
	j.runs = append(j.runs, &modelRun{record: w.getJob(id), mayStart: true})
	if len(j.runs) == 1 {
		j.number, w.jobs = j.runs[0].record.GetNumber(), append(w.jobs, j)
	}
}

func (w *workflowRun) submitJob(array *modelArray) {
	j, spec := w.buildJob(array)
	id, err := w.trySubmit(spec)
	if err != nil {
		w.fail("submit: %v", err)
	}
	if w.addRun(j, id); array != nil {
		array.tasks = append(array.tasks, j)
	}
	w.logAction("submit", j.number, spec.GetName(), spec.GetSlurm(), spec.GetBeginTime())
}

// submitTask continues an incomplete array, or begins one.
func (w *workflowRun) submitTask() {
	if count := len(w.arrays); count == 0 || len(w.arrays[count-1].tasks) == w.arrays[count-1].taskCount {
		w.arrays = append(w.arrays, &modelArray{taskCount: 2 + w.random.IntN(3), maxRunCount: 1 + w.random.IntN(2)})
	}
	w.submitJob(w.arrays[len(w.arrays)-1])
}

func (w *workflowRun) callFromJob(parent *gangpb.Job, call *gangpb.JobCall) *gangpb.Job {
	result, err := w.core.CallForJob(parent.GetCoordinator(), &gangpb.CallForJobRequest{Job: getFence(parent), Call: call})
	if err != nil {
		w.fail("call of job %d: %v", parent.GetNumber(), err)
	}
	return result.GetJob()
}

// actInJob submits or cancels a job from a running one, or replays such a call.
func (w *workflowRun) actInJob() {
	_, run := w.pickRun(isPlacedRun)
	if run == nil {
		return
	}
	parent, requestID := run.record, w.generateID()
	var replay func(parent *gangpb.Job)
	switch replays := w.replays[parent.GetId()]; {
	case len(replays) > 0 && w.random.IntN(2) == 0:
		w.logAction("replay in", parent.GetNumber())
		replays[w.random.IntN(len(replays))](parent)
		return
	case w.random.IntN(4) == 0:
		target, targetRun := w.pickRun(isNewestRun)
		w.logAction("cancel", target.number, "in", parent.GetNumber())
		call := &gangpb.JobCall{RequestId: requestID, Kind: &gangpb.JobCall_Cancel{Cancel: targetRun.record.GetId()}}
		w.callFromJob(parent, call)
		targetRun.mayStart = false
		replay = func(parent *gangpb.Job) {
			before := w.core.ExportRecords().GetJobs()
			w.callFromJob(parent, call)
			for index, after := range w.core.ExportRecords().GetJobs() {
				if a, b := before[index].GetJob(), after.GetJob(); a.GetState() != b.GetState() || a.GetStopRequest().GetState() != b.GetStopRequest().GetState() {
					w.fail("a replay has canceled job %d again", a.GetNumber())
				}
			}
		}
	default:
		j, spec := w.buildJob(nil)
		call := &gangpb.JobCall{Kind: &gangpb.JobCall_Submit{Submit: &gangpb.ChildJob{RequestId: requestID, Spec: spec}}}
		id := w.callFromJob(parent, call).GetId()
		w.check(w.commitInput(id, parent.GetCoordinator()))
		w.addRun(j, id)
		w.logAction("submit", j.number, spec.GetName(), spec.GetSlurm(), "in", parent.GetNumber())
		replay = func(parent *gangpb.Job) {
			if number := w.callFromJob(parent, call).GetNumber(); number != j.number {
				w.fail("a replayed submission got number %d, expected %d", number, j.number)
			}
		}
	}
	w.replays[parent.GetId()] = append(w.replays[parent.GetId()], replay)
}

// actAsCoordinator commits a checkpoint of a placed run, or its output.
func (w *workflowRun) actAsCoordinator(mustEnd bool) {
	_, run := w.pickRun(isPlacedRun)
	if run == nil {
		return
	}
	w.check(w.reportStarted(run.record))
	request, err := w.buildCommit(run.record)
	if err != nil {
		return // Hosts have not connected to a new leader yet.
	}
	request.Checkpoint.CutTime = timestamppb.New(w.now)
	if mustEnd || w.random.IntN(2) == 0 {
		request.Checkpoint.Ranks, request.Continuation, request.Result = nil, gangpb.Continuation_CONTINUATION_END, []*gangpb.JobResult{success, success, failure}[w.random.IntN(3)]
		if stop := run.record.GetStopRequest(); stop != nil {
			request.Result = stop
		}
	}
	w.logAction("commit", run.record.GetNumber(), request.GetResult())
	w.check(w.core.CommitCheckpoint(run.record.GetCoordinator(), request))
}

// writeOutput completes the delivery of a host, or acts as the client for an output that no host writes.
func (w *workflowRun) writeOutput() {
	_, run := w.pickRun(func(_ *modelJob, r *modelRun) bool { return r.hasUnwrittenFiles() })
	if run == nil {
		return
	}
	job := run.record
	isDelivery := func(call leader.Call) bool {
		return call.Request.(*gangpb.DeliverOutputRequest).GetJob().GetId() == job.GetId()
	}
	calls := listCalls[*gangpb.DeliverOutputRequest](w.harness)
	if index := slices.IndexFunc(calls, isDelivery); index >= 0 {
		w.completeCalls(func(call leader.Call) (leader.CallResult, bool) {
			return leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{}}, call.ID == calls[index].ID
		})
	} else if job.IsDeliveryPending() {
		return
	} else {
		w.check(w.core.ConfirmOutput(admin, &gangpb.ConfirmOutputRequest{Job: job.GetId(), CheckpointId: job.GetCheckpoint().GetId(), IsInOutputDirectory: true}))
	}
	w.logAction("write", job.GetNumber())
	run.writtenEndTime = job.GetEndTime().AsTime()
}

func (w *workflowRun) requeueJob() {
	j, run := w.pickRun(func(j *modelJob, r *modelRun) bool { return isNewestRun(j, r) && r.record.GetStartTime() != nil })
	if run == nil {
		return
	}
	w.logAction("requeue", j.number)
	id, err := w.trySubmit(newRequeueSpec(run.record))
	w.check(err)
	w.addRun(j, id)
	if w.random.IntN(3) == 0 {
		// The leader dies after the input's commit, with only a part of the replacement stored.
		changes := w.core.Flush().Changes
		count := 1 + slices.IndexFunc(changes, func(change *statepb.Change) bool {
			return change.GetJob().GetJob().GetState() == gangpb.JobState_JOB_STATE_QUEUED
		})
		w.store(changes[:count+w.random.IntN(len(changes)-count+1)])
		w.logAction("  with a failover")
		w.updateStoredJobs()
		w.failOver()
		w.advance(time.Second)
	}
}

func (w *workflowRun) actAsUser() {
	j, run := w.pickRun(func(*modelJob, *modelRun) bool { return true })
	if run == nil {
		return
	}
	switch number := strconv.FormatUint(j.number, 10); w.random.IntN(3) {
	case 0:
		if w.core.CancelJob(admin, number) == nil {
			w.logAction("cancel", number)
			j.getNewestRun().mayStart = false
		}
	case 1:
		if w.core.ResumeJob(admin, run.record.GetId()) == nil {
			w.logAction("resume", run.record.GetNumber())
			run.mayStart = true
		}
	default:
		// sbatch cannot add a task to an array whose tasks are all removed.
		if !run.hasUnwrittenFiles() && (j.array == nil || len(j.array.tasks) == j.array.taskCount) && w.core.RemoveJob(admin, run.record.GetId()) == nil {
			w.logAction("remove", run.record.GetNumber())
			w.mayRemoveFiles = true
			w.settle()
			// An older backup would list the job again.
			w.mayRemoveFiles, w.backup = false, w.takeBackup()
		}
	}
}

func (w *workflowRun) expireJobs() {
	w.logAction("expire")
	for _, array := range w.arrays {
		for len(array.tasks) < array.taskCount {
			w.submitJob(array)
		}
	}
	w.settle()
	for range leader.MaxFinishedJobs {
		response, err := w.core.CreateJob(dutyUser, &gangpb.CreateJobRequest{Spec: newSpec(1)})
		w.check(err)
		w.check(w.core.CancelJob(dutyUser, response.GetJob().GetId()))
	}
	changes := w.core.Flush().Changes
	for _, job := range w.core.ListJobs(false) {
		if job.GetOwner().GetName() == dutyUser.Name {
			w.check(w.core.RemoveJob(dutyUser, job.GetId()))
		}
	}
	// Only the model's jobs are stored, because each change checks all records.
	w.store(slices.DeleteFunc(append(changes, w.core.Flush().Changes...), func(change *statepb.Change) bool {
		return change.GetJob().GetJob().GetOwner().GetName() == dutyUser.Name
	}))
	w.failOver()
	w.advance(time.Second)
	w.backup = w.takeBackup()
}

// restore replaces the managers, and resumes the jobs that this has suspended.
func (w *workflowRun) restore() {
	w.advance(time.Second)
	w.checkModel()
	w.logAction("restore")
	before, copies := maps.Clone(w.stored.jobs), map[string][]*statepb.JobRecord{}
	for name, a := range w.agents {
		for _, id := range slices.Sorted(maps.Keys(before)) {
			if record := a.records[id]; record != nil {
				copies[name] = append(copies[name], record)
			}
		}
	}
	w.stored = newStorage()
	w.store(leader.BuildRestoreChanges(w.backup, w.now))
	w.failOver()
	for _, index := range w.random.Perm(len(w.names)) {
		w.reportRecords(copies, w.names[index])
	}
	w.advance(time.Second)
	for _, id := range slices.Sorted(maps.Keys(before)) {
		w.checkRestoredRecord(before[id], w.stored.jobs[id])
	}
	w.checkModel()
	w.core.FinishRestore()
	for _, j := range w.jobs {
		if run := j.getNewestRun(); !run.isRemoved && run.record.GetState() == gangpb.JobState_JOB_STATE_SUSPENDED {
			w.check(w.core.ResumeJob(admin, run.record.GetId()))
			w.settle()
		}
	}
}

func (w *workflowRun) step() {
	switch choice := w.random.IntN(100); {
	case choice < 8:
		w.submitJob(nil)
	case choice < 18:
		w.submitTask()
	case choice < 30:
		w.actInJob()
	case choice < 50:
		w.actAsCoordinator(false)
	case choice < 66:
		w.writeOutput()
	case choice < 72:
		w.requeueJob()
	case choice < 88:
		w.actAsUser()
	case choice < 91:
		w.logAction("fail over")
		w.failOver()
		w.advance(time.Second)
	case choice < 93:
		w.logAction("back up")
		w.backup = w.takeBackup()
	case choice < 95:
		w.restore()
	default:
		w.advance(time.Second)
	}
	w.settle()
	w.advance(leader.TickInterval)
	w.checkModel()
}

// finish ends every run that starts. Then no job may wait any longer.
func (w *workflowRun) finish() {
	for len(w.arrays) > 0 && len(w.arrays[len(w.arrays)-1].tasks) < w.arrays[len(w.arrays)-1].taskCount {
		w.submitTask()
		w.settle()
	}
	for range 2000 {
		if !slices.ContainsFunc(w.jobs, func(j *modelJob) bool { return !j.hasEnded() }) {
			return
		}
		w.actAsCoordinator(true)
		w.settle()
		w.writeOutput()
		w.advance(leader.TickInterval)
		w.checkModel()
	}
	w.fail("jobs still wait: %v", w.core.ListJobSummaries(&gangpb.ListJobSummariesRequest{ActiveOnly: true}))
}

func TestRandomWorkflowsMatchTheModel(t *testing.T) {
	const stepCount = 120
	for seed := range *workflowSeedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			w := &workflowRun{harness: newHarness(t, 4), random: rand.New(rand.NewPCG(seed, 1)), replays: map[string][]func(*gangpb.Job){}}
			w.backup = w.takeBackup()
			for index := range stepCount {
				if w.step(); seed%4 == 0 && index == stepCount/2 {
					w.expireJobs()
					w.checkModel()
				}
			}
			w.finish()
		})
	}
}
