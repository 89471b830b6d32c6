package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	// pauseTimeout bounds a step during which ranks stand still, and transferTimeout one that moves
	// images. Both are backstops, and count from the last transfer: a silent host is noticed
	// after the failure timeout.
	pauseTimeout    = 5 * time.Minute
	transferTimeout = time.Hour
	// retryDelay is the wait before an idempotent request is repeated.
	retryDelay = 200 * time.Millisecond
)

// protocol is the state machine of an operation: a *startup, *cut, *migration, *stop or *outputSave.
// Its phase alone decides what follows an answer. No method is called after end.
type protocol interface {
	// String names the operation and its phase.
	fmt.Stringer
	getOperation() *operation
	// isInterruptible is false once the operation must run to its end or restart the job.
	isInterruptible() bool
	// completeStep follows runStep, if all hosts have succeeded.
	completeStep(*Coordinator, results)
	// end gets nil, or the reason for which the operation did not succeed.
	end(c *Coordinator, cause error)
}

// leaderClient is a protocol that sends requests to the leader.
type leaderClient interface {
	protocol
	// handleLeaderReply follows askLeader. An error in the reply is a refusal.
	handleLeaderReply(*Coordinator, Reply)
}

// operation is what all protocols have.
type operation struct {
	number      uint64
	startUptime time.Duration
	// involvedHosts have received a command of this operation, and must be told when it ends.
	involvedHosts []string
	isInvolved    map[string]bool
	// step is nil unless hosts have yet to answer one.
	step *step
	// savedReplicas is that of the newest Save step that all hosts have answered, or nil.
	savedReplicas *replicaTable
	// reportUptimes dates the latest report of each host that the operation needs even if it has no rank:
	// a migration's destinations and source, and the writers of a save. Their silence fails the operation.
	reportUptimes map[string]time.Duration
}

func (o *operation) getOperation() *operation { return o }

// step is one round of commands.
type step struct {
	hosts []string
	// indexes is the inverse of hosts.
	indexes map[string]int
	// results holds the answers so far.
	results   results
	timeout   time.Duration
	deadline  time.Time
	startTime time.Time
	// progress is by host. A step does not time out while data moves.
	progress map[string]transferProgress
	// replicas is nil unless the step is a save.
	replicas *replicaTable
}

func (s *step) isSave() bool { return s.replicas != nil }

func (c *Coordinator) beginOperation(begun protocol) {
	c.lastOperation++
	*begun.getOperation() = operation{number: c.lastOperation, startUptime: c.detector.uptime}
	c.operations = append(c.operations, begun)
}

func (c *Coordinator) isOpen(owner protocol) bool { return slices.Contains(c.operations, owner) }

// isIdle reports whether an operation that must be open alone can begin.
func (c *Coordinator) isIdle() bool { return !c.isOver() && len(c.operations) == 0 }

// runStep is runCommands with the same command for all hosts.
func (c *Coordinator) runStep(owner protocol, hosts []string, timeout time.Duration, command *workerpb.Command) {
	c.runCommands(owner, hosts, timeout, slices.Repeat([]*workerpb.Command{command}, len(hosts)))
}

// runCommands sends one step of an operation. The first failure of a host ends the operation.
func (c *Coordinator) runCommands(owner protocol, hosts []string, timeout time.Duration, commands []*workerpb.Command) {
	current := owner.getOperation()
	current.involveHosts(hosts)
	current.step = &step{hosts: hosts, timeout: timeout, deadline: c.now.Add(timeout), startTime: c.now, progress: map[string]transferProgress{}, indexes: map[string]int{}}
	for index, host := range hosts {
		current.step.indexes[host] = index
	}
	current.step.results = c.sendCommands(hosts, current.number, commands, func(answers results, failure *workerpb.Failure) {
		switch {
		case !c.isOpen(owner):
		case failure != nil:
			c.failOperation(owner, failure)
		case current.step.isSave() && current.step.replicas.save != nil:
			finished := current.step
			current.step = nil
			c.completeSave(owner, finished)
		default:
			current.step = nil
			owner.completeStep(c, answers)
		}
	})
}

func (o *operation) involveHosts(hosts []string) {
	if o.isInvolved == nil {
		o.isInvolved = map[string]bool{}
	}
	for _, host := range hosts {
		if !o.isInvolved[host] {
			o.involvedHosts, o.isInvolved[host] = append(o.involvedHosts, host), true
		}
	}
}

func (c *Coordinator) askLeader(owner leaderClient, request proto.Message) {
	c.callLeader(request, func(reply Reply) {
		if c.isOpen(owner) {
			owner.handleLeaderReply(c, reply)
		}
	})
}

// requireHosts replaces the hosts of operation.reportUptimes.
func (c *Coordinator) requireHosts(current *operation, hosts ...string) {
	current.reportUptimes = map[string]time.Duration{}
	for _, host := range hosts {
		current.reportUptimes[host] = c.detector.uptime
	}
	c.updateWatch()
}

func (c *Coordinator) observeParticipant(current *operation, host string, report *workerpb.Report) {
	if _, isRequired := current.reportUptimes[host]; isRequired {
		current.reportUptimes[host] = c.detector.uptime
	}
	if current.step == nil {
		return
	}
	if index, isAsked := current.step.indexes[host]; isAsked && current.step.results[index] == nil {
		c.observeTransfers(current.step, host, report.TransferredBytes)
		if current.step.isSave() {
			c.observeCopies(current, host, report.PendingCopies)
		}
	}
}

// observeTransfers keeps a step from timing out while it advances. transferredBytes is 0 if the host's sampling timed out.
func (c *Coordinator) observeTransfers(current *step, host string, transferredBytes uint64) {
	progress, hasReport := current.progress[host]
	if transferredBytes <= progress.lastBytes {
		return
	}
	if !hasReport {
		progress.firstBytes = transferredBytes
	}
	progress.lastBytes, progress.lastTime = transferredBytes, c.now
	current.progress[host], current.deadline = progress, c.now.Add(current.timeout)
}

// failOperation ends an operation and applies what the failure means for the job. The job does not
// depend on a host that only finishes the save of ranks that have left it.
func (c *Coordinator) failOperation(owner protocol, failure *workerpb.Failure) {
	current := owner.getOperation().step
	isHarmless := current != nil && current.isSave() && slices.Contains(current.hosts, failure.Host) && c.hosts[failure.Host] == nil
	isHarmless = c.recordUnsavableState(owner, failure) || isHarmless
	c.endOperation(owner, failure)
	if !isHarmless {
		c.handleFailure(failure)
	}
}

// handleFailure fails or restarts the job if the failure's kind demands it.
func (c *Coordinator) handleFailure(failure *workerpb.Failure) {
	switch {
	case isUnsavable(failure): // It has kept a host from holding its ranks.
		c.endHoldOfUnsavableState(failure)
	case failure.Kind == workerpb.Fatal:
		c.ending.fail(failure)
	case failure.Kind == workerpb.Broken:
		c.restartAfter(failure)
	}
}

func (c *Coordinator) endOperation(owner protocol, cause error) {
	current := owner.getOperation()
	c.operations = slices.DeleteFunc(c.operations, func(open protocol) bool { return open == owner })
	if len(current.reportUptimes) > 0 {
		c.updateWatch()
	}
	owner.end(c, cause)
	if !c.isOver() {
		for _, host := range current.involvedHosts {
			c.finishOnHost(host, current.number)
		}
	}
}

func (c *Coordinator) interruptOperations() {
	for _, open := range slices.Clone(c.operations) {
		if c.isOpen(open) && open.isInterruptible() {
			c.endOperation(open, ErrEnding)
		}
	}
}

// finishOnHost tells host that an operation is over, and repeats that while the host has ranks. A
// host outside the job drops its part when the leader withdraws the incarnation from it.
func (c *Coordinator) finishOnHost(host string, operation uint64) {
	command := &workerpb.Command{Step: &workerpb.Command_Finish{Finish: &workerpb.Finish{}}}
	c.broadcast([]string{host}, operation, command, func(_ results, failure *workerpb.Failure) {
		switch {
		case failure == nil || c.hosts[host] == nil:
		case failure.Kind == workerpb.Transient:
			c.runAfter(retryDelay, func() { c.finishOnHost(host, operation) })
		default:
			c.handleFailure(failure)
		}
	})
}

func (c *Coordinator) checkOperationDeadlines() {
	for _, open := range slices.Clone(c.operations) {
		switch current := open.getOperation().step; {
		case !c.isOpen(open) || current == nil:
		case c.now.After(current.deadline) && !c.isInOutage():
			c.timeOutStep(open, current)
		default:
			if c.checkRequiredHosts(open); c.isOpen(open) && current.isSave() {
				c.reviewReplicas(open)
			}
		}
	}
}

// checkRequiredHosts gives a host without ranks the failure timeout, or as little as half of it while
// starting over is cheap. A migration that waits may keep the gang frozen.
func (c *Coordinator) checkRequiredHosts(owner protocol) {
	current, timeouts := owner.getOperation(), c.detector.getTimeouts()
	for _, host := range slices.Sorted(maps.Keys(current.reportUptimes)) {
		reportUptime, timeout := current.reportUptimes[host], timeouts.Failure
		if owner.isInterruptible() {
			timeout = min(max(reportUptime-current.startUptime, timeouts.Candidate), timeout)
		}
		if c.hosts[host] == nil && c.detector.uptime-reportUptime > timeout {
			c.failOperation(owner, stepfailure.NewForHost(workerpb.Transient, host, fmt.Errorf("no answer for %v", timeout.Round(time.Millisecond))))
			return
		}
	}
}

func (c *Coordinator) timeOutStep(owner protocol, current *step) {
	var overdueHosts []string
	for index, host := range current.hosts {
		if current.results[index] == nil {
			overdueHosts = append(overdueHosts, host)
		}
	}
	cause := fmt.Errorf("a step of operation %d timed out", owner.getOperation().number)
	c.failOperation(owner, stepfailure.NewForHost(workerpb.Transient, overdueHosts[0], cause))
	if current.isSave() {
		c.handleStalledSave(current, overdueHosts)
	}
}

// advanceOperations continues the operations that wait for a time or for each other.
func (c *Coordinator) advanceOperations() {
	if c.migration != nil {
		c.migration.advance(c)
	}
	if c.cut != nil {
		c.cut.advance(c)
	}
}

// startOperations starts a cut that is due and the next migration. Neither waits for the other's transfers.
func (c *Coordinator) startOperations() {
	c.yieldToFinalCut()
	switch {
	case c.cut != nil || !c.isCutDue():
	case c.needsOnlyDirectory():
		c.startDirectoryCut()
	default:
		c.startCut()
	}
	for c.migration == nil && len(c.migrationTasks) > 0 && (c.cut == nil || !c.cut.keepsRanksFrozen()) {
		task := c.migrationTasks[0]
		c.migrationTasks = c.migrationTasks[1:]
		c.startMigration(task)
	}
}

// getPause returns why the ranks stand still now, if they do.
func (c *Coordinator) getPause() pauseCause {
	switch {
	case c.cut != nil && c.cut.pausesRanks():
		return checkpointPause
	case c.migration != nil && c.migration.pausesRanks():
		return migrationPause
	default:
		return noPause
	}
}
