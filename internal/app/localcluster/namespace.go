package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/app/daemon"
)

// NamespaceCommand is the hidden gang command that calls ServeNamespace with its one argument.
//
// A user without privileges gets the capabilities that an agent needs, CAP_NET_ADMIN for
// TCP_REPAIR among them, in a user and network namespace. One process creates both and keeps
// them, and nodes join it through nsenter, because a Go process cannot enter a user namespace.
// Clients stay outside: the process inherits a listener for each node's address in the outer
// network namespace, and forwards its connections to the same address inside.
const NamespaceCommand = "local-namespace"

const firstListenerDescriptor = 3

func (c cluster) getNamespaceNode() node {
	return node{name: "namespace", directory: filepath.Join(c.directory, "namespace")}
}

func (s *starter) ensureNamespace(ctx context.Context) error {
	keeper := s.getNamespaceNode()
	if !keeper.isRunning() {
		// Nodes that outlived the previous process are in a namespace that nobody can reach.
		if err := s.stopNodes(func(node) bool { return true }); err != nil {
			return err
		}
		if err := s.startNamespace(keeper); err != nil {
			return err
		}
		if err := waitForLocks(ctx, keeper); err != nil {
			return err
		}
	}
	pid, _, err := daemon.FindLockHolder(keeper.directory)
	s.prefix = []string{"nsenter", "--target", strconv.Itoa(pid), "--user", "--net", "--preserve-credentials", "--"}
	return err
}

func (s *starter) startNamespace(keeper node) error {
	command := exec.Command(s.executable, NamespaceCommand, s.directory)
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	defer func() {
		for _, file := range command.ExtraFiles {
			file.Close()
		}
	}()
	for _, address := range listAddresses(s.listNodes()) {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		file, err := listener.(*net.TCPListener).File()
		if err = errors.Join(err, listener.Close()); err != nil {
			return err
		}
		command.ExtraFiles = append(command.ExtraFiles, file)
	}
	return s.startProcess(keeper, command)
}

// ServeNamespace keeps the namespaces of the cluster in directory until ctx ends.
func ServeNamespace(ctx context.Context, directory string) error {
	layout, err := readLayout(directory)
	if err != nil {
		return err
	}
	c := cluster{directory, layout}
	if err := enableLoopback(); err != nil {
		return fmt.Errorf("enable the loopback interface in a user namespace (a security module such as AppArmor may forbid it): %w", err)
	}
	lock, err := daemon.LockDirectory(c.getNamespaceNode().directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	group, ctx := errgroup.WithContext(ctx)
	for index, address := range listAddresses(c.listNodes()) {
		group.Go(func() error {
			return forwardConnections(ctx, os.NewFile(uintptr(firstListenerDescriptor+index), address), address)
		})
	}
	return group.Wait()
}

func enableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

func forwardConnections(ctx context.Context, listenerFile *os.File, address string) error {
	listener, err := net.FileListener(listenerFile)
	if err = errors.Join(err, listenerFile.Close()); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		outer, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		go forwardConnection(outer, address)
	}
}

// forwardConnection ends both directions when one ends. TLS peers see any error as a lost connection.
func forwardConnection(outer net.Conn, address string) {
	defer outer.Close()
	inner, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer inner.Close()
		_, _ = io.Copy(inner, outer)
	}()
	_, _ = io.Copy(outer, inner)
}
