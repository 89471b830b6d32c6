package witness

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/witness/witnesspb"
)

// ErrOldDisk means that the manager's disk lacks records that it once had.
var ErrOldDisk = errors.New("the manager's disk is older than its last run")

// Manager judges one manager's disk, and remembers those of the others. It is safe for concurrent use.
type Manager struct {
	path, name string
	// record is durable, and is replaced rather than modified.
	record atomic.Pointer[witnesspb.Record]

	// mu serializes updates of record, and is held while one is written.
	mu sync.Mutex

	// hostsMu guards the evidence of hosts, which is recorded without waiting for the disk.
	hostsMu sync.Mutex
	// hosts holds the names of those that have reported revisions of this disk's lineage.
	hosts map[string]bool
	// highestReported is the highest revision of this manager in their reports.
	highestReported uint64
	// reportedSet is the latest set of managers in their reports.
	reportedSet *gangpb.ManagerSet
	// reports holds the newest report of each host, which may be nil.
	reports map[string]*gangpb.DiskRevisions
	// knewHosts says that the disk knew hosts when it was opened.
	knewHosts bool
	// hasLed is set by AwaitHosts.
	hasLed atomic.Bool
}

// OpenManager reads the record at path for the manager with this name.
func OpenManager(path, name string) (*Manager, error) {
	record, err := readRecord(path)
	if err != nil {
		return nil, err
	}
	record.IsConfirmed = false
	m := &Manager{path: path, name: name, hosts: map[string]bool{}, reports: map[string]*gangpb.DiskRevisions{}, knewHosts: record.GetHostCount() > 0}
	m.record.Store(record)
	return m, nil
}

// GetRecord returns what may be published. The result must not be modified, and is the same pointer
// until it changes.
func (m *Manager) GetRecord() *witnesspb.Record { return m.record.Load() }

// ObserveHost takes the revisions that a host remembers.
func (m *Manager) ObserveHost(host string, revisions *gangpb.DiskRevisions) {
	m.hostsMu.Lock()
	defer m.hostsMu.Unlock()
	m.reports[host] = revisions
	if revisions != nil && revisions.GetLineage() == m.GetRecord().GetSeen().GetLineage() {
		m.hosts[host] = true
		m.highestReported = max(m.highestReported, revisions.GetByManager()[m.name])
		m.reportedSet = selectLaterSet(m.reportedSet, revisions.GetManagerSet())
	}
}

// GetReports returns what each host has last given to ObserveHost.
func (m *Manager) GetReports() map[string]*gangpb.DiskRevisions {
	m.hostsMu.Lock()
	defer m.hostsMu.Unlock()
	return maps.Clone(m.reports)
}

// ObservePeers takes the records of other managers.
func (m *Manager) ObservePeers(peers []*witnesspb.Record) error {
	return m.update(func(record *witnesspb.Record) {
		for _, peer := range peers {
			// An empty disk inherits the lineage of the others.
			if lineage := record.GetSeen().GetLineage(); lineage == "" || lineage == peer.GetSeen().GetLineage() {
				record.Seen = mergeRevisions(record.GetSeen(), peer.GetSeen())
				record.IsConfirmed = record.GetIsConfirmed() || peer.GetIsConfirmed()
				if len(record.GetAwaitedHosts()) == 0 {
					record.AwaitedHosts = peer.GetAwaitedHosts()
				}
			}
		}
	})
}

// Advance records the state that the running member has reached. The disk then counts as current.
func (m *Manager) Advance(lineage string, revision uint64, hostCount uint32) error {
	return m.update(func(record *witnesspb.Record) {
		if record.GetSeen().GetLineage() != lineage {
			record.Seen, record.OwnRevision = nil, 0
		}
		if record.GetIsConfirmed() || m.hasLed.Load() && !m.AwaitsHosts() {
			record.IsConfirmed, record.AwaitedHosts = true, nil
		}
		record.OwnRevision, record.HostCount = max(record.GetOwnRevision(), revision, record.GetSeen().GetByManager()[m.name]), hostCount
		record.Seen = mergeRevisions(record.GetSeen(), m.buildRevisions(lineage, record.GetOwnRevision()))
	})
}

// GetManagerSet returns the latest set of the disk's lineage that is known, or nil. The result must not be modified.
func (m *Manager) GetManagerSet() *gangpb.ManagerSet { return m.GetRecord().GetSeen().GetManagerSet() }

// ObserveManagerSet takes a set that the running member has stored. It does nothing before the first Advance.
func (m *Manager) ObserveManagerSet(set *gangpb.ManagerSet) error {
	return m.update(func(record *witnesspb.Record) {
		if seen := record.GetSeen(); seen.GetLineage() != "" {
			seen.ManagerSet = selectLaterSet(seen.GetManagerSet(), set)
		}
	})
}

// CheckDisk returns an error that wraps ErrOldDisk if any node has seen this disk further advanced.
func (m *Manager) CheckDisk() error {
	// The record is read last, so that it includes whatever a host can have seen of this run.
	reported, record := m.getHighestReported(), m.GetRecord()
	if seen := max(reported, record.GetSeen().GetByManager()[m.name]); seen > record.GetOwnRevision() {
		return fmt.Errorf("%w: manager %s has revision %d, and had reached revision %d", ErrOldDisk, m.name, record.GetOwnRevision(), seen)
	}
	return nil
}

// SaveEvidence makes the reports of hosts durable, so that an old disk stays known after a restart.
func (m *Manager) SaveEvidence() error {
	return m.update(func(record *witnesspb.Record) {
		m.hostsMu.Lock()
		defer m.hostsMu.Unlock()
		evidence := m.buildRevisions(record.GetSeen().GetLineage(), m.highestReported)
		evidence.ManagerSet = m.reportedSet
		record.Seen = mergeRevisions(record.GetSeen(), evidence)
	})
}

// HasHeardHosts reports whether half of the hosts have reported, so that CheckDisk is conclusive
// even if other managers are missing.
func (m *Manager) HasHeardHosts() bool {
	m.hostsMu.Lock()
	defer m.hostsMu.Unlock()
	return 2*len(m.hosts) >= int(m.GetRecord().GetHostCount())
}

// AwaitsHosts reports whether hosts may still prove the records outdated, although all managers have the same.
func (m *Manager) AwaitsHosts() bool {
	if _, missingCount := m.ListAwaitedHosts(); missingCount > 0 {
		return true
	}
	m.hostsMu.Lock()
	defer m.hostsMu.Unlock()
	return m.knewHosts && len(m.reports) == 0
}

// AwaitHosts begins a term with the hosts that can have seen later records. Any one of them may have stopped before those,
// so more than half must report. The list outlasts a restart, by which its hosts may be recorded as down.
func (m *Manager) AwaitHosts(names []string) error {
	defer m.hasLed.Store(true)
	return m.update(func(record *witnesspb.Record) {
		if m.knewHosts && !record.GetIsConfirmed() && len(record.GetAwaitedHosts()) == 0 {
			record.AwaitedHosts = names
		}
	})
}

// ForgetHosts ends the wait for hosts that have been removed from the cluster.
func (m *Manager) ForgetHosts(names []string) error {
	return m.update(func(record *witnesspb.Record) {
		record.AwaitedHosts = slices.DeleteFunc(record.AwaitedHosts, func(name string) bool { return slices.Contains(names, name) })
	})
}

// ListAwaitedHosts returns the hosts of AwaitHosts that have not reported, and how many of them still must.
func (m *Manager) ListAwaitedHosts() (absent []string, missingCount int) {
	m.hostsMu.Lock()
	defer m.hostsMu.Unlock()
	record := m.GetRecord()
	names := record.GetAwaitedHosts()
	if record.GetIsConfirmed() || len(names) == 0 {
		return nil, 0
	}
	absent = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, hasReported := m.reports[name]
		return hasReported
	})
	return absent, max(len(absent)-(len(names)-1)/2, 0)
}

func (m *Manager) getHighestReported() uint64 {
	m.hostsMu.Lock()
	defer m.hostsMu.Unlock()
	return m.highestReported
}

func (m *Manager) buildRevisions(lineage string, ownRevision uint64) *gangpb.DiskRevisions {
	return &gangpb.DiskRevisions{Lineage: lineage, ByManager: map[string]uint64{m.name: ownRevision}}
}

// update publishes the modified record once it is durable.
func (m *Manager) update(modify func(*witnesspb.Record)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	previous := m.GetRecord()
	record := proto.CloneOf(previous)
	if modify(record); proto.Equal(record, previous) {
		return nil
	}
	if err := writeRecord(m.path, record); err != nil {
		return err
	}
	m.hostsMu.Lock()
	defer m.hostsMu.Unlock()
	if record.GetSeen().GetLineage() != previous.GetSeen().GetLineage() {
		clear(m.hosts)
		m.highestReported, m.reportedSet = 0, nil
	}
	m.record.Store(record)
	return nil
}
