package workerpb

import (
	"cmp"
	"slices"
)

// SelectDecisiveExit returns the earliest abnormal exit, since later ones are usually its consequences,
// and otherwise the one with the highest code. exits must not be empty.
func SelectDecisiveExit(exits []*RankExit) *RankExit {
	exits = slices.SortedFunc(slices.Values(exits), func(a, b *RankExit) int {
		return cmp.Or(a.Time.AsTime().Compare(b.Time.AsTime()), cmp.Compare(a.Rank, b.Rank))
	})
	if index := slices.IndexFunc(exits, (*RankExit).GetAbnormal); index >= 0 {
		return exits[index]
	}
	return slices.MaxFunc(exits, func(a, b *RankExit) int { return cmp.Compare(a.Code, b.Code) })
}
