package cli

import (
	"context"
	"sync"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

// startPublishing publishes the files of the caller's jobs that leave this to a client, until stop is called.
func (a *application) startPublishing(ctx context.Context, cluster *client.Client, jobs ...*gangpb.Job) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	for _, job := range jobs {
		if job.IsPublishedByClient() && job.GetOwner().GetName() == cluster.GetUserName() {
			tasks.Go(func() {
				// The caller follows the job too, and reports why that fails.
				_ = cluster.PublishFiles(ctx, job.GetId(), func(err error) {
					a.printMessage("job %s: its outbound messages wait until its files are written: %s", job.GetId(), formatError(err))
				})
			})
		}
	}
	return func() {
		cancel()
		tasks.Wait()
	}
}
