package coordinator

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// results holds the answers to one command, in the order of the hosts that it was sent to.
type results []*workerpb.Result

type timer struct {
	due      time.Time
	callback func()
}

func (c *Coordinator) send(host string, message proto.Message, continuation func(Reply)) {
	c.lastRequestID++
	c.continuations[c.lastRequestID] = continuation
	c.effects.Requests = append(c.effects.Requests, Request{
		ID: c.lastRequestID, Host: host, Address: c.job.Addresses[host].GetControl(), Message: message,
	})
}

// callLeader sends request to the leader. ErrStale ends the coordinator instead of continuing.
func (c *Coordinator) callLeader(request proto.Message, continuation func(Reply)) {
	c.send("", request, func(reply Reply) {
		if errors.Is(reply.Err, ErrStale) {
			c.finish(ErrStale)
			return
		}
		continuation(reply)
	})
}

// broadcast is sendCommands with the same command for all hosts.
func (c *Coordinator) broadcast(hosts []string, operation uint64, command *workerpb.Command, continuation func(results, *workerpb.Failure)) {
	c.sendCommands(hosts, operation, slices.Repeat([]*workerpb.Command{command}, len(hosts)), continuation)
}

// sendCommands sends each host its command, as a step of the given operation. It calls continuation once:
// with the first failure, or with every result. It returns the results, which are nil until they arrive.
func (c *Coordinator) sendCommands(hosts []string, operation uint64, commands []*workerpb.Command, continuation func(results, *workerpb.Failure)) results {
	var openOperations []uint64
	for _, open := range c.operations {
		openOperations = append(openOperations, open.getOperation().number)
	}
	incarnation, sequence := c.getIncarnation(), c.lastRequestID+1
	answers := make(results, len(hosts))
	pendingCount, failed := len(hosts), false
	for index, host := range hosts {
		command := commands[index]
		command.Job, command.Operation, command.SavedOperation, command.Sequence = incarnation, operation, c.savedOperation, sequence
		command.NewestOperation, command.OpenOperations = c.lastOperation, openOperations
		c.send(host, command, func(reply Reply) {
			result, _ := reply.Message.(*workerpb.Result)
			failure := result.GetFailure()
			if reply.Err != nil {
				failure = stepfailure.NewForLink(c.job.Coordinator, host, reply.Err)
			}
			answers[index] = result
			pendingCount--
			switch {
			case failed:
			case failure != nil:
				failed = true
				continuation(nil, failure)
			case pendingCount == 0:
				continuation(answers, nil)
			}
		})
	}
	return answers
}

func (c *Coordinator) runAfter(delay time.Duration, callback func()) {
	c.timers = append(c.timers, timer{due: c.now.Add(delay), callback: callback})
}

func (c *Coordinator) runDueTimers() {
	for !c.isOver() {
		index := slices.IndexFunc(c.timers, func(t timer) bool { return !t.due.After(c.now) })
		if index < 0 {
			return
		}
		callback := c.timers[index].callback
		c.timers = slices.Delete(c.timers, index, index+1)
		callback()
	}
}
