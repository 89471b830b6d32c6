package pmi

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/pmipb"
)

// pollTimeout is how long one barrier keeps a client from entering another.
const pollTimeout = 250 * time.Millisecond

const invalidGroupResponse = "group_barrier_out rc=-1 msg=invalid_ranks"

type barrierResult struct {
	response *pmipb.BarrierResponse
	err      error
}

// newGroupRequest returns nil unless group is valid.
func (s *Session) newGroupRequest(group string) *pmipb.BarrierRequest {
	if _, err := countGroupMembers(group, s.config.Rank, s.server.config.RankCount); err != nil || group == "" {
		return nil
	}
	return &pmipb.BarrierRequest{Rank: uint32(s.config.Rank), Group: group, Sequence: s.state.GroupBarrierCounts[group] + 1}
}

func (s *Session) executeGroupBarrier(group string) (outcome, error) {
	request := s.newGroupRequest(group)
	if request == nil {
		return respond(invalidGroupResponse), nil
	}
	request.Puts = slices.Clone(s.state.Puts)
	response, err := s.server.config.Backend.Barrier(s.ctx, request)
	return completeGroupBarrier(request, barrierResult{response, err})
}

// pollGroupBarrier enters a barrier without the session's puts, and stays in it if it answers that the barrier is pending.
// A restored session enters it again at the next poll.
func (s *Session) pollGroupBarrier(group string) (outcome, error) {
	request := s.newGroupRequest(group)
	if request == nil {
		return respond(invalidGroupResponse), nil
	}
	results := s.polledBarriers[group]
	if results == nil {
		results = make(chan barrierResult, 1)
		s.polledBarriers[group] = results
		s.server.sessions.Go(func() {
			response, err := s.server.config.Backend.Barrier(s.ctx, request)
			results <- barrierResult{response, err}
		})
	}
	select {
	case result := <-results:
		delete(s.polledBarriers, group)
		return completeGroupBarrier(request, result)
	case <-time.After(pollTimeout):
		return respond("group_barrier_out rc=0 entry_count=-1"), nil
	}
}

// completeGroupBarrier reports the job's entry count, from which a client learns that nothing new was published.
func completeGroupBarrier(request *pmipb.BarrierRequest, result barrierResult) (outcome, error) {
	if result.err != nil {
		return outcome{}, fmt.Errorf("enter barrier %d of ranks %s: %w", request.Sequence, request.Group, result.err)
	}
	return outcome{fmt.Sprintf("group_barrier_out rc=0 entry_count=%d", result.response.EntryCount), func(state *pmipb.SessionState) {
		if state.GroupBarrierCounts == nil {
			state.GroupBarrierCounts = map[string]uint64{}
		}
		state.GroupBarrierCounts[request.Group], state.Puts = request.Sequence, state.Puts[len(request.Puts):]
		state.VisibleEntryCount = max(state.VisibleEntryCount, result.response.EntryCount)
	}}, nil
}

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
