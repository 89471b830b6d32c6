package pmi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/protocol/pmipb"
)

// maxRequestBytes bounds one request. MPICH's own lines are shorter than 2 KiB.
const maxRequestBytes = 64 << 10

// SessionConfig describes one rank.
type SessionConfig struct {
	Rank int
	// ApplicationIndex is the index of the rank's program in an MPMD job (MPI_APPNUM).
	ApplicationIndex int
	// State is the result of Freeze for a restored rank, and nil for a new one.
	State *pmipb.SessionState
	// OnAbort is called on its own goroutine when the rank calls MPI_Abort.
	OnAbort func(exitCode int)
}

// Session serves one rank's PMI socket.
type Session struct {
	server *Server
	config SessionConfig
	logger *slog.Logger
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}
	ended  chan struct{}
	socket syscall.RawConn

	mu       sync.Mutex
	resumed  *sync.Cond
	isFrozen bool
	// These buffers save two allocations in each of the gets, of which MPICH makes one for every other rank.
	receiveBuffer [2048]byte
	controlBuffer [unix.SizeofCmsghdr + unix.SizeofUcred + 4]byte
	// polledBarriers has, by group, the barriers that a poll has entered and none has completed. Only the serving goroutine uses it.
	polledBarriers map[string]chan barrierResult
	// senderPID is state.ClientPid in the host's namespace.
	senderPID int32
	// state is written only by the serving goroutine, which may therefore read it without mu. Its
	// two byte fields hold what is not in the socket's queues.
	state *pmipb.SessionState
}

// OpenSession starts a session and returns the guest's end of its socket, which the caller closes.
func (s *Server) OpenSession(config SessionConfig) (*Session, *os.File, error) {
	agentEnd, guestEnd, err := createSocketPair()
	if err != nil {
		return nil, nil, fmt.Errorf("create the PMI socket of rank %d: %w", config.Rank, err)
	}
	session, err := s.ServeSocket(agentEnd, config)
	if err != nil {
		return nil, nil, errors.Join(err, guestEnd.Close())
	}
	return session, guestEnd, nil
}

// ServeSocket starts a session on the server's end of a non-blocking stream socket, which it owns from then on.
func (s *Server) ServeSocket(agentEnd *os.File, config SessionConfig) (*Session, error) {
	socket, err := agentEnd.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, agentEnd.Close())
	}
	session := &Session{
		server: s,
		config: config,
		logger: s.config.Logger.With("job", s.config.JobID, "rank", config.Rank),
		done:   make(chan struct{}),
		ended:  make(chan struct{}),
		socket: socket,
		state:  &pmipb.SessionState{},

		polledBarriers: map[string]chan barrierResult{},
	}
	if config.State != nil {
		session.state = proto.CloneOf(config.State)
	}
	session.resumed = sync.NewCond(&session.mu)
	session.ctx, session.cancel = context.WithCancel(s.ctx)
	s.sessions.Go(func() { session.run(agentEnd) })
	return session, nil
}

func createSocketPair() (agentEnd, guestEnd *os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	// The guest's end belongs to the host's network namespace. Autobinding it keeps the guest from
	// claiming an abstract name there.
	if err := errors.Join(unix.SetNonblock(pair[0], true), unix.SetsockoptInt(pair[0], unix.SOL_SOCKET, unix.SO_PASSCRED, 1), unix.Bind(pair[1], &unix.SockaddrUnix{})); err != nil {
		return nil, nil, errors.Join(err, unix.Close(pair[0]), unix.Close(pair[1]))
	}
	return os.NewFile(uintptr(pair[0]), "pmi-agent"), os.NewFile(uintptr(pair[1]), "pmi-guest"), nil
}

// run keeps agentEnd open until the session is closed. After a backend failure the guest therefore
// blocks, and does not see an error that it would report as its own.
func (s *Session) run(agentEnd *os.File) {
	defer close(s.done)
	var closer sync.WaitGroup
	defer closer.Wait()
	defer close(s.ended)
	closer.Go(func() {
		<-s.ctx.Done()
		s.Resume()
		agentEnd.Close()
	})
	for s.ctx.Err() == nil {
		if err := s.serveRequest(); err != nil {
			if s.ctx.Err() == nil && !isGuestClosed(err) {
				s.logger.Error("PMI session failed", "error", err)
			}
			return
		}
	}
}

func isGuestClosed(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET)
}

func (s *Session) serveRequest() error {
	for len(s.state.UnreadResponses) > 0 {
		if err := s.transfer(s.socket.Write, s.sendLocked); err != nil {
			return err
		}
	}
	r, isComplete := parseRequest(s.state.UnprocessedRequests)
	if !isComplete {
		if len(s.state.UnprocessedRequests) > maxRequestBytes {
			_ = s.socket.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
			return fmt.Errorf("request exceeds the limit of %d bytes", maxRequestBytes)
		}
		return s.transfer(s.socket.Read, s.receiveLocked)
	}
	result, err := s.execute(r)
	if err != nil {
		return err
	}
	s.commit(r, result)
	return nil
}

// transfer runs operation under mu each time that wait reports readiness, until it does not return EAGAIN.
func (s *Session) transfer(wait func(func(uintptr) bool) error, operation func(descriptor int) error) error {
	var operationError error
	waitError := wait(func(descriptor uintptr) bool {
		s.lockWhenResumed()
		defer s.mu.Unlock()
		operationError = operation(int(descriptor))
		return !errors.Is(operationError, unix.EAGAIN)
	})
	return errors.Join(waitError, operationError)
}

func (s *Session) sendLocked(descriptor int) error {
	count, err := unix.SendmsgN(descriptor, s.state.UnreadResponses, nil, nil, unix.MSG_NOSIGNAL)
	s.state.UnreadResponses = s.state.UnreadResponses[count:]
	return err
}

func (s *Session) receiveLocked(descriptor int) error {
	buffer := &s.receiveBuffer
	count, err := s.receiveAndRecordSenderLocked(descriptor, buffer[:])
	if err != nil {
		return err
	}
	if count == 0 {
		return io.EOF
	}
	s.state.UnprocessedRequests = append(s.state.UnprocessedRequests, buffer[:count]...)
	return nil
}

func (s *Session) commit(r request, result outcome) {
	s.lockWhenResumed()
	defer s.mu.Unlock()
	s.state.UnprocessedRequests = s.state.UnprocessedRequests[r.size:]
	if result.update != nil {
		result.update(s.state)
	}
	if result.response != "" {
		s.state.UnreadResponses = fmt.Appendf(s.state.UnreadResponses, "cmd=%s\n", result.response)
	}
}

func (s *Session) lockWhenResumed() {
	s.mu.Lock()
	for s.isFrozen && s.ctx.Err() == nil {
		s.resumed.Wait()
	}
}

// Freeze stops the session and returns its state, without consuming any byte. The guest must be
// frozen. guestEnd is a duplicate of the guest's socket, or nil if the guest closed it. Freeze may
// be repeated; one Resume ends it, also after an error.
func (s *Session) Freeze(guestEnd *os.File) (*pmipb.SessionState, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isFrozen = true
	state := proto.CloneOf(s.state)
	requests, err := peekQueue(s.socket)
	if err != nil {
		return nil, fmt.Errorf("capture the PMI requests of rank %d: %w", s.config.Rank, err)
	}
	state.UnprocessedRequests = append(state.UnprocessedRequests, requests...)
	if guestEnd == nil {
		return state, nil
	}
	var responses []byte
	guestSocket, err := guestEnd.SyscallConn()
	if err == nil {
		responses, err = peekQueue(guestSocket)
	}
	if err != nil {
		return nil, fmt.Errorf("capture the PMI responses of rank %d: %w", s.config.Rank, err)
	}
	state.UnreadResponses = append(responses, state.UnreadResponses...)
	return state, nil
}

// peekQueue returns the receive queue of an AF_UNIX stream socket.
func peekQueue(socket syscall.RawConn) (data []byte, err error) {
	controlError := socket.Control(func(descriptor uintptr) {
		var length uint32
		if length, err = unix.IoctlGetUint32(int(descriptor), unix.SIOCINQ); err != nil || length == 0 {
			return
		}
		data = make([]byte, length)
		var count int
		if count, _, err = unix.Recvfrom(int(descriptor), data, unix.MSG_PEEK|unix.MSG_DONTWAIT); err == nil && count != len(data) {
			err = fmt.Errorf("peeked %d bytes, expected %d", count, len(data))
		}
	})
	return data, errors.Join(controlError, err)
}

// Resume ends a Freeze. It has no effect on a session that is not frozen.
func (s *Session) Resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isFrozen = false
	s.resumed.Broadcast()
}

// GetPhase reports whether the rank has sent init, and whether it has sent finalize since.
func (s *Session) GetPhase() (initialized, finalized bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state.Initialized, s.state.Finalized
}

// GetProgress returns the state from which another program of the rank continues, on a new socket.
func (s *Session) GetProgress() *pmipb.SessionState {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := proto.CloneOf(s.state)
	state.UnprocessedRequests, state.UnreadResponses = nil, nil
	return state
}

// Ended is closed once the guest has closed its end, or the session is closed.
func (s *Session) Ended() <-chan struct{} { return s.ended }

// Close closes the agent's end of the socket and waits for the serving goroutine.
func (s *Session) Close() {
	s.cancel()
	<-s.done
}
