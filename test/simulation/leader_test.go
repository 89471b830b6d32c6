package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// tickPeriod is the period of the leader's and the coordinators' ticks, and of the hosts' reports.
// It is longer than in production, for speed, but below what either core takes for a stall.
const tickPeriod = 200 * time.Millisecond

// storage models etcd.
type storage struct {
	clusterID string
	hosts     map[string]*statepb.HostRecord
	jobs      map[string]*statepb.JobRecord
	limits    map[string]*gangpb.Limits
	// termEvents are the only events that a leader acts on.
	termEvents []*gangpb.Event
}

// term models the driver of package manager for one period of leadership.
type term struct {
	*simulation
	process  *process
	core     *leader.Core
	sessions []*session
}

func (s *simulation) startLeader() {
	// The records are in map order, which the core must not depend on.
	snapshot := &statepb.Snapshot{
		ClusterId: s.stored.clusterID,
		Events:    s.stored.termEvents,
		Hosts:     slices.Collect(maps.Values(s.stored.hosts)),
		Jobs:      slices.Collect(maps.Values(s.stored.jobs)),
		Limits:    slices.Collect(maps.Values(s.stored.limits)),
	}
	var seed [32]byte
	copy(seed[:], fmt.Sprint(s.random.Uint64()))
	t := &term{simulation: s, process: s.leaderNode.startProcess(), core: leader.New(leader.Config{Name: "manager", HasOtherManagers: true, EvictionTimeout: s.evictionTimeout}, snapshot, seed, s.getTime())}
	s.term = t
	s.repeat(t.process, tickPeriod, func() bool {
		t.apply(func() {})
		return true
	})
}

func (s *simulation) crashLeader(downtime time.Duration) {
	if s.term == nil {
		return
	}
	s.recordFault("leader crash", "no leader for %v", downtime)
	s.stopLeader(s.drawBool(0.3), downtime)
}

func (s *simulation) stopLeader(isPowerLoss bool, downtime time.Duration) {
	for _, open := range s.term.sessions {
		open.isClosed = open.isClosed || !isPowerLoss
	}
	s.killProcess(&s.leaderNode, isPowerLoss)
	s.term = nil
	s.schedule(nil, downtime, s.startLeader)
}

// apply runs one input, and reports whether its result may be released. The leader may crash after
// storing any prefix of the changes.
func (t *term) apply(input func()) bool {
	t.core.Tick(t.getTime())
	input()
	effects := t.core.Flush()
	for _, err := range effects.InvalidTransitions {
		t.reportViolation("transition: %v", err)
	}
	if len(effects.Changes) > 0 && t.areFaultsActive() && t.drawBool(t.rates.leaderCrash) {
		t.storeChanges(effects.Changes[:t.drawInteger(0, len(effects.Changes))])
		t.crashLeader(t.drawDuration(100*time.Millisecond, 2*time.Second))
		return false
	}
	t.storeChanges(effects.Changes)
	if len(effects.Changes) > 0 {
		t.checkShownCapacity(t.core)
		t.checkLimitWaits(t.core)
	}
	if effects.HasResigned {
		t.transferLeadership()
		return false
	}
	for _, directive := range effects.Directives {
		if index := slices.IndexFunc(t.sessions, func(open *session) bool { return open.id == directive.Session }); index >= 0 {
			t.sessions[index].sendDirective(directive.Message)
		}
	}
	for _, request := range effects.Calls {
		t.callAgent(request)
	}
	return true
}

func (s *simulation) storeChanges(changes []*statepb.Change) {
	for _, change := range changes {
		s.stored.clusterID = cmp.Or(change.GetClusterId(), s.stored.clusterID)
		for _, event := range change.GetEvents() {
			s.recordEvent("leader", event)
			if event.Type == gangpb.EventLeaderElected || event.Type == gangpb.EventLeaderResigned {
				s.stored.termEvents = append(s.stored.termEvents, event)
			}
		}
		if record := change.GetHost(); record != nil {
			s.checkDrainStart(record)
			s.stored.hosts[record.GetDescription().GetName()] = record
		}
		if limits := change.GetLimits(); limits != nil {
			s.stored.limits[limits.GetSubject().Format()] = limits
		}
		if record := change.GetJob(); record != nil {
			j := s.findJob(record.GetJob().GetSpec().GetName())
			s.stored.jobs[record.GetJob().GetId()], j.id = record, record.GetJob().GetId()
			s.checkTransition(j, record.GetJob())
			s.checkSelectedHosts(j, record.GetJob())
			s.checkLimits(j, record.GetJob())
			s.trackActiveTime(j)
			j.stored = record.GetJob()
		}
		s.checkReservedCapacity()
		s.checkHolders()
	}
}

func (t *term) callAgent(request leader.Call) {
	target := t.hostsByName[request.Address]
	var result leader.CallResult
	t.startCall(t.process, &target.node, request.Timeout, func(respond func(response)) {
		target.agent.serveLeader(request.Request, respond)
	}, func(answer response) {
		_, isPing := request.Request.(*emptypb.Empty)
		pong, _ := answer.message.(*gangpb.PingResponse)
		result.Link, _ = answer.message.(*gangpb.LinkMeasurement)
		result.Holder, _ = answer.message.(*gangpb.Holder)
		result.Err, result.InstanceID = answer.err, pong.GetInstanceId()
		result.Refused = isPing && errors.Is(answer.err, errConnectionRefused)
		t.apply(func() { t.core.CompleteCall(request.ID, result) })
	})
}

// serveControl implements gangpb.ControlServer for the agent on host caller.
func (t *term) serveControl(caller string, message proto.Message) (result response) {
	switch request := message.(type) {
	case *gangpb.ReportStartedRequest:
		result.err = t.core.ReportStarted(caller, request)
	case *gangpb.PlanCheckpointRequest:
		result.message, result.err = t.core.PlanCheckpoint(caller, request)
	case *gangpb.CommitCheckpointRequest:
		result.err = t.core.CommitCheckpoint(caller, request)
	case *gangpb.ReserveMigrationRequest:
		result.message, result.err = t.core.ReserveMigration(caller, request)
	case *gangpb.FinishMigrationRequest:
		result.err = t.core.FinishMigration(caller, request)
	case *gangpb.RequestRestartRequest:
		result.err = t.core.RequestRestart(caller, request)
	case *gangpb.EndJobRequest:
		result.err = t.core.EndJob(caller, request)
	case *gangpb.ReportDamagedCopyRequest:
		result.err = t.core.ReportDamagedCopy(caller, request)
	default:
		t.reportViolation("%T is not a request to the leader", message)
	}
	t.tracef("leader: %T from %s: %v", message, caller, result.err)
	return result
}
