package memory

import (
	"os"
	"slices"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

func TestContentComparisonFindsEqualPages(t *testing.T) {
	const size = 8 * pageSize
	var spaces []*addressSpace
	for index := range uint64(2) {
		child := startChild(t)
		child.mapAnonymous(arenaStart, size-index*pageSize) // The second process lacks the last page.
		child.fill(arenaStart, size-index*pageSize, 1)
		child.fill(arenaStart+2*pageSize, pageSize, 2+index)
		space, err := openAddressSpace(child.process.Pid, os.O_RDONLY)
		check(t, err)
		defer space.close()
		spaces = append(spaces, space)
	}
	pages := pageSet{{Offset: arenaStart, Length: size}}
	expected := pageSet{{Offset: arenaStart, Length: 2 * pageSize}, sparse.Extent{Offset: arenaStart + 3*pageSize, Length: 4 * pageSize}}
	if equal := findEqualPages(spaces[0], spaces[1], pages); !slices.Equal(equal, expected) {
		t.Errorf("the equal pages are %#x, expected %#x", equal, expected)
	}
	common, err := findCommonPages(t.Context(), spaces[0], spaces[1], pages)
	if err != nil || len(common) > 0 {
		t.Errorf("unrelated processes share the pages %#x (error %v), expected none", common, err)
	}
}

func TestKernelAllowsForcedAccess(t *testing.T) { check(t, CheckForcedAccess()) }
