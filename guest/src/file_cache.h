// The guest's side of package guestcache (internal/storage/jobfs/guestcache).
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// Larger calls go to the kernel, which copies their bytes once less.
enum { MAX_CACHED_WRITE_BYTES = 64 << 10, MAX_CACHED_READ_BYTES = 128 << 10 };

struct cache_slot;

// Returns false if the process has no cache.
bool map_file_cache(void);
// Returns the device number of the job directory, which a restore changes.
uint64_t get_job_device(void);

// Returns NULL if the agent has not granted inode, or if another call is using it.
struct cache_slot *lock_slot(uint64_t inode);
// Returns false if the grant has ended, in which case nothing that was read from slot is valid.
bool unlock_slot(struct cache_slot *slot);
// A log accepts writes to some ranges of a file that others write too. It has no size and no contents.
bool is_log_slot(const struct cache_slot *slot);
uint64_t get_cached_size(const struct cache_slot *slot);

// Returns the number of bytes read, or -1. Missing blocks are read from descriptor.
long read_slot(struct cache_slot *slot, int descriptor, void *buffer, size_t length, uint64_t offset);
// Returns true if the write is complete, whatever unlock_slot returns. Otherwise it had no effect.
bool write_slot(struct cache_slot *slot, const void *data, size_t length, uint64_t offset);
