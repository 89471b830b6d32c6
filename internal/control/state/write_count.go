package state

import (
	"fmt"
	"log/slog"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/control/witness"
)

// The revision of an external etcd does not tell old records from new ones: other programs raise it, and so may the restore
// of a snapshot. There, each transaction with changes also writes writeCountKey, whose version takes the revision's place.

// witnessWrites marks the records as outdated if this manager has seen more writes, and publishes their count until the term ends.
func (t *Term) witnessWrites(name string, diskWitness *witness.Manager, logger *slog.Logger) error {
	if seen := diskWitness.GetRecord(); seen.GetSeen().GetLineage() == t.lineage && seen.GetOwnRevision() > t.initialRevision && t.GetOutdatedReason() == "" {
		if err := t.MarkOutdated(fmt.Sprintf("the external etcd has revision %d, and manager %s had seen revision %d", t.initialRevision, name, seen.GetOwnRevision())); err != nil {
			return err
		}
	}
	go func() {
		for hasFailed := false; ; {
			err := t.recordWriteCount(diskWitness)
			if err != nil && !hasFailed && t.ctx.Err() == nil {
				logger.Warn("recording the revision of the external etcd failed", "error", err)
			}
			if hasFailed = err != nil; retry.Sleep(t.ctx, revisionPeriod) != nil {
				return
			}
		}
	}()
	return nil
}

func (t *Term) recordWriteCount(diskWitness *witness.Manager) error {
	response, err := t.transact(clientv3.OpGet(writeCountKey), clientv3.OpGet(hostPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()))
	if err != nil {
		return err
	}
	return diskWitness.Advance(t.lineage, getVersion(response, 0), uint32(response.Responses[1].GetResponseRange().Count))
}

// getVersion returns how often the key that operation index has read was written.
func getVersion(response *clientv3.TxnResponse, index int) uint64 {
	if pairs := response.Responses[index].GetResponseRange().Kvs; len(pairs) > 0 {
		return uint64(pairs[0].Version)
	}
	return 0
}
