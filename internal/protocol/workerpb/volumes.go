package workerpb

import (
	"maps"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
)

// AssignVolumes returns the host that imports each volume of the checkpoint: one that has ranks, as few
// other volumes as possible and, if possible, a copy.
func AssignVolumes(description *gangpb.Job) []string {
	volumeCounts := map[string]int{}
	for _, placement := range description.Ranks {
		volumeCounts[placement.Host] = 0
	}
	volumes := description.Checkpoint.GetDirectoryVolumes()
	hosts, rankHosts := make([]string, len(volumes)), slices.Sorted(maps.Keys(volumeCounts))
	assign := func(listCandidates func(holders []string) []string, maxVolumeCount int) {
		for index, saved := range volumes {
			var holders []string
			for _, holder := range saved.Holders {
				holders = append(holders, holder.Host)
			}
			for _, host := range listCandidates(holders) {
				if count, hasRanks := volumeCounts[host]; hosts[index] == "" && hasRanks && count < maxVolumeCount {
					hosts[index], volumeCounts[host] = host, count+1
				}
			}
		}
	}
	// The first holder wrote the volume, and the ranks that use it are probably still there.
	assign(func(holders []string) []string { return holders[:min(1, len(holders))] }, 1)
	for maxVolumeCount := 1; len(rankHosts) > 0 && slices.Contains(hosts, ""); maxVolumeCount++ {
		assign(func(holders []string) []string { return holders }, maxVolumeCount)
		assign(func([]string) []string { return rankHosts }, maxVolumeCount)
	}
	return hosts
}
