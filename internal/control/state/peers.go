package state

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/witness/witnesspb"
)

const (
	phasePath   = "/gang/phase"
	rejoinPath  = "/gang/rejoin"
	digestPath  = "/gang/digest"
	indexesPath = "/gang/indexes"
	witnessPath = "/gang/witness"
	// formedFile exists in the data directory once the manager knows of a working cluster.
	formedFile = "formed"

	queryTimeout       = 500 * time.Millisecond
	peerRequestTimeout = 2 * time.Second
	maxPeerReplyBytes  = 64 << 10
)

// phase is what a manager tells the others about its member.
type phase string

const (
	// phaseNew means that, as far as this manager knows, the cluster has never had a leader.
	phaseNew phase = "new"
	// phaseStarting means that the cluster exists, and this member has not reached a quorum yet.
	phaseStarting phase = "starting"
	// phaseReady means that this member votes, and has been part of a quorum since it started.
	phaseReady phase = "ready"
)

// runningMember is what peerService needs of a started member.
type runningMember struct {
	server  *etcdserver.EtcdServer
	client  *clientv3.Client
	handler http.Handler
}

// peerService owns the peer port, on which it serves etcd's peer protocol and the calls with which
// managers start their members. Only managers may call it.
type peerService struct {
	config Config
	server *http.Server
	client *http.Client

	member   atomic.Pointer[runningMember]
	isFormed atomic.Bool
	isReady  atomic.Bool
}

func listenForPeers(config Config) (*peerService, error) {
	address := cmp.Or(config.PeerListenAddress, config.Peers[config.Name], config.getKnownManagers().FindManager(config.Name).GetPeerAddress())
	if address == "" || len(config.Peers) > 0 && config.Peers[config.Name] == "" {
		return nil, fmt.Errorf("peers %v have no address for this manager", config.Peers)
	}
	listener, err := etcdtransport.NewTimeoutListener(address, "http", nil, rafthttp.DefaultConnReadTimeout, rafthttp.DefaultConnWriteTimeout)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	p := &peerService{config: config}
	if _, err := os.Stat(filepath.Join(config.Directory, formedFile)); !errors.Is(err, fs.ErrNotExist) {
		p.isFormed.Store(true)
	}
	p.client = &http.Client{Transport: &http.Transport{TLSClientConfig: config.Credentials.NewClientConfig(pki.RoleManager)}}
	p.server = &http.Server{Handler: p, ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug)}
	go p.server.Serve(tls.NewListener(listener, config.Credentials.NewServerConfig())) //nolint:errcheck // It ends with close.
	return p, nil
}

func (p *peerService) attach(server *etcdserver.EtcdServer, client *clientv3.Client) {
	p.member.Store(&runningMember{server: server, client: client, handler: etcdhttp.NewPeerHandler(server.Logger(), server)})
}

func (p *peerService) detach() { p.member.Store(nil) }

func (p *peerService) close() {
	_ = p.server.Close()
	p.client.CloseIdleConnections()
}

func (p *peerService) markFormed() error {
	if p.isFormed.Swap(true) {
		return nil
	}
	return atomicfile.Write(filepath.Join(p.config.Directory, formedFile), nil)
}

func (p *peerService) markReady() error {
	p.isReady.Store(true)
	return p.markFormed()
}

func (p *peerService) getPhase() phase {
	// A founding member stays in Raft term 1 until a quorum elects a leader.
	switch member := p.member.Load(); {
	case p.isReady.Load():
		return phaseReady
	case p.isFormed.Load() || member != nil && member.server.Term() > 1:
		return phaseStarting
	default:
		return phaseNew
	}
}

// ServeHTTP implements http.Handler.
func (p *peerService) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch member := p.member.Load(); {
	case r.TLS.PeerCertificates[0].VerifyHostname(pki.GetServerName(pki.RoleManager)) != nil:
		// etcd takes status 403 to mean that its member was removed.
		http.Error(w, "only managers may use the peer port", http.StatusUnauthorized)
	case r.URL.Path == phasePath:
		_ = json.NewEncoder(w).Encode(p.getPhase())
	case r.URL.Path == witnessPath:
		_ = json.NewEncoder(w).Encode(p.config.Witness.GetRecord())
	case member == nil:
		http.Error(w, "the etcd member is not running", http.StatusServiceUnavailable)
	case r.URL.Path == indexesPath:
		_ = json.NewEncoder(w).Encode(getAcknowledgedIndexes(r.Context(), member.server))
	case r.URL.Path == digestPath:
		revision, _ := strconv.ParseInt(r.URL.Query().Get("revision"), 10, 64)
		// An empty reply is no answer.
		if digest, _, err := computeDigest(r.Context(), member.client, revision); err == nil {
			_ = json.NewEncoder(w).Encode(digest)
		}
	case r.URL.Path == rejoinPath:
		members, err := p.replaceMember(r.Context(), member.client, r.URL.Query().Get("name"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(members)
	case isSoleMember(member.server):
		// Its disk may be from before others were added, and its log must not mix with theirs.
		http.Error(w, "the etcd member has no peers", http.StatusServiceUnavailable)
	default:
		member.handler.ServeHTTP(w, r)
	}
}

// replaceMember removes the named manager's member and adds a learner for it. It returns the address
// of every member by name.
func (p *peerService) replaceMember(ctx context.Context, client *clientv3.Client, name string) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, peerRequestTimeout)
	defer cancel()
	set, _, err := loadManagerSet(ctx, client, p.config)
	if err != nil {
		return nil, err
	}
	manager := set.FindManager(name)
	if manager == nil || name == p.config.Name {
		return nil, newUnknownManagerError(name)
	}
	members, err := removeMember(ctx, client, manager)
	if err != nil {
		return nil, err
	}
	peerURL := formatPeerURL(manager.GetPeerAddress())
	if _, err := client.MemberAddAsLearner(ctx, []string{peerURL.String()}); err != nil {
		return nil, fmt.Errorf("add member %s as a learner: %w", name, err)
	}
	// RemoveManager may have missed the learner.
	if set, _, err = loadManagerSet(ctx, client, p.config); err == nil && set.FindManager(name) == nil {
		_, err = removeMember(ctx, client, manager)
		return nil, errors.Join(newUnknownManagerError(name), err)
	}
	members[name] = peerURL.Host
	return members, err
}

func newUnknownManagerError(name string) error {
	return fmt.Errorf("manager %q has been removed from the cluster, or has not been added with `gang managers add`", name)
}

// queryPhases returns the addresses of the other voters in set that answer, by phase.
func (p *peerService) queryPhases(ctx context.Context, set *gangpb.ManagerSet) map[phase][]string {
	byPhase := map[phase][]string{}
	for address, reply := range queryAddresses[phase](ctx, p, p.config.listOtherVoters(set), phasePath) {
		byPhase[reply] = append(byPhase[reply], address)
	}
	return byPhase
}

// observeWitnesses gives the witness the records of the managers at addresses, and returns the addresses that answered.
func (p *peerService) observeWitnesses(ctx context.Context, addresses []string) (answered []string, err error) {
	records := queryAddresses[*witnesspb.Record](ctx, p, addresses, witnessPath)
	return slices.Collect(maps.Keys(records)), p.config.Witness.ObservePeers(slices.Collect(maps.Values(records)))
}

// queryPeers is queryAddresses for the other voters.
func queryPeers[Reply peerReply](ctx context.Context, p *peerService, path string) map[string]Reply {
	return queryAddresses[Reply](ctx, p, p.config.listOtherVoters(p.config.getKnownManagers()), path)
}

// queryAddresses returns the replies of the managers that answer within queryTimeout, by address.
func queryAddresses[Reply peerReply](ctx context.Context, p *peerService, addresses []string, path string) map[string]Reply {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	replies := map[string]Reply{}
	var mu sync.Mutex
	var queries sync.WaitGroup
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		queries.Go(func() {
			if reply, err := callPeer[Reply](ctx, p.client, address, path); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies[address] = reply
			}
		})
	}
	queries.Wait()
	return replies
}

// requestRejoin asks the managers at addresses in turn to replace this manager's member.
func (p *peerService) requestRejoin(ctx context.Context, addresses []string) (members map[string]string, err error) {
	path := rejoinPath + "?" + url.Values{"name": {p.config.Name}}.Encode()
	for _, address := range addresses {
		attempt, cancel := context.WithTimeout(ctx, peerRequestTimeout+queryTimeout)
		members, err = callPeer[map[string]string](attempt, p.client, address, path)
		cancel()
		if err == nil {
			break
		}
	}
	return members, err
}

type peerReply interface {
	phase | databaseDigest | acknowledgedIndexes | map[string]string | *witnesspb.Record
}

func callPeer[Reply peerReply](ctx context.Context, client *http.Client, address, path string) (reply Reply, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, nil)
	if err != nil {
		return reply, err
	}
	response, err := client.Do(request)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxPeerReplyBytes))
	if err != nil {
		return reply, err
	}
	if response.StatusCode != http.StatusOK {
		return reply, fmt.Errorf("manager at %s: %s", address, bytes.TrimSpace(body))
	}
	err = json.Unmarshal(body, &reply)
	return reply, err
}
