package witness

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/witness/witnesspb"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openManager(t *testing.T, path string) *Manager {
	t.Helper()
	manager, err := OpenManager(path, "a")
	check(t, err)
	return manager
}

func newRevisions(lineage string, revision uint64) *gangpb.DiskRevisions {
	return &gangpb.DiskRevisions{Lineage: lineage, ByManager: map[string]uint64{"a": revision}}
}

func TestEvidenceOfOldDiskSurvivesRestart(t *testing.T) {
	for name, observe := range map[string]func(*Manager, *gangpb.DiskRevisions) error{
		"host": func(m *Manager, revisions *gangpb.DiskRevisions) error {
			m.ObserveHost("host-1", revisions)
			return m.SaveEvidence()
		},
		"manager": func(m *Manager, revisions *gangpb.DiskRevisions) error {
			return m.ObservePeers([]*witnesspb.Record{{Seen: revisions}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "record")
			manager := openManager(t, path)
			check(t, manager.Advance("x", 10, 4))
			check(t, observe(manager, newRevisions("x", 10)))
			check(t, observe(manager, newRevisions("before a restore", 500)))
			check(t, manager.CheckDisk())

			check(t, observe(manager, newRevisions("x", 11)))
			manager = openManager(t, path)
			if err := manager.CheckDisk(); !errors.Is(err, ErrOldDisk) {
				t.Fatalf("CheckDisk returned %v, expected ErrOldDisk", err)
			}
			check(t, manager.Advance("x", 11, 4))
			check(t, manager.CheckDisk())
		})
	}
}

func TestHalfOfTheHostsAreConclusive(t *testing.T) {
	manager := openManager(t, filepath.Join(t.TempDir(), "record"))
	check(t, manager.Advance("x", 10, 4))
	manager.ObserveHost("host-1", newRevisions("x", 9))
	manager.ObserveHost("host-1", newRevisions("x", 9))
	manager.ObserveHost("wiped", nil)
	if manager.HasHeardHosts() {
		t.Fatal("HasHeardHosts is true with 1 witness of 4")
	}
	if manager.ObserveHost("host-2", newRevisions("x", 10)); !manager.HasHeardHosts() {
		t.Fatal("HasHeardHosts is false with 2 witnesses of 4")
	}
}

func TestHostKeepsHighestRevisionAcrossRestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	host := OpenHost(path, slog.Default())
	original, expected := newRevisions("before a restore", 500), newRevisions("x", 12)
	original.LogicalTime, expected.LogicalTime = 7, 7
	for _, revisions := range []*gangpb.DiskRevisions{original, newRevisions("x", 12), nil, newRevisions("x", 11)} {
		host.Observe(revisions)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := host.SavePeriodically(ctx); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if actual := OpenHost(path, slog.Default()).GetRevisions(); !proto.Equal(actual, expected) {
		t.Errorf("revisions are %v, expected %v", actual, expected)
	}
}

func TestRemovalOfAllAwaitedHostsEndsTheWaitWithoutAReport(t *testing.T) {
	path, upHosts := filepath.Join(t.TempDir(), "witness"), []string{"host-1", "host-2"}
	check(t, openManager(t, path).Advance("x", 10, 3))
	manager := openManager(t, path)
	check(t, manager.AwaitHosts(upHosts))
	if manager.ObserveHost("host-3", newRevisions("x", 5)); !manager.AwaitsHosts() {
		t.Fatalf("host-3 ended the wait, expected it to need %v", upHosts)
	}
	if check(t, manager.ForgetHosts(upHosts)); manager.AwaitsHosts() {
		t.Errorf("the wait continues after the removal of %v, expected its end", upHosts)
	}
}

func TestOnlyAMajorityOfTheHostsThatWereUpEndsTheWait(t *testing.T) {
	for name, endWait := range map[string]func(*Manager){
		"report":  func(manager *Manager) { manager.ObserveHost("host-2", newRevisions("x", 10)) },
		"removal": func(manager *Manager) { check(t, manager.ForgetHosts([]string{"host-2"})) },
		"another manager": func(manager *Manager) {
			check(t, manager.ObservePeers([]*witnesspb.Record{{Seen: newRevisions("x", 10), IsConfirmed: true}}))
		},
	} {
		path := filepath.Join(t.TempDir(), "witness")
		check(t, openManager(t, path).Advance("x", 10, 3))
		var manager *Manager
		// In the second run, the first one has recorded host-3 as the only host that is up.
		for _, upHosts := range [][]string{{"host-1", "host-2"}, {"host-3"}} {
			manager = openManager(t, path)
			check(t, manager.AwaitHosts(upHosts))
			manager.ObserveHost("host-1", newRevisions("x", 10))
			if manager.ObserveHost("host-3", newRevisions("x", 5)); !manager.AwaitsHosts() {
				t.Fatalf("host-1 and host-3 ended the wait with the hosts %v up, expected it to need host-2", upHosts)
			}
		}
		endWait(manager)
		check(t, manager.Advance("x", 11, 3))
		if stored := openManager(t, path).GetRecord(); manager.AwaitsHosts() || len(stored.GetAwaitedHosts()) > 0 || stored.GetIsConfirmed() {
			t.Errorf("%s: the wait continues: %t, and a restart finds %v, expected no wait, hosts or confirmation", name, manager.AwaitsHosts(), stored)
		}
	}
}
