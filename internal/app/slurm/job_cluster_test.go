package slurm

import (
	"bufio"
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

func TestSubmissionInsideAJobFollowsACommitAndKeepsItsRequestID(t *testing.T) {
	var calls []*gangpb.JobCall
	cluster := newJobCluster(func(context.Context) (net.Conn, error) {
		own, peer := net.Pipe()
		go func() {
			defer peer.Close()
			call := &gangpb.JobCall{}
			if protodelim.UnmarshalFrom(bufio.NewReader(peer), call) != nil {
				return
			}
			// The first submission loses its answer.
			if calls = append(calls, call); len(calls) != 2 {
				_, _ = protodelim.MarshalTo(peer, &gangpb.JobCallResult{Job: &gangpb.Job{Number: 7}})
			}
		}()
		return own, nil
	})
	spec := &gangpb.JobSpec{Environment: []string{"PATH=/.gang/bin:/bin", "LD_PRELOAD=/.gang/lib/libgang.so"}}
	job, err := cluster.SubmitJob(t.Context(), spec, client.SubmitOptions{Stdin: io.NewSectionReader(strings.NewReader("script"), 0, 6)})
	if err != nil || job.GetNumber() != 7 || len(calls) != 3 || !calls[0].GetAwaitCommit() {
		t.Fatalf("job %v, error %v, calls %v, expected a commit and two submissions", job, err, calls)
	}
	if first, second := calls[1].GetSubmit(), calls[2].GetSubmit(); first.GetRequestId() != second.GetRequestId() || !slices.Equal(second.GetSpec().GetEnvironment(), []string{"PATH=/bin"}) {
		t.Errorf("the submissions are %v and %v", first, second)
	}
}
