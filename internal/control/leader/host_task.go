package leader

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// longCallTimeout is for calls that take as long as their data requires. They are canceled if their host fails.
	longCallTimeout = 6 * time.Hour
	// A host runs maxTaskCountPerQueue tasks of one queue. Up to maxSlowTaskCount further deliveries may have run for
	// over slowTaskDuration, so that a slow file system does not delay the outputs for others.
	maxTaskCountPerQueue = 2
	maxSlowTaskCount     = 4
	slowTaskDuration     = 10 * time.Second
	taskRetryDelay       = time.Second
)

// hostTask is idempotent work on the images of a job that holds no hosts. Any host can do it.
type hostTask struct {
	call CallID
	host *host
	// failedHosts have returned an error, the newest last.
	failedHosts []string
	retryAt     time.Duration
	// unavailableHosts could not reach some holder, the newest last. Other hosts are tried before them.
	unavailableHosts []string
	// queue names the tasks that share a host's capacity. It is empty for overlays, which use no user's file system.
	queue     string
	startedAt time.Duration
	// instanceID is the agent's at the start of the last call, and ranFor that call's duration.
	instanceID string
	ranFor     time.Duration
	// lostHosts have died during a call.
	lostHosts []string
	// refusalCount counts the calls that found too little disk space for their result.
	refusalCount int
	// stalledHost is one of failedHosts on which the task timed out, and hasStalled says whether it ever has.
	stalledHost string
	hasStalled  bool
}

func (task *hostTask) recordUnavailableHost(name string) {
	task.unavailableHosts = append(slices.DeleteFunc(task.unavailableHosts, func(other string) bool { return other == name }), name)
}

// taskRunner assigns hostTasks to hosts, within the capacity of each.
type taskRunner struct {
	*termClock
	*hostSet
	*callTable
}

// cancelTask cancels the outstanding call, if any.
func (r *taskRunner) cancelTask(task *hostTask) {
	if task.call != 0 {
		r.endTaskCall(task)
		r.cancelCall(&task.call)
	}
}

// resetTask is for a job that changes its state.
func (r *taskRunner) resetTask(task *hostTask) {
	r.cancelTask(task)
	*task = hostTask{}
}

// isTaskIdle reports whether the task has no outstanding call. It cancels one whose host is absent or has a faulty disk.
func (r *taskRunner) isTaskIdle(task *hostTask) bool {
	if task.call != 0 && (task.host.isAbsent() || task.host.avoidsDisk()) {
		r.cancelTask(task)
	}
	return task.call == 0
}

// selectTaskHost returns a host on which the task has not failed, if possible a holder of image with capacity, or else nil.
func (r *taskRunner) selectTaskHost(task *hostTask, image *gangpb.SavedImage) *host {
	holders := slices.DeleteFunc(r.listLiveHolders(image), func(name string) bool { return r.hostsByName[name].avoidsDisk() })
	freeHolders := slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return !r.hasTaskCapacity(r.hostsByName[name], task) })
	candidates := slices.Concat(freeHolders, holders, r.listHostNames((*host).isSchedulable))
	slices.SortStableFunc(candidates, func(a, b string) int {
		return slices.Index(task.unavailableHosts, a) - slices.Index(task.unavailableHosts, b)
	})
	for _, name := range candidates {
		if !slices.Contains(task.failedHosts, name) {
			return r.hostsByName[name]
		}
	}
	return nil
}

func (r *taskRunner) hasTaskCapacity(target *host, task *hostTask) bool {
	var taskCount, slowTaskCount int
	for _, other := range target.tasks {
		if other.queue == task.queue {
			if taskCount++; task.queue != "" && !task.hasStalled && r.hasReached(other.startedAt+slowTaskDuration) {
				slowTaskCount++
			}
		}
	}
	return taskCount < maxTaskCountPerQueue+min(slowTaskCount, maxSlowTaskCount)
}

func (r *taskRunner) endTaskCall(task *hostTask) {
	task.ranFor = r.uptime - task.startedAt
	task.host.tasks = slices.DeleteFunc(task.host.tasks, func(other *hostTask) bool { return other == task })
}

// recordLostHost notes the host of the idle task's last call, if it has died. A call that failed at once found it dead.
func (t *hostTask) recordLostHost() {
	if t.ranFor >= taskRetryDelay && (t.host.isDown() || t.host.record.GetDescription().GetInstanceId() != t.instanceID) && !slices.Contains(t.lostHosts, t.host.name) {
		t.lostHosts = append(t.lostHosts, t.host.name)
	}
}

func (r *taskRunner) startTask(task *hostTask, target *host, request proto.Message, complete func(CallResult)) {
	target.tasks = append(target.tasks, task)
	task.host, task.instanceID, task.startedAt = target, target.record.GetDescription().GetInstanceId(), r.uptime
	task.call = r.startCall(target, request, longCallTimeout, func(result CallResult) {
		r.endTaskCall(task)
		task.call = 0
		r.requestReconcile()
		complete(result)
	})
}
