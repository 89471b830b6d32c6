package worker

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/pmipb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/joblog"
)

// DirectoryService is the part of a job directory that a connection is for. A connection starts with a
// size-delimited gangpb.JobIncarnation and this byte.
type DirectoryService byte

// The server is on the coordinator's host, and every host with ranks has a volume.
const (
	DirectoryServer DirectoryService = iota
	DirectoryVolume
)

const (
	maxDirectoryHeaderSize = 1024
	directoryHeaderTimeout = 10 * time.Second
)

// findShared returns the running job with the given ID and its shared state, if that is here.
func (h *Host) findShared(jobID string) (*job, *sharedState) {
	h.mu.Lock()
	j := h.jobs[jobID]
	h.mu.Unlock()
	if j == nil || j.ctx.Err() != nil {
		return nil, nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return j, j.shared
}

func (h *Host) getShared(target *gangpb.JobIncarnation) (*job, *sharedState, error) {
	j, shared := h.findShared(target.GetJobId())
	if shared == nil || j.incarnation != target.GetIncarnation() {
		return nil, nil, status.Errorf(codes.FailedPrecondition, "host %s does not coordinate incarnation %d of job %s",
			h.config.Name, target.GetIncarnation(), target.GetJobId())
	}
	return j, shared, nil
}

// GetLog returns the live log of an incarnation that this host coordinates, or nil.
func (h *Host) GetLog(target *gangpb.JobIncarnation) *joblog.Log {
	_, shared, err := h.getShared(target)
	if err != nil {
		return nil
	}
	return shared.log
}

// Barrier implements workerpb.SharedServer.
func (h *Host) Barrier(ctx context.Context, request *workerpb.BarrierRequest) (*pmipb.BarrierResponse, error) {
	_, shared, err := h.getShared(request.Job)
	if err != nil {
		return nil, err
	}
	return shared.exchange.Barrier(ctx, request.Barrier)
}

// AppendLog implements workerpb.SharedServer.
func (h *Host) AppendLog(_ context.Context, request *workerpb.AppendLogRequest) (*emptypb.Empty, error) {
	j, shared, err := h.getShared(request.Job)
	if err != nil {
		return nil, err
	}
	if err = shared.admitLog(len(request.Output.GetData()), shared.log.GetUnsavedBytes); err == nil {
		err = shared.log.Append(request.Output, request.EndOfStream)
	}
	if err != nil {
		j.recordFailure(stepfailure.NewForHost(workerpb.Broken, h.config.Name, fmt.Errorf("append to the job's log: %w", err)))
		return nil, err
	}
	return &emptypb.Empty{}, nil
}

// StdinCheckInterval is how long ReadStdin waits between two checks for a client.
const StdinCheckInterval = 5 * time.Second

// ReadStdin implements workerpb.SharedServer. It fails with codes.OutOfRange if no input has arrived
// for StdinCheckInterval, and no client supplies any.
func (h *Host) ReadStdin(ctx context.Context, request *workerpb.ReadStdinRequest) (*gangpb.Chunk, error) {
	_, shared, err := h.getShared(request.Job)
	if err != nil {
		return nil, err
	}
	for {
		readCtx, cancel := context.WithTimeout(ctx, StdinCheckInterval)
		data, err := shared.log.ReadStdin(readCtx, request.Offset)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return &gangpb.Chunk{Data: data}, err
		}
		if !shared.log.HasStdinClient() && h.isMember(ctx) {
			return nil, status.Errorf(codes.OutOfRange, "no client supplies standard input from offset %d", request.Offset)
		}
	}
}

// isMember is false while this host is cut off from the leader, and so probably from clients too.
func (h *Host) isMember(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, StdinCheckInterval)
	defer cancel()
	return h.config.WaitUntilMember(ctx) == nil
}

// ServeDirectories calls ServeDirectory for each connection until listener is closed.
func (h *Host) ServeDirectories(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go h.ServeDirectory(conn)
	}
}

// ServeDirectory serves a DirectoryService on one connection, and closes it.
func (h *Host) ServeDirectory(conn net.Conn) {
	defer conn.Close()
	if err := h.serveDirectory(conn); err != nil {
		h.config.Logger.Debug("job directory connection rejected", "peer", conn.RemoteAddr(), "error", err)
	}
}

func (h *Host) serveDirectory(conn net.Conn) error {
	reader, target := bufio.NewReader(conn), &gangpb.JobIncarnation{}
	err := errors.Join(
		conn.SetReadDeadline(time.Now().Add(directoryHeaderTimeout)),
		protodelim.UnmarshalOptions{MaxSize: maxDirectoryHeaderSize}.UnmarshalFrom(reader, target),
	)
	if err != nil {
		return err
	}
	service, err := reader.ReadByte()
	if err := errors.Join(err, conn.SetReadDeadline(time.Time{})); err != nil {
		return err
	}
	conn = &bufferedConn{Conn: conn, reader: reader}
	if DirectoryService(service) == DirectoryVolume {
		return h.serveVolume(conn, target)
	}
	_, shared, err := h.getShared(target)
	if err != nil {
		return err
	}
	shared.files.ServeConn(conn)
	return nil
}

func (h *Host) serveVolume(conn net.Conn, target *gangpb.JobIncarnation) error {
	j, _ := h.findShared(target.GetJobId())
	if j == nil || j.incarnation != target.GetIncarnation() || j.getVolume() == nil {
		return fmt.Errorf("host %s has no ranks of incarnation %d of job %s", h.config.Name, target.GetIncarnation(), target.GetJobId())
	}
	j.getVolume().ServeConn(conn)
	return nil
}

// bufferedConn is a connection whose first bytes are already in reader.
type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c *bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
