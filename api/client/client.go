// Package client is the Go client of a gang cluster. The gang command is built on it.
//
// A Client has every call of gangpb.ClusterClient, sent to whichever manager leads, and adds the
// operations that span managers and agents: SubmitJob, FollowJob, ReadLogs, FollowLogs,
// ForwardStdin, DownloadOutput and ReadEvents. These carry on through the loss of a host or of
// the leader. Errors from the cluster carry a gRPC status; RESOURCE_EXHAUSTED is a refused job.
package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/base/transport"
)

const (
	// leaderTimeout is how long a call waits for a leader. It covers an election.
	leaderTimeout = 10 * time.Second
	// electionTimeout replaces it while most managers answer. A stall of their disks delays an election.
	electionTimeout = 2 * time.Minute
	// saveLeaderTimeout replaces it once a save has begun, which can stall a manager that shares a disk with hosts for longer.
	saveLeaderTimeout = 2 * time.Minute
	// hostTimeout is how long a transfer is repeated when no host serves it.
	hostTimeout   = 30 * time.Second
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
)

// Client is a connection to one cluster. It is safe for concurrent use.
type Client struct {
	gangpb.ClusterClient
	// Membership issues join tokens and credentials. Only administrators may call it.
	Membership gangpb.MembershipClient

	leader      *transport.LeaderConn
	agents      *transport.Pool
	credentials *pki.Credentials
	path        string
	config      *config.Client

	sharedUploads  sharedUploads
	sharingChecker atomic.Pointer[sharingChecker]
}

// Open reads the client configuration at path. An empty path selects $GANG_CONFIG or a default
// location. Connections open with the first call.
func Open(path string) (c *Client, err error) {
	if path == "" {
		if path, err = config.FindClientPath(); err != nil {
			return nil, err
		}
	}
	c = &Client{path: path}
	if c.config, err = config.ReadClient(path); err != nil {
		return nil, err
	}
	if c.credentials, err = c.config.ParseCredentials(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if c.leader, err = transport.DialLeader(c.config.Managers, c.credentials); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	c.leader.SetRetryTimeout(leaderTimeout)
	c.leader.SetElectionTimeout(electionTimeout)
	c.leader.SetResumeTimeouts(map[string]time.Duration{
		gangpb.Cluster_CheckpointJob_FullMethodName: saveLeaderTimeout, gangpb.Cluster_SuspendJob_FullMethodName: saveLeaderTimeout,
	})
	c.followManagers()
	c.ClusterClient = gangpb.NewClusterClient(jobCallConn{c.leader})
	c.Membership = gangpb.NewMembershipClient(c.leader)
	c.agents = transport.NewPool(c.credentials)
	return c, nil
}

// Close ends all calls. Jobs keep running.
func (c *Client) Close() error {
	return errors.Join(c.leader.Close(), c.agents.Close())
}

// GetUserName returns the name under which the client submits jobs.
func (c *Client) GetUserName() string {
	return c.credentials.GetIdentity().Name
}

// GetExpiryTime returns when the client's certificate expires.
func (c *Client) GetExpiryTime() time.Time {
	return c.credentials.GetExpiryTime()
}

// GetAuthorityFingerprint returns the SHA-256 digest of the cluster's authority, in hexadecimal.
func (c *Client) GetAuthorityFingerprint() string {
	return c.credentials.GetAuthorityFingerprint()
}

// GetConfigPath returns the file from which the configuration was read.
func (c *Client) GetConfigPath() string {
	return c.path
}

// GetManagers returns the addresses of the managers, as they were last announced or else configured.
func (c *Client) GetManagers() []string {
	return c.leader.GetManagers()
}

// GetDataDirectory returns the data directory on this machine that issued the configuration, or "".
func (c *Client) GetDataDirectory() string {
	return c.config.DataDirectory
}

func (c *Client) connectToAgent(address *gangpb.HostAddress) (gangpb.JobDataClient, error) {
	conn, err := c.agents.Get(address.GetControl())
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return gangpb.NewJobDataClient(conn), nil
}

// isTransient reports whether a call that failed with err may succeed later or elsewhere.
func isTransient(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.Aborted, codes.Canceled, codes.DeadlineExceeded:
		return true
	}
	return false
}

// backoff spaces out the attempts of one operation. Its zero value is ready for use.
type backoff struct {
	delay        time.Duration
	firstFailure time.Time
}

func (b *backoff) getNextDelay() time.Duration {
	if b.delay == 0 {
		b.firstFailure = time.Now()
	}
	b.delay = retry.DoubleDelay(b.delay, minRetryDelay, maxRetryDelay)
	return b.delay
}

func (b *backoff) wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-time.After(b.getNextDelay()):
	}
	return ctx.Err()
}

// repeatTransfer calls transfer until it succeeds, fails permanently or has failed for hostTimeout.
func repeatTransfer(ctx context.Context, transfer func() error) error {
	const maxLongAttemptCount = 3
	var retry backoff
	longAttemptCount := 0
	for {
		startTime := time.Now()
		err := transfer()
		if !isTransient(err) {
			return err
		}
		// A transfer that ran for that long had a host, so its failure is a new one.
		if time.Since(startTime) > hostTimeout && longAttemptCount < maxLongAttemptCount {
			retry, longAttemptCount = backoff{}, longAttemptCount+1
		}
		if waitErr := retry.wait(ctx); waitErr != nil {
			return waitErr
		}
		if time.Since(retry.firstFailure) > hostTimeout {
			return err
		}
	}
}

// repeatStream calls read until it returns nil or a permanent error.
func repeatStream(ctx context.Context, read func() error) error {
	var retry backoff
	for {
		if err := read(); !isTransient(err) {
			return err
		}
		if err := retry.wait(ctx); err != nil {
			return err
		}
	}
}
