package delivery

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

const (
	// progressDescriptor gets a byte from the output writer in each progressInterval in which it has advanced.
	progressDescriptor = 3
	progressInterval   = 100 * time.Millisecond
	// exitCodeRevoked is the output writer's exit code for transfer.ErrLeaseRevoked.
	exitCodeRevoked = 75
)

var unlimitedMessages = protodelim.UnmarshalOptions{MaxSize: -1}

// runOutputWriter is the child process of WriteOutput. It reads a DeliverOutputRequest, writes a DownloadOutputRequest
// once it holds the lease, applies the stream that follows, and writes a DeliverOutputResponse.
func runOutputWriter([]string) error {
	// If the agent has exited, a write must fail, so that the lease is released.
	signal.Ignore(unix.SIGPIPE)
	stdin, request := bufio.NewReader(os.Stdin), &gangpb.DeliverOutputRequest{}
	if err := unlimitedMessages.UnmarshalFrom(stdin, request); err != nil {
		return err
	}
	summary, err := applyOutput(request, stdin, startProgressReports())
	if errors.Is(err, transfer.ErrLeaseRevoked) {
		os.Exit(exitCodeRevoked)
	} else if err != nil {
		return err
	}
	response := &gangpb.DeliverOutputResponse{
		FileCount: uint64(summary.WrittenFileCount), SizeBytes: summary.WrittenBytes, IsPartial: summary.IsPartial, UnwrittenPaths: summary.UnwrittenPaths, HasKeptRecord: summary.HasKeptRecord,
		LogCount: uint64(summary.WrittenLogCount),
	}
	for _, warning := range summary.Warnings {
		response.Warnings = append(response.Warnings, strings.ToValidUTF8(warning, "?"))
	}
	_, err = protodelim.MarshalTo(os.Stdout, response)
	return err
}

func startProgressReports() (onProgress func()) {
	var hasAdvanced atomic.Bool
	go func() {
		for range time.Tick(progressInterval) {
			if hasAdvanced.Swap(false) {
				_, _ = unix.Write(progressDescriptor, []byte{0}) // The agent may have exited.
			}
		}
	}()
	return func() { hasAdvanced.Store(true) }
}

func applyOutput(request *gangpb.DeliverOutputRequest, stdin *bufio.Reader, onProgress func()) (summary transfer.Summary, err error) {
	ctx, job := context.Background(), request.GetJob()
	directory, identities := job.GetSpec().GetOutputDirectory(), job.GetSpec().GetOutputIdentities()
	if request.GetDiscardsOriginals() {
		return summary, discardOriginals(ctx, job, onProgress)
	}
	checkDirectory := func() error {
		if err := checkIdentity(directory, identities[:min(len(identities), 1)]); err != nil {
			return err
		}
		return checkRootOwnership(directory)
	}
	if err := checkDirectory(); err != nil {
		return summary, err
	}
	// This waits for a client that is writing an ancestor's output, and fences one that is paused.
	for _, ancestor := range request.GetUnwrittenAncestors() {
		if ancestorDirectory := ancestor.GetSpec().GetOutputDirectory(); checkRootOwnership(ancestorDirectory) == nil {
			if lease, err := AcquireLease(ctx, ancestor, ancestorDirectory, onProgress); err == nil {
				lease.Release()
			}
		}
	}
	lease, err := AcquireLease(ctx, job, directory, onProgress)
	if err != nil {
		return summary, err
	}
	defer lease.Release()
	download, err := buildDownloadRequest(lease)
	// The user may have replaced the directory during the wait for a lease.
	if err := errors.Join(err, checkDirectory()); err != nil {
		return summary, err
	}
	if _, err := protodelim.MarshalTo(os.Stdout, download); err != nil {
		return summary, err
	}
	options := BuildApplyOptions(job, directory)
	options.MayLackGroups, options.MayBeRepeated = true, true
	if ancestors := request.GetUnwrittenAncestors(); len(ancestors) > 0 {
		options.UnwrittenAncestor = ancestors[len(ancestors)-1].GetId()
	}
	options.CheckDirectory = func(other string) error {
		liveRoot := transfer.Root{Path: other, HasLiveBase: true}
		isShared := slices.Contains(options.Roots, liveRoot) && !needsToken(job.GetSpec(), liveRoot)
		if !isShared && !isSameFileSystem(other, directory) {
			if err := checkIdentity(other, identities); err != nil {
				return err
			}
		}
		return checkRootOwnership(other)
	}
	return lease.ApplyChanges(ctx, stdin, options)
}

// buildDownloadRequest describes what earlier transfers have left in the lease's directory.
func buildDownloadRequest(lease *transfer.Lease) (*gangpb.DownloadOutputRequest, error) {
	restoredInputs, inputsErr := lease.ListDisplacedInputs()
	logSizes, logsErr := lease.ListPublishedLogs()
	download := &gangpb.DownloadOutputRequest{RestoredInputs: restoredInputs}
	for jobPath, size := range logSizes {
		download.PublishedLogs = append(download.PublishedLogs, &gangpb.PublishedLog{Path: []byte(jobPath), SizeBytes: size})
	}
	return download, cmp.Or(inputsErr, logsErr)
}

// discardOriginals needs no token, because only the job's own record names what it deletes.
func discardOriginals(ctx context.Context, job *gangpb.Job, onProgress func()) error {
	if _, err := protodelim.MarshalTo(os.Stdout, &gangpb.DownloadOutputRequest{}); err != nil {
		return err
	}
	directory := cmp.Or(job.GetSpec().GetOutputDirectory(), job.GetSpec().GetWorkingDirectory())
	if err := checkRootOwnership(directory); err != nil {
		return err
	}
	lease, err := AcquireLease(ctx, job, directory, onProgress)
	if err != nil {
		return err
	}
	defer lease.Release()
	return lease.DiscardOriginals()
}

// checkRootOwnership keeps a job with user ID 0 out of other users' directories. Someone who submits
// with an administrator's credentials would otherwise get files that only root can change.
func checkRootOwnership(directory string) error {
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return fmt.Errorf("directory %s: %w", directory, err)
	}
	if os.Geteuid() == 0 && status.Uid != 0 {
		return fmt.Errorf("the job has user ID 0, but %s belongs to user ID %d", directory, status.Uid)
	}
	return nil
}
