package simulation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// secondCopy models a workerpb.PendingCopy of a Save or Presave action.
type secondCopy struct {
	index    int
	sequence uint64
	replica  *host
	// attempt counts the Redirect commands that have started the transfers again.
	attempt int
	failure *workerpb.Failure
	// images are those that are not on two hosts yet.
	images []*imageTransfer
}

// imageTransfer sends byteCount bytes of one image at a constant rate, from startTime on.
type imageTransfer struct {
	taken    *image
	saved    *gangpb.SavedImage
	complete func(error)

	replica             *host
	byteCount           uint64
	startTime, duration time.Duration
	// earlierBytes were sent in former attempts.
	earlierBytes uint64
}

func (x *imageTransfer) countBytes(now time.Duration) uint64 {
	if now >= x.startTime+x.duration {
		return x.earlierBytes + x.byteCount
	}
	return x.earlierBytes + uint64(float64(x.byteCount)*float64(now-x.startTime)/float64(x.duration))
}

// saveImage returns a description of taken that is valid once complete is called with nil. A fault of the replica host does not call it.
func (t *action) saveImage(taken *image, index int, replica string, complete func(error)) *gangpb.SavedImage {
	position := slices.IndexFunc(t.copies, func(other *secondCopy) bool { return other.index == index })
	if position < 0 {
		position, t.copies = len(t.copies), append(t.copies, &secondCopy{index: index, sequence: t.command.Sequence, replica: t.hostsByName[replica]})
	}
	second := t.copies[position]
	transfer := &imageTransfer{taken: taken, saved: &gangpb.SavedImage{Reference: taken.reference, SizeBytes: taken.blocks.getSize()}, complete: complete}
	second.images, t.transfers = append(second.images, transfer), append(t.transfers, transfer)
	t.startTransfer(second, transfer)
	return transfer.saved
}

func (t *action) startTransfer(second *secondCopy, transfer *imageTransfer) {
	taken, replica, attempt := transfer.taken, second.replica, second.attempt
	remainingBytes := transfer.earlierBytes + transfer.byteCount - transfer.countBytes(t.now)
	transfer.earlierBytes, transfer.byteCount = transfer.countBytes(t.now), taken.blocks.getSize()
	if transfer.replica == replica {
		transfer.byteCount = remainingBytes
	} else if slices.ContainsFunc(replica.store.pins, func(p pin) bool { return p.image.job == taken.job && p.image.blocks == taken.blocks }) {
		transfer.byteCount = taken.blocks.changedBytes
	}
	transfer.replica, transfer.startTime, transfer.duration = replica, t.now, 0
	if rate := min(t.host.bytesPerSecond, cmp.Or(replica.receivedBytesPerSecond, replica.bytesPerSecond)); rate > 0 {
		transfer.duration = time.Duration(float64(transfer.byteCount) / rate * float64(time.Second))
	}
	pin := func() {
		var pinned *gangpb.SavedImage
		pinned = t.pinOnTwoHosts(taken, replica, func(err error) {
			failure, _ := errors.AsType[*workerpb.Failure](err)
			switch {
			case second.attempt != attempt || second.failure != nil:
			case failure.GetHost() == replica.name:
				second.failure = failure
			default:
				second.images = slices.DeleteFunc(second.images, func(other *imageTransfer) bool { return other == transfer })
				transfer.saved.Holders = pinned.Holders
				transfer.complete(err)
			}
		})
	}
	if transfer.duration == 0 {
		pin()
		return
	}
	t.schedule(t.process, transfer.duration, func() {
		if !t.isDone && second.attempt == attempt {
			pin()
		}
	})
}

// redirect executes a Redirect command.
func (w *worker) redirect(command *workerpb.Command) {
	for _, t := range w.running {
		for _, second := range t.copies {
			name, isNamed := command.GetRedirect().Replicas[uint32(second.index)]
			if !isNamed || t.Operation != command.GetRedirect().Operation || command.Sequence <= second.sequence {
				continue
			}
			if second.sequence = command.Sequence; name != second.replica.name || second.failure != nil {
				second.replica, second.failure, second.attempt = w.hostsByName[name], nil, second.attempt+1
				for _, transfer := range second.images {
					t.startTransfer(second, transfer)
				}
			}
		}
	}
}

func (w *worker) countTransferredBytes() (byteCount uint64) {
	for _, transfer := range w.transfers {
		byteCount += transfer.countBytes(w.now)
	}
	return byteCount
}

// addTransfers completes a report of the worker.
func (w *worker) addTransfers(report *workerpb.Report) {
	if w.host.bytesPerSecond > 0 {
		report.TransferredBytes = w.countTransferredBytes()
	}
	for _, t := range w.running {
		for _, second := range t.copies {
			pending := &workerpb.PendingCopy{Index: uint32(second.index), Sequence: second.sequence, Failure: second.failure}
			for _, transfer := range second.images {
				pending.SizeBytes += transfer.saved.SizeBytes
				pending.TransferredBytes += transfer.countBytes(w.now)
				sentBytes := transfer.countBytes(w.now) - transfer.earlierBytes
				pending.SentBytes, pending.RemainingBytes = pending.SentBytes+sentBytes, pending.RemainingBytes+transfer.byteCount-sentBytes
			}
			if len(second.images) > 0 {
				report.PendingCopies = append(report.PendingCopies, pending)
			}
		}
	}
}
