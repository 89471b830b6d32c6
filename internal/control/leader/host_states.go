package leader

import (
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// A host has two independent states. Its hostState says whether the leader hears it, and its drain state
// whether it is in service. Other code asks for their properties, so a new state needs only rows in this file
// and the code that fires its triggers.

// hostState is the leader's view of a host's agent. Only whether it is hostDown is stored.
type hostState string

const (
	// hostLive has a session and a recent report.
	hostLive hostState = "live"
	// hostDisconnected has no session, and has not been silent for timeouts.Suspicion. A term begins with it.
	hostDisconnected hostState = "disconnected"
	// hostSilent has a session, and no report for timeouts.Suspicion.
	hostSilent hostState = "silent"
	// hostUnreachable is silent and has no session.
	hostUnreachable hostState = "unreachable"
	// hostSuspected has been silent for timeouts.Failure. It keeps its ranks and slots, and may have a session.
	hostSuspected hostState = "suspected"
	// hostDown has lost its ranks. It may still have a session.
	hostDown hostState = "down"
)

// hostProperties is what a hostState means to the leader's decisions.
type hostProperties struct {
	// isLive: it gets new work, and serves as a source of images.
	isLive bool
	// isSilent: cuts send their copies elsewhere.
	isSilent bool
	// isAbsent: its calls are canceled, repairs replace its copies, and only its own jobs wait for it.
	isAbsent bool
	// isDown: no job is placed on it.
	isDown bool
}

var hostPropertiesByState = map[hostState]hostProperties{
	hostLive:         {isLive: true},
	hostDisconnected: {},
	hostSilent:       {isSilent: true},
	hostUnreachable:  {isSilent: true},
	hostSuspected:    {isSilent: true, isAbsent: true},
	hostDown:         {isAbsent: true, isDown: true},
}

// hostTrigger is evidence about a host.
type hostTrigger string

const (
	triggerReport       hostTrigger = "report"
	triggerDisconnect   hostTrigger = "disconnect"
	triggerBeginSilence hostTrigger = "begin silence"
	// triggerExtendTimeout means that timeouts.Suspicion has grown beyond the host's silence.
	triggerExtendTimeout hostTrigger = "extend timeout"
	triggerSuspect       hostTrigger = "suspect"
	triggerEvict         hostTrigger = "evict"
)

type hostStates = []hostState

var hostTransitions = transitionTable[hostState, hostTrigger]{
	{triggerReport, hostStates{hostLive, hostDisconnected, hostSilent, hostUnreachable, hostSuspected, hostDown}, hostLive},
	{triggerDisconnect, hostStates{hostLive, hostDisconnected}, hostDisconnected},
	{triggerDisconnect, hostStates{hostSilent, hostUnreachable}, hostUnreachable},
	{triggerDisconnect, hostStates{hostSuspected}, hostSuspected},
	{triggerDisconnect, hostStates{hostDown}, hostDown},
	{triggerBeginSilence, hostStates{hostLive}, hostSilent},
	{triggerBeginSilence, hostStates{hostDisconnected}, hostUnreachable},
	{triggerExtendTimeout, hostStates{hostSilent}, hostLive},
	{triggerExtendTimeout, hostStates{hostUnreachable}, hostDisconnected},
	{triggerSuspect, hostStates{hostSilent, hostUnreachable}, hostSuspected},
	{triggerEvict, hostStates{hostLive, hostDisconnected, hostSilent, hostUnreachable, hostSuspected}, hostDown},
}

// The drain states, under short names. They are stored.
const (
	drainNone       = statepb.Drain_DRAIN_NONE
	drainInProgress = statepb.Drain_DRAIN_IN_PROGRESS
	drainComplete   = statepb.Drain_DRAIN_COMPLETE
)

// drainTrigger is a reason for which a host enters or leaves service.
type drainTrigger string

const (
	triggerBeginDrain    drainTrigger = "begin drain"
	triggerCompleteDrain drainTrigger = "complete drain"
	// triggerReopenDrain means that a drained host holds a needed copy again.
	triggerReopenDrain drainTrigger = "reopen drain"
	triggerEndDrain    drainTrigger = "end drain"
)

type drainStates = []statepb.Drain

var drainTransitions = transitionTable[statepb.Drain, drainTrigger]{
	{triggerBeginDrain, drainStates{drainNone}, drainInProgress},
	{triggerCompleteDrain, drainStates{drainInProgress}, drainComplete},
	{triggerReopenDrain, drainStates{drainComplete}, drainInProgress},
	{triggerEndDrain, drainStates{drainInProgress, drainComplete}, drainNone},
}

func (h *host) isLive() bool      { return h.properties.isLive }
func (h *host) isSilent() bool    { return h.properties.isSilent }
func (h *host) isAbsent() bool    { return h.properties.isAbsent }
func (h *host) isSuspected() bool { return h.isAbsent() && !h.isDown() }
func (h *host) isDown() bool      { return h.properties.isDown }

// isUndecided reports whether the host is neither known to work nor absent. That lasts for seconds.
func (h *host) isUndecided() bool    { return !h.isAbsent() && !h.isLive() }
func (h *host) isUnresponsive() bool { return h.isDown() || h.isSilent() }
func (h *host) isDraining() bool     { return h.record.GetDrain() != drainNone }
func (h *host) isSchedulable() bool  { return h.isLive() && h.isInService() && !h.isDiskFull() }
func (h *host) isDiskFull() bool     { return h.isLive() && h.load.GetIsDiskFull() }

func (h *host) setState(state hostState) {
	h.state, h.properties = state, hostPropertiesByState[state]
}

// getInitialHostState returns the state of a host that has not connected in this term.
func getInitialHostState(record *statepb.HostRecord) hostState {
	if record.GetDown() {
		return hostDown
	}
	return hostDisconnected
}

// changeHostState applies trigger, and stores events with the host's record if that changes.
func (c *Core) changeHostState(h *host, trigger hostTrigger, events ...*gangpb.Event) {
	next, err := hostTransitions.findNextState(h.state, trigger)
	c.reportInvalidTransition("host", h.name, err)
	h.setState(next)
	if h.isDown() != h.record.GetDown() {
		c.updateHost(h, func(record *statepb.HostRecord) { record.Down = h.isDown() }, events...)
	} else if len(events) > 0 {
		c.record(&statepb.Change{}, events...)
	}
}

// changeDrainState applies trigger, and stores the host's record with maintenance and events.
func (c *Core) changeDrainState(h *host, trigger drainTrigger, maintenance *gangpb.Maintenance, events ...*gangpb.Event) {
	next, err := drainTransitions.findNextState(h.record.GetDrain(), trigger)
	c.reportInvalidTransition("host", h.name, err)
	c.updateHost(h, func(record *statepb.HostRecord) { record.Drain, record.Maintenance = next, maintenance }, events...)
}
