package vm

import (
	"context"
	"errors"

	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// The layout of a VM's image. Region 0 belongs to the caller.
const (
	formatVersion = 3
	// oldestFormatVersion lacks only fields of the state, such as Process.borrowed_pages.
	oldestFormatVersion = 2

	stateRegion = 1
	// In the regions [firstProcessRegion, firstFileRegion), an offset is a virtual address.
	firstProcessRegion = 2
	// The remaining regions are divided into slots, each with the contents of one file.
	firstFileRegion = sparse.RegionCount / 2
	slotSize        = 1 << 40
)

// The guest must leave the addresses [ptrace.WorkAreaStart, reservedRangeEnd) unmapped. A restore
// keeps the kernel's mappings at temporaryKernelAddress while it clears the address space.
const (
	temporaryKernelAddress = ptrace.WorkAreaEnd
	reservedRangeEnd       = 0x400000
	addressSpaceEnd        = 1<<47 - sparse.PageSize
)

var fileArea = spanRegions(firstFileRegion, sparse.RegionCount)

func newReservedRangeError(pid int32) error {
	return newUnsupportedError("process %d, which has a mapping in the reserved range %#x-%#x", pid, ptrace.WorkAreaStart, reservedRangeEnd)
}

func spanRegions(first, end int) sparse.Extent {
	return newExtent(sparse.GetRegion(first).Offset, sparse.GetRegion(end).Offset)
}

func getSlotExtent(slot uint32) sparse.Extent {
	return sparse.Extent{Offset: fileArea.Offset + uint64(slot)*slotSize, Length: slotSize}
}

func readState(ctx context.Context, image sparse.Reader) (*vmpb.State, error) {
	state := &vmpb.State{}
	err := sparse.ReadMessage(ctx, image, sparse.GetRegion(stateRegion), formatVersion, state)
	if errors.Is(err, sparse.ErrInvalidMessage) && sparse.ReadMessage(ctx, image, sparse.GetRegion(stateRegion), oldestFormatVersion, state) == nil {
		return state, nil
	}
	return state, err
}

func writeState(ctx context.Context, writer sparse.Writer, state *vmpb.State) error {
	return sparse.WriteMessage(ctx, writer, sparse.GetRegion(stateRegion), formatVersion, state)
}
