package store

import (
	"bytes"
	"errors"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store/vfs"
	"github.com/gang-cluster/gang/internal/storage/store/vfs/vfstest"
)

// cacheRecorder counts the bytes that bypass the page cache or leave it.
type cacheRecorder struct {
	vfs.FS
	// directErr, unless it is nil, fails direct writes.
	directErr                                    error
	directBytes, evictedBytes, uncachedNodeCount atomic.Int64
}

func (r *cacheRecorder) Open(path string) (vfs.File, error) {
	file, err := r.FS.Open(path)
	return recordedFile{file, r}, err
}

type recordedFile struct {
	vfs.File
	recorder *cacheRecorder
}

func (f recordedFile) Evict(offset, length int64) error {
	data := make([]byte, length)
	_, err := f.ReadAt(data, offset)
	f.recorder.evictedBytes.Add(length)
	f.recorder.uncachedNodeCount.Add(int64(bytes.Count(data, []byte(nodeMagic))))
	return errors.Join(err, f.File.Evict(offset, length))
}

func (f recordedFile) WriteDirect(data []byte, offset int64) (int, error) {
	if f.recorder.directErr != nil {
		return 0, f.recorder.directErr
	}
	f.recorder.directBytes.Add(int64(len(data)))
	f.recorder.uncachedNodeCount.Add(int64(bytes.Count(data, []byte(nodeMagic))))
	return f.File.WriteDirect(data, offset)
}

func TestSaveLeavesOnlyNodesInThePageCacheAndPrecopyAll(t *testing.T) {
	const excessBytes = 32 * mebibyte
	data := generateData(newRandom(1), maxDirtyBytes+excessBytes)
	for name, test := range map[string]struct {
		class                           pacing.Class
		directErr                       error
		minDirectBytes, minEvictedBytes int64
	}{
		"save":                       {pacing.Save, nil, maxDirtyBytes + excessBytes/2, 0},
		"save without direct writes": {pacing.Save, errors.ErrUnsupported, 0, excessBytes / 2},
		"pre-copy":                   {pacing.Precopy, nil, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			disks := []*cacheRecorder{{FS: vfs.OS{}, directErr: test.directErr}, {FS: vfs.OS{}, directErr: test.directErr}}
			primary, replica := startHostOn(t, disks[0], t.TempDir()), startHostOn(t, disks[1], t.TempDir())
			v, err := primary.tryWrite(pacing.WithClass(t.Context(), test.class), version{}, replica.address, change{data: data})
			checkNoError(t, err)
			for _, disk := range disks {
				directBytes, evictedBytes, nodeCount := disk.directBytes.Load(), disk.evictedBytes.Load(), disk.uncachedNodeCount.Load()
				if directBytes < test.minDirectBytes || evictedBytes < test.minEvictedBytes || nodeCount > 0 || test.class == pacing.Precopy && directBytes+evictedBytes > 0 {
					t.Errorf("%d bytes bypassed the cache and %d left it, with %d nodes; expected at least %d and %d, no node, and nothing of a pre-copy",
						directBytes, evictedBytes, nodeCount, test.minDirectBytes, test.minEvictedBytes)
				}
			}
			checkContents(t, v.Image, v.model)
			checkContents(t, replica.open(t, v.GetReference()), v.model)
		})
	}
}

func TestDirectWritesSurviveAPowerLossOncePinned(t *testing.T) {
	const length = 2*nodeGroupSize*fanout*pageSize + 5*pageSize
	primary, replica, random := startHost(t), startHost(t), newRandom(1)
	var v version
	for operation, c := range []change{{data: generateData(random, length)}, {offset: 3 * pageSize, data: generateData(random, length/2+pageSize/2)}} {
		v = primary.write(t, v, replica.address, c)
		checkNoError(t, v.Pin(t.Context(), Generation{1, uint64(operation)}))
		replicate(t, v.Image, replica, uint64(operation))
		primary, replica = primary.cutPower(t), replica.cutPower(t)
		primary.checkHeld(t, v)
		replica.checkHeld(t, v)
		v.Image = primary.open(t, v.GetReference())
	}
}

func TestFailedDirectWriteFailsTheImage(t *testing.T) {
	for directErr, expected := range map[error]error{syscall.EIO: syscall.EIO, syscall.ENOSPC: ErrDiskFull} {
		primary := startHostOn(t, &cacheRecorder{FS: vfstest.New(), directErr: directErr}, testDirectory)
		_, err := primary.tryWrite(t.Context(), version{}, startHost(t).address, change{data: generateData(newRandom(1), 8*mebibyte)})
		checkError(t, err, expected)
	}
}

func TestRefusedDirectWriteLeavesTheFileUsable(t *testing.T) {
	file, err := vfs.OS{}.Create(filepath.Join(t.TempDir(), "file"))
	checkNoError(t, err)
	defer file.Close()
	// A file system that needs no alignment accepts it.
	if _, err := file.WriteDirect([]byte("unaligned"), 1); err != nil {
		checkError(t, err, errors.ErrUnsupported)
	}
	_, err = file.WriteAt([]byte("unaligned"), 1)
	checkNoError(t, err)
}
