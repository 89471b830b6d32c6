package state

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
	"github.com/gang-cluster/gang/internal/base/retry"
)

// startMembers returns a cluster of embedded members that talk over loopback.
func startMembers(t *testing.T, names ...string) []*embedded {
	authority, addresses := pkitest.NewAuthority(t), map[string]string{}
	var listeners []net.Listener
	for _, name := range names {
		listener, err := net.Listen("tcp", "127.0.0.41:0")
		check(t, err)
		listeners, addresses[name] = append(listeners, listener), listener.Addr().String()
	}
	members := make([]*embedded, len(names))
	var starts sync.WaitGroup
	for index, name := range names {
		config := newConfig(t)
		config.Name, config.Peers = name, addresses
		config.Credentials, config.CredentialsDirectory = pkitest.IssueCredentials(t, authority, pki.RoleManager, name), t.TempDir()
		check(t, errors.Join(config.Credentials.Save(config.CredentialsDirectory), listeners[index].Close()))
		starts.Go(func() { members[index] = openStore(t, config).backend.(*embedded) })
	}
	starts.Wait()
	for _, member := range members {
		t.Cleanup(member.close)
	}
	return members
}

// beginUnwatchedTerm returns a term that does not end when its member stops leading, like one whose
// manager has not noticed yet. It retries while the members elect a leader.
func beginUnwatchedTerm(t *testing.T, member *embedded) *Term {
	ctx, cancel := context.WithCancel(t.Context())
	term := &Term{ctx: ctx, resign: cancel, client: member.client}
	check(t, retry.Until(ctx, pollInterval, func() (bool, error) { return term.begin(member.config.Name) == nil, nil }))
	return term
}

func TestDeposedLeaderFailsEveryCheckOfItsTerm(t *testing.T) {
	t.Parallel() // It waits for requestTimeout.
	members := startMembers(t, "a", "b", "c")
	index := slices.IndexFunc(members, func(member *embedded) bool { return member.server.Leader() == member.server.MemberID() })
	deposed := members[max(index, 0)]
	others := slices.DeleteFunc(slices.Clone(members), func(member *embedded) bool { return member == deposed })
	term := beginUnwatchedTerm(t, deposed)
	check(t, term.Commit(nil))

	for _, other := range others {
		deposed.server.CutPeer(other.server.MemberID())
		other.server.CutPeer(deposed.server.MemberID())
	}
	check(t, pollUntil(t.Context(), others[0].server, func() bool {
		leader := others[0].server.Leader()
		return leader != 0 && leader != deposed.server.MemberID()
	}))
	check(t, beginUnwatchedTerm(t, others[0]).Commit(nil))

	var checks sync.WaitGroup
	for name, verify := range map[string]func(Term) error{
		"Commit without changes": func(term Term) error { return term.Commit(nil) },
		"Load": func(term Term) error {
			_, err := term.Load()
			return err
		},
	} {
		checks.Go(func() {
			if verify(*term) == nil {
				t.Errorf("%s succeeded after another member began a term, expected an error", name)
			}
		})
	}
	checks.Wait()
}
