// Records that a program has assigned OMP_NUM_THREADS, which leaves no other trace if the value equals the job's default.
// Mirrored in internal/host/mpienv/thread_count.go.
#include <stdlib.h>
#include <string.h>

#include "library.h"

static const char thread_count_name[] = "OMP_NUM_THREADS";

// Takes a name or an entry. The marker changes in place, so that /proc/PID/environ shows it to a descendant
// that gets its environment from a copy.
static void record_assignment(const char *text) {
  size_t length = sizeof thread_count_name - 1;
  if (!text || strncmp(text, thread_count_name, length) != 0 || (text[length] != '\0' && text[length] != '=')) return;
  char *marker = getenv("GANG_DEFAULT_THREAD_COUNT");
  if (marker && *marker) *marker = '0';
}

EXPORT_VERSION(setenv, "GLIBC_2.2.5") int setenv(const char *name, const char *value, int overwrites) {
  record_assignment(name);
  return NEXT(setenv)(name, value, overwrites);
}

EXPORT_VERSION(putenv, "GLIBC_2.2.5") int putenv(char *entry) {
  record_assignment(entry);
  return NEXT(putenv)(entry);
}
