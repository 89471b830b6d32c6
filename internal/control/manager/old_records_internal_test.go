package manager

import (
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
	"github.com/gang-cluster/gang/internal/control/state"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
	"github.com/gang-cluster/gang/internal/control/witness"
)

// revisionStream ends a session at the first directive with disk revisions.
type revisionStream struct {
	gangpb.Control_ConnectServer
	revisions *gangpb.DiskRevisions
}

func (s *revisionStream) Send(directive *gangpb.HostDirective) error {
	if s.revisions = directive.GetDiskRevisions(); s.revisions != nil {
		return io.EOF
	}
	return nil
}

func TestDeposedLeaderSendsNoRevisionOfTheNextTerm(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	diskWitness, err := witness.OpenManager(filepath.Join(t.TempDir(), "witness"), "manager")
	requireSuccess(err)
	credentials := pkitest.IssueCredentials(t, pkitest.NewAuthority(t), pki.RoleManager, "manager")
	store, err := state.Open(t.Context(), state.Config{Name: "manager", Directory: t.TempDir(), Credentials: credentials, Witness: diskWitness, Logger: slog.New(slog.DiscardHandler)})
	requireSuccess(err)
	defer store.Close()
	beginTerm := func(id string) *recordsCheck {
		term, err := store.Campaign(t.Context())
		requireSuccess(err)
		requireSuccess(term.Commit([]*statepb.Change{{ClusterId: id}}))
		return &recordsCheck{term: term, termID: id}
	}
	receiveRevisions := func(sender *recordsCheck) *gangpb.DiskRevisions {
		d, stream, mailbox := &driver{ctx: t.Context(), recordsCheck: sender}, &revisionStream{}, make(chan *gangpb.HostDirective, 1)
		mailbox <- &gangpb.HostDirective{}
		if err := d.sendDirectives(t.Context(), stream, mailbox, diskWitness); !errors.Is(err, io.EOF) {
			t.Fatalf("sendDirectives returned %v, expected %v", err, io.EOF)
		}
		return stream.revisions
	}
	deposed, current := beginTerm("deposed"), beginTerm("current")
	// The term has written the leader key and one change.
	lineage, initialRevision := current.term.GetInitialRevision()
	requireSuccess(diskWitness.Advance(lineage, initialRevision+2, 1))

	for sender, expected := range map[*recordsCheck]uint64{deposed: initialRevision, current: initialRevision + 2} {
		revisions := receiveRevisions(sender)
		if actual := revisions.GetByManager()["manager"]; actual != expected {
			t.Errorf("the %s term sent revision %d, expected %d", sender.termID, actual, expected)
		}
		requireSuccess(current.observeHost("host", revisions))
	}
	if reason := current.term.GetOutdatedReason(); reason != "" {
		t.Errorf("the current records are marked as outdated: %s", reason)
	}
}
