package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/base/transport"
)

const (
	startTimeout        = 30 * time.Second
	startTimeoutPerHost = 200 * time.Millisecond
	// attemptTimeout limits one readiness query, so that a node that dies meanwhile is noticed.
	attemptTimeout = 2 * time.Second
	logTailBytes   = 2048
)

// starter starts the nodes of one call of Up, each at most once.
type starter struct {
	cluster
	executable string
	// prefix is the command that runs a node in the cluster's namespaces, if it has any.
	prefix  []string
	started []string
	// fail ends the wait for readiness when a started node exits.
	fail context.CancelCauseFunc
}

// startNodes returns the names of the nodes that it started, also with an error.
func (c cluster) startNodes(ctx context.Context, executable string) ([]string, error) {
	// A node must not keep open a pipe that this process inherited, or its reader would never finish.
	if err := unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return nil, fmt.Errorf("mark inherited descriptors close-on-exec: %w", err)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	// A long failure timeout says that the machine is slow.
	timeout := max(startTimeout, 2*time.Duration(c.Options.FailureTimeout)) + time.Duration(c.Options.HostCount)*startTimeoutPerHost
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the cluster is not ready after %v", timeout))
	defer cancel()

	s := &starter{cluster: c, executable: executable, fail: fail}
	if c.UsesNamespace {
		if err := s.ensureNamespace(ctx); err != nil {
			return s.started, err
		}
	}
	err := s.startUntilReady(ctx)
	return s.started, err
}

func (s *starter) startUntilReady(ctx context.Context) error {
	client, err := config.ReadClient(s.getClientPath())
	if err != nil {
		return err
	}
	credentials, err := client.ParseCredentials()
	if err != nil {
		return err
	}
	leader, err := transport.DialLeader(client.Managers, credentials)
	if err != nil {
		return err
	}
	defer leader.Close()
	var notReady error
	err = retry.Poll(ctx, pollInterval, func() (bool, error) {
		// A node that was killed a moment ago may still have held its lock in an earlier pass.
		if err := s.startMissingNodes(ctx); err != nil {
			return false, err
		}
		if err := s.checkReadiness(ctx, gangpb.NewClusterClient(leader), credentials); err == nil || ctx.Err() == nil {
			notReady = err
		}
		return notReady == nil && ctx.Err() == nil, nil
	})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && notReady != nil {
		return fmt.Errorf("%w: %w", err, notReady)
	}
	return err
}

func (s *starter) startMissingNodes(ctx context.Context) error {
	var pending []node
	for _, node := range s.listNodes() {
		if slices.Contains(s.started, node.name) || node.isRunning() {
			continue
		}
		words := slices.Concat(s.prefix, []string{s.executable}, node.arguments)
		if err := s.startProcess(node, exec.Command(words[0], words[1:]...)); err != nil {
			return err
		}
		pending = append(pending, node)
	}
	return waitForLocks(ctx, pending...)
}

// waitForLocks returns when the nodes hold their locks, so that stopNodes can find them. It
// outlasts ctx by attemptTimeout for that purpose.
func waitForLocks(ctx context.Context, nodes ...node) error {
	graceCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(attemptTimeout, cancel) })()
	_ = retry.Poll(graceCtx, pollInterval, func() (bool, error) {
		nodes = slices.DeleteFunc(nodes, node.isRunning)
		return len(nodes) == 0, nil
	})
	return context.Cause(ctx)
}

// startProcess starts a detached process whose output goes to the node's log.
func (s *starter) startProcess(n node, command *exec.Cmd) error {
	if err := os.MkdirAll(n.directory, 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(n.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Setsid = true
	command.Dir, command.Stdout, command.Stderr = "/", log, log
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "NOTIFY_SOCKET=") })
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.name, err)
	}
	s.started = append(s.started, n.name)
	go func() {
		_ = command.Wait()
		s.fail(fmt.Errorf("%s ended during start-up (%v); the end of %s:\n%s", n.name, command.ProcessState, n.getLogPath(), readTail(n.getLogPath())))
	}()
	return nil
}

// readTail returns the last lines of a file, or what can be read of them.
func readTail(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, err = file.Seek(-logTailBytes, io.SeekEnd)
	tail, _ := io.ReadAll(file)
	if err == nil {
		_, tail, _ = bytes.Cut(tail, []byte("\n"))
	}
	return bytes.TrimSpace(tail)
}

// checkReadiness returns nil if all managers have started, and the leader knows the current
// process of every host.
func (s *starter) checkReadiness(ctx context.Context, leader gangpb.ClusterClient, credentials *pki.Credentials) error {
	for _, manager := range s.listManagers() {
		if !daemon.IsReady(manager.directory) {
			return fmt.Errorf("%s has not finished starting; see %s", manager.name, manager.getLogPath())
		}
	}
	listCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	response, err := leader.ListHosts(listCtx, &emptypb.Empty{})
	if err != nil {
		return fmt.Errorf("list hosts (see %s): %w", s.listManagers()[0].getLogPath(), err)
	}
	registeredPIDs := map[string]int{}
	for _, host := range response.GetHosts() {
		if host.GetState() != gangpb.HostState_HOST_STATE_DOWN {
			registeredPIDs[host.GetDescription().GetName()] = int(host.GetDescription().GetAgentPid())
		}
	}
	for _, host := range s.listHosts() {
		pid, isLocked, err := daemon.FindLockHolder(host.directory)
		if err != nil {
			return err
		}
		if !isLocked || registeredPIDs[host.name] != pid {
			return fmt.Errorf("%s (process %d) is not connected to the leader; see %s", host.name, pid, host.getLogPath())
		}
	}
	for _, host := range s.listHosts() {
		if err := s.checkOldHostAnswers(ctx, host, credentials); err != nil {
			return err
		}
	}
	return nil
}

// checkOldHostAnswers detects a host that is dying or stopped before the leader does.
func (s *starter) checkOldHostAnswers(ctx context.Context, host node, credentials *pki.Credentials) error {
	if slices.Contains(s.started, host.name) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	conn, err := transport.Dial(ctx, credentials, host.address, transport.ProtocolGRPC)
	if err != nil {
		return fmt.Errorf("%s does not answer: %w", host.name, err)
	}
	return conn.Close()
}
