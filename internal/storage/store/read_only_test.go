package store

import (
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/store/vfs/vfstest"
)

func TestReadOnlyDiskServesItsImages(t *testing.T) {
	_, holder, saved := startPair(t, mebibyte)
	holder = holder.cutPower(t)
	holder.disk.SetHook(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OpenForReading || operation == vfstest.Read {
			return nil
		}
		return syscall.EROFS
	})
	checkContents(t, startHost(t).open(t, saved.GetReference(), holder.address), saved.model)
	holder.checkHeld(t, saved)
}
