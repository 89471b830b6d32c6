// Package slots places the tasks of steps on the slots of an allocation. It performs no I/O.
package slots

import (
	"cmp"
	"fmt"
	"slices"
)

// Layout is the shape of an allocation. A node is a VM, and only the last may have fewer slots than SlotsPerNode.
type Layout struct{ SlotCount, SlotsPerNode, CPUsPerSlot int }

// CountNodes returns the number of VMs.
func (l Layout) CountNodes() int { return divideRoundingUp(l.SlotCount, l.SlotsPerNode) }

// CountNodeSlots returns the number of slots of node.
func (l Layout) CountNodeSlots(node int) int {
	return min(l.SlotsPerNode, l.SlotCount-node*l.SlotsPerNode)
}

// ListNodes returns the indexes of all nodes.
func (l Layout) ListNodes() []int {
	nodes := make([]int, l.CountNodes())
	for node := range nodes {
		nodes[node] = node
	}
	return nodes
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// Request describes the tasks of a step. A field that is zero sets no condition.
type Request struct {
	TaskCount int
	// CPUsPerTask defaults to a whole slot, or to an equal share of one if the tasks outnumber the slots.
	CPUsPerTask int
	// NodeCount is exact, and MaxTasksPerNode a limit.
	NodeCount, MaxTasksPerNode int
	// Nodes are those that the step may use. Nil allows all.
	Nodes []int
	// Spreads prefers many nodes to few.
	Spreads bool
	// Overlaps shares CPUs with other steps instead of waiting. Oversubscribes allows more tasks than CPUs.
	Overlaps, Oversubscribes bool
}

// Lease is what a step holds.
type Lease struct {
	// TaskSlots has the slot of each task, in ascending order.
	TaskSlots []int
	// cpuCounts has the CPUs held, by slot.
	cpuCounts map[int]int
}

// Table counts the CPUs that steps hold.
type Table struct {
	layout        Layout
	usedCPUCounts []int
}

// NewTable returns the table of an allocation without steps.
func NewTable(layout Layout) *Table {
	return &Table{layout: layout, usedCPUCounts: make([]int, layout.SlotCount)}
}

// Validate returns an error if request does not fit even when no other step runs.
func (l Layout) Validate(request Request) error {
	request.Overlaps = false
	if request.TaskCount > 0 && NewTable(l).Acquire(request) != nil {
		return nil
	}
	description := fmt.Sprintf("%d tasks", request.TaskCount)
	for _, condition := range []struct {
		value  int
		format string
	}{
		{request.CPUsPerTask, " of %d CPUs"}, {request.NodeCount, " on %d nodes"},
		{request.MaxTasksPerNode, ", at most %d on each node,"}, {len(request.Nodes), " within %d named nodes"},
	} {
		if condition.value != 0 {
			description += fmt.Sprintf(condition.format, condition.value)
		}
	}
	return fmt.Errorf("%s do not fit the job, which has %d slots of %d CPUs on %d nodes", description, l.SlotCount, l.CPUsPerSlot, l.CountNodes())
}

// CountFittingTasks returns the most tasks that request could have, with one for each slot unless it sets CPUsPerTask.
func (l Layout) CountFittingTasks(request Request) (taskCount int) {
	request.CPUsPerTask = cmp.Or(request.CPUsPerTask, l.CPUsPerSlot)
	for _, candidate := range NewTable(l).listCandidates(request, l.CPUsPerSlot, l.CPUsPerSlot) {
		taskCount += len(candidate.positions)
	}
	return taskCount
}

// Acquire returns nil if request does not fit now.
func (t *Table) Acquire(request Request) *Lease {
	tasksPerSlot := divideRoundingUp(request.TaskCount, t.countUsableSlots(request))
	request.CPUsPerTask = cmp.Or(request.CPUsPerTask, max(1, t.layout.CPUsPerSlot/tasksPerSlot))
	stepLimit := t.layout.CPUsPerSlot
	if request.Oversubscribes && request.CPUsPerTask*tasksPerSlot > stepLimit && t.layout.Validate(request.WithoutOversubscription()) != nil {
		request.CPUsPerTask = min(request.CPUsPerTask, stepLimit)
		stepLimit = max(stepLimit, request.CPUsPerTask*tasksPerSlot)
	}
	for totalLimit := stepLimit; ; totalLimit += stepLimit {
		if lease := t.place(request, stepLimit, totalLimit); lease != nil {
			t.addUsage(lease, 1)
			return lease
		}
		if !request.Overlaps || totalLimit >= slices.Max(t.usedCPUCounts)+stepLimit {
			return nil
		}
	}
}

// WithoutOversubscription returns r with Oversubscribes cleared.
func (r Request) WithoutOversubscription() Request {
	r.Oversubscribes = false
	return r
}

// Release ends a lease of Acquire.
func (t *Table) Release(lease *Lease) { t.addUsage(lease, -1) }

func (t *Table) addUsage(lease *Lease, sign int) {
	for slot, cpuCount := range lease.cpuCounts {
		t.usedCPUCounts[slot] += sign * cpuCount
	}
}

func (t *Table) listAllowedNodes(request Request) []int {
	if request.Nodes == nil {
		return t.layout.ListNodes()
	}
	return request.Nodes
}

// countUsableSlots returns at least 1.
func (t *Table) countUsableSlots(request Request) (slotCount int) {
	for _, node := range t.listAllowedNodes(request) {
		slotCount += t.layout.CountNodeSlots(node)
	}
	if request.NodeCount > 0 {
		slotCount = min(slotCount, request.NodeCount*t.layout.SlotsPerNode)
	}
	return max(slotCount, 1)
}

// candidate is a node with room for a step.
type candidate struct {
	node int
	// positions has the slots for each task that fits. The task runs in the first.
	positions [][]int
	taskCount int
}

// listCandidates returns the nodes with the most room first. Of a slot, the step may hold stepLimit CPUs and all steps totalLimit.
func (t *Table) listCandidates(request Request, stepLimit, totalLimit int) (candidates []*candidate) {
	slotsPerTask := divideRoundingUp(request.CPUsPerTask, t.layout.CPUsPerSlot)
	cpuCount := min(request.CPUsPerTask, t.layout.CPUsPerSlot)
	for _, node := range t.listAllowedNodes(request) {
		// Every slot gets one task before any gets a second.
		var shares []int
		for heldCount := cpuCount; heldCount <= stepLimit; heldCount += cpuCount {
			for index := range t.layout.CountNodeSlots(node) {
				if slot := node*t.layout.SlotsPerNode + index; t.usedCPUCounts[slot]+heldCount <= totalLimit {
					shares = append(shares, slot)
				}
			}
		}
		positions := slices.Collect(slices.Chunk(shares[:len(shares)-len(shares)%slotsPerTask], slotsPerTask))
		if request.MaxTasksPerNode > 0 {
			positions = positions[:min(len(positions), request.MaxTasksPerNode)]
		}
		if len(positions) > 0 {
			candidates = append(candidates, &candidate{node: node, positions: positions})
		}
	}
	slices.SortStableFunc(candidates, func(first, second *candidate) int { return len(second.positions) - len(first.positions) })
	return candidates[:min(len(candidates), cmp.Or(request.NodeCount, len(candidates)))]
}

func (t *Table) place(request Request, stepLimit, totalLimit int) *Lease {
	candidates := t.listCandidates(request, stepLimit, totalLimit)
	if min(len(candidates), request.TaskCount) < request.NodeCount {
		return nil
	}
	batchSize := request.TaskCount
	if request.Spreads || request.NodeCount > 0 {
		batchSize = 1
	}
	for remainingCount := request.TaskCount; remainingCount > 0; {
		previousCount := remainingCount
		for _, c := range candidates {
			count := min(batchSize, remainingCount, len(c.positions)-c.taskCount)
			c.taskCount, remainingCount = c.taskCount+count, remainingCount-count
		}
		if remainingCount == previousCount {
			return nil
		}
	}
	lease := &Lease{cpuCounts: map[int]int{}}
	for _, c := range candidates {
		for _, position := range c.positions[:c.taskCount] {
			lease.TaskSlots = append(lease.TaskSlots, position[0])
			for _, slot := range position {
				lease.cpuCounts[slot] += min(request.CPUsPerTask, t.layout.CPUsPerSlot)
			}
		}
	}
	slices.Sort(lease.TaskSlots)
	return lease
}
