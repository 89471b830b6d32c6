package workerpb

import (
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestRestartSpreadsVolumesOverHostsWithRanks(t *testing.T) {
	// Each letter is a host, and each word of holders is a volume.
	for _, c := range []struct{ rankHosts, holders, expected string }{
		{"aabb", "ab ba", "ab"},
		{"abs", "ca ab ba", "sab"},
		{"ar", "ab cr", "ar"},
		{"ab", "ab ba cb da ef", "abbaa"},
		{"s", "ab cd", "ss"},
	} {
		description := &gangpb.Job{Checkpoint: &gangpb.Checkpoint{}}
		for _, host := range c.rankHosts {
			description.Ranks = append(description.Ranks, &gangpb.RankPlacement{Host: string(host)})
		}
		for holders := range strings.FieldsSeq(c.holders) {
			saved := &gangpb.SavedImage{Holders: []*gangpb.Holder{{Host: holders[:1]}, {Host: holders[1:]}}}
			description.Checkpoint.DirectoryVolumes = append(description.Checkpoint.DirectoryVolumes, saved)
		}
		if actual := strings.Join(AssignVolumes(description), ""); actual != c.expected {
			t.Errorf("ranks on %s and volumes on %s give %s, expected %s", c.rankHosts, c.holders, actual, c.expected)
		}
	}
}
