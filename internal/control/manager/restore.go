package manager

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/control/backup"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	// stagedBackupName is the backup that the first leader of an empty etcd imports.
	stagedBackupName = "staged-backup"
	exportChunkBytes = 1 << 20
)

var errBackupConflict = errors.New("cannot restore")

// StageBackup makes a manager that starts in dataDirectory import contents, if it is the first to lead.
func StageBackup(dataDirectory string, contents *statepb.Backup) error {
	if _, err := os.Stat(filepath.Join(dataDirectory, etcdDirectoryName)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s already holds a manager's records; move it away, or restore into another directory", dataDirectory), err)
	}
	staged := proto.CloneOf(contents)
	staged.StageTime = timestamppb.Now()
	return backup.WriteFile(filepath.Join(dataDirectory, stagedBackupName), staged)
}

// HasNoRecords reports whether dataDirectory is known to hold neither an etcd member nor a staged backup.
func HasNoRecords(dataDirectory string) bool {
	isMissing := func(name string) bool {
		_, err := os.Stat(filepath.Join(dataDirectory, name))
		return errors.Is(err, fs.ErrNotExist)
	}
	return isMissing(filepath.Join(etcdDirectoryName, "member")) && isMissing(stagedBackupName)
}

// loadRecords first imports the staged backup, if there is one and etcd holds no cluster.
func (m *manager) loadRecords(term *state.Term) (*statepb.Snapshot, error) {
	snapshot, err := term.Load()
	if err != nil || snapshot.GetClusterId() != "" && len(m.config.EtcdEndpoints) == 0 {
		return snapshot, err
	}
	path := filepath.Join(m.config.DataDirectory, stagedBackupName)
	staged, err := backup.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return snapshot, nil
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", state.ErrUnreadable, err)
	}
	if snapshot.GetClusterId() != "" {
		return snapshot, discardImportedBackup(path, staged, snapshot)
	}
	if err := term.Commit(leader.BuildRestoreChanges(staged, time.Now())); err != nil {
		return nil, err
	}
	m.config.Logger.Warn("restored the records from a backup", "backup_time", staged.GetTime().AsTime())
	if err := os.Remove(path); err != nil {
		return nil, err
	}
	return term.Load()
}

// discardImportedBackup removes the staged backup at path if another manager has imported its own copy into the external etcd that has snapshot.
func discardImportedBackup(path string, staged *statepb.Backup, snapshot *statepb.Snapshot) error {
	if staged.GetStageTime().AsTime().After(snapshot.GetRestoreTime().AsTime()) {
		return fmt.Errorf("%w: `gang restore` has staged a backup, but the external etcd still has records; "+
			"to restore it, stop all managers and run `etcdctl del --prefix /gang/`; to keep those records, remove %s", errBackupConflict, path)
	}
	return os.Remove(path)
}

func (s *clusterService) ExportRecords(_ *emptypb.Empty, stream gangpb.Cluster_ExportRecordsServer) error {
	snapshot, err := callCore(stream.Context(), s.manager, func(core *leader.Core, _ pki.Identity) (*statepb.Snapshot, error) {
		return core.ExportRecords(), nil
	})
	if err != nil {
		return err
	}
	encoded, err := proto.Marshal(snapshot)
	if err != nil {
		return err
	}
	for data := range slices.Chunk(encoded, exportChunkBytes) {
		if err := stream.Send(&gangpb.Chunk{Data: data}); err != nil {
			return err
		}
	}
	return nil
}

func (s *clusterService) FinishRestore(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	const pollInterval = 100 * time.Millisecond
	return &emptypb.Empty{}, retry.Until(ctx, pollInterval, func() (bool, error) {
		isFinished := false
		_, err := command(ctx, s.manager, func(core *leader.Core, _ pki.Identity) error {
			if isFinished = !core.MayReportRecords(); isFinished {
				core.FinishRestore()
			}
			return nil
		})
		return err != nil || isFinished, err
	})
}
