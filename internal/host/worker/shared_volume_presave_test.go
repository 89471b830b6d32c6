package worker_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
)

func TestCutInheritsPresavedOutputAndHasLaterChanges(t *testing.T) {
	const inode, outputBytes = 2, 20 << 20
	h := newHarness(t, longInterval)
	h.runSteps(h.a, 2, newFreeze(), newCapture(), newResume(), h.newSave(), newFinish())
	pinned := make(chan struct{}, 1)
	h.b.disk.onPin.Store(new(func() {
		select {
		case pinned <- struct{}{}:
		default:
		}
	}))
	volume, expected := h.a.volume.Load(), make([]byte, outputBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	id, _, err := volume.WriteAt(inode, expected, 0)
	h.check(err)
	<-pinned

	copy(expected[100:], "changed")
	_, _, err = volume.WriteAt(inode, []byte("changed"), 100)
	h.check(err)
	result := h.runSteps(h.a, 3, newFreeze(), newCapture(), newResume(), h.newSave())
	if result.StoredBytes > outputBytes/10 {
		t.Errorf("the cut stored %d bytes, expected far fewer than the output's %d", result.StoredBytes, outputBytes)
	}
	image, err := h.b.store.OpenImage(t.Context(), h.job.Id, result.DirectoryVolume.Reference, nil)
	h.check(err)
	objects, err := fsvolume.LoadVolumeImage(t.Context(), image)
	h.check(err)
	restored, actual := fsvolume.New(fsvolume.Config{}), make([]byte, outputBytes)
	defer restored.Close()
	restored.Import(objects)
	h.check(restored.ReadAt(fsvolume.ObjectKey{Inode: inode, ID: id}, actual, 0))
	if !bytes.Equal(actual, expected) {
		t.Error("the replica's image differs from what was written")
	}
}
