package store

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

// Replicate pins the image in the store at address, and returns that store's ID. The other store
// demands only the blocks that it lacks, and they travel on parallel connections. The call waits
// for a slow or paused store until ctx ends.
func (i *Image) Replicate(ctx context.Context, address string, generation Generation) (storeID string, err error) {
	return i.replicateTo(ctx, address, generation, false)
}

func (i *Image) replicateTo(ctx context.Context, address string, generation Generation, isProvisional bool) (storeID string, err error) {
	own, err := i.Reopen()
	if err == nil {
		defer own.Close()
		storeID, err = own.replicate(ctx, peer{i.lineage, address}, &storepb.Pin{Reference: i.GetReference(), Generation: encodeGeneration(generation), IsProvisional: isProvisional})
	}
	if err != nil {
		return "", i.wrapError("replicate", err)
	}
	i.lineage.addPeer(address)
	return storeID, nil
}

func (i *Image) replicate(ctx context.Context, destination peer, pin *storepb.Pin) (storeID string, err error) {
	transfer := i.lineage.store.getTransfer(ctx, pacing.Save)
	request := destination.newRequest(transfer.GetClass())
	request.Operation = &storepb.Request_Pin{Pin: pin}
	// A failed demand cancels the group, which closes the connection and so ends the remote Pin.
	group := newTaskGroup(ctx, i.lineage.store.writeSlots)
	var response storepb.Response
	var expectedBytes uint64
	err = i.lineage.store.pool.runExchange(group.ctx, destination.address, 0, func(c *connection) error {
		if err := c.send(request, nil); err != nil {
			return err
		}
		for {
			if _, err := receiveFrame(c.reader, &response, nil); err != nil {
				return err
			}
			if response.GetIsPending() {
				continue
			}
			demand := response.GetDemand()
			if demand == nil {
				group.tasks.Wait() // No demand may use the connection once it is idle.
				return nil
			}
			if totalBytes := demand.GetTotalBytes(); totalBytes > expectedBytes {
				transfer.AddExpectedBytes(int64(totalBytes - expectedBytes))
				expectedBytes = totalBytes
			}
			if err := group.start(ctx, func(ctx context.Context) error { return i.supplyDemand(ctx, transfer, c, destination, demand) }); err != nil {
				return err
			}
		}
	})
	if err == nil {
		// The remote Pin may have failed with demands outstanding, so their errors do not matter.
		_ = group.finish(ErrClosed)
		return response.GetStoreId(), destination.decodeError(&response)
	}
	if demandErr := group.finish(err); ctx.Err() == nil {
		return "", demandErr
	}
	return "", err
}

func (i *Image) supplyDemand(ctx context.Context, transfer *pacing.Transfer, control *connection, destination peer, demand *storepb.Demand) error {
	blocks, err := decodeBlocks(demand.GetBlocks())
	if err != nil {
		return err
	}
	buffer := getBatchBuffer()
	defer batchBuffers.Put(buffer)
	data := buffer[:len(blocks)*pageSize]
	if err := i.readBlocks(ctx, blocks, data, keepIfPossible); err != nil {
		return err
	}
	if err := destination.putRuns(ctx, transfer, listRuns(blocks), data, &storepb.Put{}, 0); err != nil {
		return err
	}
	// The receiving loop reports a broken connection.
	_ = control.send(&storepb.Request{Operation: &storepb.Request_DemandResult{DemandResult: &storepb.DemandResult{Id: demand.GetId()}}}, nil)
	return nil
}

// servedPin ends when its generation is released. If its sender has died, it would otherwise wait for serverTimeout, and no
// sweep frees any block of a lineage during a fetch.
type servedPin struct {
	generation Generation
	cancel     context.CancelCauseFunc
}

func (j *job) beginServedPin(generation Generation) (ctx context.Context, end context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(j.store.ctx)
	pin := &servedPin{generation, cancel}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.servedPins[pin] = true
	return ctx, func() {
		cancel(nil)
		j.mu.Lock()
		defer j.mu.Unlock()
		delete(j.servedPins, pin)
	}
}

func (j *job) cancelServedPinsLocked(isReleased func(Generation) bool) {
	for pin := range j.servedPins {
		if isReleased(pin.generation) {
			pin.cancel(fmt.Errorf("generation %v is released: %w", pin.generation, ErrStale))
		}
	}
}

// servePin serves Replicate. After a failure it closes the connection, on which results of demands
// may still arrive.
func (s *Store) servePin(c *connection, request *storepb.Request) error {
	image, err := s.openReference(request.GetJobId(), request.GetPin().GetReference())
	if err != nil {
		return c.send(encodeError(err), nil)
	}
	defer image.Close()
	generation := decodeGeneration(request.GetPin().GetGeneration())
	ctx, cancel := image.lineage.job.beginServedPin(generation)
	defer cancel()
	supplier := &demandSource{lineage: image.lineage, control: c, cancel: cancel, results: map[uint64]chan struct{}{}}
	supplier.missingBytes = image.GetSizeBytes() - min(image.GetSizeBytes(), image.lineage.measureDiskUse())
	if request.GetPin().GetGeneration().GetIncarnation() == 0 {
		if err := diskspace.CheckInput(s.config.Directory, supplier.missingBytes); err != nil {
			return c.send(encodeError(classifyWriteError(err)), nil)
		}
		// Other writers may take the space meanwhile.
		supplier.admitInput = diskspace.NewInputGuard(s.config.Directory)
	}
	image.sources.sources = []source{supplier}

	storeID, err := image.pin(ctx, generation, request.GetPin().GetIsProvisional())
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrStale) {
		err = cause
	} else if err != nil && cause != nil && generation.Incarnation > 0 {
		// The sender has left, and may return after it has tried another store.
		image.lineage.mu.Lock()
		image.lineage.streams[address{segmentID: image.root.top.address.segmentID}] = streamLease{time.Now(), generation}
		image.lineage.mu.Unlock()
	}
	if err != nil && s.wasDiskFullRecently() {
		// The sender turns to another store, and this disk needs the space of what it has streamed.
		image.lineage.mu.Lock()
		image.lineage.refusedRoot = image.root.top.address
		image.lineage.streams.end(image.root.top.address)
		image.lineage.mu.Unlock()
	}
	if refusal := supplier.refusal.Load(); refusal != nil && err != nil {
		err = *refusal
	}
	image.Close() // A release that follows the response finds only the pin.
	response := encodeError(err)
	response.StoreId = storeID
	if sendErr := c.send(response, nil); sendErr != nil || supplier.hasPendingDemands() {
		c.close()
		supplier.receiver.Wait()
		return errors.Join(net.ErrClosed, err, sendErr)
	}
	supplier.receiver.Wait()
	return nil
}

// demandSource is the source that obtains blocks from the sender of a Pin.
type demandSource struct {
	lineage *lineage
	control *connection
	cancel  context.CancelFunc
	// receiver reads control only while results are pending, so the connection can be reused.
	receiver sync.WaitGroup
	// missingBytes is a lower bound on what the store lacks of the image.
	missingBytes  uint64
	demandedBytes atomic.Uint64
	// admitInput is set if the image is a job's input, and refusal is its error.
	admitInput func(byteCount int) error
	refusal    atomic.Pointer[error]

	mu      sync.Mutex
	nextID  uint64
	results map[uint64]chan struct{}
}

// readBlocks ignores timeout: the sender decides how long to wait, and serverTimeout bounds its silence.
func (d *demandSource) readBlocks(ctx context.Context, blocks []block, data []byte, _ time.Duration) error {
	if err := d.admitBlocks(len(blocks)); err != nil {
		return err
	}
	id, result := d.addDemand()
	totalBytes := max(d.missingBytes, d.demandedBytes.Add(uint64(len(blocks))*pageSize))
	if err := d.control.send(&storepb.Response{Demand: &storepb.Demand{Id: id, Blocks: encodeBlocks(blocks), TotalBytes: totalBytes}}, nil); err != nil {
		d.cancel() // The sender has left, which the receiver may not have seen yet.
		return fmt.Errorf("demand blocks: %w: %w", ErrUnavailable, err)
	}
	select {
	case <-result:
	case <-ctx.Done():
		return fmt.Errorf("demand blocks: %w: %w", ErrUnavailable, ctx.Err())
	}
	_, err := d.lineage.readLocal(ctx, blocks, data)
	return err
}

func (d *demandSource) admitBlocks(blockCount int) error {
	if d.admitInput != nil {
		if err := classifyWriteError(d.admitInput(blockCount * pageSize)); err != nil {
			d.refusal.CompareAndSwap(nil, &err)
		}
	}
	if refusal := d.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

func (d *demandSource) addDemand() (id uint64, result chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.results) == 0 {
		d.receiver.Go(d.receiveResults)
	}
	d.nextID++
	d.results[d.nextID] = make(chan struct{})
	return d.nextID, d.results[d.nextID]
}

func (d *demandSource) receiveResults() {
	for hasPending := true; hasPending; {
		var request storepb.Request
		if _, err := receiveFrame(d.control.reader, &request, nil); err != nil {
			d.cancel()
			return
		}
		id := request.GetDemandResult().GetId()
		d.mu.Lock()
		if result := d.results[id]; result != nil {
			delete(d.results, id)
			close(result)
		}
		hasPending = len(d.results) > 0
		d.mu.Unlock()
	}
}

func (d *demandSource) hasPendingDemands() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.results) > 0
}
