package witness

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/witness/witnesspb"
)

// saveRetryInterval is how often a host repeats a save that has failed.
const saveRetryInterval = 5 * time.Second

// Host remembers the revisions that the leader has sent to one host. It is safe for concurrent use.
type Host struct {
	path   string
	logger *slog.Logger
	seen   atomic.Pointer[gangpb.DiskRevisions]
	// changed has a buffer of one.
	changed chan struct{}
}

// OpenHost reads the record at path. A host whose record is unreadable knows no revisions.
func OpenHost(path string, logger *slog.Logger) *Host {
	h := &Host{path: path, logger: logger, changed: make(chan struct{}, 1)}
	record, err := readRecord(path)
	if err != nil {
		logger.Warn("ignoring an unreadable file", "error", err)
	}
	h.seen.Store(record.GetSeen())
	return h
}

// GetRevisions returns nil if no leader has sent any.
func (h *Host) GetRevisions() *gangpb.DiskRevisions { return h.seen.Load() }

// ListManagerAddresses returns nil unless a manager has been added or removed.
func (h *Host) ListManagerAddresses() []string {
	return h.GetRevisions().GetManagerSet().ListAddresses()
}

// Observe takes the revisions of a directive, which may be nil. It does not wait for the disk.
func (h *Host) Observe(revisions *gangpb.DiskRevisions) {
	if revisions == nil {
		return
	}
	seen := h.seen.Load()
	if seen.GetLineage() != revisions.GetLineage() {
		seen = &gangpb.DiskRevisions{LogicalTime: seen.GetLogicalTime()}
	}
	h.seen.Store(mergeRevisions(seen, revisions))
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

// SavePeriodically saves each change, and returns the error of ctx when it ends, after a last save.
func (h *Host) SavePeriodically(ctx context.Context) error {
	ticker := time.NewTicker(saveRetryInterval)
	defer ticker.Stop()
	var saved *gangpb.DiskRevisions
	for isLast := false; !isLast; {
		select {
		case <-ctx.Done():
			isLast = true
		case <-ticker.C:
		case <-h.changed:
		}
		seen := h.seen.Load()
		if seen == saved {
			continue
		}
		if err := writeRecord(h.path, &witnesspb.Record{FormatVersion: formatVersion, Seen: seen}); err != nil {
			h.logger.Debug("saving will be repeated", "error", err)
			continue
		}
		saved = seen
	}
	return ctx.Err()
}
