package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const assignmentTimeout = 5 * time.Second

var errInterrupted = errors.New("the step was interrupted")

// worker executes the actions of the production sequencer on models of the ranks and the store.
type worker struct {
	*agent
	target    incarnation
	sequencer *sequencer.Sequencer
	isClosed  bool
	// tickTime is that of the earliest Tick that is scheduled, or 0.
	tickTime   time.Duration
	responders map[*sequencer.Step]func(error)
	running    []*action
	operations []*operation
	transfers  []*imageTransfer

	stopped     bool
	description *gangpb.Job
	members     []*rank
	// output is the shared state, on the coordinator's host.
	output  []rankOutput
	failure *workerpb.Failure
	// reachedTimes is, by node index, when each host last answered a probe.
	reachedTimes     [maxHostCount + 1]time.Duration
	unreachableHosts []string
}

type operation struct {
	number                    uint64
	movingRanks, scannedRanks []uint32
	arriving, departing       []*rank
	// snapshots are those of a cut, and output is its snapshot of the shared state.
	snapshots []snapshot
	output    []rankOutput
}

type snapshot struct {
	rank           *rank
	state          rankState
	signalSequence uint64
}

func (a *agent) isAssigned(target incarnation) bool {
	return slices.ContainsFunc(a.assigned, func(other *gangpb.JobIncarnation) bool { return target.matches(other.JobId, other.Incarnation) })
}

func (a *agent) assign(incarnations []*gangpb.JobIncarnation) {
	a.assigned = incarnations
	for _, w := range slices.Clone(a.workers) {
		var number uint64
		if index := slices.IndexFunc(incarnations, func(other *gangpb.JobIncarnation) bool { return other.JobId == w.target.job.id }); index >= 0 {
			number = incarnations[index].Incarnation
		}
		w.apply(w.sequencer.SetAssignment(w.getTime(), number))
	}
}

func (w *worker) apply(effects sequencer.Effects) {
	for _, running := range w.running {
		if effects.IsClosed || running.Step != nil && slices.Contains(effects.Interrupted, running.Operation) {
			running.interrupt()
		}
	}
	for _, started := range effects.Actions {
		w.startAction(started)
	}
	for _, step := range effects.Answered {
		w.responders[step](step.Err)
		delete(w.responders, step)
	}
	if effects.Failure != nil && w.failure == nil {
		w.failure = stepfailure.Classify(effects.Failure, workerpb.Broken)
	}
	if effects.IsClosed {
		w.free()
	}
	if delay, isDue := w.sequencer.GetTickDelay(w.getTime()); isDue && (w.tickTime == 0 || w.now+delay < w.tickTime) {
		w.tickTime = w.now + delay
		w.schedule(w.process, delay, func() {
			if w.tickTime <= w.now {
				w.tickTime = 0
				w.apply(w.sequencer.Tick(w.getTime()))
			}
		})
	}
}

func (w *worker) close() {
	w.apply(w.sequencer.Close(w.getTime()))
}

// free kills the ranks. Their peers see their streams break.
func (w *worker) free() {
	w.tracef("%s: %v closes", w.host.name, w.target)
	w.isClosed = true
	w.fences.RecordClosed(w.target.job.id, w.sequencer)
	w.workers = slices.DeleteFunc(w.workers, func(other *worker) bool { return other == w })
	for _, r := range w.members {
		r.close(true)
	}
	for _, current := range w.operations {
		current.release()
	}
}

func (w *worker) findOrCreateOperation(number uint64) *operation {
	if index := slices.IndexFunc(w.operations, func(o *operation) bool { return o.number == number }); index >= 0 {
		return w.operations[index]
	}
	w.operations = append(w.operations, &operation{number: number})
	return w.operations[len(w.operations)-1]
}

func (o *operation) dropSnapshots() {
	for _, taken := range o.snapshots {
		taken.rank.isSnapshotOutstanding = false
	}
	o.snapshots = nil
}

func (o *operation) release() {
	o.dropSnapshots()
	for _, r := range slices.Concat(o.departing, o.arriving) {
		r.close(true)
	}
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
		w = &worker{agent: a, target: target, sequencer: sequencer.New(a.host.name, target.number), responders: map[*sequencer.Step]func(error){}}
		a.fences.RestoreFence(target.job.id, w.sequencer)
		a.workers = append(a.workers, w)
		a.repeat(a.process, stepPeriod, func() bool {
			for _, r := range w.members {
				r.runStep()
			}
			w.probePeers()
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
	step := &sequencer.Step{Command: command, Result: &workerpb.Result{}}
	answer := func(err error) {
		if a.isTracing {
			a.tracef("%s: %v operation %d %T: %v", a.host.name, target, command.Operation, command.Step, err)
		}
		result := step.Result
		if err != nil {
			result = &workerpb.Result{Failure: a.describeFailure(err)}
		}
		respond(response{message: result})
	}
	if w == nil {
		answer(stepfailure.New(workerpb.Stale, fmt.Errorf("%v is not assigned to this host", target)))
		return
	}
	if command.GetRedirect() != nil {
		w.redirect(command)
		answer(nil)
		return
	}
	if command.GetProbe() != nil && command.Operation == 0 {
		answer(nil)
		return
	}
	w.responders[step] = answer
	w.apply(w.sequencer.Submit(w.getTime(), step))
}

func (a *agent) describeFailure(err error) *workerpb.Failure {
	failure := stepfailure.Classify(err, workerpb.Transient)
	if failure.Host == "" && failure.Kind != workerpb.Fatal {
		return stepfailure.NewForHost(failure.Kind, a.host.name, err)
	}
	return failure
}

// buildReport returns nil if the host sends no report.
func (a *agent) buildReport(target incarnation) *workerpb.Report {
	w := a.findOrCreateWorker(target)
	if w == nil {
		return nil
	}
	report := &workerpb.Report{Failure: w.failure, MayOverflowStaging: a.host.lacksStaging}
	for _, r := range w.members {
		if r.state.exit != nil {
			report.Exits = append(report.Exits, r.state.exit)
		}
	}
	w.sequencer.RecordWatch(a.getTime())
	if workAtRisk, remaining, hasRanks := w.sequencer.GetWorkAtRisk(a.getTime()); hasRanks {
		report.Held, report.WorkAtRisk = remaining <= 0, durationpb.New(workAtRisk)
	}
	report.UnreachableHosts = w.unreachableHosts
	w.addTransfers(report)
	return report
}

// probePeers models the probes of package vnet.
func (w *worker) probePeers() {
	w.unreachableHosts = nil
	for _, placement := range w.description.GetRanks() {
		peer := w.hostsByName[placement.Host]
		if w.isReachable(&w.host.node, &peer.node) || w.reachedTimes[peer.index] == 0 {
			w.reachedTimes[peer.index] = w.now
		} else if w.now-w.reachedTimes[peer.index] > w.failureTimeout.Get() {
			w.unreachableHosts = append(w.unreachableHosts, peer.name)
		}
	}
	w.apply(w.sequencer.SetLacksPeer(w.getTime(), len(w.unreachableHosts) > 0))
}
