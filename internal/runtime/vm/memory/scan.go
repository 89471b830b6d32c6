package memory

import (
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Constants of the PAGEMAP_SCAN ioctl, from linux/fs.h.
const (
	pagemapScanRequest  = 0xc0606610
	scanProtectMatching = 1 << 0

	pageIsRegistered = 1 << 0 // PAGE_IS_WPALLOWED
	pageIsWritten    = 1 << 1
	pageIsFile       = 1 << 2
	pageIsPresent    = 1 << 3
	pageIsSwapped    = 1 << 4
	pageIsZero       = 1 << 5
	pageIsHuge       = 1 << 6
	pageIsGuard      = 1 << 8
)

// scanQuery selects the pages that have all required categories, no excluded one and, unless it
// is zero, one of anyOf.
type scanQuery struct {
	flags, required, excluded, anyOf, returned uint64
}

// scanArguments is the kernel's struct pm_scan_arg.
type scanArguments struct {
	size, flags, start, end                       uint64
	_                                             uint64 // walk_end
	regions                                       *scanRegion
	regionCount                                   uint64
	_                                             uint64 // max_pages
	invertedMask, categoryMask, anyOfMask, result uint64
}

// scanRegion is the kernel's struct page_region.
type scanRegion struct {
	start, end, categories uint64
}

// scanFeatures is what the kernel's PAGEMAP_SCAN offers.
type scanFeatures struct {
	hasScan       bool   // Linux 6.7.
	guardCategory uint64 // pageIsGuard since Linux 6.15, otherwise zero.
	// missesHugeZeroPage says that the huge zero page lacks pageIsZero, as in most kernels before Linux 6.16.
	missesHugeZeroPage bool
}

var probeScanFeatures = sync.OnceValue(func() (features scanFeatures) {
	space, err := openAddressSpace(os.Getpid(), os.O_RDONLY)
	if err != nil {
		return features
	}
	defer space.close()
	isAccepted := func(category uint64) bool {
		return space.scan(sparse.Extent{Length: pageSize}, scanQuery{required: category}, func(sparse.Extent, uint64) {}) == nil
	}
	if isAccepted(pageIsGuard) {
		features.guardCategory = pageIsGuard
	}
	features.hasScan = isAccepted(pageIsPresent)
	features.missesHugeZeroPage = features.hasScan && !space.reportsHugeZeroPage()
	return features
})

// reportsHugeZeroPage probes the caller's own address space. It returns false if that gets no huge zero page.
func (s *addressSpace) reportsHugeZeroPage() bool {
	data, err := unix.Mmap(-1, 0, 2*chunkSize, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(data) }()
	if unix.Madvise(data, unix.MADV_HUGEPAGE) != nil || unix.Madvise(data, unix.MADV_POPULATE_READ) != nil {
		return false
	}
	extent := sparse.Extent{Offset: uint64(uintptr(unsafe.Pointer(&data[0]))), Length: uint64(len(data))}
	zero, _ := s.listPages(extent, scanQuery{required: pageIsHuge | pageIsZero}) // An error leaves none.
	return len(zero) > 0
}

// pageStates classifies the pages of a process.
type pageStates struct {
	populated  pageSet // Pages to save: all others read as zeros, or as their file.
	private    pageSet // Populated pages of file mappings.
	registered pageSet // Populated anonymous pages whose mapping has asynchronous write protection.
	protected  pageSet // Registered pages that were not written since they were protected.
	huge       pageSet // Populated pages that are mapped as huge pages.
	guards     pageSet // Guard regions, which are not populated.
	// possiblyZero holds the populated pages that may be the kernel's zero page, which some kernels show only as shared. They take
	// no memory. An image has holes for them, but an overlay would make the destination allocate them.
	possiblyZero pageSet
	rewritten    pageSet // Pages of tracked chunks that were written since the previous capture. Only a live capture sets it.
	// mayBePinned says that I/O may still write the pages that are not clean, also protected ones. Only a live capture sets it.
	mayBePinned bool
}

func (p *pageStates) add(extent sparse.Extent, mapping Mapping, categories uint64) {
	if categories&pageIsGuard != 0 {
		p.guards.add(extent)
		return
	}
	p.populated.add(extent)
	if categories&pageIsHuge != 0 {
		p.huge.add(extent)
	}
	if mapping.FileBacked {
		p.private.add(extent)
	} else if categories&pageIsRegistered != 0 {
		p.registered.add(extent)
		if categories&pageIsWritten == 0 {
			p.protected.add(extent)
		}
	}
}

func (s *addressSpace) scanMappings(mappings []Mapping, features scanFeatures) (pageStates, error) {
	if !features.hasScan {
		return s.readPagemap(mappings)
	}
	var pages pageStates
	for _, mapping := range mappings {
		query := scanQuery{
			excluded: pageIsZero, anyOf: pageIsPresent | pageIsSwapped,
			returned: pageIsRegistered | pageIsWritten | pageIsHuge | features.guardCategory,
		}
		switch {
		case mapping.IsShared && features.guardCategory == 0:
			continue
		case mapping.IsShared:
			query = scanQuery{required: pageIsGuard, returned: pageIsGuard}
		case mapping.FileBacked:
			query.excluded = pageIsFile
		}
		err := s.scan(mapping.getExtent(), query, func(extent sparse.Extent, categories uint64) {
			pages.add(extent, mapping, categories)
		})
		if err != nil {
			return pageStates{}, err
		}
	}
	return pages, s.checkAlive()
}

// listSharedChunks returns those of the huge pages that are not exclusive to the process.
func (s *addressSpace) listSharedChunks(huge pageSet) (shared pageSet) {
	for chunk := range huge.split(chunkSize) {
		if !s.isExclusive(pageSet{{Offset: chunk.Offset, Length: pageSize}}) {
			shared.add(chunk)
		}
	}
	return shared
}

// protectWrittenPages protects the written pages in ranges and returns them, atomically for each
// page. It skips unpopulated pages, whose protection would allocate page tables.
func (s *addressSpace) protectWrittenPages(ranges pageSet) (written pageSet, err error) {
	query := scanQuery{
		flags: scanProtectMatching, required: pageIsWritten, excluded: pageIsZero | probeScanFeatures().guardCategory,
		anyOf: pageIsPresent | pageIsSwapped, returned: pageIsWritten,
	}
	for _, extent := range ranges {
		if err := s.scan(extent, query, func(extent sparse.Extent, _ uint64) { written.add(extent) }); err != nil {
			return nil, err
		}
	}
	return written, nil
}

// listPages returns the pages that match query.
func (s *addressSpace) listPages(within sparse.Extent, query scanQuery) (pages pageSet, err error) {
	err = s.scan(within, query, func(extent sparse.Extent, _ uint64) { pages.add(extent) })
	return pages, err
}

// protectedPages selects the pages that were not written since they were protected.
var protectedPages = scanQuery{required: pageIsRegistered, excluded: pageIsWritten, anyOf: pageIsPresent | pageIsSwapped}

// scan calls visit for each run of matching pages with equal returned categories, in address order.
func (s *addressSpace) scan(within sparse.Extent, query scanQuery, visit func(extent sparse.Extent, categories uint64)) error {
	for start := within.Offset; start < within.End(); {
		arguments := scanArguments{
			size: uint64(unsafe.Sizeof(scanArguments{})), flags: query.flags, start: start, end: within.End(),
			regions: &s.regions[0], regionCount: uint64(len(s.regions)),
			invertedMask: query.excluded, categoryMask: query.required | query.excluded, anyOfMask: query.anyOf, result: query.returned,
		}
		count, err := callIoctl(s.pagemap, pagemapScanRequest, &arguments)
		if err != nil {
			return fmt.Errorf("scan pages %#x-%#x: %w", start, within.End(), err)
		}
		for _, region := range s.regions[:count] {
			visit(newExtent(region.start, region.end), region.categories)
			start = region.end
		}
		if count < len(s.regions) {
			break
		}
	}
	return nil
}

func callIoctl[T any](file *os.File, request uintptr, argument *T) (int, error) {
	result, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), request, uintptr(unsafe.Pointer(argument)))
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
