package scheduler

import (
	"cmp"
	"iter"
	"slices"
)

// Precedence decides which of two jobs goes first.
type Precedence struct {
	Owner    string
	Priority int32
	// ExcessPriority is the part of the requested priority that is above the owner's limit. It counts only among the owner's jobs.
	ExcessPriority int64
}

// Outranks reports whether a job with p has a higher priority than one with other.
func (p Precedence) Outranks(other Precedence) bool {
	return p.Priority > other.Priority || p.Owner == other.Owner && p.CompareDescending(other) < 0
}

// CompareDescending sorts the higher priority first, and then the higher excess, whoever the owners are.
func (p Precedence) CompareDescending(other Precedence) int {
	return cmp.Or(cmp.Compare(other.Priority, p.Priority), cmp.Compare(other.ExcessPriority, p.ExcessPriority))
}

// queueEntry is a waiting job. Its index is in order of submission.
type queueEntry struct {
	Precedence
	index int
	// keepsSlots puts the job before those of other owners with its priority.
	keepsSlots bool
}

// ownerQueue has the entries of one owner that have not been yielded, in order.
type ownerQueue struct {
	entries []queueEntry
	load    int64
}

func compareOwnerQueues(first, second *ownerQueue) int {
	a, b := &first.entries[0], &second.entries[0]
	return cmp.Or(cmp.Compare(b.Priority, a.Priority), CompareTrueFirst(a.keepsSlots, b.keepsSlots), cmp.Compare(first.load, second.load), cmp.Compare(a.index, b.index))
}

// iterateFairly yields the index of each of entries: the highest priority first, and among equals the owner with the least
// of loads. The caller raises the load of the yielded job's owner if it starts that job.
func iterateFairly(entries []queueEntry, loads map[string]int64) iter.Seq[int] {
	return func(yield func(int) bool) {
		var queues []*ownerQueue
		queuesByOwner := map[string]*ownerQueue{}
		for _, entry := range entries {
			queue := queuesByOwner[entry.Owner]
			if queue == nil {
				queue = &ownerQueue{load: loads[entry.Owner]}
				queuesByOwner[entry.Owner], queues = queue, append(queues, queue)
			}
			queue.entries = append(queue.entries, entry)
		}
		for _, queue := range queues {
			slices.SortStableFunc(queue.entries, func(a, b queueEntry) int { return a.CompareDescending(b.Precedence) })
		}
		slices.SortFunc(queues, compareOwnerQueues)
		for len(queues) > 0 && yield(queues[0].entries[0].index) {
			first := queues[0]
			if first.load, first.entries = loads[first.entries[0].Owner], first.entries[1:]; len(first.entries) == 0 {
				queues = queues[1:]
				continue
			}
			position, _ := slices.BinarySearchFunc(queues[1:], first, compareOwnerQueues)
			copy(queues, queues[1:position+1])
			queues[position] = first
		}
	}
}
