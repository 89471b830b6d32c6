package state

import (
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gang-cluster/gang/internal/base/retry"
)

// revisionPeriod is how often a member records its revision and reads those of the others.
const revisionPeriod = 500 * time.Millisecond

// diskState tells whether a starting member may vote with its disk. The text says what it waits for.
type diskState string

const (
	diskEmpty       diskState = "empty, so it needs a quorum of the others, or all of them to found a cluster"
	diskOld         diskState = "older than its last run, so it needs a quorum of the others"
	diskUnconfirmed diskState = "not known to be current until all other managers answer, or a quorum and half of the hosts"
	diskCurrent     diskState = "current"
)

func (e *embedded) judgeDisk(ctx context.Context) (diskState, error) {
	answerCount, err := e.peers.observeWitnesses(ctx)
	// The evidence is read after it is known to be complete. Hosts alone do not suffice, because an old
	// disk may know few or none of them, and without a quorum of managers nothing can start anyway.
	otherCount := len(e.config.Peers) - 1
	isConclusive := answerCount == otherCount || answerCount+1 >= e.getQuorum() && e.config.Witness.HasHeardHosts()
	err = errors.Join(err, e.config.Witness.SaveEvidence())
	switch {
	case !hasMemberData(e.config.Directory):
		return diskEmpty, err
	case e.config.Witness.CheckDisk() != nil:
		return diskOld, err
	case !isConclusive:
		return diskUnconfirmed, err
	default:
		return diskCurrent, err
	}
}

// recordRevisionsPeriodically keeps the witness current until ctx ends.
func (e *embedded) recordRevisionsPeriodically(ctx context.Context) {
	var lastErr error
	for {
		err := e.recordRevisions(ctx)
		if err != nil && lastErr == nil && ctx.Err() == nil {
			e.config.Logger.Warn("recording the managers' disk revisions failed", "error", err)
		}
		if lastErr = err; retry.Sleep(ctx, revisionPeriod) != nil {
			return
		}
	}
}

func (e *embedded) recordRevisions(ctx context.Context) error {
	if e.peers != nil {
		_, err := e.peers.observeWitnesses(ctx)
		return errors.Join(err, e.recordOwnRevision(ctx))
	}
	// A single manager runs before its disk is judged. Its own writes must not raise the revision of an
	// old disk to that which the hosts remember.
	if e.config.Witness.AwaitsHosts() {
		return nil
	}
	// A single manager has no peer to catch up from, so its old disk stays old.
	if e.config.Witness.CheckDisk() != nil {
		return e.config.Witness.SaveEvidence()
	}
	return e.recordOwnRevision(ctx)
}

func (e *embedded) recordOwnRevision(ctx context.Context) error {
	response, err := e.client.Txn(ctx).Then(
		clientv3.OpGet(lineageKey, clientv3.WithSerializable()),
		clientv3.OpGet(hostPrefix, clientv3.WithSerializable(), clientv3.WithPrefix(), clientv3.WithCountOnly()),
	).Commit()
	if err != nil {
		return err
	}
	lineage, hosts := response.Responses[0].GetResponseRange(), response.Responses[1].GetResponseRange()
	if len(lineage.Kvs) == 0 {
		// No manager has led yet.
		return nil
	}
	return e.config.Witness.Advance(string(lineage.Kvs[0].Value), uint64(response.Header.Revision), uint32(hosts.Count))
}
