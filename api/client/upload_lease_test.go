package client

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestSubmitJobRenewsASlowUpload(t *testing.T) {
	t.Parallel()
	f := startFakeCluster(t)
	f.addHost("first", &fakeAgent{uploadInput: func(stream uploadStream) error {
		for count := 0; count < 2 && stream.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			f.updateJob(func(*gangpb.Job) { count = f.renewalCount })
		}
		return stream.SendAndClose(&emptypb.Empty{})
	}})
	if _, err := f.client.SubmitJob(newTestContext(t), &gangpb.JobSpec{WorkingDirectory: f.directory}, SubmitOptions{}); err != nil {
		t.Errorf("an upload that ends after two renewals gave %v", err)
	}
}
