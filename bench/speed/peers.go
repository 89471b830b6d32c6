package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// peer is another checkpointer, in its fastest configuration that leaves the guest running. It
// writes one uncompressed copy to imageDirectory.
type peer struct {
	// launcher precedes the guest's command line.
	launcher              []string
	listCheckpointCommand func(pid int) ([]string, error)
}

func (b *benchmark) getImageDirectory() string { return filepath.Join(b.directory, "images") }

func (b *benchmark) measureCRIU(ctx context.Context) error {
	return b.measurePeer(ctx, peer{listCheckpointCommand: func(pid int) ([]string, error) {
		return []string{"criu", "dump", "--leave-running", "--tree", strconv.Itoa(pid), "--images-dir", b.getImageDirectory()}, nil
	}})
}

func (b *benchmark) measureDMTCP(ctx context.Context) error {
	portPath := filepath.Join(b.directory, "port")
	return b.measurePeer(ctx, peer{
		launcher: []string{"dmtcp_launch", "--new-coordinator", "--coord-port", "0", "--port-file", portPath, "--no-gzip", "--ckptdir", b.getImageDirectory()},
		listCheckpointCommand: func(int) ([]string, error) {
			port, err := os.ReadFile(portPath)
			return []string{"dmtcp_command", "--coord-host", "127.0.0.1", "--coord-port", strings.TrimSpace(string(port)), "--bcheckpoint"}, err
		},
	})
}

func (b *benchmark) measurePeer(ctx context.Context, p peer) error {
	program, err := b.compileGuest(ctx, "cc", "memory", "-DWITHOUT_MPI")
	if err != nil {
		return err
	}
	return b.forEachMemoryCase(func(c memoryCase) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := b.clearImages(); err != nil {
			return err
		}
		arguments := append(append(p.launcher, program), c.listArguments()...)
		command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		command.Dir, command.SysProcAttr = b.getJobDirectory(), &syscall.SysProcAttr{Setsid: true}
		guest, err := testcluster.StartProcess(command)
		if err != nil {
			return err
		}
		return b.measurePeerCase(ctx, p, c, guest)
	})
}

func (b *benchmark) measurePeerCase(ctx context.Context, p peer, c memoryCase, guest *testcluster.Process) error {
	if err := guest.WaitForStdout(ctx, "ready"); err != nil {
		return err
	}
	var storedRatios []float64
	checkpoints, err := c.runTrials(ctx, b.repeatCount, nil, func() error {
		arguments, err := p.listCheckpointCommand(guest.GetPID())
		if err = errors.Join(err, b.clearImages()); err != nil {
			return err
		}
		if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w\n%s", arguments, err, output)
		}
		storedBytes, err := measureDirectorySize(b.getImageDirectory())
		storedRatios = append(storedRatios, float64(storedBytes)/c.getDirtyBytes())
		return err
	})
	if err = errors.Join(err, guest.Signal(syscall.SIGUSR1)); err != nil {
		return err
	}
	result, err := guest.WaitForSuccess()
	if err != nil {
		return err
	}
	steps, err := parseTimeline(result.Stdout)
	if err != nil {
		return err
	}
	lost := steps.measureLosses(checkpoints)
	printFigure(c.String(), "checkpoint pause", "ms", lost.pauses, "")
	printFigure(c.String(), "checkpoint time lost", "ms", lost.totals, "")
	printFigure(c.String(), "stored / changed bytes", "", storedRatios, "")
	return nil
}

// clearImages keeps the removal of an old image out of the peer's pause.
func (b *benchmark) clearImages() error {
	return errors.Join(os.RemoveAll(b.getImageDirectory()), os.Mkdir(b.getImageDirectory(), 0o700))
}

func measureDirectorySize(directory string) (byteCount int64, err error) {
	err = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			byteCount += info.Size()
		}
		return err
	})
	return byteCount, err
}
