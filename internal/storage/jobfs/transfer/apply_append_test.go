package transfer

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAppendNeedsTheLockWhereItIsNotAtomic(t *testing.T) {
	var files [2]*os.File
	name := filepath.Join(t.TempDir(), "log")
	for index := range files {
		file, err := os.Create(name)
		requireNoError(t, err)
		defer file.Close()
		files[index] = file
	}
	requireNoError(t, unix.Flock(int(files[0].Fd()), unix.LOCK_EX))
	target := appendTarget{file: files[1]}
	requireNoError(t, target.lockFile(0, unix.EXT4_SUPER_MAGIC))
	if err := target.lockFile(0, unix.NFS_SUPER_MAGIC); !errors.Is(err, unix.EWOULDBLOCK) {
		t.Errorf("error %v on NFS, expected EWOULDBLOCK", err)
	}
}

func TestAppendRecordOfAnEarlierReleaseIsRead(t *testing.T) {
	expected := appendRecord{inode: 0x1a, unixTime: 0x5f, runStart: 1, runLength: 2, runOffset: 3, startHash: 4, endHash: 5, isComplete: true, tailStart: 6, previousHash: 7, syncedLength: unknownSyncedLength}
	if actual, isValid := parseAppendRecord("1a 5f 1 2 3 4 5 true 6 7"); !isValid || actual != expected {
		t.Errorf("the record is %+v with validity %t, expected %+v", actual, isValid, expected)
	}
}
