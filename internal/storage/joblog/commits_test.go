package joblog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// TestHeldStreamGetsOnlyCommittedLines prints other numbers in each incarnation, between cuts that are committed or aborted.
// The held stream must always equal the committed history, and the other stream must not wait.
func TestHeldStreamGetsOnlyCommittedLines(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(random *rapid.T) {
		actions := rapid.SliceOfN(rapid.SampledFrom([]string{"stdout", "stdout", "stderr", "save", "commit", "restart"}), 1, 40).Draw(random, "actions")
		var err error
		synctest.Test(t, func(*testing.T) { err = runHeldActions(directory, actions) })
		if err != nil {
			random.Fatal(err)
		}
	})
}

// savedHistory is the state of a job that prints to both streams.
type savedHistory struct {
	image   *sparsetest.Image
	streams [2]string
}

func runHeldActions(directory string, actions []string) (err error) {
	ctx, heldStreams := context.Background(), []gangpb.LogStream{gangpb.LogStream_LOG_STREAM_STDOUT}
	var stdout, stderr bytes.Buffer
	printer := NewPrinter(PrinterConfig{Stdout: &stdout, Stderr: &stderr})
	var log *Log
	var buffer *CommitBuffer
	var current, committed savedHistory
	var accepted *savedHistory
	followResult := make(chan error, 1)
	startIncarnation := func() {
		if current, accepted = committed, nil; current.image == nil {
			log, err = Open(ctx, nil, directory, nil)
		} else {
			log, err = Open(ctx, nil, directory, current.image)
		}
		printer.Rewind()
		buffer = NewCommitBuffer(heldStreams, printer.Print)
		go func() { followResult <- log.FollowCommits(ctx, heldStreams, buffer.Add) }()
	}
	endIncarnation := func() {
		err = errors.Join(err, log.Close())
		if followErr := <-followResult; !errors.Is(followErr, ErrClosed) {
			err = errors.Join(err, followErr)
		}
	}
	startIncarnation()
	for index, action := range actions {
		switch action {
		case "stdout", "stderr":
			stream := map[string]gangpb.LogStream{"stderr": gangpb.LogStream_LOG_STREAM_STDERR}[action]
			line := fmt.Sprintf("%s %s %d\n", action, bytes.Repeat([]byte{'x'}, int(stream)*index), index)
			err = log.Append(&gangpb.LogRecord{Stream: stream, Offset: uint64(len(current.streams[stream])), Data: []byte(line)}, false)
			current.streams[stream] += line
			log.Publish(log.GetSize())
			synctest.Wait()
			if action == "stderr" && !bytes.HasSuffix(stderr.Bytes(), []byte(line)) {
				err = fmt.Errorf("standard error is %q, expected it to end with %q", stderr.String(), line)
			}
		case "save":
			snapshot, writer := log.Snapshot(), sparsetest.NewWriter(current.image)
			err = snapshot.WriteTo(ctx, writer)
			snapshot.Accept()
			current.image = writer.Finish()
			accepted = &savedHistory{current.image, current.streams}
		case "commit":
			if accepted != nil {
				log.MarkCommitted()
				committed = *accepted
			}
		case "restart":
			endIncarnation()
			buffer.Close()
			startIncarnation()
		}
		synctest.Wait()
		if stdout.String() != committed.streams[0] {
			err = fmt.Errorf("after action %d, standard output is %q, expected %q", index, stdout.String(), committed.streams[0])
		}
		if isPending := current.streams[0] != committed.streams[0]; log.IsCommitAwaited() != isPending {
			err = fmt.Errorf("after action %d, IsCommitAwaited is %v, expected %v", index, !isPending, isPending)
		}
		if err != nil {
			break
		}
	}
	endIncarnation()
	defer buffer.Close()
	if err = errors.Join(err, buffer.ReleaseAll()); err == nil && stdout.String() != current.streams[0] {
		err = fmt.Errorf("at the end, standard output is %q, expected %q", stdout.String(), current.streams[0])
	}
	return err
}
