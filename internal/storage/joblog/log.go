// Package joblog keeps the standard streams of a job, so that they roll back with a cut.
//
// Invariants:
//   - Each byte of a rank's stream is appended once, however often it is sent.
//   - A record holds whole lines, except at the end of a stream and within an overlong line.
//   - Followers see only published records. The owner publishes output once it knows that no fault
//     caused it, which keeps the error messages of a failed incarnation from the user.
package joblog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/joblog/joblogpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// maxLineLength is the length at which an incomplete line is recorded without its end.
const maxLineLength = 64 << 10

const (
	recordsFileName = "records"
	stdinFileName   = "stdin"
)

// ErrClosed reports a call on a closed log.
var ErrClosed = errors.New("job log is closed")

type streamKey struct {
	rank   uint32
	stream gangpb.LogStream
}

// tail is the part of a stream that is not in a record yet.
type tail struct {
	offset uint64
	data   []byte
}

// Log holds the standard streams of one incarnation. It is safe for concurrent use.
type Log struct {
	disk       *diskio.Disk
	admitStdin diskspace.AdmitFunc

	records *spool
	stdin   *spool
	// directory and fileInodes belong to CopyToFiles.
	directory  Directory
	fileInodes []uint64
	positions  commitPositions

	// onCommit, if set, is called at the first MarkCommitted.
	onCommit atomic.Pointer[func()]

	mu            sync.Mutex
	tails         map[streamKey]tail
	publishedSize uint64
	stdinEnded    bool
	closed        bool
	// stdinClientCount is the number of calls of HoldStdin in progress.
	stdinClientCount int
	// changed is closed and replaced when publishedSize, the committed size, stdin or closed changes.
	changed chan struct{}
}

// Open starts a log whose new data goes to files in directory, which is on disk. It continues from image, which must
// stay readable until Close, or is empty if image is nil.
func Open(ctx context.Context, disk *diskio.Disk, directory string, image sparse.Reader) (*Log, error) {
	state := &joblogpb.State{}
	if image != nil {
		if err := sparse.ReadMessage(ctx, image, stateRegion, formatVersion, state); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	records, err := openSpool(disk, filepath.Join(directory, recordsFileName), image, recordsRegion, state.RecordsSize)
	if err != nil {
		return nil, err
	}
	stdin, err := openSpool(disk, filepath.Join(directory, stdinFileName), image, stdinRegion, state.StdinSize)
	if err != nil {
		return nil, errors.Join(err, records.file.Close())
	}
	log := &Log{
		disk:       disk,
		admitStdin: diskspace.NewGuard(directory, diskspace.MPI),
		records:    records, stdin: stdin, tails: map[streamKey]tail{},
		publishedSize: state.RecordsSize, stdinEnded: state.StdinEnded, fileInodes: state.FileInodes, changed: make(chan struct{}),
	}
	log.positions.accepted.Store(state.RecordsSize)
	log.positions.committed.Store(state.RecordsSize)
	for _, record := range state.Tails {
		log.tails[streamKey{record.Rank, record.Stream}] = tail{record.Offset, record.Data}
	}
	return log, nil
}

// SetDamageHandler must precede the first read. handle is called when a disk fault has changed the log's files.
func (l *Log) SetDamageHandler(handle func(error)) {
	l.records.onDamage, l.stdin.onDamage = handle, handle
}

// Append adds output, which need not be whole lines, and skips the bytes that the log already has.
// With endOfStream it also records an incomplete last line.
func (l *Log) Append(output *gangpb.LogRecord, endOfStream bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return ErrClosed
	}
	key := streamKey{output.Rank, output.Stream}
	current := l.tails[key]
	size := current.offset + uint64(len(current.data))
	if output.Offset > size {
		return fmt.Errorf("append to %s of rank %d: offset %d, expected at most %d", output.Stream, output.Rank, output.Offset, size)
	}
	data := append(current.data, skipBytes(output.Data, size-output.Offset)...)
	length := bytes.LastIndexByte(data, '\n') + 1
	if endOfStream || len(data)-length >= maxLineLength {
		length = len(data)
	}
	if length > 0 {
		var encoded bytes.Buffer
		record := &gangpb.LogRecord{Rank: output.Rank, Stream: output.Stream, Offset: current.offset, Data: data[:length]}
		if _, err := protodelim.MarshalTo(&encoded, record); err != nil {
			return err
		}
		if err := l.records.appendBytes(encoded.Bytes()); err != nil {
			return err
		}
		l.appendToFileLocked(key, record.Data)
	}
	l.tails[key] = tail{current.offset + uint64(length), bytes.Clone(data[length:])}
	return nil
}

// GetSize returns the position after the last record, for Publish.
func (l *Log) GetSize() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.records.size
}

// Publish shows followers the records below size, a value that GetSize returned.
func (l *Log) Publish(size uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if size > l.publishedSize {
		l.publishedSize = size
		l.notifyLocked()
	}
}

// Close ends all followers and closes the log's files, which stay in the directory.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil
	}
	l.closed = true
	l.notifyLocked()
	return errors.Join(l.records.file.Close(), l.stdin.file.Close())
}

func (l *Log) notifyLocked() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// waitUntil returns once isReady, which runs with l.mu held, is true.
func (l *Log) waitUntil(ctx context.Context, isReady func() bool) error {
	for {
		l.mu.Lock()
		closed, changed := l.closed, l.changed
		ready := !closed && isReady()
		l.mu.Unlock()
		switch {
		case closed:
			return ErrClosed
		case ready:
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func skipBytes(data []byte, count uint64) []byte {
	return data[min(count, uint64(len(data))):]
}
