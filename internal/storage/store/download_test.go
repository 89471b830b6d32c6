package store

import (
	"context"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/pacing"
)

func TestOnlyRepairLetsOthersRepeatItsDownload(t *testing.T) {
	l := startHost(t).writeDense(t, pageSize).lineage
	absent := block{address: address{segmentID: 1, page: 1}}
	for class, expected := range map[pacing.Class]bool{pacing.Repair: false, pacing.Precopy: true, pacing.Urgent: true} {
		finish, err := l.beginDownload(pacing.WithClass(t.Context(), class), []block{absent})
		checkNoError(t, err)
		if isAwaited := l.downloads[absent.address] != nil; isAwaited != expected {
			t.Errorf("other reads wait for a download of class %v: %t, expected %t", class, isAwaited, expected)
		}
		finish()
	}
}

// scriptedSource answers a read with the result of a function of its timeout.
type scriptedSource struct {
	source
	intercept func(ctx context.Context, timeout time.Duration) error
}

func (s *scriptedSource) readBlocks(ctx context.Context, blocks []block, data []byte, timeout time.Duration) error {
	if err := s.intercept(ctx, timeout); err != nil {
		return err
	}
	return s.source.readBlocks(ctx, blocks, data, timeout)
}

func TestReadFromASlowHolderDoesNotWaitForOneThatIsDown(t *testing.T) {
	for _, isSuspect := range []bool{false, true} {
		holder := startHost(t)
		expected := holder.writeDense(t, 4*mebibyte)
		image := startHost(t).open(t, expected.GetReference(), holder.address)
		slow := &scriptedSource{image.sources.sources[0], func(_ context.Context, timeout time.Duration) error {
			if timeout == failoverTimeout {
				return ErrUnavailable
			}
			return nil
		}}
		down := &scriptedSource{nil, func(ctx context.Context, timeout time.Duration) error {
			if timeout != failoverTimeout {
				<-ctx.Done()
			} else if isSuspect {
				t.Error("a read waited for the suspect alone")
			}
			return ErrUnavailable
		}}
		if image.sources.sources = []source{down, slow}; isSuspect {
			image.sources.suspects = []source{down}
		}
		ctx, cancel := context.WithTimeout(t.Context(), sourceTimeout)
		checkNoError(t, image.Fetch(ctx))
		cancel()
		checkContents(t, image, expected.model)
	}
}

func TestOneReadInEachPenaltyTriesAFailedSourceFirst(t *testing.T) {
	failed, healthy := source(peer{address: "failed"}), source(peer{address: "healthy"})
	sources := sourceSet{sources: []source{failed, healthy}, failureTimes: map[source]time.Time{failed: time.Now().Add(-sourcePenalty)}}
	for index, expected := range []source{failed, healthy, healthy} {
		if first := sources.listByPreference()[0]; first != expected {
			t.Errorf("read %d begins with %v, expected %v", index, first, expected)
		}
	}
}
