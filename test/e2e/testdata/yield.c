// Preloaded into reference runs: a rank that polls UCX without progress yields its CPU. Without
// it, each message costs a time slice when ranks outnumber CPUs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sched.h>
#include <stddef.h>

unsigned ucp_worker_progress(void *worker) {
  static unsigned (*next)(void *);
  if (next == NULL) next = (unsigned (*)(void *))dlsym(RTLD_NEXT, "ucp_worker_progress");
  unsigned event_count = next(worker);
  if (event_count == 0) sched_yield();
  return event_count;
}
