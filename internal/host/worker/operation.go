package worker

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// operation is what one of the coordinator's operations holds on this host. Its actions run one at a time.
type operation struct {
	number uint64
	// lifetime ends when the operation is over, which interrupts its running action.
	lifetime context.Context
	cancel   context.CancelFunc
	// ctx is lifetime with the pacing.Demand of the running action.
	ctx context.Context

	// movingRanks is empty in a cut.
	movingRanks []int
	// omitsRanks is that of workerpb.Freeze.
	omitsRanks bool
	// isCommitted is valid in cleanups.
	isCommitted bool
	// series holds, by index, the ranks of which the operation takes images.
	series map[int]*rankSeries
	// changedBytes is the changed memory of all ranks at the start of a presave.
	changedBytes uint64
	// hasFinalScan is set while series holds a scan for prestaging that needs no observation and no second scan.
	hasFinalScan bool
	// isObserved is set while series holds a first scan that has had its observation.
	isObserved bool
	// probeReference names the image that a migration's source serves for Probe.
	probeReference []byte
	// rescueStore is set on the source of a rescue.
	rescueStore        *store.Store
	releaseRescueStore func()
	// volumeSnapshot is nil unless a cut has captured files on this host, which then had volumeRanks.
	volumeSnapshot *fsvolume.Snapshot
	volumeRanks    []int
	// arrivingVolume is the source's volume, if the migration brings it here.
	arrivingVolume *loadedVolume
	// departing are ranks that the new placement has moved away.
	departing []*member

	// mu guards the rest, and the step's result, while an action works on several ranks at once.
	mu sync.Mutex
	// arriving are ranks that are loaded here but not placed here yet.
	arriving map[int]*member
	// writtenImages holds, by name, what a Save has written, which a repeated one only pins again.
	writtenImages map[string]writtenImage
	// cleanups are called when the operation is over, before moving ranks resume or are killed.
	cleanups []func()
}

// rankSeries is the images that one operation takes of one rank.
type rankSeries struct {
	index  int
	images *imageSeries
	// signalSequence is that of the newest signal that the rank had when it was frozen.
	signalSequence uint64
	// destinationAddress is, in a migration, that of the store to which the images are streamed.
	destinationAddress string
	// prestager is set if the pending snapshot is from its ScanForPrestaging.
	prestager Prestager
	// isWritten is set once a local Save has made the cut's snapshot the base, which added storedBytes.
	isWritten   bool
	storedBytes uint64
}

// describeImage completes the description of an image of the series.
func (s *rankSeries) describeImage(image *gangpb.SavedImage) *workerpb.RankImage {
	image.SignalSequence = s.signalSequence
	return &workerpb.RankImage{Rank: uint32(s.index), Image: image}
}

func newOperation(ctx context.Context, number uint64) *operation {
	ctx, cancel := context.WithCancel(ctx)
	return &operation{number: number, lifetime: ctx, cancel: cancel, series: map[int]*rankSeries{}, arriving: map[int]*member{}, writtenImages: map[string]writtenImage{}}
}

// isCut applies from BeginCapture on.
func (o *operation) isCut() bool { return len(o.movingRanks) == 0 }

// update runs change with o.mu held.
func (o *operation) update(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
}

// beginCheckpointSeries gives a cut the series of members, in place of those that its presave had.
func (o *operation) beginCheckpointSeries(members []*member) {
	o.releaseSeries()
	for _, m := range members {
		m.images.retain()
		o.series[m.index] = &rankSeries{index: m.index, images: m.images}
	}
}

func (o *operation) releaseSeries() {
	for _, series := range o.series {
		series.images.discard()
		series.images.release()
	}
	clear(o.series)
	o.hasFinalScan, o.isObserved = false, false
}

// release frees what the operation holds.
func (o *operation) release() {
	o.cancel()
	for _, cleanUp := range o.cleanups {
		cleanUp()
	}
	o.releaseSeries()
	for _, written := range o.writtenImages {
		written.image.Close()
	}
	if o.rescueStore != nil {
		o.releaseRescueStore()
	}
	o.volumeSnapshot.Discard()
	o.arrivingVolume.close()
	closeMembers(slices.AppendSeq(o.departing, maps.Values(o.arriving)))
}
