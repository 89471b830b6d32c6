package joblog

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/gang-cluster/gang/api/gangpb"
)

// CommitBuffer passes on the records of one reading by FollowCommits. Those of its held streams wait until a commit includes
// them, so that no restart changes what was printed.
type CommitBuffer struct {
	heldStreams []gangpb.LogStream
	print       func(*gangpb.LogRecord) error
	// file has the bytes [releasedSize, receivedSize) of the log. It is created on first use.
	file                                      *os.File
	releasedSize, receivedSize, committedSize uint64
}

// NewCommitBuffer returns a buffer that passes records to print. The caller must close it.
func NewCommitBuffer(heldStreams []gangpb.LogStream, print func(*gangpb.LogRecord) error) *CommitBuffer {
	return &CommitBuffer{heldStreams: heldStreams, print: print}
}

// Add prints the batch's records of other streams, and the held records that are committed now.
func (b *CommitBuffer) Add(batch *gangpb.LogBatch) error {
	var encoded bytes.Buffer
	for _, record := range batch.GetRecords() {
		if !slices.Contains(b.heldStreams, record.Stream) {
			if err := b.print(record); err != nil {
				return err
			}
		}
		if len(b.heldStreams) > 0 {
			if _, err := protodelim.MarshalTo(&encoded, record); err != nil {
				return err
			}
		}
	}
	if err := b.appendBytes(encoded.Bytes()); err != nil {
		return fmt.Errorf("buffer output until its checkpoint: %w", err)
	}
	b.committedSize = max(b.committedSize, batch.GetCommittedSize())
	return b.release(min(b.committedSize, b.receivedSize))
}

// ReleaseAll prints the remaining records. It is for a job that has ended, which no restart follows.
func (b *CommitBuffer) ReleaseAll() error { return b.release(b.receivedSize) }

// Close discards the remaining records.
func (b *CommitBuffer) Close() {
	if b.file != nil {
		b.file.Close()
	}
}

func (b *CommitBuffer) appendBytes(data []byte) (err error) {
	if len(data) == 0 {
		return nil
	}
	if b.file == nil {
		if b.file, err = createUnlinkedFile(); err != nil {
			return err
		}
	}
	_, err = b.file.WriteAt(data, int64(b.receivedSize-b.releasedSize))
	b.receivedSize += uint64(len(data))
	return err
}

// release prints the held records below size, and moves the others to the start of the file.
func (b *CommitBuffer) release(size uint64) error {
	if size <= b.releasedSize {
		return nil
	}
	length, remainingLength := int64(size-b.releasedSize), int64(b.receivedSize-size)
	err := sendRecords(io.NewSectionReader(b.file, 0, length), func(batch *gangpb.LogBatch) error {
		for _, record := range batch.Records {
			if slices.Contains(b.heldStreams, record.Stream) {
				if err := b.print(record); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	b.releasedSize = size
	if _, err := io.Copy(io.NewOffsetWriter(b.file, 0), io.NewSectionReader(b.file, length, remainingLength)); err != nil {
		return err
	}
	return b.file.Truncate(remainingLength)
}
