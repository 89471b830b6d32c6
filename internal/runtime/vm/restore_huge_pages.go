package vm

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	minHugeMappingSize = 16 << 20
	// maxHugeHoleBytes bounds the memory that huge pages add to a process, which may be near its limit.
	maxHugeHoleBytes = 8 << 20
)

// addHugePageAdvice lets the load of pages take one fault for each huge page, where that wastes no memory.
func (p *restorer) addHugePageAdvice(j *injector, kept, pages []sparse.Extent) {
	p.hugeExtents = selectHugeMappings(p.saved.Mappings, intersectExtents(uniteExtents(p.hugeExtents), kept), pages)
	for _, extent := range p.hugeExtents {
		j.Add("advise huge pages", unix.SYS_MADVISE, extent.Offset, extent.Length, unix.MADV_HUGEPAGE).AllowFailure()
	}
}

// selectHugeMappings returns the large anonymous mappings that pages almost fill. It also returns those
// with a part in advised, because parts with different advice would not merge into one mapping.
func selectHugeMappings(mappings []*vmpb.Mapping, advised, pages []sparse.Extent) (selected []sparse.Extent) {
	var totalHoleBytes uint64
	for _, mapping := range mappings {
		extent := []sparse.Extent{getMappingExtent(mapping)}
		if len(intersectExtents(advised, extent)) > 0 {
			selected = append(selected, extent...)
			continue
		}
		if mapping.File != nil || extent[0].Length < minHugeMappingSize || slices.Contains(mapping.Flags, flagNoHugePages) {
			continue
		}
		holeBytes := totalHoleBytes + countExtentBytes(subtractExtents(extent, pages))
		if holeBytes <= maxHugeHoleBytes {
			selected, totalHoleBytes = append(selected, extent...), holeBytes
		}
	}
	return selected
}
