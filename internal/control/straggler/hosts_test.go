package straggler

import (
	"slices"
	"testing"
	"time"
)

// disturbHosts gives each host its disturbance from onset on.
func (s *simulation) disturbHosts(byHost map[string]disturbance) {
	s.getDisturbance = func(now time.Duration, _ int, host string) (d disturbance) {
		if now >= onset {
			d = byHost[host]
		}
		return d
	}
}

func (s *simulation) listMoveSources() (hosts []string) {
	for _, move := range s.listActions(Migrate) {
		hosts = append(hosts, move.Host)
	}
	return hosts
}

func TestAllOfSeveralNoisyHostsAreLeft(t *testing.T) {
	for _, hostCount := range []int{3, 8} {
		s := newSimulation(1, hostCount, 2, true)
		s.disturbHosts(map[string]disturbance{"host-0": {cpu: 1}, "host-2": {cpu: 1}})
		s.run(onset + 6*time.Second)
		checkStepTime(t, s, 10*time.Second, 1.05)
		checkResults(t, s, "migrate effective", "migrate effective")
	}
}

func TestNoisiestHostIsLeftFirst(t *testing.T) {
	s := newSimulation(1, 3, 2, true)
	s.disturbHosts(map[string]disturbance{"host-0": {cpu: 0.4}, "host-1": {cpu: 0.3}, "host-2": {cpu: 3}})
	if s.run(onset + 3*time.Second); slices.Index(s.listMoveSources(), "host-2") != 0 {
		t.Errorf("the job left %v, expected host-2 first", s.listMoveSources())
	}
}

func TestNoHostIsLeftWhileANoisierOneMustStay(t *testing.T) {
	s := newSimulation(1, 6, 1, true)
	s.moveErr = ErrNoDestination
	s.disturbHosts(map[string]disturbance{"host-0": {cpu: 0.4}, "host-2": {cpu: 3}})
	if s.run(time.Minute); slices.Contains(s.listMoveSources(), "host-0") {
		t.Errorf("the job tried to leave %v, expected only host-2", s.listMoveSources())
	}
}

func TestBatchJobsOnSeveralHostsAreAllThrottled(t *testing.T) {
	noise := disturbance{memory: 0.5, commodityCPUs: 2, isFromCommodity: true}
	for _, delay := range []time.Duration{0, 500 * time.Millisecond, time.Second} {
		s := newSimulation(1, 6, 2, true)
		s.getDisturbance = func(now time.Duration, _ int, host string) (d disturbance) {
			if host == "host-1" && now >= onset || host == "host-4" && now >= onset+delay {
				d = noise
			}
			return d
		}
		s.run(onset + 3*time.Second)
		// The smallest share costs 2.5%, and the controller gives up 3% more.
		checkStepTime(t, s, 15*time.Second, 1.07)

	}
}

func TestFrequentNoiseDoesNotBecomeTheBaseline(t *testing.T) {
	const period, quietTime = 12 * time.Second, 3 * time.Second
	for name, noise := range map[string]disturbance{"network": {network: 0.3, outsideCPUs: 2}, "weak CPU": {cpu: 0.2}} {
		s := newSimulation(1, 4, 1, true)
		s.moveErr = ErrNoDestination
		s.run(onset)
		for index := range 10 {
			start := s.now + quietTime
			s.actions = nil
			s.disturbHost("host-1", start, noise)
			if s.run(period); len(s.actions) == 0 || s.actions[0].time > start+3*time.Second {
				t.Fatalf("%s noise, episode %d at %v: actions are %v, expected a move within 3 s", name, index, start, s.actions)
			}
		}
	}
}

func TestMemoryNoiseWithoutAVisibleSourceIsSoonLeft(t *testing.T) {
	for seed := range uint64(5) {
		s := newSimulation(seed, 4, 2, true)
		s.disturbHost("host-1", 2*time.Minute, disturbance{memory: 0.3})
		s.run(2*time.Minute + 6*time.Second)
		if !slices.Equal(s.listMoveSources(), []string{"host-1"}) {
			t.Errorf("seed %d: actions are %v, expected a move from host-1 within 6 s", seed, s.actions)
		}
	}
}

func TestHourOfImbalanceAndHarmlessOutsideLoadMovesNothing(t *testing.T) {
	for seed := range uint64(3) {
		s := newSimulation(seed, 4, 3, true)
		// The job is slower in each phase in which one rank has more work.
		s.getWork = func(rank, step int) float64 {
			if phase := step / 300; phase%2 == 1 && phase/2%len(s.ranks) == rank {
				return 0.075
			}
			return 0.05
		}
		busyHosts := map[string]bool{}
		s.getDisturbance = func(_ time.Duration, _ int, host string) (d disturbance) {
			if s.random.IntN(1200) == 0 {
				busyHosts[host] = !busyHosts[host]
			}
			if busyHosts[host] {
				d.outsideCPUs = 2
			}
			return d
		}
		if s.run(time.Hour); len(s.actions) > 0 {
			t.Errorf("seed %d: the job left %v, expected no move", seed, s.listMoveSources())
		}
	}
}
