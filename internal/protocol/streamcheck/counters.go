// Package streamcheck verifies that the streams of a cut have lost and duplicated no byte.
package streamcheck

import (
	"errors"
	"fmt"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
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
