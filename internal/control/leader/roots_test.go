package leader_test

import (
	"slices"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func TestSharedRootOrdersOnlyTheOutputsOfAChain(t *testing.T) {
	newRootSpec := func(outputDirectory string, after ...string) *gangpb.JobSpec {
		spec := newDeliveredSpec()
		spec.OutputDirectory, spec.Roots, spec.After = outputDirectory, []*gangpb.Root{{Path: "/data"}}, newSpecAfter(after...).GetAfter()
		return spec
	}
	h := newHarness(t, 6)
	first, unrelated := h.run(newRootSpec("/first")), h.run(newRootSpec("/unrelated"))
	second := h.submit(newRootSpec("/second", first.GetId()))
	h.commitOutput(first, success)
	h.completeOverlay()
	h.advance(leader.TickInterval)
	second = h.getJob(second.GetId())
	h.check(h.reportStarted(second))
	h.commitOutput(h.commit(second), success)
	h.commitOutput(unrelated, success)
	var actual []string
	for _, call := range listCalls[*gangpb.DeliverOutputRequest](h) {
		actual = append(actual, call.Request.(*gangpb.DeliverOutputRequest).GetJob().GetSpec().GetOutputDirectory())
	}
	if expected := []string{"/first", "/unrelated"}; !slices.Equal(actual, expected) {
		t.Errorf("hosts write %v, expected %v", actual, expected)
	}
}
