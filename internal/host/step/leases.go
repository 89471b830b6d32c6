package step

import (
	"slices"
	"sync"

	"github.com/gang-cluster/gang/internal/host/step/slots"
)

// leaseServer gives slots to steps. Of those that wait, it starts each that fits, the oldest first.
type leaseServer struct {
	mu        sync.Mutex
	table     *slots.Table
	steps     []*leasedStep
	stepCount int
}

type leasedStep struct {
	request slots.Request
	conn    *connection
	// lease is nil while the step waits.
	lease *slots.Lease
}

func (s *leaseServer) serve(descriptor int) {
	conn := newConnection(descriptor)
	defer conn.close()
	var request leaseRequest
	if conn.receive(&request) != nil {
		return
	}
	step := &leasedStep{request: request.Request, conn: conn}
	s.update(func() { s.steps = append(s.steps, step) })
	_ = conn.receive(&request) // A launcher that was killed releases its slots too.
	s.update(func() {
		s.steps = slices.DeleteFunc(s.steps, func(other *leasedStep) bool { return other == step })
		if step.lease != nil {
			s.table.Release(step.lease)
		}
	})
}

// update calls change, and then starts the steps that fit.
func (s *leaseServer) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	for _, step := range s.steps {
		if step.lease != nil {
			continue
		}
		if step.lease = s.table.Acquire(step.request); step.lease != nil {
			reply := leaseReply{StepNumber: s.stepCount, TaskSlots: step.lease.TaskSlots}
			s.stepCount++
			go func() { _ = step.conn.send(reply) }() // serve sees a failure too.
		}
	}
}

func (s *leaseServer) hasSteps() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.steps) > 0
}
