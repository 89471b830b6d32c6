package client

import (
	"context"
	"sync"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// uploadRenewalInterval leaves time for several attempts before the leader gives an upload up.
const uploadRenewalInterval = 2 * time.Second

// keepUploadAlive tells the managers that this client still uploads the job's input, until stop is called.
func (c *Client) keepUploadAlive(ctx context.Context, jobID string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(uploadRenewalInterval):
				// The upload itself reports a job that no longer waits for it.
				_, _ = c.RenewUpload(ctx, &gangpb.JobRequest{Job: jobID})
			}
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}
