// Package backup reads and writes backups of the managers. A backup is a statepb.Backup compressed
// with gzip, whose checksum detects damage. It holds the authority's key, and is not encrypted.
package backup

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	// FormatVersion is the value of Backup.FormatVersion that this release writes and reads.
	FormatVersion = 1
	// maxUncompressedBytes is far above the records of 1,200 hosts, 2,000 jobs and 100,000 events.
	maxUncompressedBytes = 1 << 30
)

// WriteFile durably replaces path with a file that only the calling user can read.
func WriteFile(path string, backup *statepb.Backup) error {
	encoded, err := proto.Marshal(backup)
	if err != nil {
		return fmt.Errorf("encode backup: %w", err)
	}
	if len(encoded) > maxUncompressedBytes {
		return fmt.Errorf("the backup has %d bytes, above the limit of %d", len(encoded), maxUncompressedBytes)
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = writer.Write(encoded)
	if err := errors.Join(err, writer.Close()); err != nil {
		return fmt.Errorf("compress backup: %w", err)
	}
	return atomicfile.Write(path, compressed.Bytes())
}

// ReadFile returns what WriteFile wrote. The error wraps fs.ErrNotExist if there is no file.
func ReadFile(path string) (*statepb.Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	backup, err := decodeBackup(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not an intact backup: %w", path, err)
	}
	return backup, nil
}

func decodeBackup(compressed io.Reader) (*statepb.Backup, error) {
	reader, err := gzip.NewReader(compressed)
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(reader, maxUncompressedBytes+1))
	if err != nil {
		return nil, err
	}
	if len(encoded) > maxUncompressedBytes {
		return nil, fmt.Errorf("it exceeds the limit of %d bytes", maxUncompressedBytes)
	}
	backup := &statepb.Backup{}
	if err := proto.Unmarshal(encoded, backup); err != nil {
		return nil, err
	}
	if backup.GetFormatVersion() != FormatVersion {
		return nil, fmt.Errorf("format version %d, expected %d", backup.GetFormatVersion(), FormatVersion)
	}
	if backup.GetRecords().GetClusterId() == "" {
		return nil, errors.New("it has no cluster ID")
	}
	return backup, nil
}
