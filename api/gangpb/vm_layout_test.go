package gangpb

import (
	"fmt"
	"testing"
)

func TestVMLayoutSpansProgramsAndEndsWithASmallerVM(t *testing.T) {
	programs := []*Program{{RankCount: 4}, {RankCount: 3}}
	spec := &JobSpec{RanksPerVm: 3, Programs: programs}
	job := &Job{Spec: spec, Ranks: []*RankPlacement{{Host: "a"}, {Host: "b"}, {Host: "c"}}}
	job.SetPIDs([]uint32{2, 1}, []int32{16, 13, 14, 15})
	var placements []string
	for _, placement := range job.ListRankPlacements() {
		placements = append(placements, fmt.Sprint(placement.Host, ":", placement.Pid))
	}
	for _, check := range []struct{ name, actual, expected string }{
		{"VM count", fmt.Sprint(spec.CountVMs()), "3"},
		{"ranks", fmt.Sprint(spec.ListVMRanks(2, 1)), "[6 3 4 5]"},
		{"VMs", fmt.Sprint(spec.ListVMs(5, 0, 3)), "[1 0]"},
		{"name of a full VM", spec.FormatVM(1), "ranks 3-5"},
		{"name of the last VM", spec.FormatVM(2), "rank 6"},
		{"placements", fmt.Sprint(placements), "[a:0 a:0 a:0 b:13 b:14 b:15 c:16]"},
		{"host", job.FindRankHost(5), "b"},
		{"host of a rank that does not exist", job.FindRankHost(7), ""},
		{"default size", fmt.Sprint((&JobSpec{Programs: programs}).GetVMSize()), "1"},
		{"size above the rank count", fmt.Sprint((&JobSpec{Programs: programs, RanksPerVm: 9}).GetVMSize()), "7"},
	} {
		if check.actual != check.expected {
			t.Errorf("%s: %q, expected %q", check.name, check.actual, check.expected)
		}
	}
}
