package worker_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func TestRedirectedSaveEndsOnTheNewReplica(t *testing.T) {
	h := newHarness(t, longInterval)
	setMemory(h.a.getRank(0), 41)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	h.check(err)
	defer listener.Close()
	h.job.Addresses["slow"] = &gangpb.HostAddress{Control: listener.Addr().String()}
	h.runSteps(h.a, 2, newFreeze(), newCapture(), newResume())
	save := h.addFence(2, h.newSave())
	save.GetSave().Plan.RankReplicas[0], save.GetSave().ReplicaTimeout = "slow", durationpb.New(longInterval)
	results := make(chan *workerpb.Result, 1)
	go func() { results <- h.execute(h.a, save) }()

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	conn, err := listener.Accept()
	h.check(err)
	defer conn.Close()
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	// The first command is that of an earlier cut.
	for operation, replica := range []string{"slow", "b"} {
		step := &workerpb.Redirect{Operation: uint64(1 + operation), Replicas: map[uint32]string{0: replica}, Addresses: map[string]string{replica: h.job.Addresses[replica].Control}}
		h.runSteps(h.a, 0, &workerpb.Command{Step: &workerpb.Command_Redirect{Redirect: step}})
	}
	var saved *gangpb.SavedImage
	select {
	case result := <-results:
		if result.Failure != nil {
			t.Fatalf("the save failed: %v", result.Failure)
		}
		saved = result.Images[0].Image
	case <-ctx.Done():
		t.Fatalf("the save has not ended after %v", waitTimeout)
	}
	if holder := saved.Holders[1]; holder.Host != "b" || holder.StoreId != h.b.store.GetID() {
		t.Fatalf("holders are %v, expected the store of b as the second", saved.Holders)
	}

	h.check(h.a.store.RemoveJob(h.job.Id))
	h.job.Incarnation, h.job.Checkpoint = 2, &gangpb.Checkpoint{Ranks: []*gangpb.SavedImage{saved, saved}}
	h.startIncarnation()
	if state := h.a.getRank(0).getState(); state.memory != 41 {
		t.Errorf("restored rank is %+v, expected memory 41", state)
	}
}

// waitForReplicaFailure returns the pending copy of host a's rank, once its transfer to replica has failed.
func (h *harness) waitForReplicaFailure(replica string, results <-chan *workerpb.Result) *workerpb.PendingCopy {
	h.t.Helper()
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if len(results) > 0 {
			h.t.Fatalf("the save ended with %v, expected it to wait for another host than %s", <-results, replica)
		}
		if copies := h.a.ListPendingCopies(h.getIncarnation()); len(copies) == 1 && copies[0].Failure.GetHost() == replica {
			return copies[0]
		}
	}
	h.t.Fatalf("no failure of %s was reported within %v", replica, waitTimeout)
	return nil
}

func TestSaveOutlastsFailedReplicaHosts(t *testing.T) {
	h := newHarness(t, longInterval)
	setMemory(h.a.getRank(0), 41)
	for _, name := range []string{"c", "d"} {
		h.check(h.startHost(name).store.Close())
	}
	h.runSteps(h.a, 2, newFreeze(), newCapture(), newResume())
	save := h.addFence(2, h.newSave())
	save.GetSave().Plan.RankReplicas[0] = "c"
	results := make(chan *workerpb.Result, 1)
	go func() { results <- h.execute(h.a, save) }()
	newRedirect := func(replica string) *workerpb.Command {
		step := &workerpb.Redirect{Operation: 2, Replicas: map[uint32]string{0: replica}, Addresses: map[string]string{replica: h.job.Addresses[replica].Control}}
		return h.addFence(0, &workerpb.Command{Step: &workerpb.Command_Redirect{Redirect: step}})
	}

	h.waitForReplicaFailure("c", results)
	delayed, redirect := newRedirect("c"), newRedirect("d")
	h.execute(h.a, redirect)
	h.execute(h.a, delayed)
	if pending := h.waitForReplicaFailure("d", results); pending.Sequence != redirect.Sequence || pending.SizeBytes == 0 || pending.TransferredBytes == 0 {
		t.Errorf("the pending copy is %v, expected sequence %d, a size and progress", pending, redirect.Sequence)
	}
	h.execute(h.a, newRedirect("b"))
	result := <-results
	if result.Failure != nil || result.Images[0].Image.Holders[1].StoreId != h.b.store.GetID() {
		t.Fatalf("the result is %v, expected the store of b as the second holder", result)
	}

	saved := result.Images[0].Image
	h.check(h.a.store.RemoveJob(h.job.Id))
	h.job.Incarnation, h.job.Checkpoint = 2, &gangpb.Checkpoint{Ranks: []*gangpb.SavedImage{saved, saved}}
	h.startIncarnation()
	if state := h.a.getRank(0).getState(); state.memory != 41 {
		t.Errorf("restored rank is %+v, expected memory 41", state)
	}
}
