package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// maxVerificationAttempts bounds how often new damage restarts a Fetch or a Pin.
const maxVerificationAttempts = 5

var errRepeatedDamage = errors.New("the local disk keeps damaging blocks")

// Fetch makes the local copy complete. It reads only missing blocks, from all sources in parallel,
// and it skips every subtree that the image shares with a complete one.
func (i *Image) Fetch(ctx context.Context) error {
	_, err := i.fetch(ctx)
	return i.wrapError("fetch", err)
}

// FetchChanges stores the blocks that the image does not share with older. A block with equal contents
// at another address is not shared.
func (i *Image) FetchChanges(ctx context.Context, older *Image) error {
	err := cmp.Or(i.checkOpen(), older.checkOpen())
	if err == nil {
		olderTree := older.getTree(ctx)
		err = i.processPages(ctx, i.getFetchingTree(ctx), func(blocks []block) ([]block, error) { return olderTree.subtract(blocks, isSameBlock) }, i.verifyPages)
	}
	return i.wrapError("fetch changes of", err)
}

// getFetchingTree returns a tree whose nodes bypass the cache, because they must be on the disk too.
func (i *Image) getFetchingTree(ctx context.Context) tree {
	read := blockReader(func(blocks []block, data []byte) error { return i.readBlocks(ctx, blocks, data, keepOrFail) })
	return tree{i.root.top, read.loadNodes}
}

// fetch returns the lineage's damage count at a time when the image was complete.
func (i *Image) fetch(ctx context.Context) (damageCount uint64, err error) {
	l := i.lineage
	for range maxVerificationAttempts {
		if err := i.checkOpen(); err != nil {
			return 0, err
		}
		l.mu.Lock()
		damageCount, isComplete := l.damageCount, i.root.isComplete
		l.mu.Unlock()
		if isComplete {
			return damageCount, nil
		}
		if isComplete, err := i.fetchOnce(ctx, damageCount); err != nil || isComplete {
			return damageCount, err
		}
	}
	return 0, errRepeatedDamage
}

func (i *Image) fetchOnce(ctx context.Context, damageCount uint64) (isComplete bool, err error) {
	l := i.lineage
	completeTrees := l.beginFetch()
	defer l.endFetch()
	err = i.processPages(ctx, i.getFetchingTree(ctx), func(blocks []block) ([]block, error) {
		// Streamed pages are present, which is cheaper to test than a tree.
		blocks = l.removePresentPages(blocks)
		for _, complete := range completeTrees {
			remaining, err := complete.subtract(blocks, isSameBlock)
			if err != nil {
				return nil, l.reportUnreadableTree(err)
			}
			blocks = remaining
		}
		return blocks, nil
	}, func(ctx context.Context, pages []block) error { return i.verifyPages(ctx, l.removePresent(pages)) })
	if errors.Is(err, errRepeatedDamage) {
		return false, nil
	}
	return err == nil && l.markComplete(i.root, damageCount), err
}

// removePresentPages is removePresent for pages alone. A present node may have missing children.
func (l *lineage) removePresentPages(blocks []block) []block {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(blocks, func(b block) bool { return b.level == 0 && l.present.contains(b.address) })
}

// beginFetch suspends sweeps until endFetch, and returns the trees of the complete images.
func (l *lineage) beginFetch() (completeTrees []tree) {
	l.gate.RLock()
	defer l.gate.RUnlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fetchCount++
	for top, r := range l.roots {
		if r.isComplete {
			completeTrees = append(completeTrees, l.getLocalTree(top))
		}
	}
	return completeTrees
}

func (l *lineage) endFetch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fetchCount--; l.fetchCount == 0 && l.hasGarbage {
		l.store.wakeCollector()
	}
}

// reportUnreadableTree turns the loss of a complete image's node into a restart of the fetch.
func (l *lineage) reportUnreadableTree(err error) error {
	if !errors.Is(err, ErrLost) {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reportDamageLocked(err, nil)
	return errRepeatedDamage
}

// verifyPages makes sure that the disk has intact copies of pages.
func (i *Image) verifyPages(ctx context.Context, pages []block) error {
	if len(pages) == 0 {
		return nil
	}
	buffer := getBatchBuffer()
	defer batchBuffers.Put(buffer)
	err := i.readBlocks(ctx, pages, buffer[:len(pages)*pageSize], keepOrFail)
	if err == nil {
		i.lineage.recordTransfer(uint64(len(pages)) * pageSize)
	}
	return err
}

// Pin fetches what is missing, syncs every block of the image and records a durable pin, which lasts
// until Release raises the job's floor above generation. It returns ErrStale below the floor.
func (i *Image) Pin(ctx context.Context, generation Generation) error {
	_, err := i.pin(ctx, generation, false)
	return i.wrapError("pin", err)
}

// ClampGeneration returns generation, or the floor of the image's job if that is higher.
func (i *Image) ClampGeneration(generation Generation) Generation {
	j := i.lineage.job
	j.mu.Lock()
	defer j.mu.Unlock()
	if generation.isBelow(j.floor) {
		return j.floor
	}
	return generation
}

// pin returns the ID of the store that holds the pin.
func (i *Image) pin(ctx context.Context, generation Generation, isProvisional bool) (storeID string, err error) {
	l := i.lineage
	if _, err := l.store.checkIdentity(); err != nil {
		return "", err
	}
	if err := l.job.checkGeneration(generation); err != nil {
		return "", err
	}
	l.job.recordSaveRequest(generation)
	own, err := i.Reopen()
	if err != nil {
		return "", err
	}
	defer own.Close()
	// Collection that has fallen behind slows pins down, so that disk use stays bounded.
	l.collect()
	if _, err := own.fetch(ctx); err != nil {
		return "", err
	}
	if err := own.scrub(ctx); err != nil {
		return "", err
	}
	if err := own.addPin(ctx, generation, isProvisional); err != nil {
		return "", err
	}
	if err := l.job.saveRecord(); err != nil {
		return "", err
	}
	if storeID, err = l.store.checkIdentity(); err != nil {
		return "", err
	}
	return storeID, l.job.checkOpen() // Another operation may have noticed a wipe.
}

// addPin pins the image in memory, once it is complete and synced with no damage found in between.
func (i *Image) addPin(ctx context.Context, generation Generation, isProvisional bool) error {
	for range maxVerificationAttempts {
		damageCount, err := i.fetch(ctx)
		if err != nil {
			return err
		}
		if err := i.lineage.syncSegments(); err != nil {
			return err
		}
		if isPinned, err := i.lineage.pinRoot(i.root, generation, isProvisional, damageCount); err != nil || isPinned {
			return err
		}
	}
	return errRepeatedDamage
}

func (l *lineage) pinRoot(r *root, generation Generation, isProvisional bool, damageCount uint64) (isPinned bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.job.checkGenerationLocked(generation); err != nil || l.damageCount != damageCount {
		return false, err
	}
	if isProvisional {
		l.setProvisionalLocked(r, generation)
		return true, nil
	}
	l.dropProvisionalUpToLocked(generation)
	if !r.isPinned || generation.isBelow(r.firstGeneration) {
		r.firstGeneration = generation
		l.job.version++
	}
	if !r.isPinned || r.generation.isBelow(generation) {
		r.isPinned, r.generation = true, generation
		l.job.version++
	}
	return true, nil
}
