package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const peerPingInterval = 250 * time.Millisecond

// watchPeer returns a context that ends when host has been silent for timeout, or for the failure
// timeout if that is 0. Both a ping and data from its store end the silence: a transfer may rightly
// stand still, and a ping may be lost on a full link. The coordinator does not watch a replica host, and cannot see a partition
// between two other hosts.
func (c *Config) watchPeer(ctx context.Context, host, address string, timeout time.Duration) (context.Context, context.CancelFunc) {
	timeout = cmp.Or(timeout, c.FailureTimeout.Get())
	ctx, cancel := context.WithCancelCause(ctx)
	var watchdog liveness.Watchdog
	go c.pingRepeatedly(ctx, address, watchdog.RecordAnswer)
	go c.watchStore(ctx, address, watchdog.RecordAnswer)
	go func() {
		if watchdog.WaitForSilence(ctx, func() time.Duration { return timeout }) {
			cancel(stepfailure.NewForLink(c.Name, host, fmt.Errorf("no answer to host %s for %v", c.Name, timeout)))
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (c *Config) watchStore(ctx context.Context, address string, recordAnswer func()) {
	for {
		answerCount := c.Store.CountAnswers(address)
		select {
		case <-ctx.Done():
			return
		case <-time.After(peerPingInterval):
		}
		if c.Store.CountAnswers(address) != answerCount {
			recordAnswer()
		}
	}
}

func (c *Config) pingRepeatedly(ctx context.Context, address string, recordAnswer func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(peerPingInterval):
		}
		if c.Ping(ctx, address) == nil {
			recordAnswer()
		}
	}
}

// probePeers returns an error unless this host reaches the stream address of each host that keeps
// ranks when those in step have moved here. After the move, an unreachable one would cost a restart.
func (c *Config) probePeers(ctx context.Context, step *workerpb.Receive) error {
	hosts := map[string]bool{}
	for rank, placement := range step.Job.Ranks {
		isMoving := slices.ContainsFunc(step.Images, func(image *workerpb.RankImage) bool { return int(image.Rank) == rank })
		if !isMoving && placement.Host != c.Name {
			hosts[placement.Host] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, liveness.ComputeTimeouts(c.FailureTimeout.Get()).Candidate)
	defer cancel()
	var probes errgroup.Group
	for host := range hosts {
		probes.Go(func() error {
			if err := c.ProbeStreamAddress(ctx, step.Job.Addresses[host].GetStream()); err != nil {
				return fmt.Errorf("cannot reach the job's ranks on host %s: %w", host, err)
			}
			return nil
		})
	}
	return probes.Wait()
}

// waitForStreamCheck repeats Group.CheckStreams while a host is silent, until ctx ends.
func (j *job) waitForStreamCheck(ctx context.Context) error {
	return retry.Until(ctx, peerPingInterval, func() (bool, error) {
		err := j.group.CheckStreams()
		return err == nil || errors.As(err, new(*workerpb.Failure)), err
	})
}

// getCause returns the failure with which watchPeer ended ctx, or else err.
func getCause(ctx context.Context, err error) error {
	if failure, ok := errors.AsType[*workerpb.Failure](context.Cause(ctx)); ok && err != nil {
		return failure
	}
	return err
}
