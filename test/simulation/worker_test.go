package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/worker/guard"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

const (
	assignmentTimeout     = 5 * time.Second
	switchoverGracePeriod = 5 * time.Second
)

var errInterrupted = errors.New("the step was interrupted")

// worker models worker.job: one incarnation's part on one host.
type worker struct {
	*agent
	target   incarnation
	isClosed bool

	fence   guard.Fence
	signals guard.Signals
	clock   *guard.HoldClock
	// admitted is the newest operation that is not settled, and operation the one that last ran a step.
	admitted, operation *operation
	// running is the step that holds the step mutex, for which waiting wait.
	running *step
	waiting []*step

	paused, stopped bool
	description     *gangpb.Job
	members         []*rank
	// output is the shared state, on the coordinator's host.
	output  []rankOutput
	failure *workerpb.Failure
	// reachedTimes is, by node index, when each host last answered a probe.
	reachedTimes [maxHostCount + 1]time.Duration
}

type operation struct {
	number                             uint64
	isSettled, isSource, captureFailed bool
	movingRanks                        []uint32
	arriving, departing                []*rank
	// output is the snapshot of the shared state.
	output []rankOutput
}

func (a *agent) isAssigned(target incarnation) bool {
	return slices.ContainsFunc(a.assigned, func(other *gangpb.JobIncarnation) bool { return target.matches(other.JobId, other.Incarnation) })
}

func (a *agent) assign(incarnations []*gangpb.JobIncarnation) {
	a.assigned = incarnations
	for _, w := range slices.Clone(a.workers) {
		isPresent := slices.ContainsFunc(incarnations, func(other *gangpb.JobIncarnation) bool { return other.JobId == w.target.job.id })
		switch {
		case a.isAssigned(w.target):
		case !isPresent && w.admitted != nil && w.admitted.isSource:
			w.closeAfterSwitchover(w.admitted, a.now+switchoverGracePeriod)
		default:
			w.close(true)
		}
	}
}

func (w *worker) closeAfterSwitchover(current *operation, deadline time.Duration) {
	w.repeat(w.process, retryDelay, func() bool {
		isOver := current.isSettled || w.now >= deadline
		if isOver && !w.isAssigned(w.target) {
			w.close(true)
		}
		return !isOver
	})
}

// close kills the ranks. Their peers see their streams break if resetsStreams is set.
func (w *worker) close(resetsStreams bool) {
	if w.isClosed {
		return
	}
	w.tracef("%s: %v closes", w.host.name, w.target)
	w.isClosed = true
	w.workers = slices.DeleteFunc(w.workers, func(other *worker) bool { return other == w })
	if w.admitted != nil {
		w.admitted.isSettled = true
	}
	for _, r := range w.members {
		r.close(resetsStreams)
	}
	w.dropOperation()
	w.advanceSteps()
}

func (a *agent) findWorker(target incarnation) *worker {
	if index := slices.IndexFunc(a.workers, func(w *worker) bool { return w.target == target }); index >= 0 {
		return a.workers[index]
	}
	return nil
}

func (a *agent) findOrCreateWorker(target incarnation) *worker {
	w := a.findWorker(target)
	if w == nil && a.isAssigned(target) {
		w = &worker{agent: a, target: target}
		a.workers = append(a.workers, w)
		a.repeat(a.process, stepPeriod, func() bool {
			for _, r := range w.members {
				r.runStep()
			}
			return !w.isClosed
		})
	}
	return w
}

// execute implements workerpb.WorkerServer.Execute. It waits until deadline for the assignment.
func (a *agent) execute(target incarnation, command *workerpb.Command, deadline time.Duration, respond func(response)) {
	w := a.findOrCreateWorker(target)
	if w == nil && a.now < deadline {
		a.schedule(a.process, a.drawDuration(time.Millisecond, retryDelay), func() { a.execute(target, command, deadline, respond) })
		return
	}
	received := &step{worker: w, command: command, result: &workerpb.Result{}}
	received.respond = func(err error) {
		if a.isTracing {
			a.tracef("%s: %v operation %d %T: %v", a.host.name, target, command.Operation, command.Step, err)
		}
		if err != nil {
			received.result = &workerpb.Result{Failure: a.describeFailure(err)}
		}
		respond(response{message: received.result})
	}
	var err error
	if w == nil {
		err = workerpb.NewFailure(workerpb.Stale, fmt.Errorf("%v is not assigned to this host", target))
	} else if signal := command.GetSignal(); signal != nil {
		w.signals.Update(signal.Signals)
		w.deliverSignals()
		received.respond(nil)
		return
	} else {
		received.current, err = w.admit(command)
	}
	if err != nil {
		received.respond(err)
		return
	}
	// A mutex does not serve its waiters in order.
	w.waiting = slices.Insert(w.waiting, a.drawInteger(0, len(w.waiting)), received)
	w.advanceSteps()
}

func (a *agent) describeFailure(err error) *workerpb.Failure {
	failure := workerpb.ClassifyError(err, workerpb.Transient)
	if failure.Host == "" && failure.Kind != workerpb.Fatal {
		return workerpb.NewHostFailure(failure.Kind, a.host.name, err)
	}
	return failure
}

// admit returns the command's operation, or nil for Settle.
func (w *worker) admit(command *workerpb.Command) (*operation, error) {
	settledOperation, err := w.fence.Admit(command)
	if err != nil {
		return nil, err
	}
	if w.clock != nil {
		w.clock.NoteSaved(command.SavedOperation)
		w.schedule(w.process, 0, w.updateFreeze)
	}
	if w.admitted != nil && w.admitted.number <= settledOperation {
		w.admitted.isSettled, w.admitted = true, nil
	}
	if command.GetSettle() != nil {
		return nil, nil
	}
	if w.admitted == nil {
		w.admitted = &operation{number: command.Operation}
	}
	return w.admitted, nil
}

// advanceSteps interrupts the step of a settled operation, and starts the steps that wait.
func (w *worker) advanceSteps() {
	if w.running != nil && w.running.current.isSettled {
		w.running.finish(errInterrupted)
	}
	for w.running == nil && len(w.waiting) > 0 {
		next := w.waiting[0]
		w.waiting = w.waiting[1:]
		w.settleOperation()
		switch {
		case next.current == nil:
			next.respond(nil)
		case next.current.isSettled:
			next.respond(workerpb.NewFailure(workerpb.Stale, fmt.Errorf("operation %d is over", next.current.number)))
		default:
			w.operation, w.running = next.current, next
			next.wait(w.drawDuration(0, 5*time.Millisecond), next.run)
		}
	}
}

func (w *worker) settleOperation() {
	if w.operation == nil || !w.operation.isSettled || w.isClosed {
		return
	}
	if w.operation.captureFailed {
		w.clock.GrantSlack()
	}
	w.dropOperation()
	w.setPaused(false)
}

func (w *worker) dropOperation() {
	if w.operation == nil {
		return
	}
	for _, r := range w.members {
		r.capture = nil
	}
	for _, r := range slices.Concat(w.operation.departing, w.operation.arriving) {
		r.close(true)
	}
	w.operation = nil
}

func (w *worker) setPaused(paused bool) {
	wasPaused := w.paused
	w.paused = paused
	switch {
	case wasPaused && !paused && w.mayRun():
		w.resumeRanks()
	case paused || wasPaused:
		w.freezeRanks()
	}
	w.deliverSignals()
}

// updateFreeze models worker.job.enforceHold.
func (w *worker) updateFreeze() {
	switch isRunning := w.clock.IsRunning(); {
	case w.isClosed:
	case isRunning && !w.mayRun():
		w.tracef("%s: %v is held", w.host.name, w.target)
		w.freezeRanks()
	case isRunning:
		w.scheduleHold()
	case w.mayRun() && !w.paused:
		w.resumeRanks()
	}
}

func (w *worker) scheduleHold() {
	w.schedule(w.process, w.clock.GetRemaining(w.getTime()), func() {
		if !w.mayRun() {
			w.updateFreeze()
		}
	})
}

func (w *worker) mayRun() bool {
	return w.clock != nil && w.clock.GetRemaining(w.getTime()) > 0
}

func (w *worker) freezeRanks() {
	for _, r := range w.members {
		r.freeze()
	}
	if w.clock != nil {
		w.clock.Stop(w.getTime())
	}
}

func (w *worker) resumeRanks() {
	w.clock.Start(w.getTime())
	w.scheduleHold()
	for _, r := range w.members {
		r.resume()
	}
}

// buildReport returns nil if the host sends no report.
func (a *agent) buildReport(target incarnation) *workerpb.Report {
	w := a.findOrCreateWorker(target)
	if w == nil {
		return nil
	}
	report := &workerpb.Report{Failure: w.failure}
	for _, r := range w.members {
		if r.state.exit != nil {
			report.Exits = append(report.Exits, r.state.exit)
		}
	}
	if w.clock != nil && len(w.members) > 0 {
		report.Held, report.WorkAtRisk = !w.mayRun(), durationpb.New(w.clock.GetWorkAtRisk(a.getTime()))
	}
	for _, placement := range w.description.GetRanks() {
		peer := a.hostsByName[placement.Host]
		if a.isReachable(&a.host.node, &peer.node) || w.reachedTimes[peer.index] == 0 {
			w.reachedTimes[peer.index] = a.now
		} else if a.now-w.reachedTimes[peer.index] > a.failureTimeout.Get() {
			report.UnreachableHosts = append(report.UnreachableHosts, peer.name)
		}
	}
	return report
}
