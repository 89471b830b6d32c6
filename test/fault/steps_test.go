package fault

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// protocolSteps lists, for each operation, the commands to hosts and the requests to the leader,
// in the order in which agents log them.
var protocolSteps = map[string][]string{
	OperationCheckpoint: {"PlanCheckpoint", "Freeze", "Capture", "Save", "CommitCheckpoint"},
	OperationMigrate:    {"ReserveMigration", "Precopy", "Receive", "Freeze", "Capture", "Receive", "FinishMigration", "Place", "Start"},
	OperationRestart:    {"OpenShared", "Prepare", "Start", "ReportStarted"},
}

// The roles of a victim.
const (
	// roleSource runs the last rank, which is the one that a migration moves.
	roleSource      = "source"
	roleDestination = "destination"
	// roleHolder holds the second copy of the last rank's image.
	roleHolder      = "replica holder"
	roleCoordinator = "coordinator"
	roleLeader      = "leader"
)

// stepFault is a point of a protocol and a victim.
type stepFault struct {
	operation string
	stepIndex int
	// isAfter selects the end of the step, before its result is sent, instead of its start.
	isAfter bool
	role    string
}

func (f stepFault) String() string {
	position := map[bool]string{false: "before", true: "after"}[f.isAfter]
	return fmt.Sprintf("%s: %s %s step %d, %s", f.operation, f.role, position, f.stepIndex+1, protocolSteps[f.operation][f.stepIndex])
}

func listStepFaults() (faults []stepFault) {
	for _, operation := range []string{OperationCheckpoint, OperationMigrate, OperationRestart} {
		roles := []string{roleSource, roleHolder, roleCoordinator, roleLeader}
		if operation == OperationMigrate {
			roles[1] = roleDestination
		}
		for stepIndex := range protocolSteps[operation] {
			for _, role := range roles {
				faults = append(faults, stepFault{operation, stepIndex, false, role}, stepFault{operation, stepIndex, true, role})
			}
		}
	}
	return faults
}

// pickStepFault walks through all step faults with a stride that is coprime to their number. Rounds
// with consecutive seeds that inject no other kind continue each other's walk.
func (c *cluster) pickStepFault() stepFault {
	const stride = 37
	faults := listStepFaults()
	return faults[c.stepFaultIndex*stride%len(faults)]
}

// findVictim returns the node that has role in a job's newest status. It runs in a log trigger.
func (c *cluster) findVictim(job *gangpb.Job, role, destination string) *node {
	source := job.Ranks[len(job.Ranks)-1].Host
	names := map[string]string{roleSource: source, roleDestination: destination, roleCoordinator: job.Coordinator, roleLeader: c.logs.leader}
	for _, image := range job.Checkpoint.GetRanks() {
		for _, holder := range image.Holders {
			if holder.Host != source {
				names[roleHolder] = holder.Host
			}
		}
	}
	return c.getNode(cmp.Or(names[role], source))
}

// armTrigger has disturb called once, while the node that logs the fault's step is blocked.
func (i *injection) armTrigger(number int, job *gangpb.Job, fault stepFault, destination string, disturb func(*node)) *atomic.Pointer[node] {
	var victim atomic.Pointer[node]
	steps := protocolSteps[fault.operation][:fault.stepIndex+1]
	i.logs.setTrigger(func(record logRecord) {
		isExpectedEnd := len(steps) == 1 && fault.isAfter
		if victim.Load() != nil || record.Job != job.Id || !strings.Contains(record.Step, steps[0]) || isExpectedEnd == (record.Message == "step starts") {
			return
		}
		if len(steps) > 1 {
			steps = steps[1:]
			return
		}
		// A restart changes the placement before its first step. A migration's source stays the source.
		if current := i.workload.ListJobs()[number]; fault.operation == OperationRestart && len(current.GetRanks()) > 0 {
			job = current
		}
		selected := i.findVictim(job, fault.role, destination)
		disturb(selected)
		victim.Store(selected)
	})
	return &victim
}

// findFreeHost returns a host with freeCount free slots, other than source, or "".
func (i *injection) findFreeHost(source string, freeCount int) string {
	rankCounts := map[string]int{source: i.slotCount}
	for _, job := range i.workload.ListJobs() {
		for _, rank := range job.ListRankPlacements() {
			rankCounts[rank.Host]++
		}
	}
	if free := slices.DeleteFunc(slices.Clone(i.hosts), func(n *node) bool { return rankCounts[n.name]+freeCount > i.slotCount }); len(free) > 0 {
		return free[i.placementRandom.IntN(len(free))].name
	}
	return ""
}

// disturbAtStep starts an operation, and crashes or pauses a node at one of its steps.
func (i *injection) disturbAtStep(fault stepFault, pauses bool) {
	i.record.Fault.Detail = fault.String()
	victim := i.triggerAtStep(fault, func(victim *node) {
		i.record.Time = i.history.GetTime()
		if pauses {
			victim.setFrozen(true)
		} else {
			victim.kill()
		}
	})
	// The operation may be refused, such as because the job has just ended.
	if victim == nil {
		i.record.Fault.IsMissed = true
		return
	}
	i.allowRestartsOn(victim)
	if fault.role == roleLeader {
		i.waitForNewLeader()
	} else if pauses || i.random.IntN(2) == 0 {
		i.waitForReplacement(victim)
	}
	victim.setFrozen(false)
}

// triggerAtStep returns the disturbed node, or nil if the operation ended without reaching the step.
func (i *injection) triggerAtStep(fault stepFault, disturb func(*node)) *node {
	number, job := i.pickRunningJob()
	rank := job.Spec.CountRanks() - 1
	destination := i.findFreeHost(job.FindRankHost(uint32(rank)), job.Spec.GetVMSize())
	victim := i.armTrigger(number, job, fault, destination, disturb)
	var isDone atomic.Bool
	i.tasks.Go(func() {
		_ = i.workload.RequestOperation(i.ctx, Operation{Job: number, Name: fault.operation, Rank: rank, Destination: destination})
		// The reply may overtake the log record of the last step.
		time.Sleep(100 * time.Millisecond)
		isDone.Store(true)
	})
	pollUntil(waitTimeout, func() bool { return victim.Load() != nil || isDone.Load() })
	i.logs.setTrigger(nil)
	return victim.Load()
}

// crashDuringRecovery crashes a host of a job, and another node at a step of the restart.
func (i *injection) crashDuringRecovery() {
	number, job := i.pickRunningJob()
	roles := []string{roleSource, roleHolder, roleCoordinator, roleLeader}
	fault := stepFault{OperationRestart, i.random.IntN(len(protocolSteps[OperationRestart])), i.random.IntN(2) == 0, roles[i.random.IntN(len(roles))]}
	i.record.Fault.Detail = fault.String()
	first := i.getNode(job.Ranks[i.random.IntN(len(job.Ranks))].Host)
	second := i.armTrigger(number, job, fault, "", (*node).kill)
	first.kill()
	pollUntil(replacementTimeout, func() bool { return second.Load() != nil })
	i.logs.setTrigger(nil)
	i.record.Fault.IsMissed = second.Load() == nil
	i.allowRestartsOn(first, second.Load())
	i.sleepUpTo(2 * time.Second)
}
