package testcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// terminateTimeout is the time between SIGTERM and SIGKILL for a command whose context has ended.
const terminateTimeout = 10 * time.Second

// Result is the outcome of a command. ExitCode is -1 if a signal ended it.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// Process is a started command whose output is collected.
type Process struct {
	command        *exec.Cmd
	stdout, stderr lockedBuffer
	done           chan struct{}
	waitErr        error // Valid once done is closed.
}

type lockedBuffer struct {
	mu     sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buffer.String()
}

// ConfineCommand returns a command line that runs words on Options.CPUs.
func (c *Cluster) ConfineCommand(words ...string) []string {
	if len(c.CPUs) == 0 {
		return words
	}
	return append([]string{"taskset", "--cpu-list", c.CPUs.String()}, words...)
}

// NewCommand returns a gang command for this cluster, which gets SIGTERM when ctx ends.
func (c *Cluster) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	words := c.ConfineCommand(append([]string{c.Binary}, arguments...)...)
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Env = slices.Concat(os.Environ(), c.Environment, []string{"GANG_CONFIG=" + c.GetConfigPath()})
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = terminateTimeout
	return command
}

// Run runs a gang command and returns its standard output. An exit code other than 0 is an error.
func (c *Cluster) Run(ctx context.Context, arguments ...string) (string, error) {
	process, err := c.Start(ctx, "", arguments...)
	if err != nil {
		return "", err
	}
	result, err := process.WaitForSuccess()
	return result.Stdout, err
}

// Start starts a gang command, such as an attached `gang run`, in workingDirectory.
func (c *Cluster) Start(ctx context.Context, workingDirectory string, arguments ...string) (*Process, error) {
	command := c.NewCommand(ctx, arguments...)
	command.Dir = workingDirectory
	return StartProcess(command)
}

// StartProcess starts any command. Its Stdout and Stderr, if set, also receive the output.
func StartProcess(command *exec.Cmd) (*Process, error) {
	p := &Process{command: command, done: make(chan struct{})}
	command.Stdout, command.Stderr = addWriter(&p.stdout, command.Stdout), addWriter(&p.stderr, command.Stderr)
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", command, err)
	}
	go func() {
		defer close(p.done)
		p.waitErr = command.Wait()
	}()
	return p, nil
}

func addWriter(writer, optional io.Writer) io.Writer {
	if optional == nil {
		return writer
	}
	return io.MultiWriter(writer, optional)
}

// GetStdout returns the standard output so far.
func (p *Process) GetStdout() string { return p.stdout.String() }

// GetStderr returns the standard error so far.
func (p *Process) GetStderr() string { return p.stderr.String() }

// GetPID returns the process ID.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// Signal sends signal to the process.
func (p *Process) Signal(signal os.Signal) error { return p.command.Process.Signal(signal) }

// HasExited reports whether Wait would return at once.
func (p *Process) HasExited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// Wait returns when the process has exited. It may be called repeatedly. At the timeout of a test's wait,
// it kills the process and appends the reason to its standard error.
func (p *Process) Wait() Result {
	ctx, cancel := limitWait(context.Background())
	defer cancel()
	select {
	case <-p.done:
	case <-ctx.Done():
		fmt.Fprintf(&p.stderr, "\nwait for the exit of %s: %v\n", p.command, context.Cause(ctx))
		_ = p.Signal(os.Kill) // It may have exited, while a child holds its output open.
		select {
		case <-p.done:
		case <-time.After(2 * terminateTimeout):
			panic(p.GetStderr())
		}
	}
	return Result{Stdout: p.GetStdout(), Stderr: p.GetStderr(), ExitCode: p.command.ProcessState.ExitCode()}
}

// WaitForSuccess is Wait, with an error that quotes standard error unless the exit code is 0.
func (p *Process) WaitForSuccess() (Result, error) {
	result := p.Wait()
	if p.waitErr != nil {
		return result, fmt.Errorf("%s: %w\n%s", p.command, p.waitErr, getLastLines(result.Stderr, maxQuotedLineCount))
	}
	return result, nil
}

// WaitForStdout returns when the standard output contains text, and fails if the process exits first.
func (p *Process) WaitForStdout(ctx context.Context, text string) error {
	err := WaitUntil(ctx, fmt.Sprintf("stdout contains %q", text), func() (bool, error) {
		hasExited := p.HasExited()
		isFound := strings.Contains(p.GetStdout(), text)
		if hasExited && !isFound {
			_, err := p.WaitForSuccess()
			return false, errors.Join(os.ErrProcessDone, err)
		}
		return isFound, nil
	})
	if errors.Is(err, ErrWaitTimeout) {
		return fmt.Errorf("%w; the output ends with:\n%s", err, getLastLines(p.GetStdout()+p.GetStderr(), maxQuotedLineCount))
	}
	return err
}
