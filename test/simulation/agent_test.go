package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/store"
)

const (
	heartbeatPeriod = 500 * time.Millisecond
	retryDelay      = 100 * time.Millisecond
)

// host is what outlives an agent.
type host struct {
	node
	// bytesPerSecond is the rate of one image's transfer, or 0 if that takes no time. receivedBytesPerSecond, unless it is 0, replaces it for second copies that the host receives.
	bytesPerSecond, receivedBytesPerSecond float64
	store                                  *imageStore
	lacksStaging                           bool
	rack                                   string
	labels                                 []string
	condition                              hostCondition
	// lacksManagersUntil is the time until which a new leader does not reach the host either.
	lacksManagersUntil time.Duration
	// agent is nil while the host is down.
	agent *agent
}

// agent models package agent.
type agent struct {
	*simulation
	host       *host
	process    *process
	instanceID string
	session    *session
	// assigned holds the incarnations that may run here.
	assigned      []*gangpb.JobIncarnation
	workers       []*worker
	fences        sequencer.FenceHistory
	drivers       []*driver
	usedSlotCount int
	// stopDowntime is not 0 once the agent was asked to stop.
	stopDowntime   time.Duration
	failureTimeout liveness.Timeout
}

// session is one Control.Connect stream. It is ordered: nothing arrives after a lost message.
type session struct {
	agent *agent
	term  *term
	id    leader.SessionID
	// storeID and jobIDs are what the session has reported.
	storeID string
	jobIDs  []string
	// recordVersions goes into each report.
	recordVersions map[string]uint64
	// isClosed is set once the agent knows that the session is over, and isBroken after a loss.
	isClosed, isBroken bool
	heardTime          time.Duration
	// The arrival times are those of the newest message in each direction.
	reportArrivalTime, directiveArrivalTime time.Duration
}

func (s *simulation) startAgent(h *host) {
	a := &agent{simulation: s, host: h, process: h.startProcess(), instanceID: fmt.Sprint(s.lastSequence)}
	h.agent = a
	s.repeat(a.process, heartbeatPeriod, func() bool {
		a.sendHeartbeat()
		return true
	})
}

func (a *agent) sendHeartbeat() {
	open := a.session
	if open == nil || open.isClosed || open.storeID != a.host.store.id || a.now-open.heardTime > a.failureTimeout.Get() {
		a.closeSession()
		a.openSession()
		return
	}
	report := &gangpb.HostReport{Health: a.buildHealth(), Load: a.getLoad(), Progress: map[string]*gangpb.JobProgress{}, RecordVersions: maps.Clone(open.recordVersions)}
	for _, d := range a.drivers {
		report.Progress[d.target.job.id] = d.core.GetProgress()
	}
	if len(open.jobIDs) != len(a.host.store.jobIDs) {
		open.jobIDs, report.StoredJobs = a.host.store.jobIDs, &gangpb.StoredJobs{JobIds: a.host.store.jobIDs}
	}
	a.addDiskUsage(report)
	open.send(&a.host.node, open.term.process, func() {
		var err error
		if open.id != 0 && open.term.apply(func() { err = open.term.core.Report(a.host.name, open.id, report) }) {
			open.send(&a.leaderNode, a.process, func() { open.heardTime, open.isClosed = a.now, open.isClosed || err != nil })
		}
	})
}

func (a *agent) getLoad() *gangpb.HostLoad {
	return &gangpb.HostLoad{ReservedCpusUsed: uint32(a.usedSlotCount)}
}

func (open *session) send(from *node, receiver *process, deliver func()) {
	s, arrivalTime := open.agent.simulation, &open.reportArrivalTime
	if from == &s.leaderNode {
		arrivalTime = &open.directiveArrivalTime
	}
	delay, isLost := s.drawTransit(from, receiver.node)
	if open.isBroken = open.isBroken || isLost; !open.isBroken {
		// The last nanosecond keeps the message behind those that a pause of receiver has deferred.
		*arrivalTime = max(*arrivalTime, s.now+delay, receiver.pausedUntil) + 1
		s.schedule(receiver, *arrivalTime-s.now, deliver)
	}
}

func (a *agent) openSession() {
	t := a.term
	if t == nil {
		return
	}
	open := &session{agent: a, term: t, storeID: a.host.store.id, jobIDs: a.host.store.jobIDs, heardTime: a.now, recordVersions: map[string]uint64{}}
	a.session = open
	report := &gangpb.HostReport{Health: a.buildHealth(), Load: a.getLoad(), StoredJobs: &gangpb.StoredJobs{JobIds: open.jobIDs}, Description: &gangpb.HostDescription{
		ProtocolVersion: gangpb.ClusterProtocolVersion,
		Name:            a.host.name, Address: &gangpb.HostAddress{Control: a.host.name}, StoreId: open.storeID, InstanceId: a.instanceID,
		ReservedCpuCount: uint32(a.slotsPerHost), ReservedMemoryBytes: a.hostMemoryBytes, Rack: a.host.rack, Labels: a.host.labels,
	}}
	a.addDiskUsage(report)
	open.send(&a.host.node, t.process, func() {
		t.apply(func() {
			var err error
			if open.id, err = t.core.Connect(a.host.name, report); status.Code(err) == codes.Aborted {
				// The leader has not noticed the end of the previous agent.
				open.isClosed = true
			} else if err != nil {
				a.reportViolation("connect %s: %v", a.host.name, err)
			}
			t.sessions = append(t.sessions, open)
		})
	})
}

func (a *agent) closeSession() {
	open := a.session
	if open == nil {
		return
	}
	a.session, open.isClosed = nil, true
	a.transmit(&a.host.node, open.term.process, func() {
		if open.id != 0 {
			open.term.apply(func() { open.term.core.Disconnect(a.host.name, open.id) })
		}
	})
}

func (open *session) sendDirective(directive *gangpb.HostDirective) {
	a := open.agent
	open.send(&a.leaderNode, a.process, func() {
		if a.session == open {
			open.heardTime = a.now
			a.applyDirective(directive)
		}
	})
}

func (a *agent) applyDirective(directive *gangpb.HostDirective) {
	defer a.stopIfPermitted(directive.Health)
	a.failureTimeout.Set(directive.ConfiguredFailureTimeout.AsDuration(), directive.FailureTimeout.AsDuration())
	a.drivers = slices.DeleteFunc(a.drivers, func(d *driver) bool {
		if !slices.ContainsFunc(directive.Jobs, func(job *gangpb.Job) bool { return d.target.matches(job.Id, job.Incarnation) }) {
			d.close()
		}
		return d.isClosed
	})
	a.assign(directive.Incarnations)
	for _, w := range slices.Clone(a.workers) {
		if slices.ContainsFunc(directive.EndedIncarnations, func(ended *gangpb.JobIncarnation) bool { return w.target.matches(ended.JobId, ended.Incarnation) }) {
			w.close()
		}
	}
	for _, description := range directive.Jobs {
		d := a.findDriver(description.Id, description.Incarnation)
		if d == nil {
			d = a.startDriver(description)
		}
		d.apply(coordinator.SignalUpdate{Signals: description.Signals})
		if description.StopRequest != nil {
			d.apply(coordinator.StopRequest{Result: description.StopRequest})
		}
	}
	for _, entry := range directive.Retention {
		a.host.store.applyRetention(entry)
		a.syncRecordCopy(entry)
	}
	a.checkHolders()
}

// syncRecordCopy models only the delay of a copy of the job's record, for which other hosts' releases wait.
func (a *agent) syncRecordCopy(entry *gangpb.Retention) {
	open := a.session
	if entry.RecordVersion > open.recordVersions[entry.JobId] {
		a.schedule(a.process, a.drawDiskTime(a.host.store), func() {
			open.recordVersions[entry.JobId] = max(open.recordVersions[entry.JobId], entry.RecordVersion)
		})
	}
}

// serveLeader implements gangpb.AgentServer.
func (a *agent) serveLeader(message proto.Message, respond func(response)) {
	switch request := message.(type) {
	case *gangpb.CheckpointRequest:
		a.runTask(request.Job, coordinator.Task{Checkpoint: request}, respond)
	case *gangpb.MigrateRequest:
		a.runTask(request.Job, coordinator.Task{Migrate: request}, respond)
	case *gangpb.ProbeHostRequest:
		if a.isReachable(&a.host.node, &a.hostsByName[request.Address.Control].node) {
			respond(response{})
		}
	case *gangpb.MeasureLinkRequest:
		respond(response{message: a.measureLink(a.hostsByName[request.Address])})
	case *gangpb.CopyImageRequest:
		destination := a.host.store
		a.schedule(a.process, a.drawDiskTime(destination), func() {
			copied, err := a.fetchImage(a.host, request.Image)
			if err == nil {
				err = destination.addPin(a.now, copied, request.Generation)
			}
			if errors.Is(err, store.ErrLost) {
				err = status.Error(codes.DataLoss, err.Error())
			}
			respond(response{&gangpb.Holder{Host: a.host.name, StoreId: destination.id}, err})
		})
	default:
		respond(response{message: &gangpb.PingResponse{InstanceId: a.instanceID}})
	}
}

func (a *agent) runTask(target *gangpb.JobIncarnation, task coordinator.Task, respond func(response)) {
	d := a.findDriver(target.JobId, target.Incarnation)
	if d == nil {
		respond(response{err: errConnectionRefused})
		return
	}
	d.waiters = append(d.waiters, respond)
	task.ID = uint64(len(d.waiters))
	d.apply(task)
}

// callLeader repeats request until the answer is definite, or isCanceled.
func (a *agent) callLeader(request proto.Message, isCanceled *bool, complete func(response)) {
	a.startCall(a.process, &a.leaderNode, time.Second, func(respond func(response)) {
		var result response
		if t := a.term; t.apply(func() { result = t.serveControl(a.host.name, request) }) {
			respond(result)
		}
	}, func(result response) {
		switch code := status.Code(result.err); {
		case *isCanceled:
		case code == codes.Unavailable || code == codes.DeadlineExceeded:
			a.schedule(a.process, retryDelay, func() { a.callLeader(request, isCanceled, complete) })
		case code == codes.FailedPrecondition:
			complete(response{err: coordinator.ErrStale})
		case code != codes.OK:
			complete(response{err: fmt.Errorf("%w: %s", coordinator.ErrRefused, status.Convert(result.err).Message())})
		default:
			complete(result)
		}
	})
}

// incarnation identifies one incarnation of a job.
type incarnation struct {
	job    *job
	number uint64
}

func (i incarnation) matches(jobID string, number uint64) bool {
	return i.job.id == jobID && i.number == number
}

func (i incarnation) String() string { return fmt.Sprintf("%s.%d", i.job.name, i.number) }

// isCurrent reports whether etcd has this incarnation placed.
func (i incarnation) isCurrent() bool {
	return i.job.stored.GetIncarnation() == i.number && len(i.job.stored.GetRanks()) > 0
}

// driver models package coordinator/driver.
type driver struct {
	*agent
	target   incarnation
	core     *coordinator.Coordinator
	isClosed bool
	watched  []string
	// migration is the newest reservation that the leader has granted.
	migration           *gangpb.Migration
	hasRequestedRestart bool
	// waiters is indexed by task ID minus 1. An entry is nil once its task has completed.
	waiters []func(response)
}

func (a *agent) findDriver(jobID string, number uint64) *driver {
	if index := slices.IndexFunc(a.drivers, func(d *driver) bool { return d.target.matches(jobID, number) }); index >= 0 {
		return a.drivers[index]
	}
	return nil
}

func (a *agent) startDriver(description *gangpb.Job) *driver {
	d := &driver{agent: a, target: incarnation{a.findJob(description.Spec.Name), description.Incarnation}}
	a.drivers = append(a.drivers, d)
	a.checkSingleCoordinator(d.target)
	var effects coordinator.Effects
	d.core, effects = coordinator.New(a.getTime(), description)
	d.perform(effects)
	a.repeat(a.process, tickPeriod, func() bool {
		d.apply(coordinator.NewTick(&a.failureTimeout))
		for _, name := range d.watched {
			d.forwardReport(a.hostsByName[name])
		}
		return !d.isClosed
	})
	return d
}

// forwardReport models one message of a Worker.Watch stream.
func (d *driver) forwardReport(h *host) {
	if h.agent == nil || !d.isReachable(&d.host.node, &h.node) {
		return
	}
	if report := h.agent.buildReport(d.target); report != nil {
		d.transmit(&h.node, d.process, func() { d.apply(coordinator.HostReport{Host: h.name, Report: report}) })
	}
}

func (d *driver) apply(event coordinator.Event) {
	if !d.isClosed {
		d.perform(d.core.Apply(d.getTime(), event))
	}
}

func (d *driver) perform(effects coordinator.Effects) {
	for _, event := range effects.Events {
		d.recordEvent(d.target.job.name, event)
	}
	for _, request := range effects.Requests {
		d.send(request)
	}
	if effects.Watch != nil {
		d.watched = slices.Sorted(maps.Keys(effects.Watch))
	}
	for _, completion := range effects.Completions {
		d.waiters[completion.TaskID-1](response{err: completion.Err})
		d.waiters[completion.TaskID-1] = nil
	}
}

func (d *driver) send(request coordinator.Request) {
	if _, isRestart := request.Message.(*gangpb.RequestRestartRequest); isRestart {
		d.hasRequestedRestart = true
	}
	finish, _ := request.Message.(*gangpb.FinishMigrationRequest)
	if finish.GetCommit() {
		d.pendingPlacements[d.target] = d.migration
	}
	complete := func(result response) {
		if reservation, _ := result.message.(*gangpb.ReserveMigrationResponse); reservation != nil {
			d.migration = reservation.Migration
		}
		if finish.GetCommit() && result.err == nil {
			if len(d.migration.Destinations) > 0 {
				d.counts["migration to several hosts"]++
			}
			delete(d.pendingPlacements, d.target)
		}
		d.apply(coordinator.Reply{RequestID: request.ID, Message: result.message, Err: result.err})
		if finish.GetCommit() && result.err != nil && !d.hasRequestedRestart {
			d.withdrawPlacement(d.target)
		}
	}
	command, isCommand := request.Message.(*workerpb.Command)
	if !isCommand {
		d.callLeader(request.Message, &d.isClosed, complete)
		return
	}
	target := d.hostsByName[request.Address]
	d.startCall(d.process, &target.node, 0, func(respond func(response)) {
		d.injectFaultAtStep(target, d.host)
		d.requestOverlap(d.target.job, command)
		d.onCommand(target, command)
		target.agent.execute(d.target, command, d.now+assignmentTimeout, respond)
	}, complete)
}

func (d *driver) close() {
	d.isClosed = true
	for _, respond := range d.waiters {
		if respond != nil {
			respond(response{err: coordinator.ErrStale})
		}
	}
}
