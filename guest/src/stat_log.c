// Records the path of each host file whose inode number stat has returned, so that a restore on a host with
// its own copy of the file can keep that number. Package fileview reads the log (stat_log.go).
//
// Any thread or signal handler of the VM can record at any time, and be killed or restored meanwhile.
#include <fcntl.h>
#include <limits.h>
#include <linux/magic.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>

#include "kernel_amd64.h"
#include "library.h"

enum { SLOT_BITS = 16, SLOT_COUNT = 1 << SLOT_BITS, MAX_KEY_COUNT = SLOT_COUNT / 2, TEXT_BYTES = 4 << 20, MAX_PROBE_COUNT = 256 };
enum { MAX_FILE_SYSTEM_COUNT = 32, SEGMENT_COUNT = 32, SEGMENT_BYTES = 5 << 20 };

// The log is a series of these, each of which is used once those before it are full. It is empty when a VM starts or is restored.
struct segment {
  _Atomic uint64_t text_length, key_count;
  uint32_t ignored_file_systems[MAX_FILE_SYSTEM_COUNT];  // Only in the first segment.
  _Atomic uint64_t keys[SLOT_COUNT];  // A hash set of the recorded files and the ignored devices.
  char text[TEXT_BYTES];              // Paths, each with its NUL.
};

static struct segment *_Atomic segments[SEGMENT_COUNT];

// Returns NULL if the segment cannot be mapped. Racing threads may each map it.
static struct segment *map_segment(int index) {
  if (segments[index]) return segments[index];
  long descriptor = invoke_syscall(SYS_open, (long[5]){(long)"/.gang/stat-log", O_RDWR | O_CLOEXEC}, 0);  // StatLogPath in ../guest.go
  if (descriptor < 0) return NULL;
  long address = invoke_syscall(SYS_mmap, (long[5]){0, sizeof(struct segment), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor}, (long)index * SEGMENT_BYTES);
  if (address > 0) segments[index] = (struct segment *)address;
  call_kernel(SYS_close, descriptor, 0, 0, 0, 0, 0);
  return segments[index];
}

static bool is_full(const struct segment *segment) { return segment->key_count >= MAX_KEY_COUNT || segment->text_length > TEXT_BYTES - PATH_MAX; }

// The generation keeps a key that was computed before a restore from matching a file after it.
static uint64_t compute_key(uint64_t generation, uint64_t device, uint64_t number) {
  const uint64_t multiplier = 0x9e3779b97f4a7c15;
  uint64_t key = (generation ^ device) * multiplier;
  key = (key ^ key >> 32 ^ number) * multiplier;
  return key ? key : 1;
}

// Returns the slot that holds key, or else the free one for it, or NULL.
static _Atomic uint64_t *find_slot(struct segment *segment, uint64_t key) {
  for (uint64_t count = 0; count < MAX_PROBE_COUNT; count++) {
    _Atomic uint64_t *slot = &segment->keys[((key >> (64 - SLOT_BITS)) + count) % SLOT_COUNT];
    uint64_t value = *slot;
    if (value == key || value == 0) return slot;
  }
  return NULL;
}

static bool has_key(struct segment *segment, uint64_t key) {
  _Atomic uint64_t *slot = find_slot(segment, key);
  return slot && *slot == key;
}

// A key that loses the race for its slot is added at the next call for its file.
static void add_key(struct segment *segment, uint64_t key) {
  _Atomic uint64_t *slot = find_slot(segment, key);
  if (slot && atomic_compare_exchange_strong(slot, &(uint64_t){0}, key)) segment->key_count++;
}

// A writable tmpfs holds the VM's own files, which the checkpoint has.
static bool is_ignored(const struct statfs *file_system) {
  for (int index = 0; index < MAX_FILE_SYSTEM_COUNT; index++) {
    if (segments[0]->ignored_file_systems[index] == (uint32_t)file_system->f_type) return true;
  }
  return file_system->f_type == TMPFS_MAGIC && !(file_system->f_flags & ST_RDONLY);
}

// Appends the path of descriptor, without symbolic links. A buffer of PATH_MAX could overflow a signal stack.
// Returns false if the segment is full.
static bool append_path(struct segment *segment, int descriptor) {
  enum { SHORT_PATH_BYTES = 256 };
  char link[40] = "/proc/thread-self/fd/", *end = link + strlen(link) + 1, path[SHORT_PATH_BYTES];
  for (int rest = descriptor; rest >= 10; rest /= 10) end++;
  for (int rest = descriptor; end[-1] != '/'; rest /= 10) *--end = '0' + rest % 10;
  long length = invoke_syscall(SYS_readlink, (long[5]){(long)link, (long)path, sizeof path}, 0);
  if (length <= 0) return true;
  uint64_t size = length < SHORT_PATH_BYTES ? length + 1 : PATH_MAX, offset = atomic_fetch_add(&segment->text_length, size);
  if (offset > TEXT_BYTES - size) return false;
  if (length < SHORT_PATH_BYTES) {
    memcpy(segment->text + offset, path, length);
  } else {
    invoke_syscall(SYS_readlink, (long[5]){(long)link, (long)(segment->text + offset), size - 1}, 0);
  }
  return true;
}

bool record_examined_file(uint64_t generation, uint64_t device, uint64_t inode, int directory, const char *path, int flags) {
  uint64_t device_key = compute_key(generation, device, 0), file_key = compute_key(generation, device, inode);
  if (!segments[0]) return true;
  struct segment *segment;
  int index = 0;
  do {
    if (index == SEGMENT_COUNT || !(segment = map_segment(index++))) return false;
    if (has_key(segment, device_key) || has_key(segment, file_key)) return true;
  } while (is_full(segment));
  bool is_open = (!path || !*path) && directory != AT_FDCWD, is_recorded = true;
  long open_flags = O_PATH | O_CLOEXEC | (flags & AT_SYMLINK_NOFOLLOW ? O_NOFOLLOW : 0);
  long descriptor = is_open ? directory : invoke_syscall(SYS_openat, (long[5]){directory, (long)(path && *path ? path : "."), open_flags}, 0);
  if (descriptor < 0) return true;
  struct statfs file_system;
  if (invoke_syscall(SYS_fstatfs, (long[5]){descriptor, (long)&file_system}, 0) == 0) {
    if (is_ignored(&file_system)) {
      add_key(segment, device_key);
    } else if ((is_recorded = append_path(segment, descriptor))) {
      add_key(segment, file_key);
    }
  }
  if (!is_open) call_kernel(SYS_close, descriptor, 0, 0, 0, 0, 0);
  return is_recorded;
}

__attribute__((constructor)) static void map_stat_log(void) { map_segment(0); }
