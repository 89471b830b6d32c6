package transfer

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// MaxStdinBytes limits a job's standard input.
const MaxStdinBytes = 1 << 30

func newStdinEntry(size uint64) (*jobfspb.Entry, error) {
	if size > MaxStdinBytes {
		return nil, fmt.Errorf("standard input has %d bytes, above the limit of %s; pass large data as a file in the input directory", size, humanize.IBytes(MaxStdinBytes))
	}
	return &jobfspb.Entry{Path: []byte("standard input"), Size: size}, nil
}
