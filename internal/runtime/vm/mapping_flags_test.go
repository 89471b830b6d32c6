package vm

import (
	"slices"
	"testing"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

func TestFlagCacheFollowsAnonymousMappingsOnly(t *testing.T) {
	cache := flagCache{mappings: []procfs.Mapping{
		{Start: 0x1000, End: 0x2000, Inode: 7, Path: "/model", Flags: []string{"sr"}},
		{Start: 0x4000, End: 0x5000, Path: "[heap]", Flags: []string{"hg"}},
		{Start: 0xe000, End: 0xf000, Path: "[stack]", Flags: []string{"gd"}},
	}}
	current := []procfs.Mapping{
		{Start: 0x1000, End: 0x2000, Inode: 7, Path: "/model"},
		{Start: 0x4000, End: 0x7000, Path: "[heap]"},
		{Start: 0x9000, End: 0xa000},
		{Start: 0xc000, End: 0xf000, Path: "[stack]"},
	}
	flagged, isCached := cache.findFlags(current)
	if !isCached {
		t.Fatal("a grown heap, a new anonymous mapping and a grown stack are not found in the cache")
	}
	for index, expected := range [][]string{{"sr"}, {"hg"}, nil, {"gd"}} {
		if !slices.Equal(flagged[index].Flags, expected) {
			t.Errorf("mapping %#x has flags %v, expected %v", flagged[index].Start, flagged[index].Flags, expected)
		}
	}
	current[0].Inode++
	if _, isCached := cache.findFlags(current); isCached {
		t.Error("a mapping of another file is found in the cache")
	}
}

func TestOnlyTheProgramsReadOnlySharedMappingsDisableTheFlagCache(t *testing.T) {
	config := Config{VolatilePaths: []string{"/library/table"}}
	for path, expected := range map[string]bool{"/library/table": false, "/usr/lib/cache": false, "/data/grid": true} {
		if actual := config.hasBehavioralFlags(procfs.Mapping{Path: path, IsShared: true}); actual != expected {
			t.Errorf("hasBehavioralFlags is %v for %s, expected %v", actual, path, expected)
		}
	}
}
