package agent

import (
	"log/slog"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/host/worker"
)

// Config configures an agent.
type Config struct {
	Name          string
	Rack          string
	Labels        []string
	DataDirectory string
	Credentials   *pki.Credentials
	Managers      []string
	// ListenAddress serves control and checkpoint traffic, and StreamListenAddress ranks' streams.
	ListenAddress       string
	StreamListenAddress string
	// AdvertiseHost is the name or address at which other nodes reach both. If it is empty, it is
	// the host of ListenAddress, or this machine's name if that is unspecified.
	AdvertiseHost string

	// CPUs are the host's CPUs. The first ReservedCPUCount form the reserved zone.
	CPUs             []int
	ReservedCPUCount int
	// SharedCPUs is set if other hosts, or several slots, use the same CPUs.
	SharedCPUs bool
	// ReservedMemoryBytes is the memory available to ranks.
	ReservedMemoryBytes uint64
	// StagingMemoryBytes bounds the memory that holds captured pages until they are stored. If it is
	// 0, it is half of ReservedMemoryBytes.
	StagingMemoryBytes uint64
	// StorageBytesPerSecond is the checkpoint bandwidth of the slower of disk and link, or 0 if unknown.
	StorageBytesPerSecond uint64
	// NeighborCgroups is that of zone.Config.
	NeighborCgroups []string
	// HiddenPaths are unreadable for guests, like DataDirectory.
	HiddenPaths []string
	// HealthCheck, if set, is a shell command that runs every HealthCheckInterval. Its failure is a fault of the host.
	HealthCheck         string
	HealthCheckInterval time.Duration
	// GetStopTimeout, if set, returns how long a stop waits for the handover of the host's jobs.
	GetStopTimeout func() time.Duration

	Version string
	Logger  *slog.Logger
	// Metrics, if set, receives the agent's metrics.
	Metrics prometheus.Registerer
	// OnReady, if set, is called once the leader has accepted the host.
	OnReady func()
	// OpenGroup, if set, replaces real VMs, and Zones what their workers see of the host. bench/scale
	// uses both.
	OpenGroup func(worker.GroupConfig) (worker.Group, error)
	Zones     worker.Zones
}

// The entries of an agent's data directory.
const (
	storeDirectoryName   = "store"
	scratchDirectoryName = "scratch"
	batchDirectoryName   = "batch"
	witnessFileName      = "manager-revisions"
	revocationsFileName  = "revocations"
	clusterIDFileName    = "cluster-id"
)

// GetZoneDirectory returns where the agent with dataDirectory records its cgroups.
func GetZoneDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, "zones")
}
