package manager

import (
	"context"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/witness"
	"github.com/gang-cluster/gang/internal/control/witness/witnesspb"
)

// directiveInterval is the longest time between two directives of a session.
const directiveInterval = 500 * time.Millisecond

// sessionTable routes directives to the goroutines that send them.
type sessionTable struct {
	mu sync.Mutex
	// Each channel holds the newest directive that has not been sent.
	mailboxes map[leader.SessionID]chan *gangpb.HostDirective
}

func (t *sessionTable) add(id leader.SessionID, mailbox chan *gangpb.HostDirective) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.mailboxes == nil {
		t.mailboxes = map[leader.SessionID]chan *gangpb.HostDirective{}
	}
	t.mailboxes[id] = mailbox
}

func (t *sessionTable) remove(id leader.SessionID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.mailboxes, id)
}

// deliver never blocks: a directive replaces one that a slow agent has not taken.
func (t *sessionTable) deliver(directive leader.Directive) {
	t.mu.Lock()
	defer t.mu.Unlock()
	mailbox, found := t.mailboxes[directive.Session]
	if !found {
		return
	}
	select {
	case <-mailbox:
	default:
	}
	mailbox <- directive.Message
}

// Connect implements gangpb.ControlServer.
func (s *controlService) Connect(stream gangpb.Control_ConnectServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	// A manager that does not lead may be waiting for this evidence.
	if caller, err := pki.GetPeerIdentity(stream.Context()); err == nil {
		s.manager.witness.ObserveHost(caller.Name, first.GetDiskRevisions())
	}
	r, err := s.manager.beginRequest(stream.Context())
	if err != nil {
		return err
	}
	if r.recordsCheck.observeHost(r.caller.Name, first.GetDiskRevisions()) != nil {
		return errNotLeader
	}
	if err := s.manager.checkDisk(r.ctx, r.driver); err != nil {
		return err
	}
	first.IssueTimeNanoseconds = r.caller.IssueTimeNanoseconds
	// id is written and read only by the goroutine that owns the core.
	var id leader.SessionID
	defer r.post(func(core *leader.Core) {
		r.sessions.remove(id)
		if id != 0 {
			core.Disconnect(r.caller.Name, id)
		}
	})
	mailbox := make(chan *gangpb.HostDirective, 1)
	err = r.execute(r.ctx, func(core *leader.Core) (err error) {
		if id, err = core.Connect(r.caller.Name, first); err == nil {
			r.sessions.add(id, mailbox)
		}
		return err
	})
	if status.Code(err) == codes.FailedPrecondition {
		s.logRefusal(first.GetDescription(), err)
	}
	if err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(r.ctx)
	defer end(nil)
	go func() {
		for {
			report, err := stream.Recv()
			if err != nil {
				end(status.Errorf(codes.Canceled, "receive report: %v", err))
				return
			}
			r.post(func(core *leader.Core) {
				if err := core.Report(r.caller.Name, id, report); err != nil {
					end(err)
				}
			})
		}
	}()
	return r.sendDirectives(ctx, stream, mailbox, s.manager.witness)
}

// logRefusal logs once for each agent process, which retries several times a second.
func (s *controlService) logRefusal(host *gangpb.HostDescription, err error) {
	if previous, _ := s.refusedInstances.Swap(host.GetName(), host.GetInstanceId()); previous != host.GetInstanceId() {
		s.manager.config.Logger.Error("refused an agent", "host", host.GetName(), "agent_version", host.GetVersion(), "error", err)
	}
}

func (d *driver) sendDirectives(ctx context.Context, stream gangpb.Control_ConnectServer, mailbox <-chan *gangpb.HostDirective, diskWitness *witness.Manager) error {
	var sentRecord *witnesspb.Record
	var sentLimit uint64
	// The ticker starts after the first directive, which must be a complete one.
	ticker := time.NewTicker(math.MaxInt64)
	defer ticker.Stop()
	for isStarted := false; ; {
		var directive *gangpb.HostDirective
		select {
		case directive = <-mailbox:
			if !isStarted {
				isStarted = true
				ticker.Reset(directiveInterval)
			}
		case <-ticker.C:
			directive = &gangpb.HostDirective{Unchanged: true}
			record := diskWitness.GetRecord()
			if limit := d.recordsCheck.computeRevisionLimit(record.GetSeen()); record.GetSeen() != nil && (record != sentRecord || limit != sentLimit) {
				directive.DiskRevisions, sentRecord, sentLimit = d.recordsCheck.buildTermRevisions(record.GetSeen(), limit), record, limit
				directive.DiskRevisions.LogicalTime = d.logicalTime.Load()
			}
		case <-d.ctx.Done():
			return errNotLeader
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := stream.Send(directive); err != nil {
			return err
		}
	}
}
