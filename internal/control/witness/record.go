// Package witness recognizes a manager that returns with an old disk, such as a restored snapshot.
// Raft assumes that a member never forgets, and an old disk is consistent in itself, so only other
// nodes can tell.
//
// Each manager records on its disk the etcd revision that it has reached, and only then publishes it.
// The other managers and all hosts remember what it has published. Therefore:
//   - No node has seen a revision above that on a current disk.
//   - A disk is old if any node has. The converse holds for disks that are older than the delay of
//     publication: about a second.
//
// The set of managers spreads and is remembered in the same way.
package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/control/witness/witnesspb"
)

const formatVersion = 1

// readRecord returns an empty record if path does not exist.
func readRecord(path string) (*witnesspb.Record, error) {
	record := &witnesspb.Record{FormatVersion: formatVersion}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return record, nil
	}
	if err == nil {
		err = proto.Unmarshal(data, record)
	}
	if err == nil && record.GetFormatVersion() != formatVersion {
		err = fmt.Errorf("format version %d, expected %d", record.GetFormatVersion(), formatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("read the managers' disk revisions from %s: %w", path, err)
	}
	return record, nil
}

func writeRecord(path string, record *witnesspb.Record) error {
	data, err := proto.Marshal(record)
	if err == nil {
		err = atomicfile.Write(path, data)
	}
	if err != nil {
		return fmt.Errorf("write the managers' disk revisions to %s: %w", path, err)
	}
	return nil
}
