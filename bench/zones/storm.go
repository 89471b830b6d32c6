package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/host/zone"
)

const (
	stormMemory = "memory"

	originBatch      = "batch"
	originJoined     = "joined"
	originUnconfined = "unconfined"

	allocateArgument = "allocate-until-killed"
	// threadsPerCPU times the host's CPUs is the number of a storm's threads.
	threadsPerCPU = 4
)

// getStormScript returns a shell script that runs until it is killed.
func (b *benchmark) getStormScript(storm string) (string, error) {
	switch storm {
	case "cpu", "cache":
		return `exec "$1" noise ` + storm + ` --duration 0 --threads "$2"`, nil
	case "disk":
		// Both kinds of writer: one that syncs, and one that fills the page cache.
		return `"$1" noise io --duration 0 --threads "$2" & while :; do dd if=/dev/zero of=storm bs=1M count=1024 status=none; done`, nil
	case stormMemory:
		return `while :; do "$0" ` + allocateArgument + `; done`, nil
	}
	return "", fmt.Errorf("--storms has %q, expected cpu, cache, disk or memory", storm)
}

// runStorm returns when ctx has ended and the storm is gone.
func (b *benchmark) runStorm(ctx context.Context, storm, origin string) error {
	script, scriptError := b.getStormScript(storm)
	executable, err := os.Executable()
	if err := errors.Join(err, scriptError); err != nil {
		return err
	}
	parameters := []string{executable, b.cluster.Binary, strconv.Itoa(threadsPerCPU * len(b.host.CPUs))}
	var command *exec.Cmd
	switch origin {
	case originBatch:
		emptyDirectory, err := os.MkdirTemp("", "batch")
		if err != nil {
			return err
		}
		defer os.RemoveAll(emptyDirectory)
		command = b.cluster.NewCommand(ctx, append([]string{"batch", "--input", emptyDirectory, "--output", emptyDirectory, "--host", b.host.Name, "--mount", executable, "--mount", b.cluster.Binary, "--", "sh", "-c", script}, parameters...)...)
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	case originJoined:
		// The command of docs/zones.md.
		join := `while read -r path; do echo $$ > "$path" || exit; done < "$3" || exit; `
		parameters = append(parameters, filepath.Join(b.cluster.Directory, b.host.Name, "zones", zone.JoinFileName))
		command = b.newHostCommand(ctx, join+script, parameters)
	case originUnconfined:
		command = b.newHostCommand(ctx, script, parameters)
	default:
		return fmt.Errorf("--origins has %q, expected batch, joined or unconfined", origin)
	}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	defer os.Remove("storm")
	if err := command.Run(); ctx.Err() == nil {
		return fmt.Errorf("the storm ended early: %w: %s", err, strings.TrimSpace(stderr.String()))
	}
	return nil
}

// newHostCommand returns a script that may use all CPUs of the host, in a session of its own.
func (b *benchmark) newHostCommand(ctx context.Context, script string, parameters []string) *exec.Cmd {
	command := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", config.CPUList(b.host.CPUs).String(), "sh", "-c", script}, parameters...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

// runStormIfRequested is the first call in main. It does not return in the memory storm.
func runStormIfRequested() {
	const chunkBytes = 64 << 20
	for len(os.Args) == 2 && os.Args[1] == allocateArgument {
		chunk, err := unix.Mmap(-1, 0, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			os.Exit(1)
		}
		// Huge pages fill a large zone within a window. Without them, the loop does.
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE)
		for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
			chunk[offset] = 1
		}
	}
}
