package simulation

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/store"
	hostworker "github.com/gang-cluster/gang/internal/worker"
	"github.com/gang-cluster/gang/internal/worker/guard"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

const slotTimeout = 30 * time.Second

var (
	errStreamBroken   = workerpb.NewFailure(workerpb.Broken, errors.New("a stream was reset"))
	errTransientState = errors.New("a rank is in a state that cannot be saved")
)

// step is one command on its way through a worker.
type step struct {
	*worker
	command *workerpb.Command
	current *operation
	result  *workerpb.Result
	respond func(error)
}

// wait continues with next after delay, unless the step has ended.
func (t *step) wait(delay time.Duration, next func()) {
	t.schedule(t.process, delay, func() {
		if t.running == t {
			next()
			t.advanceSteps()
		}
	})
}

func (t *step) finish(err error) {
	t.running = nil
	t.respond(err)
}

func (t *step) run() {
	switch command := t.command.Step.(type) {
	case *workerpb.Command_OpenShared:
		t.openShared(command.OpenShared.Job)
	case *workerpb.Command_Prepare:
		t.prepareRanks(command.Prepare.Job)
	case *workerpb.Command_Start:
		t.startRanks()
	case *workerpb.Command_Freeze:
		t.finish(t.beginCapture(command.Freeze.MovingRanks))
	case *workerpb.Command_Capture:
		t.finish(t.finishCapture())
	case *workerpb.Command_Save:
		t.saveImages(command.Save)
	case *workerpb.Command_Precopy:
		t.precopyRanks(command.Precopy.Ranks)
	case *workerpb.Command_Receive:
		t.receiveRanks(command.Receive)
	case *workerpb.Command_Place:
		t.finish(t.placeRanks(command.Place.Job))
	case *workerpb.Command_Stop:
		t.finish(t.stopRanks())
	default:
		t.reportViolation("the model lacks step %T", command)
	}
}

// restoreImages calls next with the contents of saved.
func (t *step) restoreImages(description *gangpb.Job, saved []*gangpb.SavedImage, next func([]*image)) {
	t.wait(t.drawDiskTime(t.host.store), func() {
		var images []*image
		for _, entry := range saved {
			restored, err := t.fetchImage(t.host, entry)
			if errors.Is(err, store.ErrLost) {
				t.finish(hostworker.DescribeRestoreError(description, hex.EncodeToString(entry.Reference), err))
				return
			}
			if err != nil {
				t.wait(t.drawPeerTimeout(), func() { t.finish(err) })
				return
			}
			t.checkRestoredImage(t.target, restored)
			images = append(images, restored)
		}
		next(images)
	})
}

func (t *step) openShared(description *gangpb.Job) {
	t.restoreImages(description, []*gangpb.SavedImage{description.Checkpoint.Directory}, func(images []*image) {
		t.output = slices.Clone(images[0].output)
		t.finish(nil)
	})
}

// reserveSlots calls next once the zone has count free slots.
func (t *step) reserveSlots(count int, deadline time.Duration, next func()) {
	switch {
	case t.usedSlotCount+count <= t.slotsPerHost:
		next()
	case t.now >= deadline:
		t.finish(errors.New("the reserved zone is exhausted"))
	default:
		t.wait(retryDelay, func() { t.reserveSlots(count, deadline, next) })
	}
}

func (t *step) resetClock(workAtRisk time.Duration) {
	t.setPaused(true)
	t.clock = guard.NewHoldClock(t.target.job.interval, workAtRisk)
}

func (t *step) prepareRanks(description *gangpb.Job) {
	t.description = description
	t.resetClock(0)
	var indexes []int
	var saved []*gangpb.SavedImage
	for index, placement := range description.Ranks {
		if placement.Host == t.host.name {
			indexes = append(indexes, index)
			if images := description.Checkpoint.GetRanks(); len(images) > 0 {
				saved = append(saved, images[index])
			}
		}
	}
	// A host reads the host files only if it lacks one of them.
	if hostFiles := description.Checkpoint.GetHostFiles(); hostFiles != nil && t.drawBool(0.3) {
		saved = append(saved, hostFiles)
	}
	t.reserveSlots(len(indexes), t.now+slotTimeout, func() {
		for _, index := range indexes {
			t.members = append(t.members, t.addRank(index))
		}
		t.restoreImages(description, saved, func(images []*image) {
			for position, restored := range images[:min(len(images), len(indexes))] {
				findRank(t.members, indexes[position]).load(restored, saved[position])
			}
			t.finish(nil)
		})
	})
}

func (t *step) startRanks() {
	for _, r := range t.members {
		r.connectStreams(t.current.number)
	}
	t.setPaused(false)
	t.finish(nil)
}

func (t *step) beginCapture(movingRanks []uint32) error {
	if t.clock == nil {
		return workerpb.NewFailure(workerpb.Broken, errors.New("the job's ranks are gone from this host"))
	}
	t.current.movingRanks = movingRanks
	t.current.isSource = slices.ContainsFunc(movingRanks, func(index uint32) bool { return findRank(t.members, int(index)) != nil })
	if t.areFaultsActive() && t.drawBool(t.rates.captureFailure) {
		// The freeze fails, and leaves ranks running.
		t.paused = true
		return errTransientState
	}
	t.setPaused(true)
	if len(movingRanks) == 0 {
		t.clock.NoteCut(t.getTime(), t.current.number)
	}
	for _, r := range t.members {
		if err := r.beginCapture(movingRanks); err != nil {
			t.current.captureFailed = true
			return err
		}
	}
	return nil
}

func (t *step) finishCapture() error {
	if len(t.current.movingRanks) == 0 {
		t.current.output = slices.Clone(t.output)
	}
	if t.stopped {
		return nil
	}
	for _, r := range t.members {
		counters, err := r.finishCapture()
		if err != nil {
			t.current.captureFailed = true
			return err
		}
		t.result.Counters = append(t.result.Counters, counters...)
		if slices.Contains(t.current.movingRanks, uint32(r.index)) {
			t.exportImage(r, r.capture.state)
		}
	}
	if t.clock != nil {
		t.result.WorkAtRisk = durationpb.New(t.clock.GetWorkAtRisk(t.getTime()))
	}
	if t.failure != nil {
		return t.failure
	}
	return nil
}

func (t *step) takeImage(state rankState, output []rankOutput) *image {
	generation := &gangpb.Generation{Incarnation: t.target.number, Operation: t.current.number}
	return t.addImage(&image{job: t.target.job, generation: generation, rank: state, output: output})
}

func (t *step) exportImage(r *rank, state rankState) {
	saved := &gangpb.SavedImage{Reference: t.takeImage(state, nil).reference, SignalSequence: r.capturedSignal}
	t.result.Images = append(t.result.Images, &workerpb.RankImage{Rank: uint32(r.index), Image: saved})
}

func (t *step) saveImages(command *workerpb.Save) {
	if !command.KeepFrozen {
		t.setPaused(false)
	}
	pendingCount := 1
	complete := func(err error) {
		if pendingCount--; t.running == t && (err != nil || pendingCount == 0) {
			t.finish(err)
			t.advanceSteps()
		}
	}
	save := func(taken *image, replica string) *gangpb.SavedImage {
		pendingCount++
		return t.pinOnTwoHosts(taken, t.hostsByName[replica], complete)
	}
	for _, r := range t.members {
		if t.stopped {
			break
		}
		if r.capture == nil || !r.capture.isFinished {
			t.finish(fmt.Errorf("rank %d was not captured in operation %d", r.index, t.current.number))
			return
		}
		saved := save(t.takeImage(r.capture.state, nil), command.Plan.RankReplicas[r.index])
		saved.SignalSequence = r.capturedSignal
		t.result.Images = append(t.result.Images, &workerpb.RankImage{Rank: uint32(r.index), Image: saved})
	}
	if output := t.current.output; output != nil {
		t.result.Directory = save(t.takeImage(rankState{}, output), command.Plan.DirectoryReplica)
		t.result.Logs = save(t.takeImage(rankState{}, output), command.Plan.DirectoryReplica)
		if !t.stopped {
			t.result.HostFiles = save(t.takeImage(rankState{}, nil), command.Plan.DirectoryReplica)
		}
	}
	complete(nil)
}

// pinOnTwoHosts returns a description of taken that is valid once complete is called with nil.
func (a *agent) pinOnTwoHosts(taken *image, replica *host, complete func(error)) *gangpb.SavedImage {
	saved, local := &gangpb.SavedImage{Reference: taken.reference}, a.host.store
	a.schedule(a.process, max(a.drawDiskTime(local), a.drawDiskTime(replica.store)), func() {
		if err := local.addPin(a.now, taken, taken.generation); errors.Is(err, store.ErrWiped) {
			complete(workerpb.NewFailure(workerpb.Broken, err))
		} else if err != nil {
			complete(err)
		} else if !a.isReachable(&a.host.node, &replica.node) {
			a.schedule(a.process, a.drawPeerTimeout(), func() { complete(workerpb.NewLinkFailure(a.host.name, replica.name, errNoAnswer)) })
		} else if err := replica.store.addPin(a.now, taken, taken.generation); err != nil {
			complete(workerpb.NewHostFailure(workerpb.Transient, replica.name, err))
		} else {
			saved.Holders = []*gangpb.Holder{{Host: a.host.name, StoreId: local.id}, {Host: replica.name, StoreId: replica.store.id}}
			complete(nil)
		}
	})
	return saved
}

func (t *step) precopyRanks(indexes []uint32) {
	t.wait(t.drawDiskTime(t.host.store), func() {
		for _, index := range indexes {
			r := findRank(t.members, int(index))
			if r == nil {
				t.finish(fmt.Errorf("rank %d is not on this host", index))
				return
			}
			// The image of a running rank cannot be resumed.
			t.exportImage(r, rankState{rankOutput: rankOutput{step: -1}})
		}
		t.finish(nil)
	})
}

func (t *step) receiveRanks(command *workerpb.Receive) {
	if t.description == nil {
		t.description = command.Job
	}
	if command.Final && len(t.members) == 0 {
		t.resetClock(command.WorkAtRisk.AsDuration())
	} else if command.Final {
		t.clock.RaiseWorkAtRisk(t.getTime(), command.WorkAtRisk.AsDuration())
	}
	t.reserveSlots(len(command.Images)-len(t.current.arriving), t.now+slotTimeout, func() {
		for _, entry := range command.Images {
			if findRank(t.current.arriving, int(entry.Rank)) == nil {
				t.current.arriving = append(t.current.arriving, t.addRank(int(entry.Rank)))
			}
		}
		t.wait(t.drawDiskTime(t.host.store), func() {
			isUnreachable := func(name string) bool { return !t.isReachable(&t.host.node, &t.hostsByName[name].node) }
			hasUnreachablePeer := slices.ContainsFunc(command.Job.Ranks, func(peer *gangpb.RankPlacement) bool { return isUnreachable(peer.Host) })
			if isUnreachable(command.Source) || hasUnreachablePeer && !command.Final {
				t.wait(t.drawPeerTimeout(), func() { t.finish(errNoAnswer) })
				return
			}
			for _, entry := range command.Images {
				findRank(t.current.arriving, int(entry.Rank)).load(t.getImage(entry.Image), entry.Image)
			}
			t.finish(nil)
		})
	})
}

func (t *step) placeRanks(description *gangpb.Job) error {
	if t.description == nil {
		return fmt.Errorf("the ranks that operation %d prepared are gone", t.current.number)
	}
	t.members, t.current.arriving = append(t.members, t.current.arriving...), nil
	t.members = slices.DeleteFunc(t.members, func(r *rank) bool {
		isDeparting := description.Ranks[r.index].Host != t.host.name
		if isDeparting {
			t.current.departing = append(t.current.departing, r)
		}
		return isDeparting
	})
	for index, placement := range description.Ranks {
		if placement.Host == t.host.name && findRank(t.members, index) == nil {
			return fmt.Errorf("rank %d is placed on this host but is not loaded", index)
		}
	}
	t.description = description
	return nil
}

func (t *step) stopRanks() error {
	if t.failure.GetKind() == workerpb.Broken {
		return t.failure
	}
	if slices.ContainsFunc(t.members, (*rank).hasBrokenStream) {
		return errStreamBroken
	}
	t.stopped = true
	for _, r := range t.members {
		r.freeze()
		r.isKilled = true
	}
	return nil
}
