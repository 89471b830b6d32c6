package worker_test

import (
	"bytes"
	"testing"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/store"
)

func TestVolumeMovesAfterItsCommittedImageIsReleased(t *testing.T) {
	const inode = 2
	h := newHarness(t, longInterval)
	expected := bytes.Repeat([]byte("output"), 1<<17)
	id, _, err := h.a.volume.Load().WriteAt(inode, expected, 0)
	h.check(err)
	copied := h.runSteps(h.a, 2, h.newScan(), newPrecopy())

	// No source has this image, like one that a newer checkpoint has replaced.
	writer, err := h.startHost("c").store.NewWriter(t.Context(), h.job.Id, nil, store.WriterOptions{})
	h.check(err)
	h.check(writer.WriteAt(t.Context(), expected, 0))
	released, err := writer.Finish(t.Context())
	h.check(err)
	defer released.Close()
	moving := copied.Images[0].Volume
	moving.Committed = &workerpb.VolumeCopies{Reference: released.GetReference(), Addresses: []string{h.job.Addresses["a"].Control}}
	h.runSteps(h.b, 2, &workerpb.Command{Step: &workerpb.Command_Receive{Receive: &workerpb.Receive{Job: h.job, Source: "a", Images: copied.Images}}})

	h.check(h.a.store.Close())
	image, err := h.b.store.OpenImage(t.Context(), h.job.Id, moving.Reference, nil)
	h.check(err)
	objects, err := fsvolume.LoadVolumeImage(t.Context(), image)
	h.check(err)
	restored, actual := fsvolume.New(fsvolume.Config{}), make([]byte, len(expected))
	defer restored.Close()
	restored.Import(objects)
	h.check(restored.ReadAt(fsvolume.ObjectKey{Inode: inode, ID: id}, actual, 0))
	if !bytes.Equal(actual, expected) {
		t.Error("the destination's image differs from what was written")
	}
}
