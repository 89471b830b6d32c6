package scheduler

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestCutsMeetDeadlinesAndHaveTheLeastCost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now := time.Unix(0, 0)
		seconds := func(high int, label string) time.Duration {
			return time.Duration(rapid.IntRange(1, high).Draw(t, label)) * time.Second
		}
		var reserved []Cut
		for range rapid.IntRange(1, 12).Draw(t, "job count") {
			deadline, host := seconds(600, "deadline"), formatHostName(rapid.IntRange(0, 2).Draw(t, "host"))
			cut := Cut{Duration: seconds(60, "duration"), Shares: map[string]float64{host: 1}}
			latest := cut.computeLatestDelay(deadline, reserved)
			delay := ScheduleCut(now, deadline, deadline, cut, reserved)
			if delay < 0 || delay > latest || delay > 0 && delay+cut.Duration*3/2 > deadline {
				t.Fatalf("delay is %v for deadline %v and duration %v", delay, deadline, cut.Duration)
			}
			getOverlap := func(delay time.Duration) (overlap time.Duration) {
				for _, other := range reserved {
					if start := other.Start.Sub(now); other.Shares[host] > 0 {
						overlap += max(0, min(start+other.Duration, delay+cut.Duration)-max(start, delay))
					}
				}
				return overlap
			}
			for other := latest; other >= latest/4 && other > 0; other -= time.Second {
				if getOverlap(other) == 0 && (other > delay || getOverlap(delay) > cut.Duration/4) {
					t.Fatalf("delay %v is better than %v, which overlaps others for %v", other, delay, getOverlap(delay))
				}
			}
			cut.Start = now.Add(delay)
			reserved = append(reserved, cut)
		}
	})
}

func TestContentionDoesNotShortenTheShortestPeriod(t *testing.T) {
	const periodEnd = modelInterval / maxCutsPerInterval
	now, shares := time.Unix(0, 0), map[string]float64{"host": 1}
	reserved := []Cut{{Start: now.Add(periodEnd / 2), Duration: periodEnd, Shares: shares}}
	if delay := ScheduleCut(now, modelInterval, periodEnd, Cut{Duration: time.Second, Shares: shares}, reserved); delay != periodEnd {
		t.Errorf("delay is %v, expected %v", delay, periodEnd)
	}
}

const (
	modelInterval = time.Minute
	modelTick     = 50 * time.Millisecond
)

// modelJob writes its images to disks that serve requests in order of arrival. A cut is two of them
// on each disk: the data, and then a small record.
type modelJob struct {
	cut     Cut
	history CutHistory
	// seconds is the time for which a cut occupies its busiest disk.
	seconds float64
	// requestCount requests of the cut in progress have been made, and the last ends at requestEnd.
	requestCount          int
	requestEnd, savedTime time.Time
	cutCount              int
}

// createModelJobs returns 12 jobs that each write to one of 3 hosts, and half as much to the others.
// If each cut once in an interval, the busiest disk would be in use for 42% of it.
func createModelJobs(origin time.Time, random *rand.Rand) (jobs []*modelJob) {
	totals := map[string]float64{}
	for index, sizeIndex := range random.Perm(12) {
		shares := map[string]float64{formatHostName(0): 0.5, formatHostName(1): 0.5, formatHostName(2): 0.5}
		shares[formatHostName(index%3)] = 1
		jobs = append(jobs, &modelJob{
			cut: Cut{Start: origin.Add(2 * time.Second), Shares: shares}, seconds: []float64{0.5, 1, 2, 0.5}[sizeIndex%4], savedTime: origin,
		})
		for host, share := range shares {
			totals[host] += share * jobs[index].seconds
		}
	}
	for _, j := range jobs {
		j.seconds *= 0.42 * modelInterval.Seconds() / slices.Max(slices.Collect(maps.Values(totals)))
	}
	return jobs
}

// advance does what a coordinator and the leader do in one tick. idleTimes says when each disk becomes idle.
func (j *modelJob) advance(now time.Time, idleTimes map[string]time.Time, reserved []Cut) {
	canWait := modelInterval-now.Sub(j.savedTime) > j.history.ComputeWaitMargin(modelInterval)
	switch {
	case now.Before(j.cut.Start) || now.Before(j.requestEnd):
	case j.requestCount == 0 && canWait && j.cut.MustWait(now, reserved):
		j.cut.Duration = 0 // It is no longer reserved.
	case j.requestCount == 0:
		j.cut.Start, j.cut.Duration = now, j.history.EstimateDuration(modelInterval)
		j.write(now, idleTimes, j.seconds)
	case j.requestCount == 1:
		j.write(now, idleTimes, 0)
	default:
		j.history.Add(now.Sub(j.cut.Start))
		j.requestCount, j.savedTime, j.cut.Duration = 0, j.cut.Start, j.history.EstimateDuration(modelInterval)
		j.cutCount++
		j.cut.Start = now.Add(ScheduleCut(now, j.savedTime.Add(modelInterval).Sub(now), modelInterval, j.cut, reserved))
	}
}

func (j *modelJob) write(now time.Time, idleTimes map[string]time.Time, seconds float64) {
	j.requestCount++
	for host, share := range j.cut.Shares {
		start := slices.MaxFunc([]time.Time{now, idleTimes[host]}, time.Time.Compare)
		idleTimes[host] = start.Add(time.Duration(share * seconds * float64(time.Second)))
		j.requestEnd = slices.MaxFunc([]time.Time{j.requestEnd, idleTimes[host]}, time.Time.Compare)
	}
}

func TestJobsThatStartTogetherStayWithinTheirInterval(t *testing.T) {
	const intervalCount, maxCutsPerInterval = 10, 1.4
	origin := time.Unix(0, 0)
	for seed := range uint64(4) {
		jobs, idleTimes := createModelJobs(origin, rand.New(rand.NewPCG(seed, 0))), map[string]time.Time{}
		for now := origin; now.Sub(origin) < intervalCount*modelInterval; now = now.Add(modelTick) {
			for index, j := range jobs {
				var reserved []Cut
				for _, other := range jobs {
					if other != j && other.cut.Duration > 0 {
						reserved = append(reserved, other.cut)
					}
				}
				if j.advance(now, idleTimes, reserved); now.Sub(j.savedTime) > modelInterval {
					t.Fatalf("seed %d, after %v: job %d has made %d cuts, and saved the last %v ago", seed, now.Sub(origin), index, j.cutCount, now.Sub(j.savedTime))
				}
			}
		}
		// Contention makes cuts longer, and so earlier and more frequent.
		var rate float64
		for _, j := range jobs {
			rate += float64(j.cutCount) / intervalCount / float64(len(jobs))
		}
		if rate > maxCutsPerInterval {
			t.Errorf("seed %d: a job makes %.2f cuts in an interval, expected at most %v", seed, rate, maxCutsPerInterval)
		}
	}
}

func TestFirstTwoCutsGetHalfOfTheInterval(t *testing.T) {
	var history CutHistory
	for count, expected := range []time.Duration{modelInterval / 2, modelInterval / 2, 3 * time.Second} {
		cut := Cut{Duration: history.EstimateRequiredTime(modelInterval)}
		if timeLeft := modelInterval - ScheduleCut(time.Unix(0, 0), modelInterval, modelInterval, cut, nil); timeLeft < expected || timeLeft > expected+2*time.Second {
			t.Errorf("after %d cuts of 2s, the next starts %v before its deadline, expected about %v", count, timeLeft, expected)
		}
		history.Add(2 * time.Second)
	}
}

func TestWaitingLeavesSlackForCutsThatStartTogether(t *testing.T) {
	for duration, expected := range map[time.Duration]time.Duration{0: 30 * time.Second, time.Second: 7500 * time.Millisecond, 14 * time.Second: 21 * time.Second} {
		var history CutHistory
		if duration > 0 {
			history.Add(duration)
			history.Add(2 * duration)
		}
		if actual := history.ComputeWaitMargin(modelInterval); actual != expected {
			t.Errorf("after a shortest cut of %v, the margin is %v, expected %v", duration, actual, expected)
		}
	}
}

func TestCostlyCutStartsLaterUnlessItSharesAHost(t *testing.T) {
	const deadline, duration, fixedSlack = 60 * time.Second, 16 * time.Second, 1550 * time.Millisecond
	now, shares := time.Unix(0, 0), map[string]float64{"a": 0.5}
	for _, c := range []struct {
		loss, expectedSlack time.Duration
		reserved            []Cut
	}{
		{0, 8 * time.Second, nil},
		{3 * time.Second, 5 * time.Second, nil},
		{12 * time.Second, 2 * time.Second, nil},
		{12 * time.Second, 8 * time.Second, []Cut{{Start: now, Duration: time.Second, Shares: shares}}},
	} {
		actual := ScheduleCut(now, deadline, deadline, Cut{Duration: duration, Shares: shares, Loss: c.loss}, c.reserved)
		if expected := deadline - duration - c.expectedSlack - fixedSlack; actual != expected {
			t.Errorf("a cut that costs %v starts after %v beside %d others, expected %v", c.loss, actual, len(c.reserved), expected)
		}
	}
}

func TestFirstCutStopsCountingAfterTheSecond(t *testing.T) {
	var history CutHistory
	for _, c := range []struct{ duration, expected time.Duration }{{17 * time.Second, 17 * time.Second}, {6 * time.Second, 6 * time.Second}, {4 * time.Second, 6 * time.Second}} {
		history.Add(c.duration)
		if actual := history.EstimateDuration(time.Minute); actual != c.expected {
			t.Errorf("the estimate after a cut of %v is %v, expected %v", c.duration, actual, c.expected)
		}
	}
}
