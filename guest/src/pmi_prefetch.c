// In MPI_Init, MPICH gets the address of every rank, with one PMI request each. Here one request fetches the replies to hundreds of them.
//
// A prefetched reply does not make the socket readable. So this applies only to the keys of MPICH's allgather, whose client
// calls read right after write, and only once a read through this library has shown that the server is the agent, and not Hydra.
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "kernel_amd64.h"
#include "library.h"

// MAX_SEQUENCE_BYTES mirrors maxSequenceBytes in internal/runtime/pmi.
enum { MAX_SEQUENCE_BYTES = 16384, MAX_REQUEST_BYTES = 384 };

static const char get_command[] = "cmd=get ", get_reply[] = "cmd=get_result ", allgather_field[] = " key=-allgather-";

// Only the thread that is in MPI_Init uses this.
static struct {
  int descriptor;
  bool is_supported;
  // The replies from offset on answer the requests with prefix, from next_index on. The client is reading that before reply_end.
  char prefix[MAX_REQUEST_BYTES];
  long next_index;
  size_t offset, reply_end, size;
  char replies[MAX_SEQUENCE_BYTES + 1];
} prefetch;

void begin_pmi_prefetch(void) {
  const char *number = getenv("PMI_FD");
  prefetch.descriptor = number ? atoi(number) : -1;
  prefetch.offset = prefetch.reply_end = prefetch.size = 0;
  prefetch.is_supported = false;
  this_thread.prefetches_pmi = number;
}

static long transfer(long number, const char *data, size_t length) {
  long result;
  while ((result = call_kernel(number, prefetch.descriptor, (long)data, length, 0, 0, 0)) == -EINTR) continue;
  return result;
}

// The response is any number of replies to gets, and one other line. After an error, the client's own request fails too.
static void fetch_replies(const char *prefix, long first_index) {
  char request[2 * MAX_REQUEST_BYTES];
  int length = snprintf(request, sizeof request, "cmd=get_sequence first=%ld %s\n", first_index, prefix + strlen(get_command));
  strcpy(prefetch.prefix, prefix);
  prefetch.next_index = first_index;
  prefetch.offset = prefetch.reply_end = prefetch.size = 0;
  if (transfer(SYS_write, request, length) != length) return;
  for (size_t received = 0;;) {
    long count = transfer(SYS_read, prefetch.replies + received, MAX_SEQUENCE_BYTES - received);
    if (count <= 0) return;
    prefetch.replies[received += count] = '\0';
    for (char *end; (end = strchr(prefetch.replies + prefetch.size, '\n')); prefetch.size = end + 1 - prefetch.replies) {
      if (strncmp(prefetch.replies + prefetch.size, get_reply, strlen(get_reply)) != 0) return;
    }
  }
}

// Cuts the decimal index off the key of an allgather's get, and returns it, or else -1.
static long cut_index(char *request) {
  char *field = strstr(request, allgather_field), *end;
  if (!field) return -1;
  char *digits = strrchr(field, '-') + 1;
  long index = strtol(digits, &end, 10);
  if (*digits < '0' || *digits > '9' || (*digits == '0' && end != digits + 1) || strcmp(end, "\n") != 0) return -1;
  *digits = '\0';
  return index;
}

bool accept_pmi_request(int descriptor, const void *data, size_t length) {
  if (descriptor != prefetch.descriptor) return false;
  char request[MAX_REQUEST_BYTES] = "";
  if (length < sizeof request) memcpy(request, data, length);
  if (strncmp(request, get_command, strlen(get_command)) != 0) {
    prefetch.size = 0;  // A put or a barrier may change the values.
    return false;
  }
  long index = cut_index(request);
  if (index < 0 || !prefetch.is_supported) return false;
  if (prefetch.offset >= prefetch.size || index != prefetch.next_index || strcmp(request, prefetch.prefix) != 0) fetch_replies(request, index);
  if (prefetch.size == 0) return false;
  prefetch.next_index++;
  prefetch.reply_end = strchr(prefetch.replies + prefetch.offset, '\n') + 1 - prefetch.replies;
  return true;
}

ssize_t read_pmi_reply(int descriptor, void *buffer, size_t capacity, __typeof__(read) *read_from_kernel) {
  static const char maxes_reply[] = "cmd=maxes ", sequence_field[] = " sequence_max=";
  if (descriptor != prefetch.descriptor) return read_from_kernel(descriptor, buffer, capacity);
  if (prefetch.offset == prefetch.reply_end) {
    ssize_t count = read_from_kernel(descriptor, buffer, capacity);
    bool has_maxes = count > (ssize_t)strlen(maxes_reply) && memcmp(buffer, maxes_reply, strlen(maxes_reply)) == 0;
    if (has_maxes) prefetch.is_supported = memmem(buffer, count, sequence_field, strlen(sequence_field));
    return count;
  }
  size_t length = prefetch.reply_end - prefetch.offset < capacity ? prefetch.reply_end - prefetch.offset : capacity;
  memcpy(buffer, prefetch.replies + prefetch.offset, length);
  prefetch.offset += length;
  return length;
}
