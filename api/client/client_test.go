package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
)

var errHostDown = status.Error(codes.Unavailable, "host is down")

type (
	logStream    = grpc.ServerStreamingServer[gangpb.LogBatch]
	uploadStream = grpc.ClientStreamingServer[gangpb.UploadInputRequest, emptypb.Empty]
)

// newLogAgent sends text as the output of rank 0, and then returns the result of afterwards.
func newLogAgent(text string, afterwards func(logStream) error) *fakeAgent {
	return &fakeAgent{readLogs: func(stream logStream) error {
		if err := stream.Send(&gangpb.LogBatch{Records: []*gangpb.LogRecord{{Data: []byte(text)}}}); err != nil {
			return err
		}
		return afterwards(stream)
	}}
}

func TestFollowLogsPrintsEachLineOnce(t *testing.T) {
	f := startFakeCluster(t)
	// Both coordinators fall silent without ending their streams, as paused hosts do.
	f.addHost("first", newLogAgent("a\nb\n", func(stream logStream) error {
		f.startIncarnation("second")
		<-stream.Context().Done()
		return nil
	}))
	f.addHost("second", newLogAgent("a\nb\nc\n", func(stream logStream) error {
		f.finishJob("dying", "holder")
		<-stream.Context().Done()
		return nil
	}))
	f.addHost("dying", newLogAgent("a\nb\nc\nd\n", func(logStream) error { return errHostDown }))
	f.addHost("holder", newLogAgent("a\nb\nc\nd\nlast", func(logStream) error { return nil }))
	f.startIncarnation("first")

	var output bytes.Buffer
	job, err := f.client.FollowLogs(newTestContext(t), "7", LogOptions{Stdout: &output})
	if err != nil || job.GetState() != gangpb.JobState_JOB_STATE_SUCCEEDED || output.String() != "a\nb\nc\nd\nlast" {
		t.Errorf("state %v, output %q, error %v", job.GetState(), output.String(), err)
	}
}

func TestFollowLogsEndsWithAShorterReplay(t *testing.T) {
	f := startFakeCluster(t)
	var output bytes.Buffer
	f.addHost("first", newLogAgent("step\nstep\nstep\n", func(logStream) error { return nil }))
	f.addHost("holder", newLogAgent("step\n42", func(logStream) error { return nil }))
	f.startIncarnation("first")
	_, err := f.client.FollowLogs(newTestContext(t), "7", LogOptions{OnOutput: func(_ int, _ bool, data []byte) error {
		output.Write(data)
		f.finishJob("holder")
		return nil
	}})
	if expected := "step\nstep\nstep\n42"; err != nil || output.String() != expected {
		t.Errorf("output %q and error %v, expected %q", output.String(), err, expected)
	}
}

func TestFollowLogsReturnsAWriteError(t *testing.T) {
	f := startFakeCluster(t)
	f.addHost("first", newLogAgent("a\n", func(logStream) error { return nil }))
	f.startIncarnation("first")
	reader, writer := io.Pipe()
	reader.Close()
	if _, err := f.client.FollowLogs(newTestContext(t), "7", LogOptions{Stdout: writer}); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("error %v, expected io.ErrClosedPipe", err)
	}
}

// newStdinAgent starts with the input in received, and calls onEnd once it has all.
func newStdinAgent(received *bytes.Buffer, onEnd func()) *fakeAgent {
	return &fakeAgent{writeStdin: func(request *gangpb.WriteStdinRequest) (*gangpb.WriteStdinResponse, error) {
		if request.Offset == uint64(received.Len()) {
			received.Write(request.Data)
		}
		response := &gangpb.WriteStdinResponse{Size: uint64(received.Len()), EndOfFile: request.EndOfFile}
		if request.EndOfFile {
			onEnd()
		}
		return response, nil
	}}
}

func TestForwardStdinResendsAfterARestart(t *testing.T) {
	f := startFakeCluster(t)
	input := strings.Repeat("0123456789\n", stdinChunkBytes/4)
	beforeRestart, afterRestart := &bytes.Buffer{}, bytes.NewBufferString(input[:1000])
	f.addHost("first", newStdinAgent(beforeRestart, func() { f.startIncarnation("second") }))
	f.addHost("second", newStdinAgent(afterRestart, func() { f.finishJob() }))
	f.startIncarnation("first")
	if err := f.client.ForwardStdin(newTestContext(t), "7", strings.NewReader(input)); err != nil {
		t.Fatal(err)
	}
	if beforeRestart.String() != input || afterRestart.String() != input {
		t.Errorf("incarnations received %d and %d bytes, expected the %d of the input", beforeRestart.Len(), afterRestart.Len(), len(input))
	}
}

func TestForwardStdinEndsWithTheJobDuringARead(t *testing.T) {
	f := startFakeCluster(t)
	f.addHost("first", &fakeAgent{writeStdin: func(*gangpb.WriteStdinRequest) (*gangpb.WriteStdinResponse, error) {
		f.finishJob()
		return &gangpb.WriteStdinResponse{}, nil
	}})
	f.startIncarnation("first")
	reader, writer := io.Pipe()
	defer writer.Close()
	if err := f.client.ForwardStdin(newTestContext(t), "7", reader); err != nil {
		t.Error(err)
	}
}

func TestSubmitJobTriesTheNextHostAndOmitsKeys(t *testing.T) {
	f := startFakeCluster(t)
	f.writeFile("ocean.nml", "public contents")
	f.writeFile("data/host-0/key.pem", "PRIVATE KEY")
	var archive bytes.Buffer
	f.addHost("first", &fakeAgent{uploadInput: func(uploadStream) error { return errHostDown }})
	f.addHost("second", &fakeAgent{uploadInput: func(stream uploadStream) error {
		for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
			archive.Write(request.Data)
		}
		f.updateJob(func(job *gangpb.Job) { job.State = gangpb.JobState_JOB_STATE_QUEUED })
		return stream.SendAndClose(&emptypb.Empty{})
	}})
	job, err := f.client.SubmitJob(newTestContext(t), &gangpb.JobSpec{WorkingDirectory: f.directory}, SubmitOptions{})
	if err != nil || job.GetState() != gangpb.JobState_JOB_STATE_QUEUED {
		t.Fatalf("job %v, error %v", job, err)
	}
	if !strings.Contains(archive.String(), "public contents") || strings.Contains(archive.String(), "PRIVATE KEY") {
		t.Errorf("archive %q, expected ocean.nml and no key", archive.String())
	}
	_, err = f.client.SubmitJob(newTestContext(t), &gangpb.JobSpec{WorkingDirectory: filepath.Join(f.directory, "data/host-0")}, SubmitOptions{})
	if err == nil || !strings.Contains(err.Error(), "holds the cluster's keys") {
		t.Errorf("input inside the data directory: error %v", err)
	}
}

func TestSubmitJobRemovesARefusedJob(t *testing.T) {
	f := startFakeCluster(t)
	f.writeFile("large", strings.Repeat("x", 8*uploadChunkBytes))
	f.addHost("first", &fakeAgent{uploadInput: func(uploadStream) error { return status.Error(codes.ResourceExhausted, "disk is full") }})
	_, err := f.client.SubmitJob(newTestContext(t), &gangpb.JobSpec{WorkingDirectory: f.directory}, SubmitOptions{})
	if status.Code(err) != codes.ResourceExhausted || !f.isRemoved {
		t.Errorf("error %v, job removed: %t", err, f.isRemoved)
	}
}

func TestSubmitJobRemovesAJobCreatedDuringCancellation(t *testing.T) {
	f := startFakeCluster(t)
	ctx, cancel := context.WithCancel(newTestContext(t))
	f.updateJob(func(*gangpb.Job) { f.onCreate = cancel })
	_, err := f.client.SubmitJob(ctx, &gangpb.JobSpec{WorkingDirectory: f.directory}, SubmitOptions{})
	if !errors.Is(err, context.Canceled) || !f.isRemoved {
		t.Errorf("error %v, job removed: %t", err, f.isRemoved)
	}
}
