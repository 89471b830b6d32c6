package leader

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

// CallID identifies a Call within one Core. It is never 0.
type CallID uint64

// Call is a request to an agent. Unless it is canceled, the driver must pass its result to
// CompleteCall, also if it times out.
type Call struct {
	ID      CallID
	Address string
	Timeout time.Duration
	// Request selects the method of gangpb.Agent by its type. An *emptypb.Empty is a Ping.
	Request proto.Message
}

// CallResult is the outcome of a Call.
type CallResult struct {
	Err error
	// Refused is set if a Ping failed because no process listens at the address.
	Refused bool
	// InstanceID is the reply to a Ping.
	InstanceID string
	// Link is the reply to MeasureLink.
	Link *gangpb.LinkMeasurement
	// Holder is the reply to CopyImage.
	Holder *gangpb.Holder
	// Checkpoint is the reply to OverlayInput.
	Checkpoint *gangpb.Checkpoint
	// Log is the reply to SaveLog.
	Log *gangpb.SavedImage
	// Delivery is the reply to DeliverOutput.
	Delivery *gangpb.DeliverOutputResponse
}

// callTable holds the outstanding calls.
type callTable struct {
	calls    map[CallID]func(CallResult)
	lastCall CallID
	// effects receives the calls that start or are canceled.
	effects *Effects
}

// CompleteCall takes the result of a Call. It ignores repeated results and those of canceled calls.
func (c *Core) CompleteCall(id CallID, result CallResult) {
	if complete, found := c.calls[id]; found {
		delete(c.calls, id)
		complete(result)
	}
}

func (t *callTable) startCall(target *host, request proto.Message, timeout time.Duration, complete func(CallResult)) CallID {
	t.lastCall++
	t.calls[t.lastCall] = complete
	t.effects.Calls = append(t.effects.Calls, Call{
		ID:      t.lastCall,
		Address: target.getAddress().GetControl(),
		Timeout: timeout,
		Request: request,
	})
	return t.lastCall
}

// cancelCall cancels the call, if it is outstanding, and clears *id.
func (t *callTable) cancelCall(id *CallID) {
	if _, found := t.calls[*id]; found {
		delete(t.calls, *id)
		t.effects.CanceledCalls = append(t.effects.CanceledCalls, *id)
	}
	*id = 0
}
