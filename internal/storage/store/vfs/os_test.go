package vfs

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFileSystemWithoutInodesHasNoFreeBytes(t *testing.T) {
	for _, test := range []struct{ inodeCount, freeInodeCount, expected uint64 }{{1000, 500, 4096}, {1000, 3, 0}, {0, 0, 4096}} {
		if actual := computeFreeBytes(&unix.Statfs_t{Bavail: 1, Bsize: 4096, Files: test.inodeCount, Ffree: test.freeInodeCount}); actual != test.expected {
			t.Errorf("%d bytes are free with %d of %d inodes, expected %d", actual, test.freeInodeCount, test.inodeCount, test.expected)
		}
	}
}
