package state

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap/zapcore"

	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/base/retry"
)

const (
	bootstrapRetryDelay = 25 * time.Millisecond
	// rejoinTimeout is how long a member with data waits for the others to replace it.
	rejoinTimeout       = 4 * time.Second
	waitingReportPeriod = 10 * time.Second
	// outdatedFile exists in a member's directory if its log is known to lack acknowledged entries.
	outdatedFile = "outdated"
)

// startWithPeers brings up the member of a manager that has a peer address:
//
//   - If the others have a quorum by themselves, a member whose disk is current keeps its data
//     and its vote. One with an empty, old or corrupt disk rejoins as a learner with a new ID.
//   - Otherwise, a member with data starts from it, as after a power loss, once all other managers,
//     or a quorum of the managers and half of the hosts, have confirmed that the disk is not old. An
//     old disk counts as empty.
//   - A member without data founds the cluster only if every other manager says that it has never
//     been part of a working one. Until then it waits.
//   - A manager that has been added joins like one with an empty disk. One that is not in the set waits.
//   - The only voter starts from its disk, which hosts then judge.
func (e *embedded) startWithPeers(ctx context.Context) (err error) {
	if e.peers, err = listenForPeers(e.config); err != nil {
		return err
	}
	startTime, reportTime := time.Now(), time.Now()
	for {
		err := e.tryStart(ctx, time.Since(startTime) < rejoinTimeout)
		if err == nil {
			return errors.Join(e.updateOwnPeerURL(ctx), os.RemoveAll(e.getStartingPath()), e.peers.markReady())
		}
		e.stopMember()
		e.server, e.client = nil, nil
		if !errors.Is(err, errRetry) {
			return err
		}
		if time.Since(reportTime) > waitingReportPeriod {
			reportTime = time.Now()
			e.config.Logger.Warn("waiting for the other managers", "peers", mapPeerAddresses(e.config.getKnownManagers()), "error", err)
		}
		if err := retry.Sleep(ctx, bootstrapRetryDelay); err != nil {
			return err
		}
	}
}

// errRetry marks a failure that depends on the other managers.
var errRetry = errors.New("not started yet")

func (e *embedded) tryStart(ctx context.Context, mayAwaitRejoin bool) error {
	managers := e.config.getKnownManagers()
	var byPhase map[phase][]string
	var query sync.WaitGroup
	query.Go(func() { byPhase = e.peers.queryPhases(ctx, managers) })
	disk, err := e.judgeDisk(ctx, managers)
	switch query.Wait(); {
	case err != nil:
		return err
	case e.config.getKnownManagers().GetVersion() != managers.GetVersion():
		return fmt.Errorf("%w: the set of managers has changed", errRetry)
	case managers.FindManager(e.config.Name) == nil:
		return fmt.Errorf("%w: %w", errRetry, newUnknownManagerError(e.config.Name))
	case managers.IsSoleVoter(e.config.Name):
		return e.start(ctx, newCluster, map[string]string{e.config.Name: e.getPeerAddress()})
	}
	if disk == diskUnconfirmed && len(byPhase[phaseReady]) >= managers.GetQuorum() && e.checkMemberData(ctx) == nil {
		disk = diskCurrent
	}
	hasData := disk == diskUnconfirmed || disk == diskCurrent
	if ready := byPhase[phaseReady]; len(ready) >= managers.GetQuorum() || len(ready) > 0 && !hasData {
		members, err := e.replaceUnusableMember(ctx, disk, ready)
		if members != nil {
			return e.startAsLearner(ctx, members)
		}
		if err != nil && (!hasData || mayAwaitRejoin) {
			return fmt.Errorf("%w: %w", errRetry, err)
		}
	}
	if isFounding := disk == diskEmpty && managers.GetVersion() == 0 && len(byPhase[phaseNew]) == len(e.config.Peers)-1; disk != diskCurrent && !isFounding {
		return fmt.Errorf("%w: this manager's disk is %s", errRetry, disk)
	}
	err = e.start(ctx, newCluster, mapPeerAddresses(managers))
	if err == nil && len(byPhase[phaseReady]) >= managers.GetQuorum() {
		return e.compareWithPeers(ctx)
	}
	if errors.Is(err, ErrStopped) {
		return fmt.Errorf("%w: %w", errRetry, err)
	}
	return err
}

// replaceUnusableMember returns the cluster's members if the managers at addresses have replaced this one with
// a learner, and nil if it can start from its data. A replacement costs a vote until the learner has caught up.
func (e *embedded) replaceUnusableMember(ctx context.Context, disk diskState, addresses []string) (map[string]string, error) {
	if disk == diskCurrent {
		err := e.checkMemberData(ctx)
		if err == nil {
			return nil, atomicfile.Write(e.getStartingPath(), nil)
		}
		if errors.Is(err, errNoRaftLeader) {
			return nil, err
		}
		e.config.Logger.Warn("this manager's data must be replaced", "error", err)
	}
	return e.peers.requestRejoin(ctx, addresses)
}

func (e *embedded) startAsLearner(ctx context.Context, members map[string]string) error {
	e.config.Logger.Info("rejoining the other managers as a learner")
	if err := e.peers.markFormed(); err != nil {
		return err
	}
	// The rename is atomic, so that a crash never leaves part of the old member to start from.
	member, discarded := filepath.Join(e.config.Directory, "member"), filepath.Join(e.config.Directory, "discarded")
	if err := os.RemoveAll(discarded); err != nil {
		return err
	}
	if err := os.Rename(member, discarded); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := e.start(ctx, existingCluster, members); err != nil {
		return fmt.Errorf("%w: %w", errRetry, err)
	}
	_, err := e.recordOwnRevision(ctx)
	return errors.Join(err, os.RemoveAll(discarded))
}

// recordOutdatedLog is a hook of etcd's logger. Raft panics when a leader commits an entry that this
// member has acknowledged and no longer has, which proves that its disk is old. At its next start it
// could elect a leader that lacks committed entries, so it must remember not to use this log. Only the
// text tells this panic from those of a failing disk, so a test provokes it in the real Raft.
func (e *embedded) recordOutdatedLog(entry zapcore.Entry) error {
	if entry.Level != zapcore.PanicLevel || !strings.HasPrefix(entry.Message, "tocommit(") {
		return nil
	}
	return atomicfile.Write(filepath.Join(e.config.Directory, "member", outdatedFile), nil)
}

// hasMemberData reports whether directory has a log with which a member may vote.
func hasMemberData(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, "member", outdatedFile))
	return errors.Is(err, fs.ErrNotExist) && wal.Exist(filepath.Join(directory, "member", "wal"))
}
