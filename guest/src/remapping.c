// mremap fails across two of the kernel's mappings. Linux merges adjacent anonymous ones, but not if the agent has
// registered one of them for dirty tracking. Such a call is repeated part by part. See journal/mergeable-mappings.md.
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "kernel_amd64.h"
#include "library.h"
#include "remapping.h"

enum { PAGE_BYTES = 4096, PERMISSION_BYTES = 4 };

_Atomic bool has_freed_pages;

static void *remap_in_kernel(void *address, size_t old_size, size_t new_size, int flags, ...) {
  va_list list;
  va_start(list, flags);
  void *target = va_arg(list, void *);
  va_end(list);
  return (void *)convert_to_errno(call_kernel(SYS_mremap, (long)address, old_size, new_size, flags, (long)target, 0));
}

// Allocators call mremap while they start, and dlsym may allocate, so only the constructor looks up the hidden one.
static __typeof__(mremap) *next_mremap = remap_in_kernel;

__attribute__((constructor)) static void resolve_mremap(void) { next_mremap = find_hidden_symbol("mremap"); }

struct mapping {
  char *start, *end;
  char permissions[PERMISSION_BYTES];
  bool is_anonymous;
};

// line is "START-END PERMISSIONS OFFSET DEVICE INODE", and may be truncated after that.
static struct mapping parse_mapping(char *line) {
  struct mapping mapping;
  mapping.start = (char *)strtoul(line, &line, 16);
  mapping.end = (char *)strtoul(line + 1, &line, 16);
  memcpy(mapping.permissions, line + 1, PERMISSION_BYTES);
  strtoul(line + 1 + PERMISSION_BYTES, &line, 16);
  mapping.is_anonymous = strncmp(line, " 00:00 0 ", 9) == 0;
  return mapping;
}

// Returns the mapping that contains address, or one that is not anonymous. It allocates nothing.
static struct mapping find_mapping(char *address) {
  struct mapping mapping = {0};
  char buffer[1024], line[128];
  size_t length = 0;
  long descriptor = call_kernel(SYS_open, (long)"/proc/thread-self/maps", O_RDONLY | O_CLOEXEC, 0, 0, 0, 0), byte_count;
  while (mapping.end <= address && (byte_count = call_kernel(SYS_read, descriptor, (long)buffer, sizeof buffer, 0, 0, 0)) > 0) {
    for (long index = 0; index < byte_count && mapping.end <= address; index++) {
      if (buffer[index] == '\n') {
        line[length] = 0, length = 0;
        mapping = parse_mapping(line);
      } else if (length < sizeof line - 1) {
        line[length++] = buffer[index];
      }
    }
  }
  call_kernel(SYS_close, descriptor, 0, 0, 0, 0, 0);
  return mapping.start <= address && address < mapping.end ? mapping : (struct mapping){0};
}

// Returns the start of the last part, or NULL unless the range consists of several that Linux could have merged.
static char *find_last_part(char *start, char *end) {
  struct mapping first = find_mapping(start), part = first;
  while (part.is_anonymous && part.end < end && memcmp(part.permissions, first.permissions, PERMISSION_BYTES) == 0) part = find_mapping(part.end);
  return part.is_anonymous && part.start > start && memcmp(part.permissions, first.permissions, PERMISSION_BYTES) == 0 ? part.start : NULL;
}

// Moves the parts before end to target. After a failure, those that have moved return, and the result is false.
static bool move_parts(char *start, char *end, char *target, int flags) {
  for (char *part = start, *part_end; part < end; part = part_end) {
    part_end = find_mapping(part).end;
    if (!part_end || part_end > end) part_end = end;
    if (next_mremap(part, part_end - part, part_end - part, flags | MREMAP_FIXED, target + (part - start)) == MAP_FAILED) {
      move_parts(target, target + (part - start), start, MREMAP_MAYMOVE);
      return false;
    }
  }
  return true;
}

static void *remap_parts(char *start, size_t old_size, size_t new_size, int flags, char *target) {
  char *end = start + (old_size < new_size ? old_size : new_size), *last = find_last_part(start, end);
  if (!last) return errno = EFAULT, MAP_FAILED;
  size_t offset = last - start;
  if (!(flags & MREMAP_FIXED)) {
    if (!(flags & MREMAP_DONTUNMAP) && next_mremap(last, end - last, new_size - offset, 0) != MAP_FAILED) return start;
    if (!(flags & MREMAP_MAYMOVE)) return MAP_FAILED;
    if ((target = mmap(NULL, new_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) == MAP_FAILED) return MAP_FAILED;
  }
  // The part that grows comes first, because only it can exceed a limit.
  if (next_mremap(last, end - last, new_size - offset, flags | MREMAP_FIXED, target + offset) != MAP_FAILED) {
    if (move_parts(start, last, target, flags)) {
      if (old_size > new_size) munmap(end, old_size - new_size);
      return target;
    }
    next_mremap(target + offset, end - last, end - last, MREMAP_MAYMOVE | MREMAP_FIXED, last);
  }
  if (!(flags & MREMAP_FIXED)) munmap(target, new_size);
  return errno = ENOMEM, MAP_FAILED;
}

static size_t round_to_pages(size_t size) { return (size + PAGE_BYTES - 1) & -(size_t)PAGE_BYTES; }

EXPORT void *mremap(void *address, size_t old_size, size_t new_size, int flags, ...) {
  va_list list;
  va_start(list, flags);
  void *target = flags & (MREMAP_FIXED | MREMAP_DONTUNMAP) ? va_arg(list, void *) : NULL;
  va_end(list);
  void *result = next_mremap(address, old_size, new_size, flags, target);
  if (result == MAP_FAILED && errno == EFAULT) result = remap_parts(address, round_to_pages(old_size), round_to_pages(new_size), flags, target);
  // FreedRanges in internal/runtime/vm records the new range. The kernel refuses the unaligned address, so no page is freed.
  if (result != MAP_FAILED && result != address && has_freed_pages) invoke_syscall(SYS_madvise, (long[5]){(long)result + 1, new_size, MADV_FREE}, 0);
  return result;
}
