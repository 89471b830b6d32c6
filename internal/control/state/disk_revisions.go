package state

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gang-cluster/gang/api/gangpb"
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

func (e *embedded) judgeDisk(ctx context.Context, managers *gangpb.ManagerSet) (diskState, error) {
	// An old disk may know only managers that have been removed, so the configured ones are asked too.
	voters := e.config.listOtherVoters(managers)
	answered, err := e.peers.observeWitnesses(ctx, slices.Concat(voters, e.config.listOtherVoters(e.config.buildConfiguredManagers())))
	absentCount := len(slices.DeleteFunc(voters, func(address string) bool { return slices.Contains(answered, address) }))
	// The evidence is read after it is known to be complete. Hosts alone do not suffice, because an old
	// disk may know few or none of them, and without a quorum of managers nothing can start anyway.
	isConclusive := absentCount == 0 || len(managers.ListVoters())-absentCount >= managers.GetQuorum() && e.config.Witness.HasHeardHosts()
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

func (e *embedded) recordRevisions(ctx context.Context) (err error) {
	switch {
	case e.peers != nil && !e.isSoleVoter():
		_, err = e.peers.observeWitnesses(ctx, e.config.listOtherVoters(e.config.getKnownManagers()))
	case e.config.Witness.CheckDisk() != nil:
		return e.handleOldSoleDisk()
	case e.config.Witness.AwaitsHosts():
		// A single manager runs before its disk is judged. Its own writes must not raise the revision of an
		// old disk to that which the hosts remember.
		return nil
	}
	encodedSet, recordErr := e.recordOwnRevision(ctx)
	if recordErr == nil && encodedSet != nil {
		recordErr = e.announceSelf(ctx, encodedSet)
	}
	return errors.Join(err, recordErr)
}

// handleOldSoleDisk leaves the disk of a single manager old, since it has no peer to catch up from. But if hosts report
// that managers have been added since, it stops the member, which rejoins those at the next start.
func (e *embedded) handleOldSoleDisk() error {
	err := e.config.Witness.SaveEvidence()
	if set := e.config.Witness.GetManagerSet(); err == nil && set != nil && !set.IsSoleVoter(e.config.Name) {
		e.config.Logger.Error("this disk is from before other managers were added; the next start replaces its data")
		e.server.Stop()
	}
	return err
}

// recordOwnRevision also returns the member's value of managersKey, or nil.
func (e *embedded) recordOwnRevision(ctx context.Context) (encodedSet []byte, err error) {
	response, err := e.client.Txn(ctx).Then(
		clientv3.OpGet(lineageKey, clientv3.WithSerializable()),
		clientv3.OpGet(hostPrefix, clientv3.WithSerializable(), clientv3.WithPrefix(), clientv3.WithCountOnly()),
		clientv3.OpGet(managersKey, clientv3.WithSerializable()),
	).Commit()
	if err != nil {
		return nil, err
	}
	lineage, hosts := response.Responses[0].GetResponseRange(), response.Responses[1].GetResponseRange()
	if len(lineage.Kvs) == 0 {
		// No manager has led yet.
		return nil, nil
	}
	if pairs := response.Responses[2].GetResponseRange().Kvs; len(pairs) > 0 {
		encodedSet = pairs[0].Value
	}
	return encodedSet, e.config.Witness.Advance(string(lineage.Kvs[0].Value), uint64(response.Header.Revision), uint32(hosts.Count))
}
