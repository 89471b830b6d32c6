package vm

import (
	"context"
	"slices"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// stackStartIndex is the index of start_stack in Process.memory_layout.
const stackStartIndex = 6

// findSharing records the pages that processes share copy-on-write. Only those with the same initial
// stack address can, because fork keeps that address and execve selects a new one.
func (c *capture) findSharing(ctx context.Context) error {
	families := map[uint64][]*capturedProcess{}
	for _, p := range c.processes {
		if layout := p.saved.MemoryLayout; len(layout) > 0 {
			families[layout[stackStartIndex]] = append(families[layout[stackStartIndex]], p)
		}
	}
	for _, family := range families {
		if err := c.findFamilySharing(ctx, family); err != nil {
			return err
		}
	}
	return nil
}

func (c *capture) findFamilySharing(ctx context.Context, family []*capturedProcess) error {
	if len(family) < 2 {
		return nil
	}
	relatives := make([]memory.Relative, len(family))
	for index, p := range family {
		relatives[index] = memory.Relative{PID: p.pid, Mappings: listTrackedMappings(p.mappings)}
	}
	sharings, err := memory.FindSharing(ctx, relatives)
	if err != nil {
		// During a precopy, a process may exit or call execve.
		remaining := slices.DeleteFunc(family, func(p *capturedProcess) bool { return !c.vm.trackers[p.saved.Pid].hasAddressSpace() })
		if c.snapshot.state.IsPrecopy && len(remaining) < len(relatives) {
			return c.findFamilySharing(ctx, remaining)
		}
		if c.snapshot.state.IsPrecopy && procfs.IsProcessGone(err) {
			// No tracker shows which process is gone. The next capture finds the sharing of the others.
			return nil
		}
		return err
	}
	for index, p := range family {
		p.sharing = sharings[index]
		for lender, extents := range p.sharing.Borrowed {
			if len(extents) > 0 {
				p.saved.BorrowedPages = append(p.saved.BorrowedPages, &vmpb.BorrowedPages{Region: family[lender].saved.Region, Extents: encodeExtents(extents)})
			}
		}
	}
	return nil
}
