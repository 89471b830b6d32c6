package straggler

import "time"

const (
	// Noise that has lasted minEpisodeAge usually lasts much longer, so a job may move before the
	// stall has paid for it, for creditRate of its time.
	creditRate    = 0.005
	initialCredit = time.Second
	maxCredit     = 15 * time.Second

	// Moves may cost riskRate of the running time without proof that the noise would have lasted.
	riskRate = 0.005
	// Beyond that, once they have cost minProofCost or one move, a move waits until the noise has cost
	// proofRatio times its price since it could first have started. Each such proof raises that limit
	// fourfold.
	proofRatio        = 2
	minProofCost      = time.Second
	maxProofDoublings = 4

	// Moves without effect may cost wasteRate of the running time, and maxWaste at once. Beyond that,
	// a move needs wasteSlowdownRatio times their largest slowdown.
	wasteRate          = 0.003
	maxWaste           = 500 * time.Millisecond
	wasteSlowdownRatio = 2
	// maxWasteOfMove keeps one stalled move from delaying the next by more than ten minutes.
	maxWasteOfMove = 2 * time.Second
)

// moveBudget decides when a stall justifies the cost of a migration.
//
// A rank that has left cannot tell whether its move paid, or whether the noise ended right after it.
// So when moves cost much, one of them waits to find out. If bursts keep ending during that wait,
// moves remain limited to riskRate.
type moveBudget struct {
	// credit is the job time that may be spent on moves that the stall has not yet paid for.
	credit time.Duration
	// unprovenCost is what moves have cost, beyond riskRate, since noise last proved to be lasting.
	unprovenCost time.Duration
	// proofDoublings is how often proofs have doubled the limit of unprovenCost.
	proofDoublings int
	isProving      bool
	// waste is what moves without effect have cost beyond wasteRate, and wasteSlowdown the largest
	// slowdown that they were meant to cure.
	waste         time.Duration
	wasteSlowdown float64
}

func (b *moveBudget) advance(interval time.Duration) {
	b.credit = min(b.credit+toDuration(creditRate*interval.Seconds()), maxCredit)
	b.unprovenCost = max(0, b.unprovenCost-toDuration(riskRate*interval.Seconds()))
	if b.waste = max(0, b.waste-toDuration(wasteRate*interval.Seconds())); b.waste == 0 {
		b.wasteSlowdown = 0
	}
}

// addWaste records that a move of that cost did not cure f.
func (b *moveBudget) addWaste(cost time.Duration, f finding) {
	b.waste, b.wasteSlowdown = b.waste+min(cost, maxWasteOfMove), max(b.wasteSlowdown, f.getSlowdown())
}

// isWasted reports whether moves for findings like f have had no effect too often.
func (b *moveBudget) isWasted(f finding) bool {
	return b.waste > maxWaste && f.getSlowdown() < wasteSlowdownRatio*b.wasteSlowdown
}

// approve reports whether a move of that cost may start, in an episode that has cost stall so far.
func (b *moveBudget) approve(e *episode, stall, cost time.Duration) bool {
	if cost > stall+max(b.credit, 0) {
		return false
	}
	if b.unprovenCost < max(minProofCost, cost)<<b.proofDoublings {
		return true
	}
	if e.proofStall == 0 {
		if b.isProving {
			b.proofDoublings = 0 // The previous wait outlasted its noise.
			b.unprovenCost = min(b.unprovenCost, 2*max(minProofCost, cost))
		}
		e.proofStall, b.isProving = stall+proofRatio*cost, true
	}
	if stall < e.proofStall {
		return false
	}
	b.unprovenCost, b.isProving, b.proofDoublings = 0, false, min(b.proofDoublings+2, maxProofDoublings)
	return true
}

// charge records a move that cost actualCost, of which the stall before it had paid for paidCost.
func (b *moveBudget) charge(actualCost, paidCost time.Duration) {
	b.credit -= max(0, actualCost-paidCost)
	b.unprovenCost += actualCost
}
