package zone

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// minCoreNoise is the least noise that is more than measurement error and interrupts.
	minCoreNoise = 0.08
	// returnDelay is how long a core must be quiet before it returns to the reserved zone.
	returnDelay = 10 * time.Second
	// avoidDuration is how long a core that a rank has left needs to be measured quiet to get another.
	avoidDuration = time.Minute
	// maxHousekeepingNoise leaves the agent enough of at least one CPU for its heartbeats.
	maxHousekeepingNoise = 0.75
)

// swapCPUs returns the layout in which each of first has the role of the same element of second, and
// conversely. A slot keeps its indexes, so no swap can overcommit the reserved zone.
func (l cpuLayout) swapCPUs(first, second []int) cpuLayout {
	translate := func(cpus []int) []int {
		cpus = slices.Clone(cpus)
		for index, cpu := range cpus {
			if position := slices.Index(first, cpu); position >= 0 {
				cpus[index] = second[position]
			} else if position := slices.Index(second, cpu); position >= 0 {
				cpus[index] = first[position]
			}
		}
		return cpus
	}
	l.reserved, l.commodity = translate(l.reserved), toSet(translate(l.commodity))
	return l
}

// coreState is what the choice of a core depends on.
type coreState struct {
	layout     cpuLayout
	topology   topology
	noiseByCPU map[int]float64
	// taken lists the CPUs of slots, and avoided those that ranks have left recently.
	taken, avoided []int
	// canRaiseWeight is set if a rank gets a higher weight than work that competes for its CPU.
	canRaiseWeight bool
}

func (z *Zones) getCoreState(noiseByCPU map[int]float64) coreState {
	state := coreState{layout: *z.layout.Load(), topology: z.topology, noiseByCPU: noiseByCPU, canRaiseWeight: z.cgroups.raisedWeightErr == nil}
	z.mu.Lock()
	defer z.mu.Unlock()
	state.taken = z.listTakenCPUsLocked(&state.layout)
	for cpu, leftTime := range z.leftTimes {
		if time.Since(leftTime) < avoidDuration {
			state.avoided = append(state.avoided, cpu)
		}
	}
	return state
}

func (s coreState) getNoise(cpu int) float64 { return s.topology.getCoreNoise(s.noiseByCPU, cpu) }

// listSpareCPUs returns the free reserved CPUs, and then one CPU of each core of the commodity zone.
func (s coreState) listSpareCPUs() []int {
	if !s.layout.isDedicated {
		return nil
	}
	spare := subtractSet(s.layout.reserved, s.taken)
	for _, cpu := range s.layout.commodity {
		if !s.topology.sharesCore(cpu, s.layout.reserved) && !s.topology.sharesCore(cpu, spare) {
			spare = append(spare, cpu)
		}
	}
	return spare
}

// swapCore returns the layout in which target replaces source. The zones exchange whole cores.
func (s coreState) swapCore(source, target int) (layout cpuLayout, ok bool) {
	if slices.Contains(s.layout.reserved, target) {
		return s.layout.swapCPUs([]int{source}, []int{target}), true
	}
	sources, targets := s.topology.listThreads(source), s.topology.listThreads(target)
	if len(sources) != len(targets) {
		return layout, false
	}
	layout = s.layout.swapCPUs(sources, targets)
	return layout, slices.ContainsFunc(layout.commodity, func(cpu int) bool { return s.noiseByCPU[cpu] <= maxHousekeepingNoise })
}

// planRepin returns the layout in which the best spare core replaces source, if one is clearly better.
func (s coreState) planRepin(source int) (layout cpuLayout, ok bool) {
	noise := s.getNoise(source)
	if noise < minCoreNoise {
		return layout, false
	}
	isQuiet := func(cpu int) bool { return s.getNoise(cpu) < noise/2 }
	// Work of normal priority gathers on the cores without ranks, and yields to a rank that arrives.
	// A rank that is undisturbed shows that the noise of higher priority is not on all cores.
	mayYield := s.canRaiseWeight && slices.ContainsFunc(s.taken, isQuiet)
	targets := slices.DeleteFunc(s.listSpareCPUs(), func(cpu int) bool {
		return s.topology.sharesCore(cpu, []int{source}) || !isQuiet(cpu) && (!mayYield || s.topology.sharesCore(cpu, s.avoided))
	})
	getCost := func(cpu int) []int {
		return []int{
			toCost(!isQuiet(cpu)), toCost(s.topology.nodes[cpu] != s.topology.nodes[source]), toCost(s.topology.sharesCore(cpu, s.taken)),
			toCost(!slices.Contains(s.layout.reserved, cpu)), int(100 * s.getNoise(cpu)),
		}
	}
	slices.SortStableFunc(targets, func(a, b int) int { return slices.Compare(getCost(a), getCost(b)) })
	for _, target := range targets {
		if layout, ok = s.swapCore(source, target); ok {
			return layout, true
		}
	}
	return layout, false
}

// toCost orders false before true.
func toCost(isWorse bool) int {
	if isWorse {
		return 1
	}
	return 0
}

// Repin replaces each noisy CPU of the slot with a free reserved CPU, or with a core of the commodity
// zone, which gets the noisy core in exchange. A CPU for which no better one exists stays.
func (s *Slot) Repin() error {
	return s.repin(distributeNoise(s.zones.monitor.getRecentNoise(), s.GetCPUs(), s.measureForeignTimes))
}

func (s *Slot) repin(noiseByCPU map[int]float64) error {
	z := s.zones
	z.pinMu.Lock()
	defer z.pinMu.Unlock()
	if !slices.Contains(z.listSlots(), s) {
		return nil
	}
	// The noisiest CPU gets the first spare core.
	getNoise := func(index int) float64 { return z.topology.getCoreNoise(noiseByCPU, z.layout.Load().reserved[index]) }
	for _, index := range slices.SortedStableFunc(slices.Values(s.indexes), func(a, b int) int { return cmp.Compare(getNoise(b), getNoise(a)) }) {
		state := z.getCoreState(noiseByCPU)
		source := state.layout.reserved[index]
		layout, ok := state.planRepin(source)
		if !ok {
			continue
		}
		if err := z.changeLayout(layout); err != nil {
			return fmt.Errorf("re-pin from CPU %d to CPU %d: %w", source, layout.reserved[index], err)
		}
		z.mu.Lock()
		z.leftTimes[source] = time.Now()
		z.mu.Unlock()
	}
	return nil
}

// GetCoreNoise returns the recent noise of the most affected of the slot's cores, from 0 to 1.
func (s *Slot) GetCoreNoise() (noise float64) {
	noiseByCPU := s.zones.monitor.getRecentNoise()
	for _, cpu := range s.GetCPUs() {
		noise = max(noise, s.zones.topology.getCoreNoise(noiseByCPU, cpu))
	}
	return noise
}

func (z *Zones) listSpareCoreNoise() (noise []float32) {
	state := z.getCoreState(z.monitor.getRecentNoise())
	for _, cpu := range state.listSpareCPUs() {
		noise = append(noise, float32(state.getNoise(cpu)))
	}
	slices.Sort(noise)
	return noise
}

// mayReturn reports whether cpu has been quiet for returnDelay. The monitor's average can miss the noise for which a rank
// has left it, because that was new, or was divided among the CPUs of its slot.
func (z *Zones) mayReturn(cpu int) bool {
	z.mu.Lock()
	leftTime := z.leftTimes[cpu]
	z.mu.Unlock()
	return time.Since(leftTime) >= returnDelay && z.monitor.hasBeenQuiet(cpu)
}

// restoreLayout undoes one exchange of a core for which isQuiet holds.
func (z *Zones) restoreLayout(isQuiet func(cpu int) bool) {
	if slices.Equal(z.layout.Load().commodity, z.home.commodity) {
		return
	}
	z.pinMu.Lock()
	defer z.pinMu.Unlock()
	current := z.layout.Load()
	for _, given := range subtractSet(current.commodity, z.home.commodity) {
		threads := z.topology.listThreads(given)
		if slices.ContainsFunc(threads, func(cpu int) bool { return !isQuiet(cpu) }) {
			continue
		}
		for _, borrowed := range subtractSet(z.home.commodity, current.commodity) {
			if others := z.topology.listThreads(borrowed); len(others) == len(threads) {
				if err := z.changeLayout(current.swapCPUs(threads, others)); err != nil {
					z.config.Logger.Warn("cannot return a core to the reserved zone", "cpu", given, "error", err)
				}
				return
			}
		}
	}
}

// changeLayout moves all processes to their CPUs in next, or leaves them in the current layout. The
// caller holds pinMu exclusively.
func (z *Zones) changeLayout(next cpuLayout) error {
	z.monitor.addReading() // The time so far was spent in the current layout.
	current := *z.layout.Load()
	err := z.applyLayout(current, next)
	if err != nil {
		err = errors.Join(err, z.applyLayout(next, current))
	}
	z.updatePartition()
	return err
}

func (z *Zones) applyLayout(current, next cpuLayout) (err error) {
	z.layout.Store(&next)
	isExchange := !slices.Equal(current.commodity, next.commodity)
	if isExchange && z.cgroups.cpusErr == nil {
		err = errors.Join(z.partition.dissolve(), z.cgroups.reserved.setCPUs(toSet(slices.Concat(current.reserved, next.reserved))))
	}
	for _, slot := range z.listSlots() {
		if cpus := next.listSlotCPUs(slot.indexes); !slices.Equal(cpus, current.listSlotCPUs(slot.indexes)) {
			if z.cgroups.cpusErr == nil {
				err = cmp.Or(err, slot.group.cgroup.setCPUs(cpus))
			}
			err = cmp.Or(err, slot.group.setAffinity(cpus))
		}
	}
	if isExchange && !z.isExtended.Load() {
		err = errors.Join(err, z.moveCommodityZone(current.commodity, next.commodity))
	}
	return errors.Join(err, z.agent.applyAffinity())
}

func (z *Zones) moveCommodityZone(current, next []int) (err error) {
	groups, _ := z.listBatchGroups()
	if z.cgroups.cpusErr == nil {
		// A v1 cpuset must contain those of its children at all times. In v2, they inherit it.
		if _, isUnified := z.cgroups.commodity.getPath(controllerCPUSet, "", ""); !isUnified {
			err = z.cgroups.commodity.setCPUs(toSet(slices.Concat(current, next)))
			for _, batch := range append(groups, z.external) {
				err = errors.Join(err, batch.group.cgroup.setCPUs(next))
			}
		}
		err = errors.Join(err, z.cgroups.commodity.setCPUs(next))
	}
	for _, batch := range groups {
		err = errors.Join(err, batch.group.setAffinity(next))
	}
	if z.cacheDirectory != "" {
		err = errors.Join(err, setting{"cpus_list", formatCPUs(next)}.writeAndVerify(z.cacheDirectory))
	}
	return err
}
