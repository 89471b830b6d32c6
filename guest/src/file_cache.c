// Blocks of leased files, in memory that the agent shares.
//
// Invariants:
//   - The agent can end a grant between any two instructions. It does not reuse a locked slot.
//   - A restore can replace the memory with zeros between any two instructions, and keeps only the
//     locks. So no address or length depends on a value that is read from it twice.
//   - A write changes blocks only after its commit. Until it ends, the agent uses the pending copy.
//   - The agent saves and clears the dirty ranges before it answers any request for the file.
#include "file_cache.h"

#include <fcntl.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "kernel_amd64.h"

// Mirrored in layout.go of package guestcache.
enum { SLOT_COUNT = 64, BLOCK_BYTES = 16 << 10, BLOCK_COUNT = 64, RING_BYTES = BLOCK_BYTES * BLOCK_COUNT, CONTROL_BYTES = 128 << 10 };
enum { GRANTED = 1, LOCKED = 2, DIRTY = 4, PENDING = 8, WRITABLE = 16, LOG = 32, SIZE_SHIFT = 8 };
#define MAX_FILE_SIZE (1ull << 42)

struct range {
  _Alignas(4) uint16_t start;
  uint16_t end;
};

struct block {
  _Atomic uint64_t index;
  _Atomic struct range valid, dirty;
};

struct cache_slot {
  _Atomic uint64_t state;
  _Atomic int64_t modification_time;
  _Atomic uint64_t pending_offset, pending_length;
  _Atomic uint64_t range_start, range_length, range_stride, range_count;  // Where a log may write.
  _Atomic uint64_t fill_end, fill_length;  // Of the latest read from the kernel.
  _Alignas(64) struct block blocks[BLOCK_COUNT];
};

struct slot_data {
  char ring[RING_BYTES], pending[MAX_CACHED_WRITE_BYTES];
};

static struct {
  _Atomic uint64_t device;
  _Alignas(64) _Atomic uint64_t inodes[SLOT_COUNT];
  struct cache_slot slots[SLOT_COUNT];
  _Alignas(CONTROL_BYTES) struct slot_data data[SLOT_COUNT];
} *cache;

#define STORE(field, value) atomic_store_explicit(&(field), value, memory_order_release)

bool map_file_cache(void) {
  int descriptor = open("/.gang/file-cache", O_RDWR | O_CLOEXEC);  // FileCachePath in ../guest.go
  if (descriptor < 0) return false;
  long address = call_kernel(SYS_mmap, 0, sizeof *cache, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
  if (address > 0) cache = (void *)address;
  return address > 0;
}

uint64_t get_job_device(void) { return cache->device; }
bool is_log_slot(const struct cache_slot *slot) { return slot->state & LOG; }
uint64_t get_cached_size(const struct cache_slot *slot) { return slot->state >> SIZE_SHIFT; }
bool unlock_slot(struct cache_slot *slot) { return atomic_fetch_and(&slot->state, ~(uint64_t)(LOCKED | PENDING)) & GRANTED; }

struct cache_slot *lock_slot(uint64_t inode) {
  for (int index = 0; index < SLOT_COUNT; index++) {
    if (cache->inodes[index] != inode) continue;
    struct cache_slot *slot = &cache->slots[index];
    uint64_t state = slot->state;
    if ((state & (GRANTED | LOCKED)) != GRANTED || !atomic_compare_exchange_strong(&slot->state, &state, state | LOCKED)) return NULL;
    if (cache->inodes[index] == inode) return slot;
    unlock_slot(slot);
  }
  return NULL;
}

static struct slot_data *get_data(const struct cache_slot *slot) { return &cache->data[slot - cache->slots]; }
static struct block *get_block(struct cache_slot *slot, uint64_t offset) { return &slot->blocks[offset / BLOCK_BYTES % BLOCK_COUNT]; }
static bool is_empty(struct range range) { return range.start >= range.end; }
static uint64_t get_next_block_offset(uint64_t offset) { return (offset / BLOCK_BYTES + 1) * BLOCK_BYTES; }

// Returns the part of [offset, end) that lies in the block of offset.
static struct range get_part(uint64_t offset, uint64_t end) {
  return (struct range){offset % BLOCK_BYTES, MIN(offset % BLOCK_BYTES + (end - offset), BLOCK_BYTES)};
}

static struct range get_valid_range(struct block *block, uint64_t offset) {
  return block->index == offset / BLOCK_BYTES ? block->valid : (struct range){0, 0};
}

static struct range join_ranges(struct range first, struct range second) {
  return is_empty(first) ? second : (struct range){MIN(first.start, second.start), MAX(first.end, second.end)};
}

// Reads the blocks from offset to end, or to the end of the ring. Sequential calls read further ahead.
static bool fill_blocks(struct cache_slot *slot, int descriptor, uint64_t offset, uint64_t end, uint64_t size) {
  uint64_t start = offset - offset % BLOCK_BYTES, length = get_next_block_offset(end - 1) - start;
  uint64_t sequential_length = slot->fill_end == start ? 2 * slot->fill_length : 0;
  length = MIN(MAX(length, sequential_length), MIN(RING_BYTES - start % RING_BYTES, size - start));
  long result = call_kernel(SYS_pread64, descriptor, (long)&get_data(slot)->ring[start % RING_BYTES], length, start, 0, 0);
  bool is_filled = result == (long)length;
  for (uint64_t position = start; position < start + length; position += BLOCK_BYTES) {
    struct block *block = get_block(slot, position);
    if (!is_empty(block->dirty)) {
      is_filled = false;  // The read did not reach the agent.
      continue;
    }
    STORE(block->index, position / BLOCK_BYTES);
    STORE(block->valid, is_filled ? get_part(position, start + length) : ((struct range){0, 0}));
  }
  STORE(slot->fill_end, start + length);
  STORE(slot->fill_length, roundup(length, BLOCK_BYTES));
  return is_filled;
}

long read_slot(struct cache_slot *slot, int descriptor, void *buffer, size_t length, uint64_t offset) {
  if (is_log_slot(slot)) return -1;
  uint64_t size = get_cached_size(slot), end = MIN(offset + length, MAX(size, offset));
  for (uint64_t position = offset; position < end; position = get_next_block_offset(position)) {
    struct range part = get_part(position, end), valid = get_valid_range(get_block(slot, position), position);
    if ((part.start < valid.start || part.end > valid.end) && !fill_blocks(slot, descriptor, position, end, size)) return -1;
    memcpy((char *)buffer + (position - offset), &get_data(slot)->ring[position % RING_BYTES], part.end - part.start);
  }
  return end - offset;
}

// Reports whether a write of part extends valid. A gap beyond the end of the file consists of zeros.
static bool is_extension(struct range valid, struct range part, uint64_t offset, uint64_t size) {
  return !is_empty(valid) && part.end >= valid.start && (part.start <= valid.end || offset - part.start + valid.end >= size);
}

static void write_block(struct cache_slot *slot, const char *data, struct range part, uint64_t offset, uint64_t size) {
  struct block *block = get_block(slot, offset);
  struct range valid = get_valid_range(block, offset);
  char *bytes = &get_data(slot)->ring[offset % RING_BYTES - part.start];
  if (!is_extension(valid, part, offset, size)) {
    valid = part;
    STORE(block->index, offset / BLOCK_BYTES);
  }
  if (part.start > valid.end) memset(bytes + valid.end, 0, part.start - valid.end);
  memcpy(bytes + part.start, data, part.end - part.start);
  STORE(block->valid, join_ranges(valid, part));
  STORE(block->dirty, join_ranges(block->dirty, part));
}

static void set_modification_time(struct cache_slot *slot) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  STORE(slot->modification_time, now.tv_sec * 1000000000ll + now.tv_nsec);
}

static bool append_to_log(struct cache_slot *slot, uint64_t state, const void *data, size_t length, uint64_t offset) {
  uint64_t header[] = {offset, length}, log_length = state >> SIZE_SHIFT, record_length = sizeof header + length;
  uint64_t distance = offset - slot->range_start, stride = slot->range_stride;
  bool is_in_range = stride > 0 && offset >= slot->range_start && distance / stride < slot->range_count && distance % stride + length <= slot->range_length;
  if (!is_in_range || log_length + record_length > RING_BYTES) return false;
  memcpy(mempcpy(&get_data(slot)->ring[log_length], header, sizeof header), data, length);
  set_modification_time(slot);
  return atomic_compare_exchange_strong(&slot->state, &state, (state + (record_length << SIZE_SHIFT)) | DIRTY);
}

bool write_slot(struct cache_slot *slot, const void *data, size_t length, uint64_t offset) {
  uint64_t state = slot->state, size = state >> SIZE_SHIFT, end = offset + length;
  if ((state & (GRANTED | WRITABLE)) != (GRANTED | WRITABLE) || end > MAX_FILE_SIZE) return false;
  if (state & LOG) return append_to_log(slot, state, data, length, offset);
  for (uint64_t position = offset; position < end; position = get_next_block_offset(position)) {
    struct block *block = get_block(slot, position);
    if (!is_empty(block->dirty) && !is_extension(get_valid_range(block, position), get_part(position, end), position, size)) return false;
  }
  set_modification_time(slot);
  STORE(slot->pending_offset, offset);
  STORE(slot->pending_length, length);
  memcpy(get_data(slot)->pending, data, length);
  if (!atomic_compare_exchange_strong(&slot->state, &state, MAX(size, end) << SIZE_SHIFT | GRANTED | LOCKED | DIRTY | PENDING | WRITABLE)) return false;
  for (uint64_t position = offset; position < end; position = get_next_block_offset(position)) {
    write_block(slot, (const char *)data + (position - offset), get_part(position, end), position, size);
  }
  return true;
}
