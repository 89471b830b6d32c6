package simulation

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	hostworker "github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/store"
)

const (
	slotTimeout        = 30 * time.Second
	linkBytesPerSecond = 100 << 20
)

// runningState is the image of a running rank, which cannot be resumed.
var runningState = rankState{rankOutput: rankOutput{step: -1}}

var (
	errStreamBroken   = stepfailure.New(workerpb.Broken, errors.New("a stream was reset"))
	errTransientState = errors.New("a rank is in a state that cannot be saved")
)

// action is one running action of the sequencer.
type action struct {
	*worker
	*sequencer.Action
	current *operation
	// command and result are nil unless the action is a step's.
	command *workerpb.Command
	result  *workerpb.Result
	isDone  bool
	copies  []*secondCopy
}

func (w *worker) startAction(started *sequencer.Action) {
	t := &action{worker: w, Action: started}
	if started.Step != nil {
		t.command, t.result = started.Step.Command, started.Step.Result
	}
	if started.Kind == sequencer.ReleaseOperation || started.Step != nil && started.Operation != 0 {
		t.current = w.findOrCreateOperation(started.Operation)
	}
	w.running = append(w.running, t)
	t.wait(w.drawDuration(0, 2*time.Millisecond), t.run)
}

// wait continues with next after delay, unless the action has ended.
func (t *action) wait(delay time.Duration, next func()) {
	t.schedule(t.process, delay, func() {
		switch {
		case t.isDone:
		case t.isClosed:
			t.finish(errInterrupted)
		default:
			next()
		}
	})
}

// interrupt lets the action run on for a moment. A resume cannot be interrupted.
func (t *action) interrupt() {
	if t.Kind != sequencer.ResumeRanks {
		t.wait(t.drawDuration(0, 20*time.Millisecond), func() { t.finish(errInterrupted) })
	}
}

func (t *action) finish(err error) {
	t.isDone = true
	t.running = slices.DeleteFunc(t.running, func(other *action) bool { return other == t })
	t.apply(t.sequencer.Complete(t.getTime(), t.Action, err))
}

func (t *action) run() {
	switch t.Kind {
	case sequencer.OpenShared:
		t.openShared(t.command.GetOpenShared().Job)
	case sequencer.PrepareRanks:
		t.prepareRanks(t.command.GetPrepare().Job)
	case sequencer.FreezeRanks:
		t.finish(t.freezeRanks())
	case sequencer.BeginCapture:
		t.finish(t.beginCapture(t.command.GetFreeze().MovingRanks))
	case sequencer.FinishCapture:
		t.finish(t.finishCapture())
	case sequencer.SaveImages:
		t.saveImages(t.command.GetSave().Plan)
	case sequencer.CopyMemory:
		t.copyMemory(t.current.scannedRanks)
	case sequencer.ScanMemory:
		t.finish(t.scanMemory())
	case sequencer.ObserveMemory, sequencer.ProbeSource:
		t.result.BytesPerSecond = linkBytesPerSecond
		t.wait(t.drawDuration(0, t.maxDiskTime), func() { t.finish(nil) })
	case sequencer.PresaveImages:
		t.saveImages(t.command.GetPresave().Plan)
	case sequencer.PreloadRanks, sequencer.LoadRanks:
		t.receiveRanks(t.command.GetReceive())
	case sequencer.PlaceRanks:
		t.finish(t.placeRanks(t.command.GetPlace().Job))
	case sequencer.KillRanks:
		t.finish(t.killRanks())
	case sequencer.ReleaseOperation:
		t.current.release()
		t.operations = slices.DeleteFunc(t.operations, func(other *operation) bool { return other == t.current })
		t.finish(nil)
	default:
		for _, r := range t.members {
			t.applyToRank(r)
		}
		t.finish(nil)
	}
}

// applyToRank runs an action that cannot fail.
func (t *action) applyToRank(r *rank) {
	switch t.Kind {
	case sequencer.StartRanks:
		r.connectStreams(t.Operation)
	case sequencer.ResumeRanks:
		t.checkUncaptured(r)
		r.resume()
	case sequencer.EndCapture:
		r.capture = nil
	case sequencer.DeliverSignals:
		t.checkUncaptured(r)
		for _, signal := range t.Signals.Take(&r.deliveredSignal) {
			r.state.signals = append(slices.Clip(r.state.signals), signal.Number)
		}
	case sequencer.TerminateRanks, sequencer.AwaitExits:
		// The ranks obey SIGTERM at once.
		r.freeze()
		r.isKilled = true
	default:
		t.reportViolation("the model lacks %v", t.Action)
	}
}

func (t *action) checkUncaptured(r *rank) {
	if r.capture != nil {
		t.reportViolation("overlap: %v on %s runs during a capture of rank %d (%v)", t.Action, t.host.name, r.index, t.sequencer)
	}
}

func (t *action) freezeRanks() error {
	if t.command.GetFreeze() != nil && t.areFaultsActive() && t.drawBool(t.rates.captureFailure) {
		return errTransientState // The ranks keep running.
	}
	for _, r := range t.members {
		r.freeze()
	}
	return nil
}

// restoreImages calls next with the contents of saved.
func (t *action) restoreImages(description *gangpb.Job, saved []*gangpb.SavedImage, next func([]*image)) {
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

func (t *action) openShared(description *gangpb.Job) {
	t.restoreImages(description, []*gangpb.SavedImage{description.Checkpoint.Directory}, func(images []*image) {
		t.output = slices.Clone(images[0].output)
		t.finish(nil)
	})
}

// reserveSlots calls next once the zone has count free slots.
func (t *action) reserveSlots(count int, deadline time.Duration, next func()) {
	switch {
	case t.usedSlotCount+count <= t.slotsPerHost:
		next()
	case t.now >= deadline:
		t.finish(errors.New("the reserved zone is exhausted"))
	default:
		t.wait(retryDelay, func() { t.reserveSlots(count, deadline, next) })
	}
}

func (t *action) prepareRanks(description *gangpb.Job) {
	t.description = description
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
				r := findRank(t.members, indexes[position])
				if err := t.host.store.storeRestoredImage(r, restored); err != nil {
					t.finish(err)
					return
				}
				r.load(restored, saved[position])
			}
			t.finish(nil)
		})
	})
}

func (t *action) beginCapture(movingRanks []uint32) error {
	t.current.movingRanks = movingRanks
	t.current.dropSnapshots()
	for _, r := range t.members {
		t.checkUncaptured(r)
		if r.isRunning || len(movingRanks) == 0 && r.isSnapshotOutstanding {
			t.reportViolation("overlap: %v on %s finds rank %d running or being saved (%v)", t.Action, t.host.name, r.index, t.sequencer)
		}
		if err := r.beginCapture(movingRanks); err != nil {
			return err
		}
	}
	return nil
}

func (t *action) finishCapture() error {
	if len(t.current.movingRanks) == 0 {
		t.current.output = slices.Clone(t.output)
	}
	if t.stopped {
		return nil
	}
	for _, r := range t.members {
		counters, err := r.finishCapture()
		if err != nil {
			return err
		}
		t.result.Counters = append(t.result.Counters, counters...)
		if len(t.current.movingRanks) == 0 {
			t.current.snapshots, r.isSnapshotOutstanding = append(t.current.snapshots, snapshot{r, r.capture.state, r.deliveredSignal}), true
		} else if slices.Contains(t.current.movingRanks, uint32(r.index)) {
			t.exportImage(r, r.capture.state)
		}
	}
	if t.failure != nil {
		return t.failure
	}
	return nil
}

func (t *action) takeImage(state rankState, output []rankOutput) *image {
	generation := &gangpb.Generation{Incarnation: t.target.number, Operation: t.current.number}
	return t.addImage(&image{job: t.target.job, generation: generation, rank: state, output: output})
}

func (t *action) exportImage(r *rank, state rankState) {
	saved := &gangpb.SavedImage{Reference: t.takeImage(state, nil).reference, SignalSequence: r.deliveredSignal}
	t.result.Images = append(t.result.Images, &workerpb.RankImage{Rank: uint32(r.index), Image: saved})
}

func (t *action) saveImages(plan *gangpb.CheckpointPlan) {
	if t.Step.Command.GetSave().GetIsLocal() {
		t.finish(nil)
		return
	}
	pendingCount := 1
	complete := func(err error) {
		if pendingCount--; !t.isDone && (err != nil || pendingCount == 0) {
			if err == nil && slices.ContainsFunc(t.current.snapshots, func(taken snapshot) bool { return !slices.Contains(t.members, taken.rank) }) {
				t.counts["save after a departure"]++
			}
			t.finish(err)
		}
	}
	replicas, directoryIndex := append(slices.Clip(plan.RankReplicas), plan.DirectoryReplica), len(plan.RankReplicas)
	save := func(taken *image, index int) *gangpb.SavedImage {
		pendingCount++
		return t.saveImage(taken, index, replicas[index], complete)
	}
	for _, taken := range t.current.snapshots {
		rankImage := t.takeImage(taken.state, nil)
		rankImage.blocks = t.target.job.getBlocks(taken.rank.index)
		saved := save(rankImage, taken.rank.index)
		t.result.StoredBytes += rankImage.blocks.changedBytes
		saved.SignalSequence = taken.signalSequence
		t.result.Images = append(t.result.Images, &workerpb.RankImage{Rank: uint32(taken.rank.index), Image: saved})
	}
	if output := t.current.output; output != nil {
		t.result.Directory = save(t.takeImage(rankState{}, output), directoryIndex)
		t.result.Logs = save(t.takeImage(rankState{}, output), directoryIndex)
		if !t.stopped {
			t.result.HostFiles = save(t.takeImage(rankState{}, nil), directoryIndex)
		}
	}
	complete(nil)
}

// pinOnTwoHosts returns a description of taken that is valid once complete is called with nil.
func (a *agent) pinOnTwoHosts(taken *image, replica *host, complete func(error)) *gangpb.SavedImage {
	saved, local := &gangpb.SavedImage{Reference: taken.reference, SizeBytes: taken.blocks.getSize()}, a.host.store
	a.schedule(a.process, max(a.drawDiskTime(local), a.drawDiskTime(replica.store)), func() {
		if err := local.addPin(a.now, taken, taken.generation); errors.Is(err, store.ErrWiped) {
			complete(stepfailure.New(workerpb.Broken, err))
		} else if err != nil {
			complete(err)
		} else if !a.isReachable(&a.host.node, &replica.node) {
			a.schedule(a.process, a.drawPeerTimeout(), func() { complete(stepfailure.NewForLink(a.host.name, replica.name, errNoAnswer)) })
		} else if err := replica.store.addPin(a.now, taken, taken.generation); err != nil {
			failure := stepfailure.NewForHost(workerpb.Transient, replica.name, err)
			if errors.Is(err, store.ErrDiskFull) {
				failure.IsReplicaDiskFault, failure.Cause = true, &gangpb.Cause{Kind: gangpb.CauseDiskFull}
			}
			complete(failure)
		} else {
			saved.Holders = []*gangpb.Holder{{Host: a.host.name, StoreId: local.id}, {Host: replica.name, StoreId: replica.store.id}}
			complete(nil)
		}
	})
	return saved
}

// scanMemory finds changes of random size, so that a migration has a random number of rounds.
func (t *action) scanMemory() error {
	t.current.dropSnapshots()
	t.current.scannedRanks = t.command.GetScan().GetRanks()
	for _, r := range t.members {
		t.checkUncaptured(r)
		if t.command.GetPresave() == nil {
			t.result.Changes = append(t.result.Changes, &workerpb.MemoryChange{Rank: uint32(r.index), CopyBytes: t.random.Uint64N(2) * t.random.Uint64N(linkBytesPerSecond)})
			continue
		}
		if r.isSnapshotOutstanding {
			t.reportViolation("overlap: %v on %s finds rank %d being saved (%v)", t.Action, t.host.name, r.index, t.sequencer)
		}
		t.counts["presave scan"]++
		t.current.snapshots, r.isSnapshotOutstanding = append(t.current.snapshots, snapshot{rank: r, state: runningState}), true
	}
	return nil
}

func (t *action) copyMemory(indexes []uint32) {
	t.wait(t.drawDiskTime(t.host.store), func() {
		for _, index := range indexes {
			r := findRank(t.members, int(index))
			if r == nil {
				t.finish(fmt.Errorf("rank %d is not on this host", index))
				return
			}
			t.exportImage(r, runningState)
		}
		t.finish(nil)
	})
}

func (t *action) receiveRanks(command *workerpb.Receive) {
	if t.description == nil {
		t.description = command.Job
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

func (t *action) placeRanks(description *gangpb.Job) error {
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

func (t *action) killRanks() error {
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
