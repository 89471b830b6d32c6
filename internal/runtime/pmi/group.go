package pmi

import (
	"fmt"
	"strconv"
	"strings"
)

// countGroupMembers parses a BarrierRequest.Group, of which rank must be a member.
func countGroupMembers(group string, rank, rankCount int) (memberCount int, err error) {
	if group == "" {
		group = "0-" + strconv.Itoa(rankCount-1)
	}
	isMember, nextRank := false, 0
	for item := range strings.SplitSeq(group, ",") {
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstError := strconv.Atoi(firstText)
		last, lastError := strconv.Atoi(lastText)
		if firstError != nil || lastError != nil || first < nextRank || last < first || last >= rankCount {
			return 0, fmt.Errorf("%q is not an ascending range of ranks from %d to %d", item, nextRank, rankCount-1)
		}
		isMember, memberCount, nextRank = isMember || first <= rank && rank <= last, memberCount+last-first+1, last+1
	}
	if !isMember {
		return 0, fmt.Errorf("rank %d is not among the ranks %s", rank, group)
	}
	return memberCount, nil
}
