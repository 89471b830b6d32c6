// libpmi.so: a PMI-1 client for Open MPI 4, whose "flux" component loads it from
// FLUX_PMI_LIBRARY_PATH. libgang.so has a private copy for pmix.c.
// It uses the socket in PMI_FD, and is called by one thread at a time.
#include <dlfcn.h>
#include <errno.h>
#include <poll.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "pmi.h"

enum { PMI_SUCCESS = 0, PMI_FAIL = -1, PMI_ERR_INVALID_KEY = 4, PMI_ERR_INVALID_VAL_LENGTH = 7 };
enum { MAX_NAME_BYTES = 256, MAX_KEY_BYTES = 64, PROGRESS_INTERVAL_NANOSECONDS = 500000 };

static bool is_initialized;
// Set while PMI_Barrier runs Open MPI, which may make further requests.
static bool is_barrier_pending;
static char space_name[MAX_NAME_BYTES];
static char reply[2 * PMI_MAX_VALUE_BYTES];

static int get_setting(const char *name) {
  const char *value = getenv(name);
  return value ? atoi(value) : -1;
}

// The server sends one line for each request, so a read never goes past the end of the reply.
static int receive_reply(void) {
  size_t size = 0;
  while (size == 0 || reply[size - 1] != '\n') {
    ssize_t count = read(get_setting("PMI_FD"), reply + size, sizeof reply - size);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return PMI_FAIL;
    size += count;
  }
  reply[size - 1] = '\0';
  return PMI_SUCCESS;
}

// Returns the reply's text after prefix, or "" if it has no such field.
static const char *find_field(const char *prefix) {
  const char *field = strstr(reply, prefix);
  return field ? field + strlen(prefix) : "";
}

static int finish_pending_barrier(void) {
  if (!is_barrier_pending) return PMI_SUCCESS;
  is_barrier_pending = false;
  return receive_reply();
}

__attribute__((format(printf, 1, 2))) static int send_request(const char *format, ...) {
  if (finish_pending_barrier() != PMI_SUCCESS) return PMI_FAIL;
  va_list arguments;
  va_start(arguments, format);
  int size = vdprintf(get_setting("PMI_FD"), format, arguments);
  va_end(arguments);
  if (size < 0 || receive_reply() != PMI_SUCCESS) return PMI_FAIL;
  return atoi(find_field(" rc=")) == 0 ? PMI_SUCCESS : PMI_FAIL;
}

// Copies source up to its first character in terminators, and replaces from with to.
static int copy_text(char *destination, int capacity, const char *source, const char *terminators,
                     char from, char to) {
  int size = strcspn(source, terminators);
  if (size >= capacity) return PMI_ERR_INVALID_VAL_LENGTH;
  for (int index = 0; index < size; index++) destination[index] = source[index] == from ? to : source[index];
  destination[size] = '\0';
  return PMI_SUCCESS;
}

int PMI_Init(int *spawned) {
  *spawned = 0;
  if (send_request("cmd=init pmi_version=1 pmi_subversion=1\n") || send_request("cmd=get_my_kvsname\n")) {
    return PMI_FAIL;
  }
  is_initialized = true;
  return copy_text(space_name, sizeof space_name, find_field(" kvsname="), " ", 0, 0);
}

int PMI_Finalize(void) {
  is_initialized = false;
  return send_request("cmd=finalize\n");
}

int PMI_Abort(int exit_code, const char *message) {
  if (message && *message) fprintf(stderr, "%s\n", message);
  dprintf(get_setting("PMI_FD"), "cmd=abort exitcode=%d\n", exit_code);
  exit(exit_code);
}

int publish_puts(int own_rank) { return send_request("cmd=group_barrier_in ranks=%d\n", own_rank); }

int poll_group_barrier(const char *ranks, long *entry_count) {
  if (send_request("cmd=group_barrier_poll ranks=%s\n", ranks)) return PMI_FAIL;
  *entry_count = atol(find_field(" entry_count="));
  return PMI_SUCCESS;
}

typedef void progress_function(void);

// Returns NULL unless Open MPI is in MPI_Finalize. Python may have loaded it with RTLD_LOCAL.
static progress_function *find_finalization_progress(void) {
  void *library = dlopen("libmpi.so.40", RTLD_LAZY | RTLD_NOLOAD) ?: RTLD_DEFAULT;
  int (*get_is_finalized)(int *) = dlsym(library, "PMPI_Finalized"), is_finalized = 0;
  return get_is_finalized && get_is_finalized(&is_finalized) == 0 && is_finalized ? dlsym(library, "opal_progress") : NULL;
}

// In MPI_Finalize, other ranks may still wait for messages and acknowledgements that this one has queued.
int PMI_Barrier(void) {
  progress_function *make_progress = find_finalization_progress();
  if (!make_progress) return send_request("cmd=barrier_in\n");
  struct pollfd server = {.fd = get_setting("PMI_FD"), .events = POLLIN};
  if (dprintf(server.fd, "cmd=barrier_in\n") < 0) return PMI_FAIL;
  is_barrier_pending = true;
  while (is_barrier_pending && ppoll(&server, 1, &(struct timespec){.tv_nsec = PROGRESS_INTERVAL_NANOSECONDS}, NULL) <= 0) make_progress();
  return finish_pending_barrier();
}

// Open MPI parses the name as a job number. The server's own name is used in requests.
int PMI_KVS_Get_my_name(char *name, int capacity) { return copy_text(name, capacity, getenv("FLUX_JOB_ID") ?: "1", "", 0, 0); }

// Spaces separate the fields of a request, so a space in a value is sent as \x01.
int PMI_KVS_Put(const char *name, const char *key, const char *value) {
  (void)name;
  char escaped[PMI_MAX_VALUE_BYTES + 1];
  int result = copy_text(escaped, sizeof escaped, value, "", ' ', '\x01');
  return result ? result : send_request("cmd=put kvsname=%s key=%s value=%s\n", space_name, key, escaped);
}

int PMI_KVS_Get(const char *name, const char *key, char *value, int capacity) {
  (void)name;
  if (send_request("cmd=get kvsname=%s key=%s\n", space_name, key)) return PMI_ERR_INVALID_KEY;
  return copy_text(value, capacity, find_field(" value="), " ", '\x01', ' ');
}

int PMI_KVS_Commit(const char *name) {
  (void)name;
  return PMI_SUCCESS;
}

int PMI_Get_appnum(int *index) {
  if (send_request("cmd=get_appnum\n")) return PMI_FAIL;
  *index = atoi(find_field(" appnum="));
  return PMI_SUCCESS;
}

int get_vm_size(void) { return get_setting("PMI_RANKS_PER_NODE") > 1 ? get_setting("PMI_RANKS_PER_NODE") : 1; }

static int get_first_local_rank(void) { return get_setting("PMI_RANK") / get_vm_size() * get_vm_size(); }

static int count_local_ranks(void) {
  int remaining_count = get_setting("PMI_SIZE") - get_first_local_rank();
  return remaining_count < get_vm_size() ? remaining_count : get_vm_size();
}

// The clique is the ranks of this VM.
int PMI_Get_clique_ranks(int *ranks, int capacity) {
  if (capacity < count_local_ranks()) return PMI_FAIL;
  for (int index = 0; index < count_local_ranks(); index++) ranks[index] = get_first_local_rank() + index;
  return PMI_SUCCESS;
}

#define DEFINE_GETTER(name, expression) \
  int PMI_##name(int *value) {          \
    *value = (expression);              \
    return PMI_SUCCESS;                 \
  }

DEFINE_GETTER(Initialized, is_initialized)
DEFINE_GETTER(Get_rank, get_setting("PMI_RANK"))
DEFINE_GETTER(Get_size, get_setting("PMI_SIZE"))
DEFINE_GETTER(Get_universe_size, get_setting("PMI_SIZE"))
DEFINE_GETTER(Get_clique_size, count_local_ranks())
DEFINE_GETTER(KVS_Get_name_length_max, MAX_NAME_BYTES)
DEFINE_GETTER(KVS_Get_key_length_max, MAX_KEY_BYTES)
DEFINE_GETTER(KVS_Get_value_length_max, PMI_MAX_VALUE_BYTES)
