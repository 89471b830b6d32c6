package straggler

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	tick = 2 * time.Millisecond
	// spinTime is how long a waiting rank polls before it blocks.
	spinTime       = 2 * time.Millisecond
	quietProbeTime = 4 * time.Microsecond

	batchJob, harmlessJob = "batch", "harmless"
)

// disturbance is what neighbors do to one simulated rank.
type disturbance struct {
	cpu, memory, io float64 // each is the slowdown that it causes: 0.2 is 20%
	steal           float64
	// probe slows the memory probe, but not the rank.
	probe float64
	// commodityCPUs is the activity of the host's commodity zone.
	commodityCPUs float64
	// isFromCommodity: the slowdown is proportional to the share that a throttle leaves the batch job.
	isFromCommodity bool
	// network lengthens the time between two steps by this share of 50 ms, and slows no computation.
	network float64
	// outsideCPUs is the activity of other programs on the host's CPUs without ranks.
	outsideCPUs float64
}

// getProbeSlowdown leaves out noise of the commodity zone, which evicts the cache unseen by the probe.
func (d disturbance) getProbeSlowdown() float64 {
	if d.commodityCPUs > 0 {
		return 0
	}
	return d.probe + 4*d.memory
}

type simulatedRank struct {
	host     string
	step     int
	workLeft float64 // seconds on a quiet CPU
	waitTime time.Duration
	// messageTime is the time since the rank could have begun its next step.
	messageTime time.Duration
	// hasQuietCore: the rank was re-pinned, which ends CPU noise.
	hasQuietCore bool
	sample       *stragglerpb.RankSample
}

// simulation is a model of a bulk-synchronous job and of the coordinator that applies remedies.
type simulation struct {
	// getWork returns the seconds of computation in one step of one rank.
	getWork        func(rank, step int) float64
	getDisturbance func(now time.Duration, rank int, host string) disturbance
	// hasHaloOnly: ranks wait only for their two neighbors, so a delay spreads as a wave.
	hasHaloOnly bool
	// isOutputStep reports whether the step's work is file output.
	isOutputStep func(rank, step int) bool
	// idleWriterCount ranks, the last ones, sleep outside MPI and join no step.
	idleWriterCount int
	moveErr         error
	moveCost        time.Duration
	// isMoveSlow: a migration never ends.
	isMoveSlow bool
	// spareNoise is the noise that the spare hosts report.
	spareNoise float64
	// hasSpareCores: each host has quiet cores to which ranks can be re-pinned.
	hasSpareCores bool
	// spareCoreNoise is the noise that they report, of work that yields to a rank.
	spareCoreNoise float32
	// harmlessCPUs is the activity of a second batch job on every host, which slows nothing.
	harmlessCPUs float64
	// extraBatchJobs have equal parts with batchJob in disturbance.commodityCPUs.
	extraBatchJobs []string
	// isCommoditySaturated: the batch jobs without a throttle use what those with one give up.
	isCommoditySaturated bool
	// isSaving slows the network of all hosts, as a save can.
	isSaving bool
	// isUntimed: the ranks are of a static program, and poll for as long as they wait.
	isUntimed bool

	mitigator *Mitigator
	random    *rand.Rand
	now       time.Duration
	ranks     []*simulatedRank
	signals   map[string]*stragglerpb.HostSignals
	// throttles holds the newest Throttle action for each host and neighbor.
	throttles map[[2]string]timedAction
	actions   []timedAction
	events    []*gangpb.Event
}

type timedAction struct {
	time time.Duration
	Action
}

func newSimulation(seed uint64, hostCount, ranksPerHost int, isEnabled bool) *simulation {
	s := &simulation{
		getWork:        func(int, int) float64 { return 0.05 },
		getDisturbance: func(time.Duration, int, string) disturbance { return disturbance{} },
		isOutputStep:   func(int, int) bool { return false },
		moveCost:       100 * time.Millisecond,
		mitigator:      NewMitigator(Config{RankCount: hostCount * ranksPerHost, Enabled: isEnabled, MemoryBytesPerRank: 256 << 20}),
		random:         rand.New(rand.NewPCG(seed, 0)),
		signals:        map[string]*stragglerpb.HostSignals{}, throttles: map[[2]string]timedAction{},
	}
	for rank := range hostCount * ranksPerHost {
		sample := &stragglerpb.RankSample{Rank: uint32(rank), Epoch: 1, DedicatedCpus: true}
		s.ranks = append(s.ranks, &simulatedRank{host: "host-" + strconv.Itoa(rank/ranksPerHost), sample: sample})
	}
	s.publishPlacement()
	return s
}

func (s *simulation) publishPlacement() {
	var hosts []string
	for _, rank := range s.ranks {
		hosts = append(hosts, rank.host)
		if s.signals[rank.host] == nil {
			s.signals[rank.host] = &stragglerpb.HostSignals{Neighbors: []*stragglerpb.NeighborUsage{{Name: batchJob}, {Name: harmlessJob}}}
		}
	}
	s.mitigator.SetPlacement(hosts)
}

func (s *simulation) setDedicated(isDedicated bool) {
	for _, rank := range s.ranks {
		rank.sample.DedicatedCpus = isDedicated
	}
}

func (s *simulation) run(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		disturbances := s.listDisturbances()
		for range sampleInterval / tick {
			s.advanceRanks(disturbances)
		}
		s.report(disturbances)
		s.decide()
	}
}

// pause freezes all ranks, as a cut does, while the disks are busy.
func (s *simulation) pause(duration time.Duration) {
	start := s.now
	disturbances := slices.Repeat([]disturbance{{io: 1}}, len(s.ranks))
	for s.now < start+duration {
		for _, rank := range s.ranks {
			rank.sample.ElapsedNanoseconds += int64(sampleInterval)
			if rank.workLeft <= 0 {
				rank.sample.MpiNanoseconds += int64(sampleInterval)
			}
		}
		s.report(disturbances)
		s.decide()
	}
	s.mitigator.RecordPause(traceStart.Add(start), traceStart.Add(s.now))
}

func (s *simulation) listDisturbances() []disturbance {
	disturbances := make([]disturbance, len(s.ranks))
	for index, rank := range s.ranks {
		d := s.getDisturbance(s.now, index, rank.host)
		share := s.computeBatchShare(rank.host, batchJob, d)
		for _, name := range s.extraBatchJobs {
			share += s.computeBatchShare(rank.host, name, d)
		}
		if d.commodityCPUs *= share; d.isFromCommodity {
			d.cpu, d.memory, d.io, d.network = share*d.cpu, share*d.memory, share*d.io, share*d.network
		}
		if rank.hasQuietCore {
			d.cpu = 0
		}
		if s.isSaving {
			d.network, d.outsideCPUs = d.network+0.5, d.outsideCPUs+0.7
		}
		// Daemons take 1% of a CPU, and 30% in one sample out of a hundred.
		d.cpu += 0.01 * s.random.ExpFloat64()
		if s.random.IntN(100) == 0 {
			d.cpu += 0.3
		}
		disturbances[index] = d
	}
	return disturbances
}

// computeShare returns the part of its demand for cpus that a neighbor gets.
func (s *simulation) computeShare(host, neighbor string, cpus float64) float64 {
	if t := s.throttles[[2]string{host, neighbor}]; s.now < t.time+t.Duration && t.Restraint.Cpus > 0 {
		return min(1, t.Restraint.Cpus/cpus)
	}
	return 1
}

// computeBatchShare returns the part of d.commodityCPUs, before any throttle, that one batch job gets.
func (s *simulation) computeBatchShare(host, name string, d disturbance) float64 {
	jobCount := float64(1 + len(s.extraBatchJobs))
	getShare := func(name string) float64 { return s.computeShare(host, name, d.commodityCPUs/jobCount) }
	if !s.isCommoditySaturated || getShare(name) < 1 {
		return getShare(name) / jobCount
	}
	remainingShare, unthrottledCount := 1.0, jobCount
	for _, other := range append([]string{batchJob}, s.extraBatchJobs...) {
		if getShare(other) < 1 {
			remainingShare, unthrottledCount = remainingShare-getShare(other)/jobCount, unthrottledCount-1
		}
	}
	return remainingShare / unthrottledCount
}

func (s *simulation) setSaving(isSaving bool) {
	s.isSaving = isSaving
	s.mitigator.SetTransferring(isSaving)
}

// measureStepTime runs the job, and returns its mean step time in that duration.
func (s *simulation) measureStepTime(duration time.Duration) time.Duration {
	start := s.ranks[0].step
	s.run(duration)
	return duration / time.Duration(s.ranks[0].step-start)
}

func (s *simulation) advanceRanks(disturbances []disturbance) {
	workers := s.ranks[:len(s.ranks)-s.idleWriterCount]
	// A rank has finished its step once its work is done.
	getFinished := func(rank *simulatedRank) int {
		if rank.workLeft > 0 {
			return rank.step - 1
		}
		return rank.step
	}
	allFinished := math.MaxInt
	for _, rank := range workers {
		allFinished = min(allFinished, getFinished(rank))
	}
	for index, rank := range s.ranks {
		rank.sample.ElapsedNanoseconds += int64(tick)
		if index >= len(workers) {
			continue
		}
		finished := allFinished
		if s.hasHaloOnly {
			finished = min(getFinished(workers[(index+1)%len(workers)]), getFinished(workers[(index+len(workers)-1)%len(workers)]))
		}
		if rank.workLeft <= 0 && finished >= rank.step {
			rank.messageTime += tick
		}
		if rank.messageTime.Seconds() > 0.05*disturbances[index].network {
			rank.step, rank.messageTime = rank.step+1, 0
			rank.workLeft, rank.waitTime = s.getWork(index, rank.step)*(1+0.03*s.random.NormFloat64()), 0
			rank.sample.StepCount++
			rank.sample.MemoryProbeCount++
			rank.sample.MemoryProbeNanoseconds += int64(float64(quietProbeTime) * (1 + disturbances[index].getProbeSlowdown()) * (1 + 0.1*s.random.NormFloat64()))
			rank.sample.CallCount += 100
			rank.sample.CallTimeNanoseconds = rank.sample.ElapsedNanoseconds
		}
		s.advanceRank(index, disturbances[index])
	}
}

func (s *simulation) advanceRank(index int, d disturbance) {
	rank, span := s.ranks[index], float64(tick)
	computing := 0.0
	if rank.workLeft > 0 {
		slowdown := 1 + d.cpu + d.steal + d.memory + d.io
		computing = min(span, rank.workLeft*slowdown*1e9)
		rank.workLeft -= tick.Seconds() / slowdown
		if s.isOutputStep(index, rank.step) {
			rank.sample.FileBytes += 100_000
		} else {
			rank.sample.CpuNanoseconds += int64(computing * (1 + d.memory) / slowdown)
			rank.sample.RunDelayNanoseconds += int64(computing * d.cpu / slowdown)
		}
	}
	waiting := span - computing
	polling := min(waiting, float64(max(0, spinTime-rank.waitTime)))
	if s.isUntimed {
		polling = waiting
	}
	rank.waitTime += time.Duration(waiting)
	rank.sample.MpiNanoseconds += int64(waiting)
	rank.sample.BlockedNanoseconds += int64(waiting - polling)
	rank.sample.CpuNanoseconds += int64(polling / (1 + d.cpu))
	rank.sample.RunDelayNanoseconds += int64(polling * d.cpu / (1 + d.cpu))
}

func (s *simulation) copySample(sample *stragglerpb.RankSample) *stragglerpb.RankSample {
	if !s.isUntimed {
		return proto.CloneOf(sample)
	}
	return &stragglerpb.RankSample{
		Rank: sample.Rank, Epoch: sample.Epoch, DedicatedCpus: sample.DedicatedCpus, ElapsedNanoseconds: sample.ElapsedNanoseconds, IsUntimed: true,
		CpuNanoseconds: sample.CpuNanoseconds, RunDelayNanoseconds: sample.RunDelayNanoseconds, CallCount: sample.CallCount,
	}
}

// report ends one sample interval.
func (s *simulation) report(disturbances []disturbance) {
	s.now += sampleInterval
	samples, worst := map[string][]*stragglerpb.RankSample{}, map[string]disturbance{}
	var hosts []string
	for index, rank := range s.ranks {
		if samples[rank.host] == nil {
			hosts = append(hosts, rank.host)
		}
		samples[rank.host] = append(samples[rank.host], s.copySample(rank.sample))
		d, w := disturbances[index], worst[rank.host]
		worst[rank.host] = disturbance{
			memory: max(d.memory, w.memory), io: max(d.io, w.io), steal: max(d.steal, w.steal),
			commodityCPUs: max(d.commodityCPUs, w.commodityCPUs), outsideCPUs: max(d.outsideCPUs, w.outsideCPUs),
		}
	}
	for _, host := range hosts {
		d, signals, span := worst[host], s.signals[host], float64(sampleInterval)
		signals.ElapsedNanoseconds += int64(span)
		signals.StealNanoseconds += int64(span * d.steal / (1 + d.steal))
		harmlessCPUs := s.harmlessCPUs * s.computeShare(host, harmlessJob, s.harmlessCPUs)
		signals.Neighbors[0].CpuNanoseconds += int64(span * d.commodityCPUs)
		for index, name := range s.extraBatchJobs {
			if len(signals.Neighbors) == 2+index {
				signals.Neighbors = append(signals.Neighbors, &stragglerpb.NeighborUsage{Name: name})
			}
			unthrottled := s.getDisturbance(s.now-sampleInterval, int(samples[host][0].Rank), host)
			used := int64(span * unthrottled.commodityCPUs * s.computeBatchShare(host, name, unthrottled))
			signals.Neighbors[2+index].CpuNanoseconds += used
			signals.Neighbors[0].CpuNanoseconds -= used
		}
		signals.Neighbors[1].CpuNanoseconds += int64(span * harmlessCPUs)
		signals.CommodityNanoseconds += int64(span * (d.commodityCPUs + harmlessCPUs))
		signals.NeighborNanoseconds += int64(span * (d.commodityCPUs + harmlessCPUs + d.outsideCPUs))
		signals.DiskRequestNanoseconds += int64(span * 10 * d.io)
		if s.hasSpareCores {
			signals.SpareCoreNoise = []float32{s.spareCoreNoise}
		}
		reported := proto.CloneOf(signals)
		// A job is listed once it has started.
		reported.Neighbors = slices.DeleteFunc(reported.Neighbors, func(n *stragglerpb.NeighborUsage) bool { return n.CpuNanoseconds == 0 })
		s.mitigator.Observe(traceStart.Add(s.now), host, samples[host], reported)
	}
}

func (s *simulation) decide() {
	now := traceStart.Add(s.now)
	actions, events := s.mitigator.Decide(now, 5*time.Second)
	s.events = append(s.events, events...)
	for _, action := range actions {
		s.actions = append(s.actions, timedAction{s.now, action})
		switch {
		case action.Kind == Throttle:
			s.throttles[[2]string{action.Host, action.Restraint.Neighbor}] = timedAction{s.now, action}
			s.mitigator.ReportOutcome(now, action, Outcome{})
		case action.Kind == Repin:
			for _, rank := range action.Ranks {
				s.ranks[rank].hasQuietCore = true
			}
			s.mitigator.ReportOutcome(now, action, Outcome{})
		case s.isMoveSlow:
		case action.Kind == Migrate && s.moveErr != nil:
			s.mitigator.ReportOutcome(now, action, Outcome{Err: s.moveErr})
		case action.MaxNoise > 0 && s.spareNoise > action.MaxNoise:
			s.mitigator.ReportOutcome(now, action, Outcome{Err: ErrNoDestination})
		default:
			for _, rank := range action.Ranks {
				s.ranks[rank].host = "spare-" + strconv.Itoa(len(s.actions))
				s.ranks[rank].sample.Epoch++
			}
			s.publishPlacement()
			s.mitigator.ReportOutcome(now, action, Outcome{JobTimeLost: s.moveCost})
		}
	}
}

func (s *simulation) listActions(kind ActionKind) []timedAction {
	return slices.DeleteFunc(slices.Clone(s.actions), func(action timedAction) bool { return action.Kind != kind })
}

func (s *simulation) listDetections() (detections []naming) {
	for _, event := range s.events {
		if event.Type == gangpb.EventStragglerDetected {
			detections = append(detections, naming{event.Time.AsTime().Sub(traceStart), int(event.GetRank())})
		}
	}
	return detections
}

// listResults returns "ACTION RESULT" for each mitigation_assessed event.
func (s *simulation) listResults() (results []string) {
	for _, event := range s.events {
		if event.Type == gangpb.EventMitigationAssessed {
			results = append(results, event.Labels["action"]+" "+event.Labels["result"])
		}
	}
	return results
}

// disturbHost disturbs every rank on one host, from start on.
func (s *simulation) disturbHost(name string, start time.Duration, d disturbance) {
	s.getDisturbance = func(now time.Duration, _ int, host string) disturbance {
		if host != name || now < start {
			return disturbance{}
		}
		return d
	}
}

// moveImbalance gives 50% more work to one rank after another, each for stepCount steps.
func (s *simulation) moveImbalance(stepCount int) {
	s.getWork = func(rank, step int) float64 {
		if step/stepCount%len(s.ranks) == rank {
			return 0.075
		}
		return 0.05
	}
}
