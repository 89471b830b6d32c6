package joblog

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/joblog/joblogpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// batchSize is the number of bytes after which a batch is sent.
const batchSize = 256 << 10

// recordOverhead approximates the encoded size of a record without its data.
const recordOverhead = 16

// SendFunc receives records in log order.
type SendFunc func(*gangpb.LogBatch) error

// Read sends the published records from the beginning. With follow it continues until the log is
// closed, and then returns ErrClosed.
func (l *Log) Read(ctx context.Context, follow bool, send SendFunc) error {
	for start := uint64(0); ; {
		var end uint64
		err := l.waitUntil(ctx, func() bool {
			end = l.publishedSize
			return end > start || !follow
		})
		if err != nil {
			return err
		}
		if err := l.sendRange(ctx, start, end, send); err != nil || !follow {
			return err
		}
		start = end
	}
}

func (l *Log) sendRange(ctx context.Context, start, end uint64, send SendFunc) error {
	err := sendRecords(l.records.newRangeReader(ctx, start, end), send)
	if errors.Is(err, os.ErrClosed) {
		return ErrClosed
	}
	return err
}

// ReadImage sends the records of a saved log.
func ReadImage(ctx context.Context, image sparse.Reader, send SendFunc) error {
	state := &joblogpb.State{}
	if err := sparse.ReadMessage(ctx, image, stateRegion, formatVersion, state); err != nil {
		return err
	}
	records := &spool{base: image, region: recordsRegion, baseSize: state.RecordsSize}
	return sendRecords(records.newRangeReader(ctx, 0, state.RecordsSize), send)
}

// ReadDirectory sends the records of a closed log that was opened in directory without an image.
func ReadDirectory(directory string, send SendFunc) error {
	file, err := os.Open(filepath.Join(directory, recordsFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	return sendRecords(file, send)
}

func sendRecords(reader io.Reader, send SendFunc) error {
	buffered := bufio.NewReaderSize(reader, 64<<10)
	batch, size := &gangpb.LogBatch{}, 0
	for {
		record := &gangpb.LogRecord{}
		err := protodelim.UnmarshalFrom(buffered, record)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return fmt.Errorf("read log record: %w", err)
		}
		batch.Records = append(batch.Records, record)
		if size += len(record.Data) + recordOverhead; size >= batchSize {
			if err := send(batch); err != nil {
				return err
			}
			batch, size = &gangpb.LogBatch{}, 0
		}
	}
	if len(batch.Records) == 0 {
		return nil
	}
	return send(batch)
}
