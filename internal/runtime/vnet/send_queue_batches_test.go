package vnet

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

func TestSendQueueRequestsShareBatchesButNoErrors(t *testing.T) {
	const rankCount, noRank = 100, -1
	for _, failingRank := range []int{noRank, 0, maxIdleSessionCount, rankCount - 1} {
		synctest.Test(t, func(t *testing.T) {
			var queryCount atomic.Int64
			batcher := newSendQueueBatcher(func(_ context.Context, entries sendQueueEntries) (queues []*vnetpb.SendQueue, _ error) {
				queryCount.Add(1)
				time.Sleep(time.Second)
				for _, entry := range entries {
					if int(entry.Rank) == failingRank {
						return nil, ErrTransient
					}
					queues = append(queues, &vnetpb.SendQueue{WrittenBytes: uint64(entry.Rank)})
				}
				return queues, nil
			})
			var ranks sync.WaitGroup
			for rank := range uint32(rankCount) {
				ranks.Go(func() {
					queues, err := batcher.fetchQueues(t.Context(), sendQueueEntries{{Rank: rank}, {Rank: rankCount + rank}})
					isRight := err == nil && len(queues) == 2 && queues[0].WrittenBytes == uint64(rank) && queues[1].WrittenBytes == uint64(rankCount+rank)
					if int(rank) == failingRank {
						isRight = errors.Is(err, ErrTransient)
					}
					if !isRight {
						t.Errorf("rank %d got %v and %v while rank %d fails", rank, queues, err, failingRank)
					}
				})
				synctest.Wait()
			}
			if ranks.Wait(); failingRank == noRank && queryCount.Load() != maxIdleSessionCount+1 {
				t.Errorf("%d ranks made %d queries, expected %d", rankCount, queryCount.Load(), maxIdleSessionCount+1)
			}
		})
	}
}
