package step

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/host/step/launcher"
	"github.com/gang-cluster/gang/internal/protocol/pmipb"
	"github.com/gang-cluster/gang/internal/runtime/pmi"
)

// pmiAddressVariable names the abstract socket to which the guest library connects if a wrapper has closed PMI_FD.
// It is mirrored in guest/src/world.c.
const pmiAddressVariable = "GANG_PMI_ADDRESS"

// taskPMI serves the PMI socket of a task. It implements pmi.Backend through the task's launcher.
type taskPMI struct {
	conn      *connection
	server    *pmi.Server
	listener  *os.File
	responses chan *barrierMessage

	mu      sync.Mutex
	config  pmi.SessionConfig
	session *pmi.Session
}

// startPMI returns the task's end of the socket. After an error, that is no descriptor.
func startPMI(conn *connection, spec *taskSpec) (p *taskPMI, taskEnd uintptr, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, ^uintptr(0), err
	}
	p = &taskPMI{conn: conn, responses: make(chan *barrierMessage, 1)}
	p.server = pmi.NewServer(pmi.ServerConfig{
		JobID: fmt.Sprint("step_", spec.StepNumber), RankCount: spec.RankCount, RanksPerNode: spec.RanksPerNode, Backend: p, Logger: slog.New(slog.DiscardHandler),
	})
	p.config = pmi.SessionConfig{Rank: spec.Rank, ApplicationIndex: spec.ApplicationIndex, OnAbort: func(exitCode int) {
		_ = conn.send(taskReport{Exit: &taskExit{Code: exitCode, IsAbort: true}}) // Without a launcher, the task is killed anyway.
	}}
	if err = p.serveSocket(pair[0]); err == nil {
		p.listener, err = listen(&unix.SockaddrUnix{Name: "@" + launcher.GetVariable(spec.Environment, pmiAddressVariable)}, p.replaceSocket)
	}
	return p, uintptr(pair[1]), err
}

func (p *taskPMI) serveSocket(descriptor int) (err error) {
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	session, err := p.server.ServeSocket(os.NewFile(uintptr(descriptor), "pmi"), p.config)
	if err == nil {
		p.session = session
	}
	return err
}

// replaceSocket continues the session on descriptor, and confirms that with one byte, unless a program is using it.
func (p *taskPMI) replaceSocket(descriptor int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if initialized, finalized := p.session.GetPhase(); initialized != finalized {
		_ = unix.Close(descriptor)
		return
	}
	p.session.Close()
	p.config.State = p.session.GetProgress()
	_, _ = unix.Write(descriptor, []byte{0})
	_ = p.serveSocket(descriptor) // The program then finds the socket closed.
}

// Barrier implements pmi.Backend. A session makes one call at a time.
func (p *taskPMI) Barrier(ctx context.Context, request *pmipb.BarrierRequest) (*pmipb.BarrierResponse, error) {
	encoded, err := proto.Marshal(request)
	if err == nil {
		err = p.conn.send(taskReport{Barrier: &barrierMessage{Encoded: encoded}})
	}
	if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case message := <-p.responses:
		response := &pmipb.BarrierResponse{}
		return response, proto.Unmarshal(message.Encoded, response)
	}
}

func (p *taskPMI) receiveResponse(message *barrierMessage) {
	select {
	case p.responses <- message:
	default:
	}
}

func (p *taskPMI) describeExit(status syscall.WaitStatus) *taskExit {
	p.mu.Lock()
	defer p.mu.Unlock()
	exit := &taskExit{Code: status.ExitStatus()}
	if status.Signaled() {
		exit.Code, exit.Signal = signalExitCodeBase+int(status.Signal()), status.Signal()
	}
	exit.IsInitialized, exit.IsFinalized = p.session.GetPhase()
	return exit
}

func (p *taskPMI) close() {
	_ = p.listener.Close()
	p.server.Close()
}
