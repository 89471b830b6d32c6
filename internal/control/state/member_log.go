package state

import (
	"context"
	"encoding/json"
	"errors"
	"expvar"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// startingFile exists in a member's directory from a start beside a quorum of the others until the member
// is ready. Data that has failed one such start is replaced at the next.
const startingFile = "starting"

var errNoRaftLeader = errors.New("no other manager is the Raft leader")

// acknowledgedIndexes maps each member's ID to the highest log index that it has acknowledged to the Raft leader.
type acknowledgedIndexes map[string]uint64

// getAcknowledgedIndexes returns nil unless server is the Raft leader. etcd exports them only through expvar.
//
// An election resets them to 0, which by itself says nothing about a member's log. So they count only after a
// linearizable read, which needs a commit in the leader's term. If a member's index is then still 0, a quorum
// of the others has every committed entry, and no entry depends on that member's log.
func getAcknowledgedIndexes(ctx context.Context, server *etcdserver.EtcdServer) acknowledgedIndexes {
	initial := readRaftStatus()
	if server.Leader() != server.MemberID() {
		return nil
	}
	if _, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(versionKey)}); err != nil {
		return nil
	}
	status, indexes := readRaftStatus(), acknowledgedIndexes{}
	// Only a leader's status has the progress of members.
	if status.ID != server.MemberID().String() || status.Term != initial.Term || len(status.Progress) == 0 {
		return nil
	}
	for id, progress := range status.Progress {
		indexes[id] = progress.Match
	}
	return indexes
}

type raftStatus struct {
	ID       string
	Term     uint64
	Progress map[string]struct{ Match uint64 }
}

// readRaftStatus returns that of the process's newest member, or the zero value if it is unreadable.
func readRaftStatus() (status raftStatus) {
	if json.Unmarshal([]byte(expvar.Get("raft.status").String()), &status) != nil {
		return raftStatus{}
	}
	return status
}

func (e *embedded) getStartingPath() string {
	return filepath.Join(datadir.ToMemberDir(e.config.Directory), startingFile)
}

// checkMemberData returns nil if the stopped member's data is readable, its ID is still in the cluster, and
// its log has every entry that it has acknowledged to the Raft leader.
func (e *embedded) checkMemberData(ctx context.Context) error {
	if _, err := os.Stat(e.getStartingPath()); !errors.Is(err, fs.ErrNotExist) {
		return errors.New("the member's previous start did not finish")
	}
	database, err := bolt.Open(datadir.ToBackendFileName(e.config.Directory), 0, &bolt.Options{ReadOnly: true, Timeout: queryTimeout})
	if err != nil {
		return fmt.Errorf("open the member's database: %w", err)
	}
	_ = database.Close()
	id, lastIndex, err := readLogEnd(datadir.ToWALDir(e.config.Directory))
	if err != nil {
		return fmt.Errorf("read the member's log: %w", err)
	}
	for _, indexes := range queryPeers[acknowledgedIndexes](ctx, e.peers, indexesPath) {
		if indexes == nil {
			continue
		}
		if index, isMember := indexes[id.String()]; !isMember || index > lastIndex {
			return fmt.Errorf("member %s has been removed, or has acknowledged entries after its last index %d", id, lastIndex)
		}
		return nil
	}
	return errNoRaftLeader
}

func readLogEnd(directory string) (id types.ID, lastIndex uint64, err error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil || len(snapshots) == 0 {
		return 0, 0, errors.Join(wal.ErrSnapshotNotFound, err)
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), directory, snapshot)
	if err != nil {
		return 0, 0, err
	}
	defer log.Close()
	encodedMetadata, _, entries, err := log.ReadAll()
	if err != nil {
		return 0, 0, err
	}
	var metadata etcdserverpb.Metadata
	err = proto.Unmarshal(encodedMetadata, &metadata)
	return types.ID(metadata.GetNodeID()), snapshot.GetIndex() + uint64(len(entries)), err
}
