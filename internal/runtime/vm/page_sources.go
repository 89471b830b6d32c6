package vm

import (
	"context"
	"maps"
	"slices"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// maxListedGap is the largest gap between two extents for which one listing of an image is faster than two.
const maxListedGap = 1 << 20

// pageSources holds sets of addresses, by the image region that stores their pages.
type pageSources map[int32][]sparse.Extent

func listBorrowedPages(saved *vmpb.Process) pageSources {
	sources := pageSources{}
	for _, borrowed := range saved.BorrowedPages {
		sources[borrowed.Region] = decodeExtents(borrowed.Extents)
	}
	return sources
}

// listPageSources returns the region of every address of a process.
func listPageSources(saved *vmpb.Process) pageSources {
	sources := listBorrowedPages(saved)
	sources[saved.Region] = subtractExtents([]sparse.Extent{newExtent(0, addressSpaceEnd)}, sources.listAddresses())
	return sources
}

func (s pageSources) listAddresses() []sparse.Extent {
	return uniteExtents(slices.Collect(maps.Values(s))...)
}

// transform returns the sets that function makes of those in s, without the empty ones.
func (s pageSources) transform(function func(region int32, addresses []sparse.Extent) []sparse.Extent) pageSources {
	result := pageSources{}
	for region, addresses := range s {
		if addresses = function(region, addresses); len(addresses) > 0 {
			result[region] = addresses
		}
	}
	return result
}

func (s pageSources) unite(other pageSources) pageSources {
	result := pageSources{}
	maps.Copy(result, s)
	for region, addresses := range other {
		result[region] = uniteExtents(result[region], addresses)
	}
	return result
}

func (s pageSources) intersect(other pageSources) pageSources {
	return s.transform(func(region int32, addresses []sparse.Extent) []sparse.Extent {
		return intersectExtents(addresses, other[region])
	})
}

func (s pageSources) subtract(other pageSources) pageSources {
	return s.transform(func(region int32, addresses []sparse.Extent) []sparse.Extent {
		return subtractExtents(addresses, other[region])
	})
}

func (s pageSources) keepAddresses(kept []sparse.Extent) pageSources {
	return s.transform(func(_ int32, addresses []sparse.Extent) []sparse.Extent { return intersectExtents(addresses, kept) })
}

func (s pageSources) removeAddresses(removed []sparse.Extent) pageSources {
	return s.transform(func(_ int32, addresses []sparse.Extent) []sparse.Extent { return subtractExtents(addresses, removed) })
}

// removeHoles returns the pages for which image holds data.
func (s pageSources) removeHoles(ctx context.Context, image sparse.Reader) (pageSources, error) {
	result := pageSources{}
	for region, addresses := range s {
		var data []sparse.Extent
		for rest := addresses; len(rest) > 0; {
			count := 1
			for count < len(rest) && rest[count].Offset-rest[count-1].End() <= maxListedGap {
				count++
			}
			base := sparse.GetRegion(int(region)).Offset
			extents, err := image.ListExtents(ctx, newExtent(base+rest[0].Offset, base+rest[count-1].End()))
			if err != nil {
				return nil, err
			}
			data, rest = append(data, convertToAddresses(extents, region)...), rest[count:]
		}
		result[region] = intersectExtents(data, addresses)
	}
	return result, nil
}
