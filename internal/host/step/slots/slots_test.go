package slots

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPlacement(t *testing.T) {
	twoNodes, wideSlots := Layout{SlotCount: 7, SlotsPerNode: 4, CPUsPerSlot: 1}, Layout{SlotCount: 2, SlotsPerNode: 1, CPUsPerSlot: 4}
	for name, testCase := range map[string]struct {
		layout   Layout
		running  []Request
		request  Request
		expected []int
	}{
		"packed":              {twoNodes, nil, Request{TaskCount: 5}, []int{0, 1, 2, 3, 4}},
		"spread":              {twoNodes, nil, Request{TaskCount: 3, Spreads: true}, []int{0, 1, 4}},
		"limited on a node":   {twoNodes, nil, Request{TaskCount: 4, MaxTasksPerNode: 2}, []int{0, 1, 4, 5}},
		"named node":          {twoNodes, nil, Request{TaskCount: 2, Nodes: []int{1}}, []int{4, 5}},
		"two slots a task":    {twoNodes, nil, Request{TaskCount: 3, CPUsPerTask: 2}, []int{0, 2, 4}},
		"fragments":           {twoNodes, []Request{{TaskCount: 3}, {TaskCount: 2}}, Request{TaskCount: 2}, []int{3, 6}},
		"waits":               {twoNodes, []Request{{TaskCount: 6}}, Request{TaskCount: 2}, nil},
		"too many for a node": {twoNodes, nil, Request{TaskCount: 5, NodeCount: 1}, nil},
		"overlap":             {twoNodes, []Request{{TaskCount: 7}}, Request{TaskCount: 2, Overlaps: true}, []int{0, 1}},
		"oversubscribed":      {twoNodes, nil, Request{TaskCount: 9, Oversubscribes: true, Spreads: true}, []int{0, 0, 1, 2, 3, 4, 4, 5, 6}},
		"whole slots":         {wideSlots, nil, Request{TaskCount: 2}, []int{0, 1}},
		"shared slots":        {wideSlots, nil, Request{TaskCount: 4}, []int{0, 0, 1, 1}},
		"free CPUs of a slot": {wideSlots, []Request{{TaskCount: 2, CPUsPerTask: 3}}, Request{TaskCount: 2, CPUsPerTask: 1}, []int{0, 1}},
	} {
		table := NewTable(testCase.layout)
		for _, request := range testCase.running {
			table.Acquire(request)
		}
		var actual []int
		if lease := table.Acquire(testCase.request); lease != nil {
			actual = lease.TaskSlots
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: the slots are %v, expected %v", name, actual, testCase.expected)
		}
	}
}

func TestValidStepsNeverShareCPUsAndRunOnceTheOthersHaveEnded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawCount := func(low, high int) int { return rapid.IntRange(low, high).Draw(t, "count") }
		layout := Layout{SlotCount: drawCount(1, 12), CPUsPerSlot: drawCount(1, 3)}
		layout.SlotsPerNode = drawCount(1, layout.SlotCount)
		table := NewTable(layout)
		var leases []*Lease
		for range 20 {
			request := Request{TaskCount: drawCount(1, 12), CPUsPerTask: drawCount(0, 4), NodeCount: drawCount(0, 2), MaxTasksPerNode: drawCount(0, 3)}
			if layout.Validate(request) != nil {
				continue
			}
			lease := table.Acquire(request)
			for ; lease == nil; lease = table.Acquire(request) {
				if len(leases) == 0 {
					t.Fatalf("%+v does not fit an idle allocation", request)
				}
				table.Release(leases[0])
				leases = leases[1:]
			}
			if leases = append(leases, lease); len(lease.TaskSlots) != request.TaskCount || slices.Max(table.usedCPUCounts) > layout.CPUsPerSlot {
				t.Fatalf("%+v got the slots %v, and the used CPUs are %v", request, lease.TaskSlots, table.usedCPUCounts)
			}
		}
	})
}
