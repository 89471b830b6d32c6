package simulation

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// faultRates holds probabilities: per message, per stored batch, per command and per captured rank.
// Each schedule draws its own, often 0, so that no kind of fault always masks another.
type faultRates struct {
	loss, delay, duplication float64
	leaderCrash              float64
	faultAtStep              float64
	captureFailure           float64
	// overlap is no fault. It is the rate of requests that arrive during a save or a pre-copy.
	overlap float64
}

func (s *simulation) drawFaultRates() faultRates {
	draw := func(limit float64) float64 { return drawElement(&s.engine, []float64{0, 0, limit / 5, limit}) }
	return faultRates{
		loss: draw(0.02), delay: draw(0.2), duplication: draw(0.2),
		leaderCrash: draw(0.05), faultAtStep: draw(0.03), captureFailure: draw(0.1), overlap: draw(0.8),
	}
}

func (s *simulation) areFaultsActive() bool {
	return s.now >= warmupPeriod && s.now < warmupPeriod+faultPeriod
}

func (s *simulation) recordFault(kind, format string, arguments ...any) {
	s.counts["fault "+kind]++
	s.tracef("FAULT "+kind+": "+format, arguments...)
}

// injectFaultAtStep aims a fault at the moment of a command, which random times would rarely hit.
func (s *simulation) injectFaultAtStep(worker, coordinator *host) {
	if s.areFaultsActive() && s.drawBool(s.rates.faultAtStep) {
		victim := drawElement(&s.engine, []*host{worker, worker, coordinator})
		s.schedule(nil, s.drawDuration(0, 8*time.Millisecond), func() { s.injectFault(victim) })
	}
}

func (s *simulation) injectFault(h *host) {
	duration := s.drawDuration(100*time.Millisecond, drawElement(&s.engine, []time.Duration{time.Second, 7 * time.Second}))
	switch s.random.IntN(17) {
	case 0, 1, 2:
		s.crashHost(h, s.drawBool(0.5), duration)
	case 3:
		s.wipeDisk(h, duration)
	case 4, 5:
		s.pauseHost(h, duration)
	case 6:
		s.recordFault("partition", "%s from all for %v", h.name, duration)
		s.blockLink(&h.node, &s.leaderNode, duration)
		s.isolateFromPeers(h, duration)
	case 7:
		s.recordFault("partition", "%s from other hosts for %v", h.name, duration)
		s.isolateFromPeers(h, duration)
	case 8, 9:
		peer := drawElement(&s.engine, []*node{&s.leaderNode, &drawElement(&s.engine, s.hosts).node})
		s.recordFault("partition", "%s from %s for %v", h.name, peer.name, duration)
		s.blockLink(&h.node, peer, duration)
	case 10:
		s.crashLeader(duration)
	case 11:
		s.pauseLeader(duration)
	case 12:
		s.recordFault("full disk", "%s for %v", h.name, duration)
		h.store.fullUntil = s.now + duration
	case 13:
		s.recordFault("slow disk", "%s for %v", h.name, duration)
		h.store.slowUntil = s.now + duration
	case 14:
		s.disturbRank()
	case 15:
		s.damageCopy(h)
	default:
		if s.drawBool(0.3) {
			s.losePower(duration)
		}
	}
}

func (s *simulation) crashHost(h *host, isPowerLoss bool, downtime time.Duration) {
	a := h.agent
	if a == nil {
		return
	}
	s.recordFault("host crash", "%s for %v, power loss: %t", h.name, downtime, isPowerLoss)
	if !isPowerLoss {
		a.closeSession()
	}
	for _, w := range a.workers {
		for _, r := range w.members {
			r.close(!isPowerLoss)
		}
	}
	s.killProcess(&h.node, isPowerLoss)
	h.agent = nil
	s.schedule(nil, downtime, func() { s.startAgent(h) })
}

func (s *simulation) losePower(downtime time.Duration) {
	s.recordFault("cluster power loss", "for up to %v", downtime)
	s.crashLeader(s.drawDuration(0, downtime))
	for _, h := range s.hosts {
		s.crashHost(h, true, s.drawDuration(0, downtime))
	}
}

// wipeDisk empties the host's store, during a crash or under a running agent.
func (s *simulation) wipeDisk(h *host, downtime time.Duration) {
	s.recordFault("wiped disk", "%s", h.name)
	if s.drawBool(0.5) {
		s.crashHost(h, true, downtime)
	}
	h.store.isWiped = true
	h.store = s.newStore()
}

// damageCopy corrupts a committed image on the host. Its agent reports that some time later.
func (s *simulation) damageCopy(h *host) {
	j, disk := drawElement(&s.engine, s.jobs), h.store
	images := j.stored.GetCheckpoint().ListImages()
	index := slices.IndexFunc(images, func(saved *gangpb.SavedImage) bool { return disk.isIntact(s.getImage(saved)) })
	if index < 0 {
		return
	}
	s.recordFault("damaged copy", "%s on %s", j.name, h.name)
	target := s.getImage(images[index])
	disk.damaged = append(disk.damaged, target)
	s.repeat(nil, 3*time.Second, func() bool {
		isDamaged := !disk.isWiped && disk.isPinned(target) && !disk.isIntact(target)
		if isDamaged && h.agent != nil {
			h.agent.callLeader(&gangpb.ReportDamagedCopyRequest{JobId: j.id, Reference: target.reference, Host: h.name}, new(bool), func(response) {})
		}
		return isDamaged && j.stored.GetCheckpoint().GetGeneration().Compare(target.generation) == 0
	})
}

// pauseHost stops the agent and its ranks, but not the host's clock.
func (s *simulation) pauseHost(h *host, duration time.Duration) {
	if h.agent == nil {
		return
	}
	s.recordFault("host pause", "%s for %v", h.name, duration)
	h.process.pausedUntil = max(h.process.pausedUntil, s.now+duration)
	for _, r := range s.listRanks() {
		if r.host == h {
			r.countWork()
			r.countedTime = h.process.pausedUntil
		}
	}
}

func (s *simulation) pauseLeader(duration time.Duration) {
	if s.term != nil {
		s.recordFault("leader pause", "for %v", duration)
		s.term.process.pausedUntil = s.now + duration
	}
}

// blockLink blocks one direction, the other, or both.
func (s *simulation) blockLink(a, b *node, duration time.Duration) {
	directions := s.drawInteger(0, 3)
	if a != b && directions != 0 {
		a.blockedUntil[b.index] = max(a.blockedUntil[b.index], s.now+duration)
	}
	if a != b && directions != 1 {
		b.blockedUntil[a.index] = max(b.blockedUntil[a.index], s.now+duration)
	}
}

func (s *simulation) isolateFromPeers(h *host, duration time.Duration) {
	for _, peer := range s.hosts {
		s.blockLink(&h.node, &peer.node, duration)
	}
}

// disturbRank resets a running rank's stream. Once per job, it may kill the rank instead, because a
// second SIGKILL with no progress since the first counts as the program's own failure.
func (s *simulation) disturbRank() {
	ranks := slices.DeleteFunc(s.listRanks(), func(r *rank) bool { return !r.isRunning })
	if len(ranks) == 0 {
		return
	}
	r := drawElement(&s.engine, ranks)
	if j := r.target.job; !j.wasKilled && s.drawBool(0.5) {
		s.recordFault("rank kill", "%v rank %d", r.target, r.index)
		j.wasKilled = true
		r.exit(&workerpb.RankExit{Code: 137, Abnormal: true, UnexplainedKill: true, Description: "was killed by signal 9"})
		return
	}
	s.recordFault("stream reset", "%v rank %d", r.target, r.index)
	r.input.isBroken = true
}
