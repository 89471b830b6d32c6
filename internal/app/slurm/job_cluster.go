package slurm

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
)

const (
	// A call that a fault has interrupted is repeated after jobCallRetryDelay, up to maxJobCallAttemptCount times.
	jobCallRetryDelay      = 500 * time.Millisecond
	maxJobCallAttemptCount = 600
	jobPollInterval        = time.Second
	// guestDirectory holds what a VM adds to the host's files.
	guestDirectory = "/.gang/"
)

// jobCluster is the Cluster of a command inside a job. It makes a change only once a checkpoint has this process and its request ID.
// A replay therefore repeats the same requests, which take effect once.
type jobCluster struct {
	gangpb.ClusterClient
	dial      func(context.Context) (net.Conn, error)
	requestID string

	commitOnce sync.Once
	commitErr  error

	mu        sync.Mutex
	ownerName string
	// submissions has each job that this process has submitted, by ID.
	submissions map[string]jobSubmission
}

type jobSubmission struct {
	requestID string
	number    uint64
}

// NewJobCluster returns the Cluster for a command inside a job.
func NewJobCluster() Cluster {
	return newJobCluster(func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp4", gangpb.JobCallAddress.String())
	})
}

func newJobCluster(dial func(context.Context) (net.Conn, error)) *jobCluster {
	return &jobCluster{ClusterClient: gangpb.NewClusterClient(refusingConn{}), dial: dial, requestID: rand.Text(), submissions: map[string]jobSubmission{}}
}

// refusingConn answers the calls that a job cannot make.
type refusingConn struct{ grpc.ClientConnInterface }

func (refusingConn) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return errors.New("this is not supported inside a job, which can only submit, list, signal and cancel jobs")
}

func (c *jobCluster) call(ctx context.Context, call *gangpb.JobCall) (result *gangpb.JobCallResult, err error) {
	for range maxJobCallAttemptCount {
		if result, err = c.callOnce(ctx, call); errors.Is(err, syscall.ENETUNREACH) {
			return nil, errors.New("only a job that sbatch has submitted can reach the queue")
		}
		if _, isAnswer := status.FromError(err); isAnswer && status.Code(err) != codes.Unavailable {
			break
		}
		if err := retry.Sleep(ctx, jobCallRetryDelay); err != nil {
			return nil, err
		}
	}
	return result, err
}

// callOnce returns an error with a status if the call was answered.
func (c *jobCluster) callOnce(ctx context.Context, call *gangpb.JobCall) (*gangpb.JobCallResult, error) {
	conn, err := c.dial(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := protodelim.MarshalTo(conn, call); err != nil {
		return nil, err
	}
	result := &gangpb.JobCallResult{}
	if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(bufio.NewReader(conn), result); err != nil {
		return nil, err
	}
	return result, status.Error(codes.Code(result.GetErrorCode()), result.GetErrorMessage())
}

// callAfterCommit makes a call that changes something.
func (c *jobCluster) callAfterCommit(ctx context.Context, call *gangpb.JobCall) (*gangpb.JobCallResult, error) {
	c.commitOnce.Do(func() {
		_, c.commitErr = c.call(ctx, &gangpb.JobCall{Kind: &gangpb.JobCall_AwaitCommit{AwaitCommit: true}})
	})
	if c.commitErr != nil {
		return nil, c.commitErr
	}
	return c.call(ctx, call)
}

// GetUserName follows ListJobSummaries.
func (c *jobCluster) GetUserName() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ownerName
}

func (c *jobCluster) ListJobSummaries(ctx context.Context, request *gangpb.ListJobSummariesRequest, _ ...grpc.CallOption) (*gangpb.ListJobSummariesResponse, error) {
	result, err := c.call(ctx, &gangpb.JobCall{Kind: &gangpb.JobCall_List{List: request}})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ownerName = result.GetOwnerName()
	return &gangpb.ListJobSummariesResponse{Jobs: result.GetSummaries()}, err
}

func (c *jobCluster) CancelJob(ctx context.Context, request *gangpb.JobRequest, _ ...grpc.CallOption) (*gangpb.Job, error) {
	_, err := c.callAfterCommit(ctx, &gangpb.JobCall{RequestId: c.requestID, Kind: &gangpb.JobCall_Cancel{Cancel: request.GetJob()}})
	return &gangpb.Job{}, err
}

func (c *jobCluster) KillJob(ctx context.Context, request *gangpb.JobRequest, _ ...grpc.CallOption) (*gangpb.Job, error) {
	_, err := c.callAfterCommit(ctx, &gangpb.JobCall{RequestId: c.requestID, Kind: &gangpb.JobCall_Kill{Kill: request.GetJob()}})
	return &gangpb.Job{}, err
}

// SignalJob replaces the request's ID, which may have been chosen after the commit.
func (c *jobCluster) SignalJob(ctx context.Context, request *gangpb.SignalJobRequest, _ ...grpc.CallOption) (*emptypb.Empty, error) {
	signal := &gangpb.JobCallSignal{Job: request.GetJob(), Number: request.GetSignal(), Target: request.GetTarget()}
	_, err := c.callAfterCommit(ctx, &gangpb.JobCall{RequestId: c.requestID, Kind: &gangpb.JobCall_Signal{Signal: signal}})
	return &emptypb.Empty{}, err
}

func (c *jobCluster) RequeueJob(ctx context.Context, jobID string) error {
	child := &gangpb.ChildJob{RequestId: c.requestID + "/" + jobID, Spec: &gangpb.JobSpec{Slurm: &gangpb.SlurmJob{PreviousRunId: jobID}}}
	_, err := c.callAfterCommit(ctx, &gangpb.JobCall{Kind: &gangpb.JobCall_Submit{Submit: child}})
	return err
}

// SubmitJob is called once for each task of an array, or else once.
func (c *jobCluster) SubmitJob(ctx context.Context, spec *gangpb.JobSpec, options client.SubmitOptions) (*gangpb.Job, error) {
	script, err := io.ReadAll(options.Stdin)
	if err != nil {
		return nil, err
	}
	spec.Environment = removeGuestPaths(spec.GetEnvironment())
	child := &gangpb.ChildJob{RequestId: fmt.Sprint(c.requestID, "/", spec.GetSlurm().GetArray().GetIndex()), Spec: spec, Stdin: script, DryRun: options.DryRun}
	call := c.callAfterCommit
	if options.DryRun {
		call = c.call // The commit must follow the files that sbatch creates after a dry run.
	}
	result, err := call(ctx, &gangpb.JobCall{Kind: &gangpb.JobCall_Submit{Submit: child}})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.submissions[result.GetJob().GetId()] = jobSubmission{child.GetRequestId(), result.GetJob().GetNumber()}
	return result.GetJob(), err
}

// removeGuestPaths takes out what the VM has added to the search paths, so that they do not grow in a job that resubmits itself.
func removeGuestPaths(environment []string) (cleaned []string) {
	for _, entry := range environment {
		if name, value, _ := strings.Cut(entry, "="); name == "PATH" || name == "LD_PRELOAD" || name == "LD_LIBRARY_PATH" {
			paths := slices.DeleteFunc(strings.Split(value, ":"), func(path string) bool { return strings.HasPrefix(path, guestDirectory) })
			if entry = name + "=" + strings.Join(paths, ":"); len(paths) == 0 {
				continue
			}
		}
		cleaned = append(cleaned, entry)
	}
	return cleaned
}

// FollowJob returns once the files of a job that this process has submitted are written, with only what waitForJobs needs.
func (c *jobCluster) FollowJob(ctx context.Context, id string, _ func(*gangpb.Job)) (*gangpb.Job, error) {
	c.mu.Lock()
	submission := c.submissions[id]
	c.mu.Unlock()
	request := &gangpb.ListJobSummariesRequest{Numbers: []uint64{submission.number}}
	for {
		result, err := c.call(ctx, &gangpb.JobCall{RequestId: submission.requestID, Kind: &gangpb.JobCall_List{List: request}})
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(result.GetSummaries(), func(job *gangpb.JobSummary) bool { return job.GetNumber() == submission.number })
		if index < 0 {
			return nil, errInvalidJobID
		}
		if job := result.GetSummaries()[index]; hasEnded(job) {
			return &gangpb.Job{
				Id: id, Number: job.GetNumber(), State: job.GetState(), Cause: &gangpb.Cause{Kind: job.GetCause()}, ExitCode: job.GetExitCode(), HasUnfetchedOutput: job.GetHasUnwrittenOutput(),
			}, nil
		}
		if err := retry.Sleep(ctx, jobPollInterval); err != nil {
			return nil, err
		}
	}
}

func (c *jobCluster) WaitForDelivery(_ context.Context, job *gangpb.Job) (*gangpb.Job, error) {
	return job, nil
}
