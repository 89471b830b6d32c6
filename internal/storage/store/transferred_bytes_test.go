package store

import "testing"

func TestTransferredBytesCountWritesAndReplication(t *testing.T) {
	const length = 1 << 20
	source := startHost(t)
	written := source.writeDense(t, length)
	if actual := source.GetTransferredBytes(testJob); actual != length {
		t.Errorf("%d bytes after the write, expected %d", actual, length)
	}
	replicate(t, written.Image, startHost(t), 1)
	if actual := source.GetTransferredBytes(testJob); actual < 2*length {
		t.Errorf("%d bytes after the replication, expected at least %d", actual, 2*length)
	}
}
