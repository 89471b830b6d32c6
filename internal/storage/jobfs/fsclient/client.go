package fsclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// attachTimeout bounds connecting to the server and attaching a mount.
const attachTimeout = 30 * time.Second

// Config configures a Client.
type Config struct {
	// Dial returns a connection that the job's Server serves with ServeConn.
	Dial func(ctx context.Context) (net.Conn, error)
	// Volume receives this host's writes. It outlives the client.
	Volume *fsvolume.Volume
	// DialVolume returns a connection that the Volume of the client with the given Address serves with ServeConn.
	DialVolume func(ctx context.Context, address string) (net.Conn, error)
	// OnSlowVolume, unless it is nil, gets the address of each read from a volume that is slow or fails. It must not block.
	OnSlowVolume func(address string)
	Address      string
	// CacheDirectory holds cached file contents, in an unlinked file.
	CacheDirectory string
	// Base, if set, reads the files of live bases. Those that it does not find come from the server.
	Base   *livebase.Reader
	Logger *slog.Logger
	// MountPoints are the job paths on which the guests have other mounts.
	MountPoints []string
	// OnFailure, if set, is called once, on its own goroutine, when a mount can no longer be served.
	// Requests then block until the mount is disconnected. The job must restart.
	OnFailure func(error)
}

// Client serves one job's directory to the ranks on one host. It is connected while it has mounts,
// so that the job does not depend on a host that its ranks have left.
type Client struct {
	config           Config
	ctx              context.Context
	cancel           context.CancelFunc
	failureOnce      sync.Once
	fixedDirectories *fixedDirectories

	mu sync.Mutex
	// connection is nil if userCount, the number of mounts that use it, is 0.
	connection  *connection
	userCount   int
	lastMountID uint64
	mounts      map[*Mount]struct{}
}

// New returns a client that connects when it is first mounted.
func New(config Config) *Client {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{config: config, ctx: ctx, cancel: cancel, fixedDirectories: newFixedDirectories(config.MountPoints), mounts: map[*Mount]struct{}{}}
}

// Mount mounts the job directory for one rank, at an existing directory.
func (c *Client) Mount(ctx context.Context, config MountConfig) (*Mount, error) {
	ctx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	connection, id, err := c.acquireConnection(ctx)
	if err != nil {
		return nil, fmt.Errorf("mount job directory for rank %d: %w", config.Rank, err)
	}
	mount := newMount(c, connection, id, config)
	if err = mount.start(ctx); err == nil {
		err = c.registerMount(mount)
	}
	if err != nil {
		mount.Disconnect()
		return nil, errors.Join(fmt.Errorf("mount job directory for rank %d: %w", config.Rank, err), mount.Unmount())
	}
	return mount, nil
}

// Close disconnects and unmounts all mounts.
func (c *Client) Close() {
	c.cancel()
	c.mu.Lock()
	mounts := slices.Collect(maps.Keys(c.mounts))
	c.mu.Unlock()
	for _, mount := range mounts {
		mount.Disconnect()
		if err := mount.Unmount(); err != nil {
			c.config.Logger.Warn("unmount of job directory failed", "rank", mount.config.Rank, "error", err)
		}
	}
}

func (c *Client) acquireConnection(ctx context.Context) (*connection, uint64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, 0, wire.ErrClosed
	}
	if c.connection == nil {
		conn, err := c.config.Dial(ctx)
		if err != nil {
			return nil, 0, fmt.Errorf("connect to server: %w", err)
		}
		c.connection = startConnection(conn, c.config, c.reportFailure)
	}
	c.userCount++
	c.lastMountID++
	return c.connection, c.lastMountID, nil
}

func (c *Client) releaseConnection() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.userCount--; c.userCount == 0 {
		c.connection.close()
		c.connection = nil
	}
}

func (c *Client) registerMount(mount *Mount) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return wire.ErrClosed
	}
	c.mounts[mount] = struct{}{}
	return nil
}

func (c *Client) unregisterMount(mount *Mount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.mounts, mount)
}

func (c *Client) reportFailure(err error) {
	if c.ctx.Err() != nil {
		return
	}
	c.failureOnce.Do(func() {
		c.config.Logger.Warn("job directory client stopped", "error", err)
		if c.config.OnFailure != nil {
			go c.config.OnFailure(err)
		}
	})
}
