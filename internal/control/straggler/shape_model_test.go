package straggler

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// stage is a part of a step that ends with a collective call of one group.
type stage struct {
	// getWork returns the seconds of computation of the rank with that index in its group.
	getWork        func(index, step int) float64
	latencySeconds float64
	callCount      int64
}

// shape is a program whose groups do not wait for each other. Each group has groupSize ranks.
type shape struct {
	groups    [][]stage
	groupSize int
	// isPollingWithWork: the ranks wait in a loop of tests, and most of that time is outside MPI.
	isPollingWithWork bool
}

// groupState is the position of one group in its stages.
type groupState struct {
	step, stageIndex int
	// workLeft has one element for each rank.
	workLeft    []float64
	latencyLeft float64
}

// shapedJob runs a shape on hosts with two ranks each. A waiting rank polls, as it does on dedicated CPUs.
type shapedJob struct {
	shape
	// noiseShares is the share of each rank's CPU that other work takes. A remedy resets it.
	noiseShares   []float64
	hasSpareCores bool

	mitigator  *Mitigator
	random     *rand.Rand
	now        time.Duration
	states     []groupState
	hosts      []string
	samples    []*stragglerpb.RankSample
	actions    []timedAction
	detections []naming
	results    []string
}

func newShapedJob(seed uint64, s shape) *shapedJob {
	rankCount := len(s.groups) * s.groupSize
	j := &shapedJob{
		shape: s, noiseShares: make([]float64, rankCount), mitigator: NewMitigator(Config{RankCount: rankCount, Enabled: true, MemoryBytesPerRank: 256 << 20}),
		random: rand.New(rand.NewPCG(seed, 1)), states: make([]groupState, len(s.groups)),
	}
	for rank := range rankCount {
		j.hosts = append(j.hosts, "host-"+strconv.Itoa(rank/2))
		j.samples = append(j.samples, &stragglerpb.RankSample{Rank: uint32(rank), Epoch: 1, DedicatedCpus: true})
	}
	for group := range s.groups {
		j.beginStage(group)
	}
	j.mitigator.SetPlacement(slices.Clone(j.hosts))
	return j
}

func (j *shapedJob) beginStage(group int) {
	state := &j.states[group]
	current := j.groups[group][state.stageIndex]
	state.workLeft, state.latencyLeft = state.workLeft[:0], current.latencySeconds
	for index := range j.groupSize {
		state.workLeft = append(state.workLeft, current.getWork(index, state.step)*(1+0.02*j.random.NormFloat64()))
	}
}

// advanceGroup runs a group for one sample interval, in which each rank gets cpuShares of its CPU.
func (j *shapedJob) advanceGroup(group int, cpuShares []float64) {
	state, samples := &j.states[group], j.samples[group*j.groupSize:][:j.groupSize]
	for secondsLeft := sampleInterval.Seconds(); ; {
		var workSeconds float64
		for index, work := range state.workLeft {
			workSeconds = max(workSeconds, work/cpuShares[index])
		}
		isComplete := workSeconds+state.latencyLeft <= secondsLeft
		seconds := min(secondsLeft, workSeconds+state.latencyLeft)
		secondsLeft, state.latencyLeft = secondsLeft-seconds, state.latencyLeft-max(0, seconds-workSeconds)
		for index, sample := range samples {
			computeSeconds := min(seconds, state.workLeft[index]/cpuShares[index])
			state.workLeft[index] = max(0, state.workLeft[index]-computeSeconds*cpuShares[index])
			waitSeconds := seconds - computeSeconds
			if j.isPollingWithWork {
				waitSeconds *= 0.02
			}
			sample.ElapsedNanoseconds += int64(toDuration(seconds))
			sample.MpiNanoseconds += int64(toDuration(waitSeconds))
			sample.CpuNanoseconds += int64(toDuration(seconds * cpuShares[index]))
			sample.RunDelayNanoseconds += int64(toDuration(seconds * (1 - cpuShares[index])))
			if isComplete {
				sample.CallCount, sample.CallTimeNanoseconds = sample.CallCount+max(1, j.groups[group][state.stageIndex].callCount), sample.ElapsedNanoseconds
				if state.stageIndex == 0 {
					sample.StepCount++
				}
			}
		}
		if !isComplete {
			return
		}
		if state.stageIndex = (state.stageIndex + 1) % len(j.groups[group]); state.stageIndex == 0 {
			state.step++
		}
		j.beginStage(group)
	}
}

func (j *shapedJob) run(duration time.Duration) {
	cpuShares := make([]float64, len(j.samples))
	for end := j.now + duration; j.now < end; {
		for rank, noiseShare := range j.noiseShares {
			// Daemons take 0.5% of a CPU, and 20% in one sample out of two hundred.
			if cpuShares[rank] = (1 - noiseShare) * (1 - 0.005*j.random.ExpFloat64()); j.random.IntN(200) == 0 {
				cpuShares[rank] *= 0.8
			}
		}
		for group := range j.groups {
			j.advanceGroup(group, cpuShares[group*j.groupSize:])
		}
		j.now += sampleInterval
		j.report()
		j.decide()
	}
}

func (j *shapedJob) report() {
	signals := &stragglerpb.HostSignals{ElapsedNanoseconds: int64(j.now)}
	if j.hasSpareCores {
		signals.SpareCoreNoise = []float32{0.01}
	}
	for rank, sample := range j.samples {
		j.mitigator.Observe(traceStart.Add(j.now), j.hosts[rank], []*stragglerpb.RankSample{proto.CloneOf(sample)}, signals)
	}
}

func (j *shapedJob) decide() {
	now := traceStart.Add(j.now)
	actions, events := j.mitigator.Decide(now, 5*time.Second)
	for _, event := range events {
		switch event.Type {
		case gangpb.EventStragglerDetected:
			j.detections = append(j.detections, naming{j.now, int(event.GetRank())})
		case gangpb.EventMitigationAssessed:
			j.results = append(j.results, event.Labels["result"])
		}
	}
	for _, action := range actions {
		j.actions = append(j.actions, timedAction{j.now, action})
		for _, rank := range action.Ranks {
			if j.noiseShares[rank] = 0; action.Kind == Migrate {
				j.hosts[rank] = "spare-" + strconv.Itoa(len(j.actions))
				j.samples[rank].Epoch++
			}
		}
		j.mitigator.SetPlacement(slices.Clone(j.hosts))
		j.mitigator.ReportOutcome(now, action, Outcome{})
	}
}

// buildParallelStage returns a stage in which all ranks compute for seconds.
func buildParallelStage(seconds float64) stage {
	return stage{getWork: func(int, int) float64 { return seconds }}
}

// buildUnevenStage returns a stage in which the ranks below count compute for firstSeconds, and the others for otherSeconds.
func buildUnevenStage(count int, firstSeconds, otherSeconds float64) stage {
	return stage{getWork: func(index, _ int) float64 {
		if index < count {
			return firstSeconds
		}
		return otherSeconds
	}}
}
