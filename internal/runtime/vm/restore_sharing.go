package vm

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Only fork makes processes share private pages. So a restore loads such pages into a restorer
// before it forks the restorers that need them, whether or not it needs them itself. Afterward each
// restorer drops what it does not need. The plan affects only memory use: a load adds every page that
// a restorer lacks. See journal/shared-pages.md.

// maxDuplicatedBytes is how much borrowed memory a load copies rather than fork all restorers again.
const maxDuplicatedBytes = 2 << 20

// sharingPlan holds what the restorers must inherit.
type sharingPlan struct {
	// templates are the mappings in which shared pages are inherited. Each covers whole mappings of
	// the processes, because the kernel does not merge an inherited mapping with a new one.
	templates []*vmpb.Mapping
	// pages holds the pages that each process borrows or lends, by guest PID.
	pages map[int32]pageSources
}

// countDuplicatedBytes returns the size of the borrowed pages that the restorers do not hold yet.
func (r *Restoration) countDuplicatedBytes(restorers map[int32]*restorer, changed []sparse.Extent) (total uint64) {
	for _, saved := range r.state.Processes {
		missing := listBorrowedPages(saved).listAddresses()
		if p := restorers[saved.Pid]; p != nil && len(missing) > 0 {
			missing = subtractExtents(missing, p.listValidPages(uniteExtents(p.findKeptExtents()), changed))
		}
		total += countExtentBytes(missing)
	}
	return total
}

func newSharingPlan(processes []*vmpb.Process) *sharingPlan {
	plan := &sharingPlan{pages: map[int32]pageSources{}}
	var lent pageSources
	for _, saved := range processes {
		plan.pages[saved.Pid] = listBorrowedPages(saved)
		lent = lent.unite(plan.pages[saved.Pid])
	}
	var mappings []*vmpb.Mapping
	for _, saved := range processes {
		plan.pages[saved.Pid][saved.Region] = lent[saved.Region]
		addresses := plan.pages[saved.Pid].listAddresses()
		for _, mapping := range saved.Mappings {
			if isPrivateMapping(mapping) && overlapsExtents(addresses, getMappingExtent(mapping)) {
				mappings = append(mappings, mapping)
			}
		}
	}
	plan.templates = buildTemplates(mappings)
	for _, saved := range processes {
		plan.pages[saved.Pid] = plan.pages[saved.Pid].keepAddresses(listMappedExtents(saved.Mappings, func(mapping *vmpb.Mapping) bool {
			return hasTemplate(plan.templates, mapping)
		}))
	}
	return plan
}

// buildTemplates unites overlapping mappings. Of two that map different things, it omits the higher.
func buildTemplates(mappings []*vmpb.Mapping) (templates []*vmpb.Mapping) {
	slices.SortStableFunc(mappings, func(a, b *vmpb.Mapping) int { return cmp.Compare(a.Start, b.Start) })
	for _, mapping := range mappings {
		if last := len(templates) - 1; last < 0 || templates[last].End <= mapping.Start {
			templates = append(templates, newTemplate(mapping))
		} else if matchesTemplate(templates[last], mapping) {
			templates[last].End = max(templates[last].End, mapping.End)
			if slices.Contains(mapping.Flags, flagNoReserve) {
				templates[last].Flags = listTemplateFlags(mapping)
			}
		}
	}
	return templates
}

// newTemplate returns a writable private mapping of the same memory, without advice.
func newTemplate(mapping *vmpb.Mapping) *vmpb.Mapping {
	return &vmpb.Mapping{
		Start: mapping.Start, End: mapping.End, Protection: unix.PROT_READ | unix.PROT_WRITE,
		File: mapping.File, FileOffset: mapping.FileOffset, Flags: listTemplateFlags(mapping),
	}
}

// listTemplateFlags returns the flags that only mmap sets.
func listTemplateFlags(mapping *vmpb.Mapping) []string {
	return slices.DeleteFunc(slices.Clone(mapping.Flags), func(flag string) bool { return flag != flagGrowsDown && flag != flagNoReserve })
}

// matchesTemplate ignores MAP_NORESERVE, which the flagCache of one process may have missed.
func matchesTemplate(template, mapping *vmpb.Mapping) bool {
	return isPrivateMapping(mapping) && slices.Contains(template.Flags, flagGrowsDown) == slices.Contains(mapping.Flags, flagGrowsDown) &&
		proto.Equal(template.File, mapping.File) && haveSameFilePosition(template, mapping)
}

// hasTemplate reports whether mapping can be made of a part of a template.
func hasTemplate(templates []*vmpb.Mapping, mapping *vmpb.Mapping) bool {
	rest := seekMappings(templates, mapping.Start)
	return len(rest) > 0 && rest[0].Start <= mapping.Start && mapping.End <= rest[0].End && matchesTemplate(rest[0], mapping)
}

// mapTemplates replaces the address space of p.
func (r *Restoration) mapTemplates(p *restorer, templates []*vmpb.Mapping) error {
	j := r.newInjector(p)
	if err := p.addUnmapping(j, nil, nil); err != nil {
		return err
	}
	p.addressSpace = addressSpace{templates: templates}
	// The kernel replaces an executable only while the old one is unmapped, and a template may map any file but a new one.
	if index := slices.IndexFunc(r.state.Processes, func(saved *vmpb.Process) bool { return len(saved.MemoryLayout) > 0 }); index >= 0 {
		j.Add("create a temporary executable", unix.SYS_MEMFD_CREATE, j.PutBytes([]byte("restorer")), 0)
		addLayout(j, r.state.Processes[index], scratchDescriptor)
		j.addClose(scratchDescriptor)
	}
	if err := r.addMappings(j, templates, make([]sparse.Extent, len(templates)), nil); err != nil {
		return err
	}
	return j.flush()
}

// planForks sorts the restorers that one creator forks, and returns the pages that it must hold for each.
func (s *sharingPlan) planForks(tree creationTree, creatorPID int32) []pageSources {
	children := tree[creatorPID]
	if s == nil {
		return make([]pageSources, len(children))
	}
	needed, commonBytes := map[int32]pageSources{}, map[int32]uint64{}
	for _, child := range children {
		needed[child.Pid] = s.listSubtreePages(tree, child.Pid)
		commonBytes[child.Pid] = countExtentBytes(needed[child.Pid].intersect(s.pages[creatorPID]).listAddresses())
	}
	// In the order of the original forks, the creator holds each version of a page once. A later child
	// has more in common with its parent, and usually a higher PID.
	slices.SortFunc(children, func(a, b *vmpb.Process) int {
		return cmp.Or(cmp.Compare(commonBytes[a.Pid], commonBytes[b.Pid]), cmp.Compare(a.Pid, b.Pid))
	})
	inherited, neededLater := make([]pageSources, len(children)), s.pages[creatorPID]
	for index, child := range slices.Backward(children) {
		inherited[index], neededLater = needed[child.Pid].intersect(neededLater), neededLater.unite(needed[child.Pid])
	}
	return inherited
}

func (s *sharingPlan) listSubtreePages(tree creationTree, pid int32) pageSources {
	pages := s.pages[pid]
	for _, child := range tree[pid] {
		pages = pages.unite(s.listSubtreePages(tree, child.Pid))
	}
	return pages
}

// loadSharedPages loads the pages that p lacks into its templates.
func (r *Restoration) loadSharedPages(ctx context.Context, p *restorer, image sparse.Reader, pages pageSources) error {
	inFiles := listMappedExtents(p.templates, hasFile)
	for region, addresses := range pages.subtract(p.held) {
		j := r.newInjector(p)
		addDiscards(j, addresses)
		addJobFileReads(j, p.templates, addresses)
		if err := j.flush(); err != nil {
			return err
		}
		anonymous, err := pageSources{region: subtractExtents(addresses, inFiles)}.removeHoles(ctx, image)
		if err != nil {
			return err
		}
		if err := memory.Load(ctx, p.pid, int(region), image, anonymous[region]); err != nil {
			return err
		}
		p.held = p.held.removeAddresses(addresses)
		// A page that does not fit its file is left to loadAddressSpace, which tolerates that in a precopy.
		if memory.Load(ctx, p.pid, int(region), image, intersectExtents(addresses, inFiles)) != nil {
			addresses = subtractExtents(addresses, inFiles)
		}
		p.held = p.held.unite(pageSources{region: addresses})
	}
	return nil
}
