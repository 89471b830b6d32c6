package store

import (
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/store/vfs/vfstest"
)

func refuseHolePunching(operation vfstest.Operation, _ string) error {
	if operation == vfstest.PunchHole {
		return syscall.EOPNOTSUPP
	}
	return nil
}

func TestEmptyStoreRequiresHolePunching(t *testing.T) {
	disk := vfstest.New()
	disk.SetHook(refuseHolePunching)
	_, err := Open(Config{Directory: testDirectory, FS: disk})
	checkError(t, err, syscall.EOPNOTSUPP)
}

func TestStoreWithImagesOpensWithoutHolePunching(t *testing.T) {
	host := startHost(t)
	saved := host.writeDense(t, mebibyte)
	checkNoError(t, saved.Pin(t.Context(), Generation{1, 1}))
	host.Close()
	host.disk.SetHook(refuseHolePunching)
	startHostOn(t, host.disk, testDirectory).checkHeld(t, saved)
}
