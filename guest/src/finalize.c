// Prevents a deadlock of MPICH 4.0 in MPI_Finalize over UCX's TCP transport.
//
// Each rank disconnects its endpoints, which waits for an acknowledgement from every peer, and then
// enters a PMI barrier with a blocking read. A rank in that read acknowledges nothing, so a slower
// peer never reaches the barrier. Here that read keeps UCX running until the PMI reply arrives.
#include <poll.h>
#include <stdlib.h>
#include <unistd.h>

#include "library.h"

static __thread bool is_disconnecting;
static __thread void *finalizing_worker;

EXPORT void *ucp_disconnect_nb(void *endpoint) {
  is_disconnecting = this_thread.is_inside_mpi;
  return NEXT(ucp_disconnect_nb)(endpoint);
}

EXPORT unsigned ucp_worker_progress(void *worker) {
  if (is_disconnecting) finalizing_worker = worker;
  return NEXT(ucp_worker_progress)(worker);
}

EXPORT void ucp_worker_destroy(void *worker) {
  is_disconnecting = false;
  finalizing_worker = NULL;
  NEXT(ucp_worker_destroy)(worker);
}

static void drive_worker_until_readable(int descriptor) {
  const char *pmi_descriptor = getenv("PMI_FD");
  if (!pmi_descriptor || atoi(pmi_descriptor) != descriptor) return;
  // The wait is on the PMI socket, so UCX's own polls must not block as well.
  bool may_block = this_thread.may_block;
  this_thread.may_block = false;
  struct pollfd reply = {.fd = descriptor, .events = POLLIN};
  do {
    while (ucp_worker_progress(finalizing_worker) > 0) continue;
  } while (poll(&reply, 1, 5) <= 0);
  this_thread.may_block = may_block;
}

static void *_Atomic next_read;

// Signal handlers call read, and they must not be the first to look it up.
__attribute__((constructor)) static void resolve_read(void) { resolve_symbol(&next_read, "read"); }

EXPORT_VERSION(read, "GLIBC_2.2.5") ssize_t read(int descriptor, void *buffer, size_t capacity) {
  if (finalizing_worker) drive_worker_until_readable(descriptor);
  __typeof__(read) *next = resolve_symbol(&next_read, "read");
  return this_thread.prefetches_pmi ? read_pmi_reply(descriptor, buffer, capacity, next) : next(descriptor, buffer, capacity);
}
