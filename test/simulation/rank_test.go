package simulation

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// The ranks form a ring. In step k, a rank mixes its predecessor's message of step k-messageLag into
// its hash, and sends the hash to its successor. The lag keeps messages in flight at every cut.
const (
	stepPeriod = 200 * time.Millisecond
	messageLag = 3
)

type message struct {
	sequence int
	value    uint64
}

// rankState is what an image of a rank holds.
type rankState struct {
	rankOutput
	// inbox holds captured messages, which precede those of the input stream. It is never modified.
	inbox []message
	// workTime is how long the rank has run.
	workTime time.Duration
	exit     *workerpb.RankExit
	// signals are the numbers of the signals that the rank has received. It is never modified.
	signals []int32
}

// rankOutput is what a rank writes to the job directory.
type rankOutput struct {
	step int
	hash uint64
}

func mixHash(hash, value uint64) uint64 { return (hash^value)*0x9e3779b97f4a7c15 + hash>>29 }

// computeHashes returns every rank's hash after each step of an undisturbed run.
func computeHashes(rankCount, stepCount int) [][]uint64 {
	hashes := make([][]uint64, stepCount+1)
	hashes[0] = make([]uint64, rankCount)
	for step := range stepCount {
		for index := range rankCount {
			value := uint64(index + 1)
			if step >= messageLag {
				value = hashes[step-messageLag+1][(index+rankCount-1)%rankCount]
			}
			hashes[step+1] = append(hashes[step+1], mixHash(hashes[step][index], value))
		}
	}
	return hashes
}

// stream is a connection to one receiver, made by one operation of one incarnation.
type stream struct {
	queue    []message
	sender   *node
	isBroken bool
}

type streamKey struct {
	incarnation
	operation uint64
	receiver  int
}

// rank is one copy of a rank.
type rank struct {
	*worker
	index               int
	state               rankState
	input, output       *stream
	capture             *capture
	isRunning, isKilled bool
	// countedTime is the time up to which state.workTime is counted.
	countedTime time.Duration
	hasSlot     bool

	deliveredSignal uint64
	// isSnapshotOutstanding is set while a cut has the rank's series of checkpoints.
	isSnapshotOutstanding bool
}

type capture struct {
	// state is the rank's at the freeze. After finishCapture, its inbox has all messages in flight.
	state               rankState
	hasInput, hasOutput bool
}

func findRank(ranks []*rank, index int) *rank {
	if position := slices.IndexFunc(ranks, func(r *rank) bool { return r.index == index }); position >= 0 {
		return ranks[position]
	}
	return nil
}

func (w *worker) addRank(index int) *rank {
	w.usedSlotCount++
	return &rank{worker: w, index: index, hasSlot: true}
}

func (r *rank) load(restored *image, saved *gangpb.SavedImage) {
	r.state, r.deliveredSignal = restored.rank, saved.SignalSequence
}

func (r *rank) getNeighbor(offset int) int {
	return (r.index + offset + r.target.job.rankCount) % r.target.job.rankCount
}

// connectStreams connects a new copy's streams, and replaces those that a migration captured.
func (r *rank) connectStreams(operation uint64) {
	getStream := func(receiver int) *stream {
		key := streamKey{r.target, operation, receiver}
		if r.streams[key] == nil {
			r.streams[key] = &stream{}
		}
		return r.streams[key]
	}
	if r.capture != nil && r.capture.hasInput {
		r.state.inbox, r.input = r.capture.state.inbox, nil
	}
	if r.input == nil {
		r.input = getStream(r.index)
	}
	if r.output == nil || r.capture != nil && r.capture.hasOutput {
		r.output = getStream(r.getNeighbor(1))
		r.output.sender = &r.host.node
	}
}

func (r *rank) resume() {
	if r.input != nil && !r.isRunning && !r.isKilled && r.state.exit == nil {
		r.isRunning, r.countedTime = true, r.now
		r.checkPlacement(r)
	}
}

func (r *rank) freeze() {
	r.countWork()
	r.isRunning = false
}

func (r *rank) countWork() {
	if r.isRunning && r.now > r.countedTime {
		r.state.workTime, r.countedTime = r.state.workTime+r.now-r.countedTime, r.now
		r.checkLostWork(r)
	}
}

func (r *rank) close(resetsStreams bool) {
	if resetsStreams && r.input != nil && !r.isKilled && r.state.exit == nil {
		r.input.isBroken, r.output.isBroken = true, true
	}
	r.freeze()
	if r.hasSlot {
		r.usedSlotCount--
	}
	r.isKilled, r.hasSlot = true, false
}

func (r *rank) hasBrokenStream() bool {
	return r.input != nil && (r.input.isBroken || r.output.isBroken)
}

func (r *rank) runStep() {
	r.countWork()
	switch j := r.target.job; {
	case !r.isRunning:
	case r.hasBrokenStream() && r.drawBool(0.5):
		r.failure = errStreamBroken
	case r.hasBrokenStream():
		// The program notices before the agent does.
		r.exit(&workerpb.RankExit{Code: 15, Abnormal: true, Description: "lost its peer"})
	case r.state.step == j.stepCount:
		if r.flushOutput() {
			r.exit(&workerpb.RankExit{})
		}
	case r.state.step < messageLag:
		r.completeStep(uint64(r.index + 1))
	default:
		if received, isReceived := r.receive(); isReceived {
			r.checkDelivery(r, received)
			r.completeStep(received.value)
		}
	}
}

func (r *rank) receive() (received message, isReceived bool) {
	switch {
	case len(r.state.inbox) > 0:
		received, r.state.inbox = r.state.inbox[0], r.state.inbox[1:]
	case len(r.input.queue) > 0 && r.input.sender.blockedUntil[r.host.index] <= r.now:
		received, r.input.queue = r.input.queue[0], r.input.queue[1:]
	default:
		return message{}, false
	}
	return received, true
}

func (r *rank) completeStep(value uint64) {
	r.state.hash = mixHash(r.state.hash, value)
	r.output.queue = append(r.output.queue, message{r.state.step, r.state.hash})
	r.state.step++
}

func (r *rank) exit(exit *workerpb.RankExit) {
	r.tracef("%s: %v rank %d exits with code %d at step %d", r.host.name, r.target, r.index, exit.Code, r.state.step)
	r.freeze()
	exit.Rank, exit.Time, r.state.exit = uint32(r.index), timestamppb.New(r.getTime()), exit
}

// flushOutput reports whether the rank's output has reached the coordinator's host.
func (r *rank) flushOutput() bool {
	server := r.hostsByName[r.description.Coordinator]
	if !r.isReachable(&r.host.node, &server.node) {
		return false
	}
	shared := server.agent.findWorker(r.target)
	if shared == nil || shared.output == nil {
		return false
	}
	shared.output[r.index] = r.state.rankOutput
	return true
}

func (r *rank) beginCapture(movingRanks []uint32) error {
	isMoving := func(index int) bool { return len(movingRanks) == 0 || slices.Contains(movingRanks, uint32(index)) }
	r.capture = &capture{
		state:     r.state,
		hasInput:  isMoving(r.index) || isMoving(r.getNeighbor(-1)),
		hasOutput: isMoving(r.index) || isMoving(r.getNeighbor(1)),
	}
	switch {
	case r.state.exit.GetAbnormal():
		return errors.New(r.state.exit.Description)
	case r.hasBrokenStream():
		return errStreamBroken
	case r.input == nil || r.areFaultsActive() && r.drawBool(r.rates.captureFailure):
		return errTransientState
	case !r.flushOutput():
		return errNoAnswer
	}
	return nil
}

// finishCapture may miss a message in flight, which only the counters show.
func (r *rank) finishCapture() ([]*vnetpb.StreamCounters, error) {
	c := r.capture
	if c == nil {
		return nil, errors.New("no capture has begun")
	}
	c.state.inbox = slices.Concat(r.state.inbox, r.input.queue)
	if len(c.state.inbox) > 0 && r.areFaultsActive() && r.drawBool(r.rates.captureFailure) {
		r.recordFault("incomplete capture", "%v rank %d", r.target, r.index)
		c.state.inbox = c.state.inbox[:len(c.state.inbox)-1]
	}
	var counters []*vnetpb.StreamCounters
	if c.hasInput {
		counters = append(counters, &vnetpb.StreamCounters{
			End: &vnetpb.StreamEnd{StreamId: uint64(r.index)}, Rank: uint32(r.index), HasByteCounts: true,
			ConsumedBytes: uint64(max(c.state.step-messageLag, 0)), CapturedBytes: uint64(len(c.state.inbox)),
		})
	}
	if c.hasOutput {
		counters = append(counters, &vnetpb.StreamCounters{
			End: &vnetpb.StreamEnd{StreamId: uint64(r.getNeighbor(1)), IsInitiator: true}, Rank: uint32(r.index), HasByteCounts: true,
			WrittenBytes: uint64(c.state.step),
		})
	}
	return counters, nil
}
