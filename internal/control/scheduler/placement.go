package scheduler

import (
	"cmp"
	"errors"
	"maps"
	"slices"
)

// Request describes the ranks to place.
type Request struct {
	RankCount int
	// RanksPerVM, if above 1, says that each rank of this package is a VM of that many. Only messages use it.
	RanksPerVM int
	// Demand is for one rank. All its fields are positive.
	Demand Resources
	HostNeeds
	// CPUClass, if not nil, is the only class that can resume the job's checkpoint.
	CPUClass *string
	// PreviousHosts, indexed by rank, is where the ranks ran last. It may be empty.
	PreviousHosts []string
	// Holders, indexed by rank, lists the hosts that hold each rank's image. It may be empty.
	Holders [][]string
	// ImageBytes is the size of the largest of those images.
	ImageBytes uint64
	Disk       DiskNeed
	// AvoidHosts are used only if the job does not fit without them.
	AvoidHosts []string
	// KeepSpare leaves the spare slots free, unless nothing else runs in the CPU class.
	KeepSpare bool
	// LeavesNoisyHosts keeps ranks off previous hosts with minLeavingNoise, if quieter ones have room.
	LeavesNoisyHosts bool
	// earlier excludes the hosts that these other requests could use.
	earlier []*Request
	// isLastResort applies Disk.GuessedShare and Disk.KeepsPreviousHosts.
	isLastResort bool
	// assumesRewrite takes the changes of a rank that leaves its previous host to be its whole image.
	assumesRewrite bool
}

const minLeavingNoise = 0.25

func (r *Request) canUse(host *Host) bool {
	return r.permitsHost(host) && host.countTotalSlots(r.Demand) > 0
}

// candidate is a host with room for at least one rank.
type candidate struct {
	*Host
	freeSlots int
	// sharerCount is the number of better candidates that have the same CPUs.
	sharerCount int
	// rackOrder is the position of the host's rack in the order of packSlots.
	rackOrder int
}

// class summarizes the hosts of one CPU class for one request.
type class struct {
	name       string
	hostCount  int
	totalSlots int
	freeSlots  int
	spareSlots int
	isInUse    bool
	candidates []candidate
}

func (c *class) countUsableSlots() int {
	return max(c.freeSlots-c.spareSlots, 0)
}

// omitCandidates removes the candidates that match, if request fits on the others.
func (c *class) omitCandidates(request Request, matches func(candidate) bool) {
	freeSlots := c.freeSlots
	for _, host := range c.candidates {
		if matches(host) {
			freeSlots -= host.freeSlots
		}
	}
	if freeSlots >= request.RankCount {
		c.candidates, c.freeSlots = slices.DeleteFunc(c.candidates, matches), freeSlots
	}
}

// omitSpareHosts returns the candidates without the empty hosts that are spare, as far as request fits on the
// others. Free slots on used hosts may be too small for the recovery of another job.
func (c *class) omitSpareHosts(request Request) []candidate {
	if c.spareSlots == 0 {
		return c.candidates
	}
	placement := assignRanks(request, slices.Clone(c.candidates))
	spareCount, freeSlots := c.hostCount/hostsPerSpareHost, c.freeSlots
	candidates := slices.Clone(c.candidates)
	// Hosts that the job would not use anyway come first.
	for _, isUsed := range []bool{false, true} {
		if isUsed && spareCount == 0 {
			return c.candidates
		}
		candidates = slices.DeleteFunc(candidates, func(host candidate) bool {
			if spareCount == 0 || host.Used.CPUs > 0 || freeSlots-host.freeSlots < request.RankCount || slices.Contains(placement, host.Name) != isUsed {
				return false
			}
			spareCount, freeSlots = spareCount-1, freeSlots-host.freeSlots
			return true
		})
	}
	return candidates
}

// Place returns a host for each rank, or an error that says why there is no room. It reserves
// nothing.
func (c *Cluster) Place(request Request) ([]string, error) {
	placement, err := c.tryPlacement(request)
	if _, isForDisks := errors.AsType[diskShortage](err); isForDisks && (request.Disk.GuessedShare > 0 || request.Disk.KeepsPreviousHosts) {
		// Only a cut of the running job can correct its estimates.
		request.isLastResort = true
		return c.tryPlacement(request)
	}
	return placement, err
}

func (c *Cluster) tryPlacement(request Request) ([]string, error) {
	var best *class
	var disks *diskSlots
	for _, excluded := range listExclusions(request.AvoidHosts) {
		for _, request.assumesRewrite = range request.listRewriteAssumptions() {
			disks = newDiskSlots(&request)
			for best = c.selectClass(request, disks, excluded); best.countUsableSlots() >= request.RankCount; best = c.selectClass(request, disks, excluded) {
				best.omitCandidates(request, func(host candidate) bool { return host.IsDiskLow })
				// A restart is fastest on the previous hosts, however soon they drain.
				best.omitCandidates(request, func(host candidate) bool {
					return request.Outlasts(host.DrainDelay) && !slices.Contains(request.PreviousHosts, host.Name)
				})
				placement := assignRanks(request, best.omitSpareHosts(request))
				if !c.hasRoomForCopies(&request, placement) {
					return nil, errNoRoomForCopies
				}
				if disks.accept(c, placement) {
					return placement, nil
				}
			}
		}
	}
	return nil, c.explainShortage(request, disks, best)
}

// listExclusions returns the sets of hosts to do without, best first and the empty set last. If two
// hosts cannot reach each other, leaving out either one is enough.
func listExclusions(avoidHosts []string) [][]string {
	const maxSingleExclusions = 8
	var exclusions [][]string
	if len(avoidHosts) > 1 {
		exclusions = append(exclusions, avoidHosts)
	}
	for index := range min(len(avoidHosts), maxSingleExclusions) {
		exclusions = append(exclusions, avoidHosts[index:index+1])
	}
	return append(exclusions, nil)
}

// selectClass returns the permitted class with the most usable slots, which leaves the job the most
// room for recovery.
func (c *Cluster) selectClass(request Request, disks *diskSlots, excluded []string) *class {
	var classes []*class
	for index := range c.hosts {
		host := &c.hosts[index]
		if !request.permitsHost(host) || slices.Contains(excluded, host.Name) || slices.ContainsFunc(request.earlier, func(other *Request) bool { return other.canUse(host) }) {
			continue
		}
		classIndex := slices.IndexFunc(classes, func(other *class) bool { return other.name == host.CPUClass })
		if classIndex < 0 {
			classIndex = len(classes)
			classes = append(classes, &class{name: host.CPUClass})
		}
		classes[classIndex].addHost(host, request.Demand, disks)
	}
	if len(classes) == 0 {
		return &class{}
	}
	for _, class := range classes {
		if request.KeepSpare && class.isInUse {
			class.spareSlots = class.hostCount / hostsPerSpareHost * class.totalSlots / class.hostCount
		}
	}
	return slices.MaxFunc(classes, func(a, b *class) int { return cmp.Compare(a.countUsableSlots(), b.countUsableSlots()) })
}

func (r *Request) permitsHost(host *Host) bool {
	return (r.CPUClass == nil || *r.CPUClass == host.CPUClass) && r.permits(host)
}

func (c *class) addHost(host *Host, demand Resources, disks *diskSlots) {
	c.hostCount++
	c.totalSlots += host.countTotalSlots(demand)
	c.isInUse = c.isInUse || host.Used.CPUs > 0
	freeSlots := host.CountFreeSlots(demand)
	if freeSlots > 0 {
		freeSlots = min(freeSlots, disks.count(host))
	}
	if freeSlots > 0 {
		c.freeSlots += freeSlots
		c.candidates = append(c.candidates, candidate{Host: host, freeSlots: freeSlots})
	}
}

// assignRanks keeps ranks on their previous hosts, then puts others where their image is, and packs
// the rest, unless their downloads would take long. The candidates must have enough slots.
func assignRanks(request Request, candidates []candidate) []string {
	byName := make(map[string]*candidate, len(candidates))
	for index := range candidates {
		byName[candidates[index].Name] = &candidates[index]
	}
	placement := make([]string, request.RankCount)
	remaining := request.RankCount
	maxLevel := maxNoiseLevel
	takeSlot := func(name string) bool {
		host := byName[name]
		if host == nil || host.freeSlots == 0 || host.getNoiseLevel() > maxLevel {
			return false
		}
		host.freeSlots--
		return true
	}
	tryAssign := func(rank int, name string) {
		if placement[rank] == "" && takeSlot(name) {
			placement[rank] = name
			remaining--
		}
	}
	quietLevel := findSufficientNoiseLevel(candidates, remaining)
	for rank, name := range request.PreviousHosts {
		if host := byName[name]; request.LeavesNoisyHosts && host != nil && host.Noise >= minLeavingNoise && host.getNoiseLevel() > quietLevel {
			continue
		}
		tryAssign(rank, name)
	}
	// Fetching an image costs less than running on a noisy host and then moving.
	maxLevel = findSufficientNoiseLevel(candidates, remaining)
	for rank, holders := range request.Holders {
		for _, name := range holders {
			tryAssign(rank, name)
		}
	}
	remaining -= exchangeWithSurvivors(request, placement, takeSlot)
	slots := packSlots(spreadDownloads(candidates, remaining, request.ImageBytes, maxLevel), remaining)
	for rank := range placement {
		if placement[rank] == "" {
			placement[rank], slots = slots[0], slots[1:]
		}
	}
	return placement
}

// findSufficientNoiseLevel returns the lowest level up to which the candidates have slotCount slots.
func findSufficientNoiseLevel(candidates []candidate, slotCount int) int {
	var slotsByLevel [maxNoiseLevel + 1]int
	for _, host := range candidates {
		slotsByLevel[host.getNoiseLevel()] += host.freeSlots
	}
	for level, count := range slotsByLevel {
		if slotCount -= count; slotCount <= 0 {
			return level
		}
	}
	return maxNoiseLevel
}

// packSlots returns the host of each of slotCount slots. It uses quiet hosts first, as few hosts as
// possible, and among equal choices few racks.
func packSlots(candidates []candidate, slotCount int) []string {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(host candidate) bool { return host.freeSlots == 0 })
	rackSlots := map[string]int{}
	for _, host := range candidates {
		rackSlots[host.Rack] += host.freeSlots
	}
	// The fullest rack that takes the whole job is first, and then the emptiest racks.
	compareRacks := func(a, b string) int {
		if rackSlots[a] >= slotCount && rackSlots[b] >= slotCount {
			return cmp.Or(cmp.Compare(rackSlots[a], rackSlots[b]), cmp.Compare(a, b))
		}
		return cmp.Or(cmp.Compare(rackSlots[b], rackSlots[a]), cmp.Compare(a, b))
	}
	rackOrders := map[string]int{}
	for order, rack := range slices.SortedFunc(maps.Keys(rackSlots), compareRacks) {
		rackOrders[rack] = order
	}
	for index := range candidates {
		candidates[index].rackOrder = rackOrders[candidates[index].Rack]
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(compareNoise(a.Host, b.Host), cmp.Compare(b.freeSlots, a.freeSlots), CompareTrueFirst(a.Batch.JobCount == 0, b.Batch.JobCount == 0),
			cmp.Compare(a.rackOrder, b.rackOrder))
	})
	deferSharedCPUs(candidates)
	slots := make([]string, 0, slotCount)
	for index := 0; len(slots) < slotCount; index++ {
		host, remaining := candidates[index], slotCount-len(slots)
		if host.freeSlots > remaining {
			host = findTightestFit(candidates[index:], remaining)
		}
		for range min(host.freeSlots, remaining) {
			slots = append(slots, host.Name)
		}
	}
	return slots
}

// findTightestFit keeps empty hosts empty: it returns the fullest host that takes slotCount ranks
// and is as good as the first candidate in rack and noise.
func findTightestFit(candidates []candidate, slotCount int) candidate {
	best := candidates[0]
	for _, host := range candidates[1:] {
		if host.freeSlots >= slotCount && host.freeSlots < best.freeSlots && host.Rack == best.Rack && compareNoise(host.Host, best.Host) == 0 {
			best = host
		}
	}
	return best
}
