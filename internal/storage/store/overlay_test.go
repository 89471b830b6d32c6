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
