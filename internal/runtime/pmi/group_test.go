package pmi

import "testing"

func TestGroupBarrierWaitsOnlyForItsRanksAndSurvivesCut(t *testing.T) {
	exchange := NewExchange(3, nil)
	server := startServer(t, 3, exchange)
	first, last := openClient(t, server, SessionConfig{Rank: 0}), openClient(t, server, SessionConfig{Rank: 2})
	for _, ranks := range []string{"", "1-2", "2,0", "0-3", "0,x"} {
		first.expect("cmd=group_barrier_in ranks="+ranks, "cmd=group_barrier_out rc=-1 msg=invalid_ranks")
	}
	for _, round := range []string{"1", "2"} {
		last.expect("cmd=put key=k value="+round, "cmd=put_result rc=0 msg=success")
		first.send("cmd=group_barrier_in ranks=0,2\n")
		last.expect("cmd=group_barrier_in ranks=0,2", "cmd=group_barrier_out rc=0 entry_count="+round)

		states := []SessionConfig{{Rank: 0, State: first.freeze()}, {Rank: 2, State: last.freeze()}}
		exchange = NewExchange(3, exchange.Snapshot())
		first.close()
		last.close()
		first, last = openClient(t, startServer(t, 3, exchange), states[0]), openClient(t, startServer(t, 3, exchange), states[1])
		first.expectBytes("cmd=group_barrier_out rc=0 entry_count=" + round + "\n")
		first.expect("cmd=get key=k", "cmd=get_result rc=0 msg=success value="+round)
	}
}

func FuzzCountGroupMembers(f *testing.F) {
	f.Add("0-3,8", 8)
	f.Fuzz(func(t *testing.T, group string, rank int) {
		const rankCount = 16
		if count, err := countGroupMembers(group, rank, rankCount); err == nil && (count < 1 || count > rankCount || rank < 0 || rank >= rankCount) {
			t.Errorf("group %q has rank %d and %d members, of %d ranks", group, rank, count, rankCount)
		}
	})
}
