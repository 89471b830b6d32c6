package leader

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// longCallTimeout is for calls that take as long as their data requires. They are canceled if their host fails.
	longCallTimeout     = 6 * time.Hour
	maxTaskCountPerHost = 2
	taskRetryDelay      = time.Second
)

// hostTask is idempotent work on the images of a job that holds no hosts. Any host can do it.
type hostTask struct {
	call CallID
	host *host
	// failedHosts have returned an error, the newest last.
	failedHosts []string
	retryAt     time.Duration
}

// cancelTask cancels the outstanding call, if any.
func (c *Core) cancelTask(task *hostTask) {
	if task.call != 0 {
		task.host.taskCount--
		c.cancelCall(&task.call)
	}
}

// resetTask is for a job that changes its state.
func (c *Core) resetTask(task *hostTask) {
	c.cancelTask(task)
	*task = hostTask{}
}

// isTaskIdle reports whether the task has no outstanding call. It cancels one whose host is down.
func (c *Core) isTaskIdle(task *hostTask) bool {
	if task.call != 0 && task.host.isDown() {
		c.cancelTask(task)
	}
	return task.call == 0
}

// selectTaskHost returns a host on which the task has not failed, if possible a holder of image, or else nil.
func (c *Core) selectTaskHost(task *hostTask, image *gangpb.SavedImage) *host {
	for _, name := range slices.Concat(c.listLiveHolders(image), c.listHostNames((*host).isSchedulable)) {
		if !slices.Contains(task.failedHosts, name) {
			return c.hostsByName[name]
		}
	}
	return nil
}

func (h *host) hasTaskCapacity() bool { return h.taskCount < maxTaskCountPerHost }

func (c *Core) startTask(task *hostTask, target *host, request proto.Message, complete func(CallResult)) {
	target.taskCount++
	task.host = target
	task.call = c.startCall(target, request, longCallTimeout, func(result CallResult) {
		target.taskCount--
		task.call = 0
		c.requestReconcile()
		complete(result)
	})
}
