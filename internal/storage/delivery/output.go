package delivery

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/user"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

const (
	stallTimeout = 30 * time.Second
	// maxStalledWriterCount bounds a user's output writers that a file system keeps from exiting.
	maxStalledWriterCount = 32
)

// ErrStalled reports an output directory whose file system does not answer. A later attempt may succeed.
var ErrStalled = errors.New("the file system of the output directory does not answer")

// stalledWriterCounts maps a user ID to an *atomic.Int32.
var stalledWriterCounts sync.Map

// ExportFunc writes the stream of jobfs.ExportChanges.
type ExportFunc func(ctx context.Context, w io.Writer, download *gangpb.DownloadOutputRequest) error

// WriteOutput applies the stream that export writes to the job's output directory, with the rights of the job's
// owner. It writes nothing unless the directory is the one that the submitter marked. It calls export once it
// holds the lease, so if export then finds the request current, any later transfer fences this one.
func WriteOutput(ctx context.Context, request *gangpb.DeliverOutputRequest, export ExportFunc) (*gangpb.DeliverOutputResponse, error) {
	owner := request.GetJob().GetOwner()
	counter, _ := stalledWriterCounts.LoadOrStore(owner.GetUid(), &atomic.Int32{})
	stalledCount := counter.(*atomic.Int32)
	if stalledCount.Load() >= maxStalledWriterCount {
		return nil, ErrStalled
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	writer, err := startOutputWriter(ctx, owner)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", outputWriterName, err)
	}
	defer writer.progress.Close()
	inputErr, exited, response := make(chan error, 1), make(chan struct{}), &gangpb.DeliverOutputResponse{}
	var sender sync.WaitGroup
	var resultErr error
	sender.Go(func() { inputErr <- writer.sendInput(ctx, request, export) })
	go func() {
		defer close(exited)
		resultErr = writer.readResult(<-inputErr, response)
	}()
	if writer.waitForExit() {
		<-exited
		return response, resultErr
	}
	// The process may be in an uninterruptible call. Its lease is left to the next transfer.
	cancel()
	_, _, _ = writer.child.Process.Kill(), writer.stdin.Close(), writer.stdout.Close()
	sender.Wait()
	stalledCount.Add(1)
	go func() {
		<-exited
		stalledCount.Add(-1)
	}()
	return nil, ErrStalled
}

// outputWriter is the parent's side of runOutputWriter.
type outputWriter struct {
	child    *exec.Cmd
	stdin    io.WriteCloser
	stdout   io.ReadCloser
	messages *bufio.Reader
	stderr   bytes.Buffer
	progress *os.File
}

func startOutputWriter(ctx context.Context, owner *gangpb.Owner) (*outputWriter, error) {
	progress, childProgress, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer childProgress.Close()
	w := &outputWriter{child: newChild(ctx, []string{outputWriterName}, buildCredential(owner)), progress: progress}
	w.child.Stderr, w.child.ExtraFiles = &w.stderr, []*os.File{childProgress}
	if w.stdin, err = w.child.StdinPipe(); err == nil {
		w.stdout, err = w.child.StdoutPipe()
	}
	if err == nil {
		// At a truncated input the child removes its unfinished file, which SIGKILL would leave.
		w.messages, w.child.Cancel = bufio.NewReader(w.stdout), w.stdin.Close
		err = w.child.Start()
	}
	if err != nil {
		return nil, errors.Join(err, progress.Close())
	}
	return w, nil
}

// sendInput returns syscall.EPIPE if the child has failed.
func (w *outputWriter) sendInput(ctx context.Context, request *gangpb.DeliverOutputRequest, export ExportFunc) error {
	defer w.stdin.Close()
	if _, err := protodelim.MarshalTo(w.stdin, request); err != nil {
		return err
	}
	download := &gangpb.DownloadOutputRequest{}
	if unlimitedMessages.UnmarshalFrom(w.messages, download) != nil {
		return syscall.EPIPE
	}
	return export(ctx, w.stdin, download)
}

func (w *outputWriter) readResult(inputErr error, response *gangpb.DeliverOutputResponse) error {
	readErr := unlimitedMessages.UnmarshalFrom(w.messages, response)
	switch err := selectChildError(w.child, w.child.Wait(), inputErr, &w.stderr); {
	case w.child.ProcessState.ExitCode() == exitCodeRevoked:
		return transfer.ErrLeaseRevoked
	case err != nil:
		return err
	}
	return readErr
}

// waitForExit returns false once the child has made no progress for stallTimeout.
func (w *outputWriter) waitForExit() bool {
	for buffer := make([]byte, 1024); ; {
		_ = w.progress.SetReadDeadline(time.Now().Add(stallTimeout)) // A pipe supports deadlines.
		if _, err := w.progress.Read(buffer); err != nil {
			return !errors.Is(err, os.ErrDeadlineExceeded)
		}
	}
}

// buildCredential gives the owner the groups that this host's user database lists. It returns nil if
// this process is the owner's, as in a user namespace, where it could not set groups.
func buildCredential(owner *gangpb.Owner) *syscall.Credential {
	if int(owner.GetUid()) == os.Geteuid() && int(owner.GetGid()) == os.Getegid() {
		return nil
	}
	credential := &syscall.Credential{Uid: owner.GetUid(), Gid: owner.GetGid()}
	if account, err := user.LookupId(fmt.Sprint(owner.GetUid())); err == nil {
		groups, _ := account.GroupIds() // Without them, the owner only has fewer rights.
		for _, group := range groups {
			if id, err := strconv.ParseUint(group, 10, 32); err == nil {
				credential.Groups = append(credential.Groups, uint32(id))
			}
		}
	}
	return credential
}
