package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/host/machine"
)

// maxParallelWrites overlaps the fsyncs of the hosts' credentials.
const maxParallelWrites = 16

// Config describes the cluster that Up brings up.
type Config struct {
	Directory string
	Options   Options
	// Executable is the gang binary that the nodes run.
	Executable string
	// UsesNamespace runs a new cluster in a user and network namespace, as a user without
	// privileges must.
	UsesNamespace bool
}

// Result describes a cluster that is up.
type Result struct {
	Layout *Layout
	// ClientPath is the value for GANG_CONFIG.
	ClientPath string
	// StartedNodes names the nodes that were not running.
	StartedNodes []string
}

// Up creates the cluster if it does not exist, starts the nodes that are not running, and returns
// when all hosts are ready. After an error it stops the nodes that it started.
func Up(ctx context.Context, settings Config) (*Result, error) {
	if err := machine.CheckRequirements(); err != nil {
		return nil, err
	}
	directory, err := createDirectory(settings.Directory)
	if err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := lockCluster(ctx, directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	c, err := openCluster(directory, settings)
	if err != nil {
		return nil, err
	}
	if err := c.issueCredentials(); err != nil {
		return nil, err
	}
	started, err := c.startNodes(ctx, settings.Executable)
	if err != nil {
		return nil, errors.Join(err, c.stopNodes(func(n node) bool { return slices.Contains(started, n.name) }))
	}
	return &Result{Layout: c.Layout, ClientPath: c.getClientPath(), StartedNodes: started}, nil
}

func createDirectory(path string) (string, error) {
	directory, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(directory)
}

// openCluster returns the stored layout, after creating or changing it as settings ask.
func openCluster(directory string, settings Config) (cluster, error) {
	layout, err := readLayout(directory)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		layout, err = &Layout{Version: layoutVersion, UsesNamespace: settings.UsesNamespace}, nil
	}
	if err != nil {
		return cluster{}, err
	}
	c := cluster{directory, layout}
	options := settings.Options.merge(layout.Options)
	isRunning := slices.ContainsFunc(c.listNodes(), node.isRunning)
	if err := errors.Join(options.Validate(), c.checkChange(options, isRunning)); err != nil {
		return c, err
	}
	cpus, err := machine.ListCPUs()
	if err != nil {
		return c, err
	}
	hasLostCPUs := slices.ContainsFunc(layout.Resources.MachineCPUs, func(cpu int) bool { return !slices.Contains(cpus, cpu) })
	if isRunning || reflect.DeepEqual(options, layout.Options) && !hasLostCPUs {
		return c, nil
	}
	memoryBytes, err := machine.GetMemoryBytes()
	if err != nil {
		return c, err
	}
	layout.Options, layout.Resources = options, divideResources(options, cpus, memoryBytes)
	if isNew {
		if err := layout.pickAddress(); err != nil {
			return c, err
		}
	}
	return c, layout.write(directory)
}

func (c cluster) checkChange(options Options, isRunning bool) error {
	switch stored := c.Options; {
	case reflect.DeepEqual(stored, options) || reflect.DeepEqual(stored, Options{}):
		return nil
	case options.ManagerCount != stored.ManagerCount:
		return fmt.Errorf("--managers is %d, but the cluster in %s has %d; use another --data-dir", options.ManagerCount, c.directory, stored.ManagerCount)
	case options.HostCount < stored.HostCount:
		return fmt.Errorf("--hosts is %d, but the cluster in %s has %d, which may hold checkpoints; use another --data-dir", options.HostCount, c.directory, stored.HostCount)
	case isRunning:
		return fmt.Errorf("the cluster in %s runs with other settings (see %s); run `gang down` first", c.directory, layoutFileName)
	}
	return nil
}

func (c cluster) getClientPath() string {
	return filepath.Join(c.directory, config.ClientFileName)
}

// issueCredentials creates what is missing of the authority, the client configuration and the
// hosts' credentials. Managers issue their own.
func (c cluster) issueCredentials() error {
	authority, err := pki.LoadAuthority(c.getAuthorityDirectory())
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		authority, err = pki.CreateAuthority(c.getAuthorityDirectory())
	}
	if err != nil {
		return err
	}
	var writes errgroup.Group
	writes.SetLimit(maxParallelWrites)
	if client, err := config.ReadClient(c.getClientPath()); isNew || err != nil || client.DataDirectory != c.directory {
		uid, gid := uint32(os.Getuid()), uint32(os.Getgid())
		if c.UsesNamespace {
			uid, gid = 0, 0
		}
		writes.Go(func() error {
			return daemon.WriteAdminConfig(authority, c.directory, listAddresses(c.listManagers()), uid, gid)
		})
	}
	for _, host := range c.listHosts() {
		writes.Go(func() error {
			_, err := daemon.EnsureCredentials(authority, host.directory, pki.Identity{Role: pki.RoleAgent, Name: host.name})
			return err
		})
	}
	return writes.Wait()
}
