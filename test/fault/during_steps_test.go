package fault

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// longStep is a step of a protocol that lasts long for a large rank.
type longStep struct {
	name, operation string
	// steps are the commands that start in this order. The last is the long one.
	steps []string
	// maxDelay is about the duration of the step.
	maxDelay time.Duration
}

var longSteps = []longStep{
	{"presave or prestaging", OperationCheckpoint, []string{"Presave"}, 2500 * time.Millisecond},
	{"freeze", OperationCheckpoint, []string{"Freeze"}, 100 * time.Millisecond},
	{"save", OperationCheckpoint, []string{"Capture", "Save"}, 4 * time.Second},
	{"first round of a pre-copy", OperationMigrate, []string{"ReserveMigration", "Receive"}, time.Second},
	{"later round of a pre-copy", OperationMigrate, []string{"ReserveMigration", "Receive", "Precopy", "Receive"}, 1500 * time.Millisecond},
	{"switchover", OperationMigrate, []string{"ReserveMigration", "Receive", "Freeze", "Receive"}, 200 * time.Millisecond},
	{"rollback", OperationRestart, []string{"Prepare"}, time.Second},
}

// disturbance returns once it is removed.
type disturbance struct {
	name   string
	inject func(i *injection, victim *node)
}

var disturbances = []disturbance{
	{"crash", func(i *injection, victim *node) {
		victim.kill()
		i.sleepUpTo(2 * time.Second)
	}},
	{"power loss", func(i *injection, victim *node) {
		defer i.isolateNode(victim)()
		i.cutPower(victim)
		i.waitForReplacement(victim)
	}},
	{"pause", func(i *injection, victim *node) {
		victim.setFrozen(true)
		defer victim.setFrozen(false)
		i.sleepUpTo(5 * time.Second)
	}},
	{"partition", func(i *injection, victim *node) {
		defer i.isolateNode(victim)()
		i.sleepUpTo(5 * time.Second)
	}},
	{"full disk", func(i *injection, victim *node) {
		defer fillDisk(victim)()
		time.Sleep(time.Second)
		i.sleepUpTo(3 * time.Second)
	}},
	{"hung disk", func(i *injection, victim *node) {
		requireSuccess(i.t, victim.controlDisk(ioctlFreeze, 0))
		i.sleepUpTo(4 * time.Second)
		requireSuccess(i.t, victim.controlDisk(ioctlThaw, 0))
	}},
}

// listLongStepKinds returns a kind for each long step, whose faults have a random disturbance and victim.
func listLongStepKinds() (kinds []faultKind) {
	for _, step := range longSteps {
		kinds = append(kinds, faultKind{"during a " + step.name, 2, false, func(i *injection) { i.disturbDuringStep(step) }})
	}
	return kinds
}

// disturbDuringStep starts an operation, and disturbs a host at a random time within one of its steps.
func (i *injection) disturbDuringStep(step longStep) {
	roles := []string{roleSource, roleHolder, roleCoordinator}
	if step.operation == OperationMigrate {
		roles = append(roles, roleDestination, roleDestination)
	}
	role, selected := roles[i.random.IntN(len(roles))], disturbances[i.random.IntN(len(disturbances))]
	i.record.Fault.Detail = fmt.Sprintf("%s of the %s", selected.name, role)
	number, job := i.pickRunningJob()
	rank := job.Spec.CountRanks() - 1
	destination := i.findFreeHost(job.FindRankHost(uint32(rank)), job.Spec.GetVMSize())
	victim := i.findVictim(job, role, destination)
	isActive := i.watchStep(job, step.steps)
	defer i.logs.setTrigger(nil)
	var isDone atomic.Bool
	i.tasks.Go(func() {
		_ = i.workload.RequestOperation(i.ctx, Operation{Job: number, Name: step.operation, Rank: rank, Destination: destination})
		isDone.Store(true)
	})
	pollUntil(waitTimeout, func() bool { return isActive() || isDone.Load() })
	// A repetition draws another delay.
	time.Sleep(time.Duration(i.placementRandom.Int64N(int64(step.maxDelay))))
	if i.record.Fault.IsMissed = !isActive(); !i.record.Fault.IsMissed {
		i.record.Time = i.history.GetTime()
		i.allowRestartsOn(victim)
		selected.inject(i, victim)
	}
}

// watchStep waits in the log for steps to start in turn. isActive reports whether a host is executing the last.
func (i *injection) watchStep(job *gangpb.Job, steps []string) (isActive func() bool) {
	activeHosts := map[string]bool{}
	i.logs.setTrigger(func(record logRecord) {
		switch {
		case record.Job != job.Id || !strings.Contains(record.Step, steps[0]):
		case record.Message != "step starts":
			delete(activeHosts, record.Node)
		case len(steps) > 1:
			steps = steps[1:]
		default:
			activeHosts[record.Node] = true
		}
	})
	return func() bool {
		i.logs.mu.Lock()
		defer i.logs.mu.Unlock()
		return len(activeHosts) > 0
	}
}
