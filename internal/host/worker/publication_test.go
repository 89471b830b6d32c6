package worker_test

import (
	"context"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// openPublishingDirectory makes host a the coordinator's host in operation 2.
func (h *harness) openPublishingDirectory() *jobfs.Server {
	ctx := h.t.Context()
	writer, err := h.a.store.NewWriter(ctx, h.job.Id, nil, store.WriterOptions{})
	h.check(err)
	tree, _, err := jobfs.BuildInputTree([]*jobfspb.Entry{{Path: []byte("."), Mode: syscall.S_IFDIR | 0o755}}, 0)
	h.check(err)
	h.check(jobfs.WriteTree(ctx, writer, tree.Encode()))
	input, err := writer.Finish(ctx)
	h.check(err)
	defer input.Close()
	h.job.Checkpoint = &gangpb.Checkpoint{Directory: &gangpb.SavedImage{Reference: input.GetReference()}}
	h.job.Spec.IsPublishedByClient, h.job.Spec.OutboundDestinations = true, []string{"127.0.0.1:1"}
	h.runSteps(h.a, 2, &workerpb.Command{Step: &workerpb.Command_OpenShared{OpenShared: &workerpb.OpenShared{Job: h.job}}}, newFinish())
	return h.a.GetDirectoryServer(h.job.Id)
}

func TestWaitingMessageNeedsAnotherCutUnlessTheSavedOneCommits(t *testing.T) {
	h := newHarness(t, longInterval)
	files := h.openPublishingDirectory()
	files.RequireSnapshot()
	ctx, cancel := context.WithCancel(t.Context())
	if err := files.WaitForPublication(ctx, cancel); err == nil {
		t.Fatal("the wait has ended without a publication")
	}
	for index, expected := range []jobfs.PublicationDemand{jobfs.DemandAwaited, jobfs.DemandAwaited, jobfs.DemandNone} {
		operation, save := uint64(3+index), h.newSave()
		save.GetSave().Plan.DirectoryReplica = "b"
		h.runSteps(h.a, operation, newFreeze(), newCapture(), newResume(), save)
		if expected == jobfs.DemandNone {
			h.savedOperation = operation
		}
		h.runSteps(h.a, operation, newFinish())
		if demand := files.GetPublicationDemand(); demand != expected {
			t.Errorf("the demand is %d after operation %d with saved operation %d, expected %d", demand, operation, h.savedOperation, expected)
		}
	}
}
