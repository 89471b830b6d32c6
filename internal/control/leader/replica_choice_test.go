package leader_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestRedirectedCopyStaysOutOfItsWritersRack(t *testing.T) {
	h := newRackHarness(t)
	job := h.run(newSpec(1))
	writer, otherRack := job.FindRankHost(0), h.names[:2]
	if writer == otherRack[0] || writer == otherRack[1] {
		otherRack = h.names[2:]
	}
	replace := func(isOptional bool, excludedHosts []string) string {
		plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job), SlowHosts: otherRack, Replacements: []*gangpb.ReplicaReplacement{
			{Writer: writer, Rank: proto.Uint32(0), ExcludedHosts: excludedHosts, IsOptional: isOptional},
		}})
		h.check(err)
		return plan.GetReplacements()[0]
	}
	if actual := replace(true, otherRack[1:]); actual != "" {
		t.Errorf("a slow copy goes to %s, expected it to stay in the other rack", actual)
	}
	if actual := replace(false, otherRack[1:]); actual != otherRack[0] {
		t.Errorf("a failed copy goes to %q, expected the slow host %s of the other rack", actual, otherRack[0])
	}
	if actual := replace(false, otherRack); actual == "" {
		t.Error("a failed copy goes nowhere, expected a host of the writer's rack")
	}
}

// TestReplacementIsNeverTheWriter names a writer other than the rank's recorded host, as a coordinator does that has yet to learn of a move.
func TestReplacementIsNeverTheWriter(t *testing.T) {
	h := newHarness(t, 4)
	job := h.run(newSpec(2))
	for _, writer := range h.names {
		others := slices.DeleteFunc(slices.Clone(h.names), func(name string) bool { return name == writer })
		for _, formerHost := range []string{"", writer} {
			replacement := &gangpb.ReplicaReplacement{Writer: writer, Rank: proto.Uint32(0), ExcludedHosts: others, FormerHost: formerHost}
			plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job), Replacements: []*gangpb.ReplicaReplacement{replacement}})
			if h.check(err); plan.GetReplacements()[0] == writer {
				t.Errorf("the replacement for %v is its writer, expected none", replacement)
			}
		}
	}
}

func TestPlanPrefersASlowHostToTheWritersRack(t *testing.T) {
	h := newRackHarness(t)
	job := h.run(newSpec(1))
	otherRack := h.names[:2]
	if slices.Contains(otherRack, job.FindRankHost(0)) {
		otherRack = h.names[2:]
	}
	plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job), SlowHosts: otherRack})
	h.check(err)
	for _, replica := range []string{plan.GetRankReplicas()[0], plan.GetDirectoryReplica()} {
		if !slices.Contains(otherRack, replica) {
			t.Errorf("a second copy goes to %s, expected one of %v in the other rack", replica, otherRack)
		}
	}
	plan, err = h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job), AvoidHosts: otherRack})
	if h.check(err); slices.Contains(otherRack, plan.GetRankReplicas()[0]) {
		t.Errorf("the second copy goes to %s, expected none of the avoided hosts %v", plan.GetRankReplicas()[0], otherRack)
	}
}
