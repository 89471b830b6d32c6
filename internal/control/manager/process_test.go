package manager_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/manager"
)

// Managers run as child processes, so that tests can kill and pause them, and benchmarks can
// measure them apart from the agents.
const processConfigVariable = "GANG_TEST_MANAGER_CONFIG"

func TestMain(m *testing.M) {
	if text := os.Getenv(processConfigVariable); text != "" {
		if err := runManagerProcess(text); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

type processConfig struct {
	Name, DataDirectory, CredentialsDirectory, AuthorityDirectory, Address string
	Peers                                                                  map[string]string
}

// runManagerProcess prints a line when the manager is ready, and stops it when stdin ends.
func runManagerProcess(text string) error {
	var config processConfig
	if err := json.Unmarshal([]byte(text), &config); err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(config.CredentialsDirectory)
	if err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(config.AuthorityDirectory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	return manager.Run(ctx, manager.Config{
		Name:                 config.Name,
		DataDirectory:        config.DataDirectory,
		Credentials:          credentials,
		CredentialsDirectory: config.CredentialsDirectory,
		Authority:            authority,
		ListenAddress:        config.Address,
		Peers:                config.Peers,
		Logger:               slog.New(slog.NewTextHandler(os.Stderr, nil)).With("manager", config.Name),
		OnReady:              func() { fmt.Println("ready") },
	})
}

type managerProcess struct {
	t       testing.TB
	config  processConfig
	command *exec.Cmd
	stdin   io.Closer
	stdout  *os.File
	log     bytes.Buffer
}

func (p *managerProcess) start() {
	p.t.Helper()
	text, err := json.Marshal(p.config)
	check(p.t, err)
	reader, writer, err := os.Pipe()
	check(p.t, err)
	defer writer.Close()
	p.command = exec.Command(os.Args[0])
	p.command.Env = append(os.Environ(), processConfigVariable+"="+string(text), "GORACE=halt_on_error=1")
	p.command.Stdout, p.command.Stderr, p.stdout = writer, &p.log, reader
	p.stdin, err = p.command.StdinPipe()
	check(p.t, err)
	check(p.t, p.command.Start())
}

// waitUntilReady reports whether the manager became ready within timeout.
func (p *managerProcess) waitUntilReady(timeout time.Duration) bool {
	check(p.t, p.stdout.SetReadDeadline(time.Now().Add(timeout)))
	_, err := p.stdout.Read(make([]byte, 64))
	return err == nil
}

func (p *managerProcess) signal(signal syscall.Signal) {
	check(p.t, p.command.Process.Signal(signal))
}

func (p *managerProcess) kill() {
	if p.command != nil {
		_ = p.command.Process.Kill()
		if err := p.wait(); err != nil && !strings.Contains(err.Error(), "killed") {
			p.t.Errorf("manager %s had failed: %v", p.config.Name, err)
		}
	}
}

func (p *managerProcess) stop() {
	check(p.t, p.stdin.Close())
	check(p.t, p.wait())
}

func (p *managerProcess) wait() error {
	defer func() { p.command = nil }()
	defer p.stdout.Close()
	return p.command.Wait()
}

// allocateAddress returns a random loopback address, with a port below those that the kernel assigns. It does
// not probe the port, because a child that another test forks meanwhile would keep the probe's socket open.
func allocateAddress() string {
	return fmt.Sprintf("127.%d.%d.%d:%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250), 13000+rand.IntN(7000))
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
