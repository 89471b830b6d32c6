// Refuses an exclusive lock on a directory of the job directory. Linux never passes a lock on a
// directory to a FUSE server, so every rank would be granted it at the same time.
#include <limits.h>
#include <linux/magic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "kernel_amd64.h"
#include "library.h"

// The job directory is a rank's only writable FUSE mount.
static bool is_shared_directory(int descriptor) {
  const char *rank_count = getenv("PMI_SIZE");
  struct stat status;
  struct statfs file_system;
  return rank_count && atoi(rank_count) > 1 && fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode) &&
         fstatfs(descriptor, &file_system) == 0 && file_system.f_type == FUSE_SUPER_MAGIC && !(file_system.f_flags & ST_RDONLY);
}

EXPORT_VERSION(flock, "GLIBC_2.2.5") int flock(int descriptor, int operation) {
  if ((operation & ~LOCK_NB) == LOCK_EX && is_shared_directory(descriptor)) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    fail_rank("called flock on the directory %s, which cannot exclude the other ranks: lock a file in it instead",
              readlink(link, path, sizeof path - 1) > 0 ? path : link);
  }
  // The mark tells the agent, which checks programs without this library, that the call is checked.
  long result = call_kernel(SYS_flock, descriptor, operation, 0, 0, 0, TRANSLATED_CALL_MARK);
  __asm__ volatile("xor %%r9d, %%r9d" ::: "r9");  // A later call must not inherit the mark.
  return convert_to_errno(result);
}
