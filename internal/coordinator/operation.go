package coordinator

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

const (
	// pauseTimeout bounds a step during which ranks stand still, and transferTimeout one that moves
	// images. Both are backstops: a silent host is noticed after the failure timeout.
	pauseTimeout    = 5 * time.Minute
	transferTimeout = time.Hour
	// retryDelay is the wait before an idempotent request is repeated.
	retryDelay = 200 * time.Millisecond
)

// operation is a start, a cut, a migration or an end.
type operation struct {
	// pause is why the ranks stand still now, if they do.
	pause       pauseCause
	number      uint64
	startUptime time.Duration
	// involvedHosts have received a command of this operation, and must be told when it ends.
	involvedHosts []string
	// deadline is the end of the current step's timeout. It is zero while the leader is asked.
	deadline time.Time
	// stepHosts were sent the current step, and stepResults holds their answers so far.
	stepHosts   []string
	stepResults results
	// stallTimeout, if not 0, renews the deadline whenever a host that has not answered transfers data.
	stallTimeout time.Duration
	// onTimeout, if not nil, runs after the operation has failed because overdueHosts did not answer.
	onTimeout func(overdueHosts []string)
	// interruptible is false once the operation must run to its end or restart the job.
	interruptible bool
	// candidate is a host that a migration needs and that may have no ranks: the destination before
	// the commit, and the source after it. candidateReportUptime dates its latest report. Its silence
	// fails the operation.
	candidate             string
	candidateReportUptime time.Duration
	// onEnd runs once, with nil or the reason for which the operation did not succeed.
	onEnd func(error)
}

func (c *Coordinator) beginOperation(interruptible bool, onEnd func(error)) *operation {
	c.lastOperation++
	c.active = &operation{number: c.lastOperation, startUptime: c.detector.uptime, interruptible: interruptible, onEnd: onEnd}
	return c.active
}

// runStep sends one step of the active operation, and calls next if all hosts succeed.
func (c *Coordinator) runStep(hosts []string, timeout time.Duration, command *workerpb.Command, next func(results)) {
	current := c.active
	current.deadline, current.stepHosts = c.now.Add(timeout), hosts
	for _, host := range hosts {
		if !slices.Contains(current.involvedHosts, host) {
			current.involvedHosts = append(current.involvedHosts, host)
		}
	}
	current.stepResults = c.broadcast(hosts, current.number, command, func(answers results, failure *workerpb.Failure) {
		switch {
		case c.active != current:
		case failure != nil:
			c.failOperation(failure)
		default:
			current.deadline = time.Time{}
			next(answers)
		}
	})
}

// askLeader sends a request of the active operation, and calls next unless the operation has ended
// meanwhile. A refusal ends the operation.
func (c *Coordinator) askLeader(request proto.Message, next func(proto.Message)) {
	current := c.active
	c.callLeader(request, func(reply Reply) {
		switch {
		case c.active != current:
		case reply.Err != nil:
			c.endOperation(reply.Err)
		default:
			next(reply.Message)
		}
	})
}

// askLeaderToCommit is askLeader for a checkpoint. Its refusal counts as a failed save, not as
// ErrRefused, which the job would wait out: a delayed duplicate of a refused request may still
// commit, after which the leader refuses every commit of this incarnation.
func (c *Coordinator) askLeaderToCommit(request *gangpb.CommitCheckpointRequest, next func()) {
	c.active.interruptible = false
	c.callLeader(request, func(reply Reply) {
		if reply.Err != nil {
			c.failOperation(workerpb.NewFailure(workerpb.Transient, reply.Err))
			return
		}
		next()
	})
}

// watchCandidate makes host, or no host if it is empty, the active operation's candidate.
func (c *Coordinator) watchCandidate(host string) {
	c.active.candidate, c.active.candidateReportUptime = host, c.detector.uptime
	c.updateWatch()
}

// failOperation ends the active operation and applies what the failure means for the job.
func (c *Coordinator) failOperation(failure *workerpb.Failure) {
	c.endOperation(failure)
	c.handleFailure(failure)
}

// handleFailure fails or restarts the job if the failure's kind demands it.
func (c *Coordinator) handleFailure(failure *workerpb.Failure) {
	switch failure.Kind {
	case workerpb.Fatal:
		c.ending.fail(failure)
	case workerpb.Broken:
		c.restartAfter(failure)
	case workerpb.Transient, workerpb.Stale:
	}
}

func (c *Coordinator) endOperation(cause error) {
	current := c.active
	c.active = nil
	if current.candidate != "" {
		c.updateWatch()
	}
	current.onEnd(cause)
	if !c.done {
		for _, host := range current.involvedHosts {
			c.settleHost(host, current.number)
		}
	}
}

// settleHost tells host that an operation is over, and repeats that while the host has ranks. A
// host outside the job drops its part when the leader withdraws the incarnation from it.
func (c *Coordinator) settleHost(host string, operation uint64) {
	command := &workerpb.Command{Step: &workerpb.Command_Settle{Settle: &workerpb.Settle{}}}
	c.broadcast([]string{host}, operation, command, func(_ results, failure *workerpb.Failure) {
		switch {
		case failure == nil || c.hosts[host] == nil:
		case failure.Kind == workerpb.Transient:
			c.runAfter(retryDelay, func() { c.settleHost(host, operation) })
		default:
			c.handleFailure(failure)
		}
	})
}

func (c *Coordinator) checkOperationDeadline() {
	switch current := c.active; {
	case current == nil || current.deadline.IsZero():
	case c.now.After(current.deadline):
		c.timeOutOperation(current)
	case current.candidate != "" && c.hosts[current.candidate] == nil:
		if timeout := c.getCandidateTimeout(); c.detector.uptime-current.candidateReportUptime > timeout {
			c.failOperation(workerpb.NewHostFailure(workerpb.Transient, current.candidate, fmt.Errorf("no answer for %v", timeout.Round(time.Millisecond))))
		}
	}
}

// getCandidateTimeout is the failure timeout, or as little as half of it while starting over is cheap.
// A migration that waits delays the next cut, and may keep the gang frozen.
func (c *Coordinator) getCandidateTimeout() time.Duration {
	timeouts := c.detector.getTimeouts()
	if !c.active.interruptible {
		return timeouts.Failure
	}
	return min(max(c.active.candidateReportUptime-c.active.startUptime, timeouts.Candidate), timeouts.Failure)
}

func (c *Coordinator) timeOutOperation(current *operation) {
	var overdueHosts []string
	for index, host := range current.stepHosts {
		if current.stepResults[index] == nil {
			overdueHosts = append(overdueHosts, host)
		}
	}
	c.failOperation(workerpb.NewHostFailure(workerpb.Transient, overdueHosts[0], fmt.Errorf("a step of operation %d timed out", current.number)))
	if current.onTimeout != nil {
		current.onTimeout(overdueHosts)
	}
}

// startNextOperation starts the most urgent work, if any. A cut that is due goes before queued
// migrations, because delaying it would hold the job.
func (c *Coordinator) startNextOperation() {
	for !c.done && c.active == nil {
		switch {
		case c.isCutDue():
			c.startCut()
		case len(c.queue) > 0 && c.queue[0].Migrate != nil:
			task := c.queue[0]
			c.queue = c.queue[1:]
			c.startMigration(task)
		default:
			return
		}
	}
}
