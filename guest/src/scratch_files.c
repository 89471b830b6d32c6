// Puts temporary files that have no name into the job directory, which is on disk. In /tmp they would
// count against the memory limit. TMPDIR cannot select this, because MPI keeps its sockets there.
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "library.h"

// gfortran opens STATUS='SCRATCH' with this template, unlinks it at once and ignores the result of that.
static const char gfortran_template[] = "/tmp/gfortrantmpXXXXXX";

static int open_named_file(char *template, int flags) { return NEXT(mkostemp)(template, flags); }

// Returns -1, and keeps errno, if the caller must use /tmp.
static int open_scratch_file(int flags) {
  const char *directory = getenv("GANG_SCRATCH_DIRECTORY");
  char path[PATH_MAX];
  if (!directory || snprintf(path, sizeof path, "%s/.gang-scratch-XXXXXX", directory) >= (int)sizeof path) return -1;
  int saved_errno = errno, descriptor = open_named_file(path, flags);
  if (descriptor >= 0) unlink(path);
  errno = saved_errno;
  return descriptor;
}

EXPORT int mkostemp(char *template, int flags) {
  int descriptor = strcmp(template, gfortran_template) == 0 ? open_scratch_file(flags) : -1;
  return descriptor >= 0 ? descriptor : open_named_file(template, flags);
}

EXPORT int mkostemp64(char *template, int flags) { return mkostemp(template, flags); }

EXPORT_VERSION(tmpfile, "GLIBC_2.2.5") FILE *tmpfile(void) {
  int descriptor = open_scratch_file(0);
  if (descriptor < 0) return NEXT(tmpfile)();
  FILE *file = fdopen(descriptor, "w+");
  if (!file) close(descriptor);
  return file;
}

EXPORT FILE *tmpfile64(void) { return tmpfile(); }
