package agent

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	// peerCallProtocol is gRPC between agents, and directoryProtocol is for worker.DirectoryServer. Both are resumable.
	peerCallProtocol  = "gang-calls/1"
	directoryProtocol = "gang-directory/3"
	// volumeProtocol is for worker.DirectoryVolume. A failed read is repeated, so it needs no copy for resumption.
	volumeProtocol = "gang-volume/1"
)

// peerConnections carry the sessions between the agents of a job, through outages and TCP resets.
type peerConnections struct {
	peerCalls, directories *transport.Resumer
	peers                  *transport.Pool
}

func (a *agent) openPeerConnections() error {
	address := a.getAdvertisedAddress(a.mux.Addr())
	a.peerCalls, a.directories = transport.NewResumer(a.mux, peerCallProtocol, address), transport.NewResumer(a.mux, directoryProtocol, address)
	a.peers = transport.NewResumablePool(a.peerCalls)
	a.onClose(func() { _, _, _ = a.peers.Close(), a.peerCalls.Close(), a.directories.Close() })
	return nil
}

// newPeerServer returns the server for a.peerCalls.
func (a *agent) newPeerServer() *grpc.Server {
	server := transport.NewResumableGRPCServer(a.config.Credentials, map[string][]pki.Role{
		gangpb.Agent_Ping_FullMethodName:         {pki.RoleAgent},
		gangpb.Agent_GetRetention_FullMethodName: {pki.RoleAgent},
		workerpb.Worker_ServiceDesc.ServiceName:  {pki.RoleAgent},
		workerpb.Shared_ServiceDesc.ServiceName:  {pki.RoleAgent},
	})
	gangpb.RegisterAgentServer(server, &agentService{agent: a})
	workerpb.RegisterWorkerServer(server, a.worker)
	workerpb.RegisterSharedServer(server, a.worker)
	a.onClose(server.Stop)
	return server
}

// dialDirectory reaches this agent's own server without TLS and the network stack.
func (a *agent) dialDirectory(ctx context.Context, address string, service worker.DirectoryService) (net.Conn, error) {
	if address == a.description.Address.Control {
		client, server := net.Pipe()
		go a.worker.ServeDirectory(server)
		return client, nil
	}
	if service == worker.DirectoryServer {
		return a.directories.Dial(ctx, address)
	}
	conn, err := a.dial(ctx, address, volumeProtocol)
	if err != nil {
		return nil, err
	}
	return transport.NewBatchedConn(conn), nil
}

func (a *agent) connectWorker(address string) (workerpb.WorkerClient, error) {
	conn, err := a.peers.Get(address)
	return workerpb.NewWorkerClient(conn), err
}

func (a *agent) connectShared(address string) (workerpb.SharedClient, error) {
	conn, err := a.peers.Get(address)
	return workerpb.NewSharedClient(conn), err
}

func (a *agent) ping(ctx context.Context, address string) error {
	conn, err := a.peers.Get(address)
	if err == nil {
		_, err = gangpb.NewAgentClient(conn).Ping(ctx, &emptypb.Empty{})
	}
	return err
}
