// Serves small reads and writes of the job directory from the file cache, and else calls the kernel.
//
// The kernel keeps every descriptor's file, flags and offset, and each call asks for them, which needs
// no FUSE request. So descriptors can be duplicated, inherited, closed and restored without this file's
// knowledge, and calls that bypass it remain correct.
#include <fcntl.h>
#include <pthread.h>
#include <sys/param.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include "file_cache.h"
#include "kernel_amd64.h"
#include "library.h"

enum { HINT_COUNT = 1024, MAX_SKIP_COUNT = 64, INODE_FLAG_COUNT = 4096, MAX_REFRESH_COUNT = 1000, CURRENT_OFFSET = -1 };

extern char __libc_single_threaded __attribute__((weak));

static bool has_cache;
// The kernel enforces RLIMIT_FSIZE.
static bool has_size_limit;

// A descriptor that keeps being something else is examined ever less often. A wrong hint only costs time.
static struct {
  uint8_t miss_count, skip_count;
} hints[HINT_COUNT];

// The kernel does not learn that the cache has extended a file. These flags cover at least the inodes that this
// process has mapped, which bypass the cache so that no access raises SIGBUS, and those that it has extended.
static bool is_mapped[INODE_FLAG_COUNT], is_extended[INODE_FLAG_COUNT];

// Returns 0 unless descriptor is a regular file of the job directory.
static uint64_t read_job_inode(int descriptor) {
  struct statx status;
  uint64_t device = get_job_device();
  long result = invoke_syscall(SYS_statx, (long[5]){descriptor, (long)"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, (long)&status},
                               TRANSLATED_CALL_MARK);
  bool is_job_file = result == 0 && S_ISREG(status.stx_mode) && makedev(status.stx_dev_major, status.stx_dev_minor) == device;
  return is_job_file && get_job_device() == device ? status.stx_ino : 0;
}

// Returns 0 unless the cache may serve descriptor.
static uint64_t find_cacheable_inode(int descriptor) {
  __typeof__(*hints) *hint = &hints[(unsigned)descriptor % HINT_COUNT];
  if (hint->skip_count > 0) return hint->skip_count--, 0;
  uint64_t inode = read_job_inode(descriptor);
  hint->miss_count = inode ? 0 : MIN(hint->miss_count + 1, 2 * MAX_SKIP_COUNT);
  hint->skip_count = hint->miss_count / 2;
  return is_mapped[inode % INODE_FLAG_COUNT] ? 0 : inode;
}

// Returns 0 on failure.
static uint64_t read_size(int descriptor, int flags) {
  struct statx status;
  return invoke_syscall(SYS_statx, (long[5]){descriptor, (long)"", AT_EMPTY_PATH | flags, STATX_SIZE, (long)&status}, TRANSLATED_CALL_MARK) == 0 ? status.stx_size : 0;
}

// The kernel returns but does not store a size that an invalidation has overtaken, so one request may not suffice.
static void refresh_kernel_size(int descriptor) {
  uint64_t min_size = UINT64_MAX;
  for (int attempt = 0; attempt < MAX_REFRESH_COUNT; attempt++) {
    uint64_t size = read_size(descriptor, AT_STATX_SYNC_AS_STAT);
    min_size = MIN(min_size, size);
    if (read_size(descriptor, AT_STATX_DONT_SYNC) >= min_size) return;
  }
}

static long get_status_flags(int descriptor) { return call_kernel(SYS_fcntl, descriptor, F_GETFL, 0, 0, 0, 0); }
static long seek_in_kernel(int descriptor, long offset, int origin) { return call_kernel(SYS_lseek, descriptor, offset, origin, 0, 0, 0); }

// After an append, the kernel derives the descriptor's offset from the size that it knows.
static void prepare_kernel_write(int descriptor, uint64_t inode) {
  if (inode && is_extended[inode % INODE_FLAG_COUNT] && get_status_flags(descriptor) & O_APPEND) refresh_kernel_size(descriptor);
}

// Makes a system call that is a cancellation point, as glibc does.
static long call_cancelable(long number, int descriptor, const void *buffer, size_t length, long offset) {
  int previous_type;
  bool has_threads = !&__libc_single_threaded || !__libc_single_threaded;
  if (has_threads) pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &previous_type);
  long result = call_kernel(number, descriptor, (long)buffer, length, offset, 0, 0);
  if (has_threads) pthread_setcanceltype(previous_type, NULL);
  return result;
}

static bool append_to_slot(struct cache_slot *slot, int descriptor, const void *data, size_t length, bool moves_offset) {
  uint64_t size = get_cached_size(slot);
  bool is_written = !is_log_slot(slot) && write_slot(slot, data, length, size);
  unlock_slot(slot);
  if (is_written && moves_offset) seek_in_kernel(descriptor, size + length, SEEK_SET);
  return is_written;
}

// Unlocks slot, and calls the kernel if slot does not suffice.
static long transfer_at(struct cache_slot *slot, bool is_write, int descriptor, void *buffer, size_t length, long offset) {
  long result = is_write ? (write_slot(slot, buffer, length, offset) ? (long)length : -1) : read_slot(slot, descriptor, buffer, length, offset);
  if ((unlock_slot(slot) || is_write) && result >= 0) return result;
  return call_kernel(is_write ? SYS_pwrite64 : SYS_pread64, descriptor, (long)buffer, length, offset, 0, 0);
}

// Returns false if the call has had no effect, and else stores its result.
static bool transfer_cached(uint64_t inode, bool is_write, int descriptor, void *buffer, size_t length, long offset, long *result) {
  bool is_eligible = inode && buffer && length > 0 && (is_write ? length <= MAX_CACHED_WRITE_BYTES && !has_size_limit : length <= MAX_CACHED_READ_BYTES);
  struct cache_slot *slot = is_eligible ? lock_slot(inode) : NULL;
  if (!slot) return false;
  long flags = get_status_flags(descriptor);
  bool is_permitted = !(flags & O_PATH) && ((flags & O_ACCMODE) == O_RDWR || (flags & O_ACCMODE) == (is_write ? O_WRONLY : O_RDONLY));
  if (!is_permitted) return unlock_slot(slot), false;
  if (is_write) is_extended[inode % INODE_FLAG_COUNT] = true;
  if (is_write && flags & O_APPEND) return *result = length, append_to_slot(slot, descriptor, buffer, length, offset == CURRENT_OFFSET);
  if (offset != CURRENT_OFFSET) return *result = transfer_at(slot, is_write, descriptor, buffer, length, offset), true;
  // One atomic step reserves the range, because other threads and processes may share the offset.
  long end = seek_in_kernel(descriptor, length, SEEK_CUR);
  if (end < 0) return unlock_slot(slot), false;
  *result = transfer_at(slot, is_write, descriptor, buffer, length, end - length);
  if (*result != (long)length) seek_in_kernel(descriptor, MAX(*result, 0) - length, SEEK_CUR);
  return true;
}

static ssize_t transfer_bytes(long number, int descriptor, const void *buffer, size_t length, long offset) {
  bool is_write = number == SYS_write || number == SYS_pwrite64, is_positioned = number == SYS_pread64 || number == SYS_pwrite64;
  uint64_t inode = is_positioned && offset < 0 ? 0 : find_cacheable_inode(descriptor);
  long result;
  if (inode) pthread_testcancel();
  if (transfer_cached(inode, is_write, descriptor, (void *)buffer, length, offset, &result)) return convert_to_errno(result);
  if (number == SYS_write) prepare_kernel_write(descriptor, inode);
  return convert_to_errno(call_cancelable(number, descriptor, buffer, length, offset));
}

static ssize_t replace_read(int descriptor, void *buffer, size_t length) { return transfer_bytes(SYS_read, descriptor, buffer, length, CURRENT_OFFSET); }
static ssize_t replace_write(int descriptor, const void *data, size_t length) { return transfer_bytes(SYS_write, descriptor, data, length, CURRENT_OFFSET); }
static ssize_t replace_pread(int descriptor, void *buffer, size_t length, off_t offset) { return transfer_bytes(SYS_pread64, descriptor, buffer, length, offset); }
static ssize_t replace_pwrite(int descriptor, const void *data, size_t length, off_t offset) { return transfer_bytes(SYS_pwrite64, descriptor, data, length, offset); }

static ssize_t replace_writev(int descriptor, const struct iovec *parts, int part_count) {
  prepare_kernel_write(descriptor, find_cacheable_inode(descriptor));
  return convert_to_errno(call_cancelable(SYS_writev, descriptor, parts, part_count, 0));
}

static off_t replace_lseek(int descriptor, off_t offset, int origin) {
  uint64_t inode = origin == SEEK_END ? find_cacheable_inode(descriptor) : 0;
  struct cache_slot *slot = inode ? lock_slot(inode) : NULL;
  if (slot) {
    uint64_t size = get_cached_size(slot);
    bool has_size = !is_log_slot(slot);
    if (unlock_slot(slot) && has_size) offset += size, origin = SEEK_SET;
  }
  return convert_to_errno(seek_in_kernel(descriptor, offset, origin));
}

// In the following calls, the kernel uses the size that it knows without asking the agent.
static void refresh_job_file_size(int descriptor) {
  if (has_cache && read_job_inode(descriptor)) refresh_kernel_size(descriptor);
}

EXPORT ssize_t pwritev2(int descriptor, const struct iovec *parts, int part_count, off_t offset, int flags) {
  if (flags & RWF_APPEND) refresh_job_file_size(descriptor);
  return NEXT(pwritev2)(descriptor, parts, part_count, offset, flags);
}

EXPORT ssize_t pwritev64v2(int descriptor, const struct iovec *parts, int part_count, off64_t offset, int flags) {
  return pwritev2(descriptor, parts, part_count, offset, flags);
}

EXPORT ssize_t copy_file_range(int source, off64_t *source_offset, int destination, off64_t *destination_offset, size_t length, unsigned flags) {
  refresh_job_file_size(source);
  return NEXT(copy_file_range)(source, source_offset, destination, destination_offset, length, flags);
}

EXPORT ssize_t splice(int source, off64_t *source_offset, int destination, off64_t *destination_offset, size_t length, unsigned flags) {
  refresh_job_file_size(source);
  return NEXT(splice)(source, source_offset, destination, destination_offset, length, flags);
}

EXPORT ssize_t sendfile(int destination, int source, off_t *source_offset, size_t length) {
  refresh_job_file_size(source);
  return NEXT(sendfile)(destination, source, source_offset, length);
}

EXPORT ssize_t sendfile64(int destination, int source, off64_t *source_offset, size_t length) { return sendfile(destination, source, source_offset, length); }

void prepare_file_mapping(int descriptor) {
  uint64_t inode = has_cache && descriptor >= 0 ? read_job_inode(descriptor) : 0;
  if (!inode) return;
  is_mapped[inode % INODE_FLAG_COUNT] = true;
  refresh_kernel_size(descriptor);
}

static void read_size_limit(void) {
  struct rlimit limit;
  has_size_limit = getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY;
}

static int replace_setrlimit(int resource, const struct rlimit *limit) {
  long result = call_kernel(SYS_prlimit64, 0, resource, (long)limit, 0, 0, 0);
  read_size_limit();
  return convert_to_errno(result);
}

void redirect_transfer_functions(void *libc) {
  static const struct replacement replacements[] = {
      {"read", "GLIBC_2.2.5", replace_read},           {"write", "GLIBC_2.2.5", replace_write},   {"pread64", "GLIBC_2.2.5", replace_pread},
      {"pwrite64", "GLIBC_2.2.5", replace_pwrite},     {"writev", "GLIBC_2.2.5", replace_writev}, {"lseek", "GLIBC_2.2.5", replace_lseek},
      {"setrlimit", "GLIBC_2.2.5", replace_setrlimit},
  };
  read_size_limit();
  if ((has_cache = map_file_cache())) redirect_functions(libc, replacements, sizeof replacements / sizeof *replacements);
}
