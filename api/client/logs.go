package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/joblog"
)

// drainTimeout limits the wait for the live log of a job that ended without saving it.
const drainTimeout = 2 * time.Second

// LogOptions say where the ranks' output goes.
type LogOptions struct {
	Stdout, Stderr io.Writer
	// OnOutput, if set, receives the output instead of Stdout and Stderr.
	OnOutput func(rank int, isStderr bool, data []byte) error
	// Label prefixes each line with its rank.
	Label bool
	// OnDivergence, if set, is called when output that a rank replays after a restart differs from
	// what was printed. The replay is then printed from the first line that differs.
	OnDivergence func(rank int)
	// OnRevision, if set, receives replayed lines that differ from the printed ones only in their
	// numbers, such as timings. They are printed again only at the very end of the output.
	OnRevision func(rank int, lines []byte)
}

// ReadLogs prints what the job has written so far.
func (c *Client) ReadLogs(ctx context.Context, idOrName string, options LogOptions) error {
	return c.readLogs(ctx, idOrName, joblog.NewPrinter(joblog.PrinterConfig(options)))
}

// FollowLogs prints the job's output from its beginning, each line once, through migrations and
// restarts, and returns the job once it has ended and all output is printed.
func (c *Client) FollowLogs(ctx context.Context, idOrName string, options LogOptions) (*gangpb.Job, error) {
	return c.FollowSavedLogs(ctx, idOrName, options, nil)
}

// FollowSavedLogs is FollowLogs, but prints a line of heldStreams only once no restart can change it: when a checkpoint
// includes it, or the job has ended. Such lines bring checkpoints forward, for at most 1% of the job's time.
func (c *Client) FollowSavedLogs(ctx context.Context, idOrName string, options LogOptions, heldStreams []gangpb.LogStream) (*gangpb.Job, error) {
	follower := &logFollower{client: c, printer: joblog.NewPrinter(joblog.PrinterConfig(options)), heldStreams: heldStreams}
	defer follower.discardBuffer()
	job, err := c.followIncarnations(ctx, idOrName, follower.followIncarnation, func(job *gangpb.Job, done <-chan struct{}) {
		if !hasFinalState(job) {
			select {
			case <-done:
			case <-time.After(drainTimeout):
			}
		}
	})
	if err != nil {
		return nil, err
	}
	if follower.buffer != nil && follower.incarnation == job.GetIncarnation() && !hasFinalState(job) {
		if err := follower.buffer.ReleaseAll(); err != nil {
			return job, err
		}
	}
	// The saved log of a job without a final state lacks the last lines, which is no divergence.
	if err := c.readLogs(ctx, job.GetId(), follower.printer); err != nil || !hasFinalState(job) {
		return job, err
	}
	return job, follower.printer.Finish()
}

// hasFinalState reports whether the job's checkpoint was taken after its ranks ended.
func hasFinalState(job *gangpb.Job) bool {
	return job.GetCheckpoint().IsOutput()
}

// logFollower prints the live logs of a job's incarnations, one after the other.
type logFollower struct {
	client      *Client
	printer     *joblog.Printer
	heldStreams []gangpb.LogStream
	// buffer belongs to the newest reading that has received anything, which was of incarnation.
	buffer      *joblog.CommitBuffer
	incarnation uint64
}

func (f *logFollower) discardBuffer() {
	if f.buffer != nil {
		f.buffer.Close()
	}
}

// followIncarnation reads until the job ends. A stream that ends earlier is reopened, because the
// host may not have started the incarnation yet.
func (f *logFollower) followIncarnation(ctx context.Context, job *gangpb.Job) error {
	request := &gangpb.ReadLogsRequest{JobId: job.GetId(), Follow: true}
	if job.GetSpec().RestartsAfterFault() {
		request.HeldStreams = f.heldStreams
	}
	for retry := (backoff{}); ; {
		buffer := joblog.NewCommitBuffer(request.HeldStreams, f.printer.Print)
		err := f.client.receiveLog(ctx, getLiveAddress(job), request, func(batch *gangpb.LogBatch) error {
			if f.buffer != buffer {
				f.discardBuffer()
				f.printer.Rewind()
				f.buffer, f.incarnation = buffer, job.GetIncarnation()
			}
			return buffer.Add(batch)
		})
		if _, isRemote := status.FromError(err); !isRemote || status.Code(err) == codes.PermissionDenied {
			return err
		}
		if current, err := f.client.GetJob(ctx, &gangpb.JobRequest{Job: job.GetId()}); err == nil && current.GetState().IsFinal() {
			return nil
		}
		if err := retry.wait(ctx); err != nil {
			return err
		}
	}
}

// readLogs prints the live log if there is one, and otherwise the newest saved log.
func (c *Client) readLogs(ctx context.Context, idOrName string, printer *joblog.Printer) error {
	err := repeatTransfer(ctx, func() error {
		job, err := c.GetJob(ctx, &gangpb.JobRequest{Job: idOrName})
		if err != nil {
			return err
		}
		idOrName = job.GetId()
		read := func(address *gangpb.HostAddress) error {
			printer.Rewind()
			return c.receiveLog(ctx, address, &gangpb.ReadLogsRequest{JobId: job.GetId()}, joblog.NewCommitBuffer(nil, printer.Print).Add)
		}
		if address := getLiveAddress(job); address != nil && (!job.GetState().IsFinal() || job.GetCheckpoint().GetLogs() == nil) {
			if err = read(address); !isHostError(err) {
				return err
			}
		}
		if err != nil && job.GetState() == gangpb.JobState_JOB_STATE_RUNNING {
			// The saved log is incomplete while the job runs.
			return status.Errorf(codes.Unavailable, "read the log of job %s from host %s: %s", job.GetId(), job.GetCoordinator(), status.Convert(err).Message())
		}
		if saved := job.GetCheckpoint().GetLogs(); saved != nil {
			return c.readFromAnyHolder(job, saved, read)
		}
		switch {
		case !job.GetSpec().IsBatch() || !job.GetState().IsFinal() || len(job.GetRanks()) == 0:
			return nil
		case err != nil:
			// An unsaved batch log has one copy, so there is no other host to wait for.
			return fmt.Errorf("read the log of batch job %s: %s", job.GetId(), status.Convert(err).Message())
		default:
			return fmt.Errorf("the log of batch job %s is lost: its only copy was on host %s, which has been removed", job.GetId(), job.GetRanks()[0].GetHost())
		}
	})
	return cmp.Or(err, printer.Flush())
}

func (c *Client) receiveLog(ctx context.Context, address *gangpb.HostAddress, request *gangpb.ReadLogsRequest, handle joblog.SendFunc) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	agent, err := c.connectToAgent(address)
	if err != nil {
		return err
	}
	stream, err := agent.ReadLogs(ctx, request)
	if err != nil {
		return err
	}
	return receiveAll(stream, handle)
}
