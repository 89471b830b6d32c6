package step

import (
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/host/step/slots"
)

// Later steps overtake one that does not fit. So that they cannot starve it, they wait during a part of its waiting time: from
// firstReservationDelay, and from each doubling of that, for a further 1/reservationDivisor. A reservation without an end
// would deadlock a script in which a running step waits for a later one.
const (
	firstReservationDelay = 20 * time.Second
	reservationDivisor    = 8
)

// leaseServer gives slots to steps. Of those that wait, it starts each that fits, the oldest first.
type leaseServer struct {
	mu        sync.Mutex
	table     *slots.Table
	steps     []*leasedStep
	stepCount int
	// timer runs update at the end of a reservation.
	timer *time.Timer
}

type leasedStep struct {
	request slots.Request
	conn    *connection
	// lease is nil while the step waits.
	lease       *slots.Lease
	requestTime time.Time
}

// computeReservationTime returns for how much longer a step that has waited for waitTime keeps later ones from starting.
func computeReservationTime(waitTime time.Duration) time.Duration {
	if waitTime < firstReservationDelay {
		return 0
	}
	start := firstReservationDelay
	for 2*start <= waitTime {
		start *= 2
	}
	return max(start+start/reservationDivisor-waitTime, 0)
}

func (s *leaseServer) serve(descriptor int) {
	conn := newConnection(descriptor)
	defer conn.close()
	var request leaseRequest
	if conn.receive(&request) != nil {
		return
	}
	step := &leasedStep{request: request.Request, conn: conn, requestTime: time.Now()}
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
	var reservationTime time.Duration
	isWaiting := false
	for _, step := range s.steps {
		if step.lease != nil || reservationTime > 0 && !step.request.Overlaps {
			continue
		}
		if step.lease = s.table.Acquire(step.request); step.lease != nil {
			reply := leaseReply{StepNumber: s.stepCount, TaskSlots: step.lease.TaskSlots}
			s.stepCount++
			go func() { _ = step.conn.send(reply) }() // serve sees a failure too.
		} else if !isWaiting {
			isWaiting, reservationTime = true, computeReservationTime(time.Since(step.requestTime))
		}
	}
	if s.timer != nil {
		s.timer.Stop()
	}
	if reservationTime > 0 {
		s.timer = time.AfterFunc(reservationTime, func() { s.update(func() {}) })
	}
}

func (s *leaseServer) hasSteps() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.steps) > 0
}
