package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/nodepaths"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/delivery"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

const (
	uploadChunkBytes = 1 << 20
	cleanupTimeout   = 3 * time.Second
)

// SubmitOptions are the optional settings of SubmitJob.
type SubmitOptions struct {
	// InputDirectory is uploaded as the job directory. The default is spec.WorkingDirectory.
	InputDirectory string
	// Stdin, if set, is uploaded as the whole standard input of rank 0, so that the job does not need
	// this client. The spec must have ForwardStdin.
	Stdin *io.SectionReader
	// OutputOnly lists directories, relative to the input directory, that are uploaded without their contents.
	// So is the output directory, if it is in another root.
	OutputOnly []string
	// IsUnattended creates and marks the output directory, so that a host that sees it writes the output.
	IsUnattended bool
	// OnProgress receives the number of input bytes read so far.
	OnProgress func(byteCount int64)
	// OnWarning receives a message about links whose writable targets are read-only for the job.
	OnWarning func(message string)
	// WaitForTurn, if set, precedes the job's creation, which fixes its number and its position in the queue. endTurn follows that.
	WaitForTurn func() (endTurn func())
	// DryRun validates the job and tests admission without recording it.
	DryRun bool
	// IsInSeries reuses for up to a minute what an earlier submission has found about the hosts' file systems and the home directory.
	IsInSeries bool
}

// SubmitJob creates a job and uploads its input directory, spec.Roots and what their symbolic links lead to, without the client's credentials and the
// cluster's data directory. It returns once the input is on two hosts. After an error it removes
// the job, if a manager can be reached.
func (c *Client) SubmitJob(ctx context.Context, spec *gangpb.JobSpec, options SubmitOptions) (*gangpb.Job, error) {
	if options.InputDirectory == "" {
		options.InputDirectory = spec.GetWorkingDirectory()
	}
	packOptions := transfer.PackOptions{Exclude: c.listPrivatePaths(), WorkingDirectory: spec.GetWorkingDirectory(), Stdin: options.Stdin, OnProgress: options.OnProgress}
	if err := checkInputIsPublic(options.InputDirectory, packOptions.Exclude); err != nil {
		return nil, err
	}
	packOptions.IsOutputDirectory = isSameDirectory(options.InputDirectory, spec.GetOutputDirectory())
	privatePaths := packOptions.Exclude
	packOptions.Exclude = slices.Concat(privatePaths, listSecretPaths(spec, options.InputDirectory))
	var err error
	if packOptions.OutputOnly, err = listOutputOnlyPaths(spec, options); err != nil {
		return nil, err
	}
	if spec, err = c.addRoots(ctx, spec, options, &packOptions); err != nil {
		return nil, err
	}
	spec.SecretPaths = slices.Compact(slices.Sorted(slices.Values(slices.Concat(spec.SecretPaths, privatePaths))))
	if options.DryRun {
		err = transfer.CheckInput(ctx, options.InputDirectory, packOptions)
	} else {
		spec, err = c.addSharedInputs(ctx, spec, options.InputDirectory, &packOptions)
	}
	if err != nil {
		return nil, err
	}
	if err := checkPublishedPaths(spec); err != nil {
		return nil, err
	}
	if (options.IsUnattended || len(spec.GetPublishedPaths()) > 0) && !options.DryRun && spec.GetOutputDirectory() != "" {
		if spec.OutputIdentities, err = delivery.MarkOutputDirectory(spec); err != nil {
			return nil, err
		}
	}
	request := &gangpb.CreateJobRequest{Spec: spec, RequestId: rand.Text(), DryRun: options.DryRun}
	endTurn := func() {}
	if options.WaitForTurn != nil {
		endTurn = options.WaitForTurn()
	}
	response, err := c.createJobWithGracePeriod(ctx, request)
	if endTurn(); err != nil || options.DryRun {
		return response.GetJob(), err
	}
	job := response.GetJob()
	defer c.keepUploadAlive(ctx, job.GetId())()
	err = c.uploadAllInputs(ctx, packOptions, func(packOptions transfer.PackOptions) error {
		return c.uploadDirectory(ctx, request, response, func(w io.Writer) error { return transfer.PackInput(ctx, options.InputDirectory, w, packOptions) })
	})
	if err != nil {
		c.removeIncompleteJob(ctx, job.GetId())
		return nil, err
	}
	if current, err := c.GetJob(ctx, &gangpb.JobRequest{Job: job.GetId()}); err == nil {
		job = current
	}
	return job, nil
}

// checkPublishedPaths refuses a path in which the job can change nothing.
func checkPublishedPaths(spec *gangpb.JobSpec) error {
	for _, name := range spec.GetPublishedPaths() {
		overlaps := func(top string) bool {
			return name == "/" || pathname.IsWithin(name, top) || pathname.IsWithin(top, name)
		}
		if !overlaps(spec.GetWorkingDirectory()) && !slices.ContainsFunc(spec.GetRoots(), func(root *gangpb.Root) bool { return overlaps(root.GetPath()) }) {
			return fmt.Errorf("the published path %s is in none of the job's roots; add it with --write", name)
		}
	}
	return nil
}

// packFunc writes an input stream.
type packFunc func(io.Writer) error

// uploadDirectory uploads the input of the job for which request got response.
func (c *Client) uploadDirectory(ctx context.Context, request *gangpb.CreateJobRequest, response *gangpb.CreateJobResponse, pack packFunc) error {
	return repeatTransfer(ctx, func() (err error) {
		if response == nil {
			// The repeated request names hosts that are alive now, or shows that the upload did complete.
			if response, err = c.CreateJob(ctx, request); err != nil {
				return err
			}
		}
		defer func() { response = nil }()
		return c.uploadToAnyHost(ctx, response, pack)
	})
}

func listOutputOnlyPaths(spec *gangpb.JobSpec, options SubmitOptions) (paths []string, err error) {
	input, err := getRealPath(options.InputDirectory)
	if err != nil {
		return nil, err
	}
	for _, name := range options.OutputOnly {
		if !filepath.IsAbs(name) {
			name = filepath.Join(input, name)
		}
		if _, err := os.Stat(name + "/."); err != nil {
			return nil, fmt.Errorf("output-only directory: %w", err)
		}
		paths = append(paths, name)
	}
	if output, err := getRealPath(spec.GetOutputDirectory()); err == nil && spec.GetOutputDirectory() != "" && !pathname.IsWithin(output, input) && !pathname.IsWithin(input, output) {
		paths = append(paths, output)
	}
	return paths, nil
}

func isSameDirectory(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}

// createJobWithGracePeriod outlasts ctx by cleanupTimeout. The job may exist although the call was
// canceled, and only the response has the ID with which to remove it.
func (c *Client) createJobWithGracePeriod(ctx context.Context, request *gangpb.CreateJobRequest) (*gangpb.CreateJobResponse, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	callCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cleanupTimeout, cancel) })()
	return c.CreateJob(callCtx, request)
}

// listPrivatePaths returns the paths on this machine that hold keys or checkpoints.
func (c *Client) listPrivatePaths() []string {
	candidates := []string{c.path, c.config.DataDirectory}
	if stateDirectory, err := config.GetStateDirectory(); err == nil {
		candidates = append(candidates, stateDirectory)
	}
	var paths []string
	for _, candidate := range candidates {
		if path, err := getRealPath(candidate); err == nil && candidate != "" {
			paths = append(paths, path)
		}
	}
	return paths
}

// listSecretPaths returns what a job cannot read on a host, and so must not get with its input either.
func listSecretPaths(spec *gangpb.JobSpec, inputDirectory string) (paths []string) {
	realInput, _ := getRealPath(inputDirectory) // The upload reports the error.
	for _, secret := range slices.Concat(nodepaths.List(), nodepaths.ListHomeSecrets(spec.FindHomeDirectory())) {
		path, err := getRealPath(secret)
		isRequested := func(requested string) bool { return pathname.IsWithin(requested, path) }
		if err == nil && !isRequested(realInput) && !slices.ContainsFunc(spec.GetMounts(), isRequested) {
			paths = append(paths, path)
		}
	}
	return paths
}

func getRealPath(path string) (string, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

func checkInputIsPublic(directory string, privatePaths []string) error {
	realDirectory, err := getRealPath(directory)
	if err != nil {
		return fmt.Errorf("read input directory: %w", err)
	}
	for _, path := range privatePaths {
		if strings.HasPrefix(realDirectory+"/", path+"/") {
			return fmt.Errorf("input directory %s is inside %s, which holds the cluster's keys and is hidden from jobs", directory, path)
		}
	}
	return nil
}

func (c *Client) uploadToAnyHost(ctx context.Context, created *gangpb.CreateJobResponse, pack packFunc) error {
	job := created.GetJob()
	if job.GetState() != gangpb.JobState_JOB_STATE_UPLOADING {
		return job.CheckInputSaved()
	}
	err := status.Error(codes.Unavailable, "no host is ready to receive the input")
	var refusal error // of a host whose disk has no room for the input
	for _, host := range created.GetUploadHosts() {
		if err = c.uploadInput(ctx, job.GetId(), job.GetAddresses()[host], pack); status.Code(err) == codes.ResourceExhausted {
			refusal = err
		} else if !isTransient(err) {
			return err
		}
	}
	return cmp.Or(refusal, err)
}

func (c *Client) uploadInput(ctx context.Context, jobID string, address *gangpb.HostAddress, pack packFunc) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	agent, err := c.connectToAgent(address)
	if err != nil {
		return err
	}
	stream, err := agent.UploadInput(ctx)
	if err != nil {
		return err
	}
	sender := &uploadWriter{stream: stream, jobID: jobID}
	buffered := bufio.NewWriterSize(sender, uploadChunkBytes)
	if err = pack(buffered); err == nil {
		err = buffered.Flush()
	}
	if err != nil && !sender.wasEndedByHost {
		return err
	}
	_, err = stream.CloseAndRecv()
	return err
}

type uploadWriter struct {
	stream grpc.ClientStreamingClient[gangpb.UploadInputRequest, emptypb.Empty]
	// jobID is cleared after the first message.
	jobID          string
	wasEndedByHost bool
}

func (w *uploadWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, uploadChunkBytes) {
		if err := w.stream.Send(&gangpb.UploadInputRequest{JobId: w.jobID, Data: chunk}); err != nil {
			w.wasEndedByHost = errors.Is(err, io.EOF)
			return 0, err
		}
		w.jobID = ""
	}
	return len(data), nil
}

// removeIncompleteJob ignores errors: the caller already has one to report.
func (c *Client) removeIncompleteJob(ctx context.Context, jobID string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	request := &gangpb.JobRequest{Job: jobID}
	_, _ = c.CancelJob(ctx, request)
	_, _ = c.RemoveJob(ctx, request)
}
