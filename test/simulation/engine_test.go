package simulation

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"
)

var epoch = time.Unix(1_800_000_000, 0)

// process is one run of an agent, of a leader or of the user. Its events end with it.
type process struct {
	node        *node
	isDead      bool
	pausedUntil time.Duration
	// served holds the calls that the process has not answered.
	served []*call
}

type event struct {
	time     time.Duration
	sequence uint64
	process  *process
	action   func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(a, b int) { q[a], q[b] = q[b], q[a] }
func (q eventQueue) Less(a, b int) bool {
	return q[a].time < q[b].time || q[a].time == q[b].time && q[a].sequence < q[b].sequence
}
func (q *eventQueue) Push(added any) { *q = append(*q, added.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// engine holds the simulated time, the only source of randomness, and the trace.
type engine struct {
	random       *rand.Rand
	now          time.Duration
	queue        eventQueue
	lastSequence uint64
	isTracing    bool
	trace        []string
	// violation is the first broken promise.
	violation error
}

func (e *engine) getTime() time.Time { return epoch.Add(e.now) }

// schedule runs action after delay, unless owner has died. A pause of owner, which may be nil, defers it.
func (e *engine) schedule(owner *process, delay time.Duration, action func()) {
	e.lastSequence++
	heap.Push(&e.queue, &event{time: e.now + max(delay, 0), sequence: e.lastSequence, process: owner, action: action})
}

// repeat runs action once per period for as long as it returns true.
func (e *engine) repeat(owner *process, period time.Duration, action func() bool) {
	var run func()
	run = func() {
		if action() {
			e.schedule(owner, period, run)
		}
	}
	e.schedule(owner, e.drawDuration(0, period), run)
}

func (e *engine) runNextEvent() {
	next := heap.Pop(&e.queue).(*event)
	e.now = next.time
	switch owner := next.process; {
	case owner == nil || !owner.isDead && owner.pausedUntil <= e.now:
		next.action()
	case !owner.isDead:
		e.schedule(owner, owner.pausedUntil-e.now, next.action)
	}
}

func (e *engine) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(e.random.Int64N(int64(high-low)+1))
}

func (e *engine) drawInteger(low, high int) int { return low + e.random.IntN(high-low+1) }

func (e *engine) drawBool(probability float64) bool { return e.random.Float64() < probability }

func drawElement[T any](e *engine, elements []T) T { return elements[e.random.IntN(len(elements))] }

func (e *engine) tracef(format string, arguments ...any) {
	if e.isTracing {
		e.trace = append(e.trace, fmt.Sprintf("%9.4f ", e.now.Seconds())+fmt.Sprintf(format, arguments...))
	}
}

func (e *engine) reportViolation(format string, arguments ...any) {
	if e.violation == nil {
		e.violation = fmt.Errorf(format, arguments...)
		e.tracef("VIOLATION %v", e.violation)
	}
}
