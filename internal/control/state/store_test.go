package state

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
	"github.com/gang-cluster/gang/internal/control/witness"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newConfig(t testing.TB) Config {
	credentials := pkitest.IssueCredentials(t, pkitest.NewAuthority(t), pki.RoleManager, "manager")
	return Config{Name: "manager", Directory: t.TempDir(), Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}
}

func openStore(t testing.TB, config Config) *Store {
	var err error
	config.Witness, err = witness.OpenManager(filepath.Join(t.TempDir(), "witness"), config.Name)
	check(t, err)
	store, err := Open(t.Context(), config)
	check(t, err)
	return store
}

func beginTerm(t testing.TB, store *Store) *Term {
	term, err := store.Campaign(t.Context())
	check(t, err)
	return term
}

func newJobChange(id string, sizeBytes int) *statepb.Change {
	return &statepb.Change{Job: &statepb.JobRecord{Job: &gangpb.Job{Id: id, Reason: strings.Repeat("x", sizeBytes)}}}
}

func TestChangesBeyondOneTransactionSurviveRestart(t *testing.T) {
	config := newConfig(t)
	host := &statepb.HostRecord{Description: &gangpb.HostDescription{Name: "host"}}
	token := &statepb.JoinToken{Hash: "hash"}
	changes := []*statepb.Change{{ClusterId: "cluster", Host: host, JoinToken: token}, newJobChange("removed", 1), {RemovedJob: "removed"}}
	expected := &statepb.Snapshot{ClusterId: "cluster", Hosts: []*statepb.HostRecord{host}, JoinTokens: []*statepb.JoinToken{token}, RemovedJobIds: []string{"removed"}}
	expected.Cleanups = []*gangpb.Job{{Id: "removed"}}
	changes = append(changes, &statepb.Change{Cleanup: expected.Cleanups[0]}, &statepb.Change{Cleanup: &gangpb.Job{Id: "ended"}}, &statepb.Change{EndedCleanup: "ended"})
	for index := range 8 {
		final := newJobChange(strconv.Itoa(index), 400<<10)
		changes = append(changes, newJobChange(strconv.Itoa(index), 1), final)
		expected.Jobs = append(expected.Jobs, final.GetJob())
	}
	for sequence := range uint64(loadPageSize + 20) {
		change := &statepb.Change{Events: []*gangpb.Event{{Sequence: sequence + 1}}}
		if sequence == 15 {
			change.RemovedEvents = []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
		}
		changes = append(changes, change)
		expected.Events = append(expected.Events, change.GetEvents()...)
	}
	expected.Events = expected.Events[10:]

	store := openStore(t, config)
	check(t, beginTerm(t, store).Commit(changes))
	store.Close()
	store = openStore(t, config)
	defer store.Close()
	snapshot, err := beginTerm(t, store).Load()
	check(t, err)
	if !proto.Equal(snapshot, expected) {
		t.Errorf("loaded %d jobs and %d events, which differ from the %d and %d stored", len(snapshot.Jobs), len(snapshot.Events), len(expected.Jobs), len(expected.Events))
	}
}

func TestEarlierTermIsFenced(t *testing.T) {
	store := openStore(t, newConfig(t))
	defer store.Close()
	writer, reader, current := beginTerm(t, store), beginTerm(t, store), beginTerm(t, store)
	for _, err := range []error{writer.Commit([]*statepb.Change{newJobChange("stale", 1)}), reader.Commit(nil)} {
		if !errors.Is(err, ErrNotLeader) {
			t.Errorf("error is %v, expected %v", err, ErrNotLeader)
		}
	}
	<-writer.Done()
	snapshot, err := current.Load()
	check(t, err)
	if len(snapshot.GetJobs()) > 0 {
		t.Errorf("an earlier term stored %v", snapshot.GetJobs())
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	store := openStore(t, newConfig(t))
	defer store.Close()
	_, err := store.backend.getClient().Put(t.Context(), versionKey, "2")
	check(t, err)
	if _, err := beginTerm(t, store).Load(); !errors.Is(err, ErrUnreadable) {
		t.Errorf("error is %v, expected %v", err, ErrUnreadable)
	}
}

func startExternalEtcd(t *testing.T) Config {
	server := embed.NewConfig()
	server.Dir, server.ZapLoggerBuilder = t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop())
	server.ListenPeerUrls, server.ListenClientUrls = nil, []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	etcd, err := embed.StartEtcd(server)
	check(t, err)
	t.Cleanup(etcd.Close)
	config := newConfig(t)
	config.Endpoints = []string{"http://" + etcd.Clients[0].Addr().String()}
	return config
}

func TestExternalEtcdWithFewerWritesIsOutdated(t *testing.T) {
	store := openStore(t, startExternalEtcd(t))
	defer store.Close()
	term := beginTerm(t, store)
	restoreTime := timestamppb.Now()
	check(t, term.Commit([]*statepb.Change{{RestoreTime: restoreTime}}))
	check(t, term.recordWriteCount(store.config.Witness))
	term.Resign()
	term = beginTerm(t, store)
	snapshot, err := term.Load()
	check(t, err)
	if _, revision := term.GetInitialRevision(); revision != 1 || term.GetOutdatedReason() != "" || !proto.Equal(snapshot.GetRestoreTime(), restoreTime) {
		t.Fatalf("the term begins at revision %d with %v and the reason %q, expected 1, the time of the restore and none", revision, snapshot, term.GetOutdatedReason())
	}
	// The deletion raises etcd's own revision.
	_, err = store.backend.getClient().Delete(t.Context(), writeCountKey)
	check(t, err)
	if err := term.Commit(nil); !errors.Is(err, ErrNotLeader) {
		t.Errorf("the term in which etcd lost a write got the error %v, expected %v", err, ErrNotLeader)
	}
	if beginTerm(t, store).GetOutdatedReason() == "" {
		t.Error("records with fewer writes than the manager has seen are not outdated")
	}
}

func TestExternalEtcdElectsOneLeaderAtATime(t *testing.T) {
	config := startExternalEtcd(t)
	first, second := openStore(t, config), openStore(t, config)
	defer first.Close()
	defer second.Close()

	term := beginTerm(t, first)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := second.Campaign(ctx); err == nil {
		t.Fatal("a second manager was elected during the first one's term")
	}
	check(t, term.Commit([]*statepb.Change{newJobChange("job", 1)}))
	term.Resign()
	snapshot, err := beginTerm(t, second).Load()
	check(t, err)
	if len(snapshot.GetJobs()) != 1 {
		t.Errorf("the next leader loaded %v", snapshot)
	}
}

func TestPeerPortServesOnlyManagers(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.77:0")
	check(t, err)
	address := listener.Addr().String()
	check(t, listener.Close())
	authority, config := pkitest.NewAuthority(t), newConfig(t)
	config.Credentials = pkitest.IssueCredentials(t, authority, pki.RoleManager, config.Name)
	config.Peers, config.Witness = map[string]string{config.Name: address}, openWitness(t, config)
	peers, err := listenForPeers(config)
	check(t, err)
	defer peers.close()
	for _, role := range []pki.Role{pki.RoleManager, pki.RoleAgent, pki.RoleAdmin} {
		tlsConfig := pkitest.IssueCredentials(t, authority, role, "caller").NewClientConfig(pki.RoleManager)
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
		if _, err := callPeer[phase](t.Context(), client, address, phasePath); (err == nil) != (role == pki.RoleManager) {
			t.Errorf("role %s got error %v", role, err)
		}
	}
}
