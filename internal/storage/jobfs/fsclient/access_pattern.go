package fsclient

import (
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

const (
	// A sequential writer asks for sequentialLeaseFactor times what it has written in its current run.
	sequentialLeaseFactor   = 8
	maxSequentialLeaseBytes = 256 << 20
)

// writePrediction is count writes of length bytes, one at each multiple of stride from the current write.
type writePrediction struct {
	length, stride uint64
	count          uint32
}

// accessPattern predicts the reads or the writes of one file handle, for read-ahead and for range leases.
// It knows sequential runs, and runs that begin at a constant distance, as the records of one rank in a
// direct-access file or an MPI-IO view do.
type accessPattern struct {
	// The current run of sequential accesses is [runStart, runEnd).
	runStart, runEnd  uint64
	previousRunLength uint64
	// stride is the distance from the previous run, and isStrideRepeated says that the one before was equal.
	stride           uint64
	isStrideRepeated bool
}

func (p *accessPattern) trackAccess(offset, length uint64) {
	if offset != p.runEnd {
		stride := offset - p.runStart // A step backward is too large to be leased.
		p.isStrideRepeated = stride == p.stride
		p.previousRunLength, p.stride, p.runStart = p.runEnd-p.runStart, stride, offset
	}
	p.runEnd = offset + length
}

// getRepeatedStride returns 0 unless the latest runs began at a constant distance.
func (p *accessPattern) getRepeatedStride() uint64 {
	if p.isStrideRepeated {
		return p.stride
	}
	return 0
}

// trackWrite records a write and predicts the following ones.
func (p *accessPattern) trackWrite(offset, length uint64) writePrediction {
	p.trackAccess(offset, length)
	switch runLength := p.runEnd - p.runStart; {
	case offset == p.runStart && p.isStrideRepeated:
		return writePrediction{length: max(length, p.previousRunLength), stride: p.stride, count: wire.MaxPredictedCount}
	case runLength <= p.previousRunLength:
		return writePrediction{length: p.runStart + p.previousRunLength - offset, count: 1}
	default:
		return writePrediction{length: length + min(sequentialLeaseFactor*(offset-p.runStart), maxSequentialLeaseBytes), count: 1}
	}
}
