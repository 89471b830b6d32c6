// Package manager runs one of a cluster's managers. It connects the decisions of package leader to
// etcd, to gRPC and to the clock.
//
// While the manager leads, one goroutine owns the leader.Core. It applies a batch of requests, stores
// their changes, and only then releases replies, directives and calls. A batch without changes is
// released after a read that proves that no other manager has taken over, so every answer is
// linearizable. Heartbeats and ticks that decide nothing do not touch etcd.
//
// Lock order: notifier.mu and sessionTable.mu are leaves.
package manager

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/metrics"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state"
	"github.com/gang-cluster/gang/internal/control/witness"
)

const (
	etcdDirectoryName = "etcd"
	witnessFileName   = "disk-revisions"

	campaignRetryDelay = 100 * time.Millisecond
	// followerReadyDelay is how long a manager that has a quorum waits to become the leader before it
	// reports that it is ready as a follower.
	followerReadyDelay = 200 * time.Millisecond
	// flowControlWindowBytes is fixed because gRPC otherwise answers each heartbeat with a ping to
	// estimate the bandwidth. See journal/manager-scale.md.
	flowControlWindowBytes = 1 << 20
)

var errNotLeader = transport.ErrNotLeader

// operatorMethods are the methods of gangpb.Cluster that an operator needs while no host is up.
var operatorMethods = []string{
	gangpb.Cluster_ListHosts_FullMethodName, gangpb.Cluster_DrainHost_FullMethodName, gangpb.Cluster_UndrainHost_FullMethodName,
	gangpb.Cluster_StartDrain_FullMethodName, gangpb.Cluster_RemoveHost_FullMethodName, gangpb.Cluster_ListEvents_FullMethodName, gangpb.Cluster_ListManagers_FullMethodName,
	gangpb.Cluster_ExportRecords_FullMethodName, gangpb.Cluster_FinishRestore_FullMethodName,
}

// manager is what outlasts a term.
type manager struct {
	config  Config
	agents  *transport.Pool
	metrics *metrics.Manager
	witness *witness.Manager
	// driver is nil while this manager does not lead.
	driver atomic.Pointer[driver]
}

// Run serves until ctx ends, and then returns nil, or until the manager fails.
func Run(ctx context.Context, config Config) error {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.CertificateLifetime = cmp.Or(config.CertificateLifetime, pki.DefaultNodeLifetime)
	diskWitness, err := witness.OpenManager(filepath.Join(config.DataDirectory, etcdDirectoryName, witnessFileName), config.Name)
	if err != nil {
		return fmt.Errorf("start manager %s: %w", config.Name, err)
	}
	m := &manager{config: config, agents: transport.NewPool(config.Credentials), witness: diskWitness}
	defer m.agents.Close()
	m.metrics = metrics.RegisterManager(config.Metrics, m.getClusterState)
	mux, err := transport.Listen(config.ListenAddress, config.Credentials)
	if err != nil {
		return fmt.Errorf("start manager %s: %w", config.Name, err)
	}
	defer mux.Close()

	group, groupContext := errgroup.WithContext(ctx)
	servers := map[net.Listener]*grpc.Server{
		mux.GetListener(transport.ProtocolGRPC): m.newServer(),
		mux.GetListener(transport.ProtocolJoin): m.newJoinServer(),
	}
	for listener, server := range servers {
		context.AfterFunc(groupContext, server.Stop)
		group.Go(func() error { return server.Serve(listener) })
	}
	group.Go(func() error { return m.campaign(groupContext) })
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("manager %s: %w", config.Name, err)
	}
	return nil
}

func (m *manager) newServer() *grpc.Server {
	admins := []pki.Role{pki.RoleAdmin}
	server := transport.NewGRPCServer(m.config.Credentials, map[string][]pki.Role{
		gangpb.Cluster_ServiceDesc.ServiceName:                {pki.RoleAdmin, pki.RoleUser},
		gangpb.Cluster_GetJob_FullMethodName:                  {pki.RoleAdmin, pki.RoleUser, pki.RoleAgent},
		gangpb.Cluster_DrainHost_FullMethodName:               admins,
		gangpb.Cluster_StartDrain_FullMethodName:              admins,
		gangpb.Cluster_UndrainHost_FullMethodName:             admins,
		gangpb.Cluster_RemoveHost_FullMethodName:              admins,
		gangpb.Cluster_AddManager_FullMethodName:              admins,
		gangpb.Cluster_RemoveManager_FullMethodName:           admins,
		gangpb.Cluster_ExportRecords_FullMethodName:           admins,
		gangpb.Cluster_FinishRestore_FullMethodName:           admins,
		gangpb.Cluster_SetLimits_FullMethodName:               admins,
		gangpb.Cluster_RemoveLimits_FullMethodName:            admins,
		gangpb.Control_ServiceDesc.ServiceName:                {pki.RoleAgent},
		gangpb.Membership_CreateJoinToken_FullMethodName:      admins,
		gangpb.Membership_IssueUserCertificate_FullMethodName: admins,
		gangpb.Membership_RevokeCertificates_FullMethodName:   admins,
		gangpb.Membership_RenewCertificate_FullMethodName:     {pki.RoleAdmin, pki.RoleAgent, pki.RoleManager},
	}, append(transport.AnnounceManagers(m.listManagerAddresses), grpc.StaticStreamWindowSize(flowControlWindowBytes), grpc.StaticConnWindowSize(flowControlWindowBytes))...)
	gangpb.RegisterClusterServer(server, &clusterService{manager: m})
	gangpb.RegisterControlServer(server, &controlService{manager: m})
	gangpb.RegisterMembershipServer(server, &membershipService{manager: m})
	return server
}

func (m *manager) newJoinServer() *grpc.Server {
	server := transport.NewJoinServer(transport.AnnounceManagers(m.listManagerAddresses)...)
	gangpb.RegisterMembershipServer(server, &joinService{manager: m})
	return server
}

// campaign leads whenever it is this manager's turn. It always returns an error.
func (m *manager) campaign(ctx context.Context) error {
	store, err := state.Open(ctx, state.Config{
		Name:                 m.config.Name,
		Directory:            filepath.Join(m.config.DataDirectory, etcdDirectoryName),
		Credentials:          m.config.Credentials,
		CredentialsDirectory: m.config.CredentialsDirectory,
		PeerListenAddress:    m.config.PeerListenAddress,
		Peers:                m.config.Peers,
		ClientAddress:        m.config.getClientAddress(),
		Endpoints:            m.config.EtcdEndpoints,
		Witness:              m.witness,
		Logger:               m.config.Logger,
	})
	if err != nil {
		return err
	}
	defer store.Close()
	reportReady := sync.OnceFunc(func() {
		m.config.Logger.Info("manager is ready", "address", m.config.ListenAddress, "version", m.config.Version)
		if m.config.OnReady != nil {
			m.config.OnReady()
		}
	})
	defer time.AfterFunc(followerReadyDelay, reportReady).Stop()
	for {
		err := m.lead(ctx, store, reportReady)
		if ctx.Err() != nil || errors.Is(err, state.ErrStopped) || errors.Is(err, state.ErrUnreadable) || errors.Is(err, errBackupConflict) {
			return err
		}
		m.config.Logger.Warn("leadership ended", "error", err)
		if errors.Is(err, errResigned) {
			if err := store.TransferLeadership(); err != nil {
				m.config.Logger.Warn("no other manager took the leadership", "error", err)
			}
		}
		time.Sleep(campaignRetryDelay)
	}
}

// lead waits for a term and serves it. It always returns an error.
func (m *manager) lead(ctx context.Context, store *state.Store, onLeading func()) error {
	term, err := store.Campaign(ctx)
	if err != nil {
		return err
	}
	defer term.Resign()
	snapshot, err := m.loadRecords(term)
	if err != nil {
		return err
	}
	// An external etcd can return with old records while the managers run.
	isFirstTerm := !m.witness.GetRecord().GetIsConfirmed() || len(m.config.EtcdEndpoints) > 0
	if err := m.awaitRecordedHosts(snapshot); err != nil {
		return err
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It cannot fail.
	leaderConfig := leader.Config{Name: m.config.Name, FailureTimeout: m.config.FailureTimeout, EvictionTimeout: m.config.EvictionTimeout, PreemptingUsers: m.config.PreemptingUsers}
	leaderConfig.Lineage, _ = term.GetInitialRevision()
	leaderConfig.HasOtherManagers = m.hasOtherManagers()
	leaderConfig.OutboundNetworks = m.config.OutboundNetworks
	leaderConfig.AuthorityFingerprint = m.config.Credentials.GetAuthorityFingerprint()
	d := newDriver(leader.New(leaderConfig, snapshot, seed, time.Now()), term, m.agents, m.config.Logger)
	d.store = store
	d.recordsCheck = &recordsCheck{term: term, termID: cryptorand.Text(), isFirstTerm: isFirstTerm}
	d.onEvent, d.onRevocation = m.metrics.ObserveEvent, m.config.Credentials.Revoke
	m.config.Credentials.Revoke(snapshot.GetRevocations()...)
	m.driver.Store(d)
	defer m.driver.Store(nil)
	onLeading()
	return d.run()
}

// request is one gRPC call, bound to the term in which it arrived.
type request struct {
	*driver
	ctx    context.Context
	caller pki.Identity
}

func (m *manager) beginRequest(ctx context.Context) (*request, error) {
	caller, err := pki.GetPeerIdentity(ctx)
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	d := m.driver.Load()
	if d == nil {
		return nil, errNotLeader
	}
	if !m.hasOtherManagers() {
		if err := transport.CheckExpectedCluster(ctx, d.clusterID, d.hasHosts.Load()); err != nil {
			return nil, err
		}
	}
	// checkWitnesses comes first, because the host whose arrival ends its wait may prove that the disk is old.
	witnessErr := m.checkWitnesses(ctx, d, caller)
	if err := cmp.Or(m.checkDisk(ctx, d), witnessErr); err != nil {
		return nil, err
	}
	return &request{driver: d, ctx: ctx, caller: caller}, nil
}

// checkDisk refuses calls to a leader whose records come from an old disk, except the one that backs them up.
func (m *manager) checkDisk(ctx context.Context, d *driver) (err error) {
	if d.store.IsSoleVoter() {
		err = m.witness.CheckDisk()
	}
	if reason := d.recordsCheck.term.GetOutdatedReason(); err == nil && reason != "" {
		err = fmt.Errorf("%w: %s", witness.ErrOldDisk, reason)
	}
	if method, _ := grpc.Method(ctx); err == nil || method == gangpb.Cluster_ExportRecords_FullMethodName {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "%v; put its newest data directory back, or continue from these records with `gang backup` and `gang restore`", err)
}

// checkWitnesses refuses a client's call about jobs until hosts have had the chance to prove the records outdated.
func (m *manager) checkWitnesses(ctx context.Context, d *driver, caller pki.Identity) error {
	method, _ := grpc.Method(ctx)
	if caller.Role == pki.RoleAgent || !strings.HasPrefix(method, "/"+gangpb.Cluster_ServiceDesc.ServiceName+"/") || slices.Contains(operatorMethods, method) {
		return nil
	}
	if m.witness.AwaitsHosts() {
		if err := m.checkAwaitedHosts(ctx, d); err != nil {
			return err
		}
	}
	switch {
	case d.recordsCheck.isFirstTerm && d.isStarting.Load():
		return status.Error(codes.Unavailable, "the managers have just started, and hosts are still connecting")
	case d.isAwaitingRecords.Load():
		return status.Error(codes.Unavailable, "the managers were restored, and hosts are returning newer job records")
	}
	return d.recordsCheck.observeReports(m.witness)
}

// callCore answers a call with one input to the core.
func callCore[Reply proto.Message](ctx context.Context, m *manager, apply func(*leader.Core, pki.Identity) (Reply, error)) (Reply, error) {
	var reply, none Reply
	r, err := m.beginRequest(ctx)
	if err != nil {
		return none, err
	}
	err = r.execute(ctx, func(core *leader.Core) (err error) {
		reply, err = apply(core, r.caller)
		return err
	})
	if err != nil {
		return none, err
	}
	return reply, nil
}

// command is callCore for a call with an empty reply.
func command(ctx context.Context, m *manager, apply func(*leader.Core, pki.Identity) error) (*emptypb.Empty, error) {
	return callCore(ctx, m, func(core *leader.Core, caller pki.Identity) (*emptypb.Empty, error) {
		return &emptypb.Empty{}, apply(core, caller)
	})
}
