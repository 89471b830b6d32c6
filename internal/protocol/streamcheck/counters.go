// Package streamcheck verifies that the streams of a cut have lost and duplicated no byte.
package streamcheck

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// endKey is a comparable StreamEnd.
type endKey struct {
	id          uint64
	isInitiator bool
}

func newEndKey(end *vnetpb.StreamEnd) endKey { return endKey{end.GetStreamId(), end.GetIsInitiator()} }

// VerifyCounters checks that the counters of all ranks describe a consistent cut: every stream has
// both ends or is finished, and for each TCP direction written == consumed + captured.
func VerifyCounters(allCounters []*vnetpb.StreamCounters) error {
	byEnd := make(map[endKey]*vnetpb.StreamCounters, len(allCounters))
	for _, counters := range allCounters {
		end := newEndKey(counters.End)
		if other := byEnd[end]; other != nil {
			return fmt.Errorf("verify stream %#x: ranks %d and %d both captured the same end", end.id, other.Rank, counters.Rank)
		}
		byEnd[end] = counters
	}
	for _, receiver := range allCounters {
		end := newEndKey(receiver.End)
		if err := verifyDirection(byEnd[endKey{end.id, !end.isInitiator}], receiver); err != nil {
			return fmt.Errorf("verify stream %#x at rank %d: %w", end.id, receiver.Rank, err)
		}
	}
	return nil
}

func verifyDirection(sender, receiver *vnetpb.StreamCounters) error {
	switch {
	case sender == nil && receiver.Finished:
		return nil
	case sender == nil:
		return errors.New("the stream is open, but no rank captured its other end")
	case sender.Finished != receiver.Finished || sender.HasByteCounts != receiver.HasByteCounts:
		return fmt.Errorf("finished=%t has_byte_counts=%t, but rank %d has finished=%t has_byte_counts=%t",
			receiver.Finished, receiver.HasByteCounts, sender.Rank, sender.Finished, sender.HasByteCounts)
	case receiver.HasByteCounts && sender.WrittenBytes != receiver.ConsumedBytes+receiver.CapturedBytes:
		return fmt.Errorf("rank %d wrote %d bytes, but %d were consumed and %d captured",
			sender.Rank, sender.WrittenBytes, receiver.ConsumedBytes, receiver.CapturedBytes)
	}
	return nil
}

// MaxSentCounterCount is the number of counters above which a host sends only their Digest. With streams between all pairs of
// ranks, their number grows with the square of the ranks.
const MaxSentCounterCount = 1024

// Digest summarizes counters. The digests of all ranks of a consistent cut add up to 0, and those of any other
// with a probability of 2^-64.
type Digest uint64

// ComputeDigest adds a hash of each direction at its sender, and subtracts it at its receiver.
func ComputeDigest(allCounters []*vnetpb.StreamCounters) (digest Digest) {
	for _, counters := range allCounters {
		if !counters.Finished {
			sender := newEndKey(counters.End)
			digest += hashDirection(sender, counters.HasByteCounts, counters.WrittenBytes)
			digest -= hashDirection(endKey{sender.id, !sender.isInitiator}, counters.HasByteCounts, counters.ConsumedBytes+counters.CapturedBytes)
		}
	}
	return digest
}

func hashDirection(sender endKey, hasByteCount bool, byteCount uint64) Digest {
	var encoded [18]byte
	binary.LittleEndian.PutUint64(encoded[:], sender.id)
	if sender.isInitiator {
		encoded[8] = 1
	}
	if hasByteCount {
		encoded[9] = 1
		binary.LittleEndian.PutUint64(encoded[10:], byteCount)
	}
	return Digest(xxh3.Hash(encoded[:]))
}

// Summarize replaces the counters of result by their digest if they are too many.
func Summarize(result *workerpb.Result) {
	if len(result.Counters) > MaxSentCounterCount {
		result.CountersDigest, result.Counters = new(uint64(ComputeDigest(result.Counters))), nil
	}
}

// VerifyResults is VerifyCounters for the results of all hosts, after Summarize.
func VerifyResults(results []*workerpb.Result) error {
	var counters []*vnetpb.StreamCounters
	var digest Digest
	isSummarized := false
	for _, result := range results {
		counters, digest = append(counters, result.Counters...), digest+Digest(result.GetCountersDigest())
		isSummarized = isSummarized || result.CountersDigest != nil
	}
	if !isSummarized {
		return VerifyCounters(counters)
	}
	if digest += ComputeDigest(counters); digest != 0 {
		return fmt.Errorf("verify the streams: the two ends of some stream disagree, since the digest of all counters is %#x, expected 0", digest)
	}
	return nil
}
