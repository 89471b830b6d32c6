package store

import (
	"bytes"
	"context"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// testOverlay fills each extent with its page number, and then calls afterRead.
type testOverlay struct{ afterRead func() }

func (o *testOverlay) ReadOverlay(_ context.Context, extents []sparse.Extent, buffer []byte) error {
	for _, extent := range extents {
		buffer = buffer[copy(buffer, bytes.Repeat([]byte{byte(extent.Offset / pageSize)}, int(extent.Length))):]
	}
	o.afterRead()
	return nil
}

func TestOverlayIsReadableOnlyWhileServed(t *testing.T) {
	source, destination := startHost(t), startHost(t)
	written := source.writeDense(t, mebibyte)
	image := destination.open(t, written.GetReference(), source.address)
	extents, buffer := []sparse.Extent{{Offset: 7 * pageSize, Length: pageSize}, {Offset: 9 * pageSize, Length: pageSize}}, make([]byte, 2*pageSize)
	checkError(t, image.ReadOverlay(t.Context(), extents, buffer), ErrUnavailable)

	withdraw := written.ServeOverlay(&testOverlay{afterRead: func() {}})
	checkNoError(t, image.ReadOverlay(t.Context(), extents, buffer))
	if buffer[0] != 7 || buffer[pageSize] != 9 {
		t.Errorf("the pages start with %d and %d, expected 7 and 9", buffer[0], buffer[pageSize])
	}
	checkError(t, image.ReadOverlay(t.Context(), extents[:1], buffer), ErrInvalid)
	checkError(t, image.ReadOverlay(t.Context(), []sparse.Extent{{Length: 2 * batchSize}}, buffer), ErrUnavailable)

	// The source of an aborted migration resumes while a read is in progress.
	written.ServeOverlay(&testOverlay{afterRead: withdraw})
	checkError(t, image.ReadOverlay(t.Context(), extents, buffer), ErrUnavailable)
}

// testFeed lists one page, whose number is the sum of the request's region and index.
type testFeed struct{ testOverlay }

func (*testFeed) ListFeedBatch(_ context.Context, region int, index uint32) ([]sparse.Extent, error) {
	return []sparse.Extent{{Offset: (uint64(region) + uint64(index)) * pageSize, Length: pageSize}}, nil
}

func TestMovingImageComesFromHoldersAndItsFeedFromTheSource(t *testing.T) {
	const baseBytes = 16 * mebibyte
	source, holder, base := startPair(t, baseBytes)
	moving := source.write(t, base, "", change{data: generateData(newRandom(2), pageSize)})
	open := func() *Image {
		image, err := startHost(t).OpenMovingImage(t.Context(), testJob, moving.GetReference(), source.address, []string{holder.address})
		checkNoError(t, err)
		return image
	}
	earlierBytes, image := source.servedBytes.Load(), open()
	checkContents(t, image, moving.model)
	if sentBytes := source.servedBytes.Load() - earlierBytes; sentBytes > baseBytes/4 {
		t.Errorf("the source sent %d of %d bytes, expected only the changed blocks", sentBytes, baseBytes)
	}

	_, err := image.ListFeedBatch(t.Context(), 2, 3)
	checkError(t, err, ErrUnavailable)
	moving.ServeOverlay(&testFeed{})
	if extents, err := image.ListFeedBatch(t.Context(), 2, 3); err != nil || len(extents) != 1 || extents[0].Offset != 5*pageSize {
		t.Errorf("the batch is %v with error %v, expected page 5", extents, err)
	}

	holder.Close()
	checkContents(t, open(), moving.model)
}
