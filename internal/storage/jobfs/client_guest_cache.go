package jobfs

import (
	"maps"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/guestcache"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A grant lends part of the client's lease to a guest. The guest's writes are like unreported ones:
// the client collects them before it uses the file's state, and before a request that may concern the file.

// guestCache is the cache of one mount. connection.mu guards it.
type guestCache struct {
	*guestcache.Cache
	mount  uint64
	grants [guestcache.SlotCount]*guestGrant
	// nextEvictedSlot is used when all slots are granted.
	nextEvictedSlot int
	isClosed        bool
}

type guestGrant struct {
	guestcache.Grant
	cache     *guestCache
	slotIndex int
}

// grantBlocks lets the guest cache inode, as far as the lease allows. mayWrite is the mode of its handle.
func (c *connection) grantBlocks(cache *guestCache, inode uint64, mayWrite bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.grantBlocksLocked(cache, inode, mayWrite)
}

func (c *connection) grantBlocksLocked(cache *guestCache, inode uint64, mayWrite bool) {
	leased, file := c.leases.inodes[inode], c.localFiles[inode]
	if cache == nil || leased == nil || !dirformat.IsRegular(leased.attributes.Mode) || leased.hasWritableMapping || file != nil && file.writerCount+file.changeCount > 0 {
		return
	}
	isWritable := mayWrite && leased.isExclusive
	if slices.ContainsFunc(c.guestGrants[inode], func(g *guestGrant) bool { return g.cache == cache && !g.IsLog() && (g.IsWritable || !isWritable) }) {
		return
	}
	c.revokeGrantsLocked(inode, func(g *guestGrant) bool { return g.cache == cache || g.IsWritable || isWritable })
	c.addGrantLocked(cache, guestcache.Grant{Inode: inode, Size: leased.attributes.Size, IsWritable: isWritable})
}

// grantAfterWrite lets the guest make the writes that follow write. wasShared is the earlier result of isGrantedToOthers.
func (c *connection) grantAfterWrite(cache *guestCache, write fileWrite, wasShared bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	leased, file := c.leases.inodes[write.inode], c.localFiles[write.inode]
	isExclusive := leased != nil && leased.isExclusive
	if isExclusive && (!wasShared || write.isAppend) {
		c.grantBlocksLocked(cache, write.inode, true)
		return
	}
	if cache == nil || file == nil || file.changeCount > 0 || write.isAppend || write.prediction.count == 1 && write.prediction.length <= uint64(len(write.data)) {
		return
	}
	// Logs have no order among each other, so their ranges must not overlap.
	c.revokeGrantsLocked(write.inode, func(g *guestGrant) bool { return g.cache == cache || !g.IsLog() })
	ranges := guestcache.Ranges{Start: write.offset, Length: write.prediction.length, Stride: max(write.prediction.stride, write.prediction.length)}
	for start := ranges.Start; ranges.Count < uint64(write.prediction.count) && start < dirformat.MaxFileSize-min(ranges.Length, dirformat.MaxFileSize); start += min(ranges.Stride, dirformat.MaxFileSize) {
		end := start + ranges.Length
		isTaken := slices.ContainsFunc(c.guestGrants[write.inode], func(g *guestGrant) bool { return g.Ranges.Overlaps(start, end) })
		if isTaken || !isExclusive && file.leasedRanges.findOwner(start, end) == 0 {
			break
		}
		ranges.Count++
	}
	if ranges.Count > 0 {
		c.addGrantLocked(cache, guestcache.Grant{Inode: write.inode, IsWritable: true, Ranges: ranges})
	}
}

// isGrantedToOthers reports whether the guest of another mount may write inode.
func (c *connection) isGrantedToOthers(cache *guestCache, inode uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.guestGrants[inode], func(g *guestGrant) bool { return g.cache != cache && g.IsWritable })
}

// addGrantLocked prefers the first free slot, so that a guest touches little memory.
func (c *connection) addGrantLocked(cache *guestCache, grant guestcache.Grant) {
	if cache.isClosed {
		return
	}
	if !slices.Contains(cache.grants[:], nil) {
		evicted := cache.grants[cache.nextEvictedSlot]
		cache.nextEvictedSlot = (cache.nextEvictedSlot + 1) % guestcache.SlotCount
		c.revokeGrantsLocked(evicted.Inode, func(g *guestGrant) bool { return g == evicted })
	}
	for index, existing := range cache.grants {
		if existing != nil {
			continue
		}
		isGranted, err := cache.Grant(index, grant)
		if c.failOnCacheError(err); isGranted {
			cache.grants[index] = &guestGrant{grant, cache, index}
			c.guestGrants[grant.Inode] = append(c.guestGrants[grant.Inode], cache.grants[index])
			return
		}
	}
}

// revokeGrantsLocked ends the selected grants of inode, and stores their writes. A nil isSelected selects all.
func (c *connection) revokeGrantsLocked(inode uint64, isSelected func(*guestGrant) bool) {
	c.removeGrantsLocked(inode, func(g *guestGrant) bool {
		if isSelected != nil && !isSelected(g) {
			return false
		}
		c.failOnCacheError(g.cache.Revoke(g.slotIndex, c.newWriteHandler(g)))
		return true
	})
}

// collectWritesLocked stores the writes to inode that guests have completed.
func (c *connection) collectWritesLocked(inode uint64) {
	c.removeGrantsLocked(inode, func(g *guestGrant) bool {
		if !g.IsWritable {
			return false
		}
		isGranted, err := g.cache.Collect(g.slotIndex, c.newWriteHandler(g))
		c.failOnCacheError(err)
		return !isGranted
	})
}

// collectRevealedWritesLocked stores the writes that the server needs for request.
func (c *connection) collectRevealedWritesLocked(request *jobfspb.Request) {
	if request.Inode != 0 && request.GetLookup() == nil && !changesNames(request) {
		c.collectWritesLocked(request.Inode)
		return
	}
	for inode := range c.guestGrants {
		c.collectWritesLocked(inode)
	}
}

// prepareWriteLocked orders write, which has come through the kernel, after the guests' own writes.
func (c *connection) prepareWriteLocked(write fileWrite) {
	c.revokeGrantsLocked(write.inode, func(g *guestGrant) bool { return !g.IsLog() || write.isAppend })
	c.collectWritesLocked(write.inode)
}

// revokeDowngradedLocked ends the grants that the leases after response no longer cover.
func (c *connection) revokeDowngradedLocked(state *jobfspb.InodeState) {
	if c.leases.size >= maxLeaseCacheSize {
		for _, inode := range slices.Collect(maps.Keys(c.guestGrants)) {
			c.revokeGrantsLocked(inode, nil)
		}
	}
	if state.GetLease() == jobfspb.Lease_LEASE_SHARED {
		c.revokeGrantsLocked(state.Attributes.GetInode(), func(g *guestGrant) bool { return g.IsWritable || state.HasWritableMapping })
	}
}

func (c *connection) removeGrantsLocked(inode uint64, hasEnded func(*guestGrant) bool) {
	grants, isGranted := c.guestGrants[inode]
	if !isGranted {
		return
	}
	c.guestGrants[inode] = slices.DeleteFunc(grants, func(g *guestGrant) bool {
		isRemoved := hasEnded(g)
		if isRemoved {
			g.cache.grants[g.slotIndex] = nil
		}
		return isRemoved
	})
	if len(c.guestGrants[inode]) == 0 {
		delete(c.guestGrants, inode)
	}
}

// newWriteHandler returns a handler that stores writes in the volume. After a failure the job restarts.
func (c *connection) newWriteHandler(g *guestGrant) guestcache.WriteHandler {
	return func(offset uint64, data []byte, modificationTime int64) {
		if _, isWithinLimit := getWriteOffset(offset, false, len(data), 0); !isWithinLimit || g.cache.isClosed {
			return
		}
		id, previousEnd, err := c.volume.writeAt(g.Inode, data, offset)
		if err != nil {
			c.cancel(err)
			return
		}
		write := fileWrite{mount: g.cache.mount, inode: g.Inode, offset: offset, time: modificationTime, data: data}
		c.recordWriteLocked(c.getLocalFileLocked(g.Inode), write, id, previousEnd)
	}
}

func (c *connection) failOnCacheError(err error) {
	if err != nil {
		c.fail(err)
	}
}

// releaseGrant frees the slot of a file that the guest has closed.
func (c *connection) releaseGrant(cache *guestCache, inode uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.revokeGrantsLocked(inode, func(g *guestGrant) bool { return g.cache == cache })
}

// closeGuestCache ends all grants, and discards the writes that were not collected. cache may be nil.
func (c *connection) closeGuestCache(cache *guestCache) {
	if cache == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	cache.isClosed = true
	for _, grant := range cache.grants {
		if grant != nil {
			c.revokeGrantsLocked(grant.Inode, func(g *guestGrant) bool { return g == grant })
		}
	}
	_ = cache.Close() // Its contents are no longer needed.
}
