// Starts Open MPI 5, which speaks only PMIx, through the agent's PMI-1 server.
//
// The program's own libpmix finds no server and initializes as a singleton, which serves event
// handlers and data buffers. This file replaces the calls that involve other ranks. A rank's values
// form one record of "KEY TYPE HEX;" entries. Each fence exchanges what its ranks have appended, so PMIx_Get never
// uses the PMI socket, which a later fence may occupy. A process's fences of equal ranks run in the order of its
// calls. The others take turns on the socket, because two ranks may start them in opposite orders.
//
// The types and constants are those of the PMIx standard's ABI.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "library.h"
#include "pmi.h"

enum { SUCCESS = 0, ERROR = -1, ERR_UNREACH = -25, ERR_BAD_PARAM = -27, ERR_NOT_FOUND = -46, ERR_NOT_SUPPORTED = -47 };
enum { TYPE_STRING = 3, TYPE_UINT16 = 13, TYPE_UINT32 = 14, TYPE_BYTE_OBJECT = 27 };
enum { SCOPE_LOCAL = 1, CHUNK_BYTES = PMI_MAX_VALUE_BYTES - 24, NAME_BYTES = 32 };

#define RANK_WILDCARD (UINT32_MAX - 1)
#define RANK_LOCAL_NODE (UINT32_MAX - 2)
#define RANK_LOCAL_PEERS (UINT32_MAX - 4)

struct process {
  char namespace[256];
  uint32_t rank;
};

struct value {
  uint16_t type;
  union {
    uint16_t uint16;
    uint32_t uint32;
    struct {
      char *bytes;  // Also the member for a string.
      size_t size;
    };
    char largest_member[24];
  };
};

typedef void fence_callback(int status, void *argument);

// Open MPI names its shared memory after it, so it differs between steps.
static char job_namespace[NAME_BYTES];

// Calls of PMIx_Init and PMIx_Finalize nest. At depth 0, every call goes to libpmix.
static int initialization_depth;
static int own_rank, rank_count, application_index, vm_size, local_count;
static char *local_ranks;  // The ranks of this VM, separated by commas.
static uint16_t *localities;  // Indexed by rank.

// Guards the text of all records, the tickets and the list of fences.
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static FILE *record_stream;
static char *own_record;
static size_t own_record_size, published_size;
// Indexed by rank. The own rank's is unused.
static struct record {
  char *text;
  long entry_count;  // The result of poll_group_barrier before the last fetch.
} *records;
// The holder of the current ticket may use the PMI socket.
static unsigned long next_ticket, current_ticket;
// The fences that have not ended, the newest first.
static struct fence *fences;
static pthread_cond_t turn_ended = PTHREAD_COND_INITIALIZER;

static bool is_active(void) { return initialization_depth > 0; }

static int describe_node(void) {
  size_t size;
  vm_size = get_vm_size();
  FILE *stream = open_memstream(&local_ranks, &size);
  if (!stream || !(localities = calloc(rank_count, sizeof *localities)) || PMI_Get_clique_size(&local_count)) return ERROR;
  for (int index = 0; index < local_count; index++) fprintf(stream, index ? ",%d" : "%d", own_rank - own_rank % vm_size + index);
  return fclose(stream) ? ERROR : SUCCESS;
}

EXPORT int PMIx_Init(struct process *process, void *options, size_t option_count) {
  // This setting makes libpmix fail in a process that lacks this library (../guest.go).
  if (strstr(getenv("PMIX_MCA_psec") ?: "", "libgang.so")) unsetenv("PMIX_MCA_psec");
  int status = NEXT(PMIx_Init)(process, options, option_count), is_spawned;
  if (!is_active()) {
    if (status != ERR_UNREACH || !getenv("PMI_FD")) return status;
    if (PMI_Init(&is_spawned) || PMI_Get_rank(&own_rank) || PMI_Get_size(&rank_count) || PMI_Get_appnum(&application_index)) return ERROR;
    if (describe_node() || !(record_stream = open_memstream(&own_record, &own_record_size)) || fflush(record_stream)) return ERROR;
    if (!(records = calloc(rank_count, sizeof *records))) return ERROR;
    published_size = 0;
    snprintf(job_namespace, sizeof job_namespace, "gang%s", getenv("FLUX_JOB_ID") ?: "");
  }
  initialization_depth++;
  if (process) {
    strcpy(process->namespace, job_namespace);
    process->rank = own_rank;
  }
  return SUCCESS;
}

EXPORT int PMIx_Finalize(const void *options, size_t option_count) {
  if (is_active() && --initialization_depth == 0 && PMI_Finalize()) return ERROR;
  return NEXT(PMIx_Finalize)(options, option_count);
}

EXPORT int PMIx_Abort(int exit_code, const char *message, struct process *processes, size_t process_count) {
  return is_active() ? PMI_Abort(exit_code, NULL) : NEXT(PMIx_Abort)(exit_code, message, processes, process_count);
}

EXPORT int PMIx_Put(uint8_t scope, const char *key, struct value *value) {
  if (!is_active()) return NEXT(PMIx_Put)(scope, key, value);
  if (scope == SCOPE_LOCAL && local_count == 1) return SUCCESS;  // No other rank is on this node.
  const char *bytes = value->bytes;
  size_t size = value->size;
  if (value->type == TYPE_STRING) {
    size = strlen(bytes);
  } else if (value->type == TYPE_UINT16 || value->type == TYPE_UINT32) {
    bytes = (const char *)&value->uint32, size = sizeof value->uint32;
  } else if (value->type != TYPE_BYTE_OBJECT) {
    return ERR_NOT_SUPPORTED;
  }
  pthread_mutex_lock(&mutex);
  fprintf(record_stream, "%s %d ", key, value->type);
  for (size_t index = 0; index < size; index++) fprintf(record_stream, "%02hhx", bytes[index]);
  int status = fputc(';', record_stream) == EOF || fflush(record_stream) ? ERROR : SUCCESS;
  pthread_mutex_unlock(&mutex);
  return status;
}

// Open MPI records under this key how near each rank of its node is, and reads it back with PMIx_Get.
static const char locality_key[] = "pmix.loc";

EXPORT int PMIx_Store_internal(const struct process *process, const char *key, struct value *value) {
  bool is_locality = is_active() && process && strcmp(key, locality_key) == 0 && value->type == TYPE_UINT16;
  if (!is_locality || process->rank >= (uint32_t)rank_count) return NEXT(PMIx_Store_internal)(process, key, value);
  localities[process->rank] = value->uint16;
  return SUCCESS;
}

EXPORT int PMIx_Commit(void) { return is_active() ? SUCCESS : NEXT(PMIx_Commit)(); }

// A record is published in chunks, of which only the last is shorter than CHUNK_BYTES. That one is replaced as the
// record grows. Each has a prefix of one character, because PMI has no empty values.
static int publish_record(void) {
  int status = SUCCESS;
  pthread_mutex_lock(&mutex);
  for (size_t offset = published_size - published_size % CHUNK_BYTES; published_size < own_record_size && offset <= own_record_size; offset += CHUNK_BYTES) {
    char key[NAME_BYTES], chunk[PMI_MAX_VALUE_BYTES];
    snprintf(key, sizeof key, "%d-%zu", own_rank, offset);
    snprintf(chunk, sizeof chunk, "+%.*s", CHUNK_BYTES, own_record + offset);
    if (PMI_KVS_Put(NULL, key, chunk)) status = ERROR;
  }
  bool has_grown = published_size < own_record_size;
  published_size = own_record_size;
  pthread_mutex_unlock(&mutex);
  return has_grown && publish_puts(own_rank) ? ERROR : status;
}

static int fetch_record(int rank) {
  char **text = &records[rank].text, key[NAME_BYTES], chunk[PMI_MAX_VALUE_BYTES], *grown;
  int status = SUCCESS;
  pthread_mutex_lock(&mutex);
  for (size_t offset = *text ? strlen(*text) / CHUNK_BYTES * CHUNK_BYTES : 0;; offset += CHUNK_BYTES) {
    snprintf(key, sizeof key, "%d-%zu", rank, offset);
    bool is_published = PMI_KVS_Get(NULL, key, chunk, sizeof chunk) == 0;
    if (!is_published && !*text) break;  // The rank has put nothing.
    if (!is_published || !(grown = realloc(*text, offset + sizeof chunk))) {
      free(*text);
      *text = NULL, status = ERROR;
      break;
    }
    if (strlen(strcpy((*text = grown) + offset, chunk + 1)) < CHUNK_BYTES) break;
  }
  pthread_mutex_unlock(&mutex);
  return status;
}

struct fence {
  struct fence *earlier;
  fence_callback *callback;
  void *argument;
  bool is_member[];  // Indexed by rank.
};

static bool names_rank(const struct process *process, int rank) {
  bool is_local = process->rank == RANK_LOCAL_NODE || process->rank == RANK_LOCAL_PEERS;
  return process->rank == (uint32_t)rank || process->rank == RANK_WILDCARD || (is_local && rank / vm_size == own_rank / vm_size);
}

// A fence that is created must be run.
static int create_fence(const struct process *processes, size_t process_count, struct fence **result) {
  struct fence *fence = calloc(1, sizeof *fence + rank_count * sizeof *fence->is_member);
  if (!fence) return ERROR;
  if (!processes || process_count == 0) memset(fence->is_member, true, rank_count * sizeof *fence->is_member);
  bool is_valid = true;
  for (const struct process *process = processes; processes && process < processes + process_count; process++) {
    is_valid = is_valid && strcmp(process->namespace, job_namespace) == 0 && (process->rank < (uint32_t)rank_count || names_rank(process, own_rank));
    if (process->rank < (uint32_t)rank_count) fence->is_member[process->rank] = true;
    for (int rank = 0; process->rank >= (uint32_t)rank_count && rank < rank_count; rank++) fence->is_member[rank] |= names_rank(process, rank);
  }
  if (!is_valid || !fence->is_member[own_rank]) {
    free(fence);
    return ERR_BAD_PARAM;
  }
  pthread_mutex_lock(&mutex);
  fence->earlier = fences, fences = fence;
  pthread_mutex_unlock(&mutex);
  *result = fence;
  return SUCCESS;
}

// Returns the same text for the same ranks, however the processes named them.
static char *format_members(const struct fence *fence) {
  char *text = NULL;
  size_t size;
  FILE *stream = open_memstream(&text, &size);
  if (!stream) return NULL;
  for (int rank = 0, range_count = 0; rank < rank_count; rank++) {
    if (!fence->is_member[rank]) continue;
    int first = rank;
    while (rank + 1 < rank_count && fence->is_member[rank + 1]) rank++;
    fprintf(stream, range_count++ ? ",%d" : "%d", first);
    if (rank > first) fprintf(stream, "-%d", rank);
  }
  fclose(stream);
  return text;
}

static void wait_for_turn(void) {
  pthread_mutex_lock(&mutex);
  for (unsigned long ticket = next_ticket++; current_ticket != ticket;) pthread_cond_wait(&turn_ended, &mutex);
  pthread_mutex_unlock(&mutex);
}

static void end_turn(void) {
  pthread_mutex_lock(&mutex);
  current_ticket++;
  pthread_cond_broadcast(&turn_ended);
  pthread_mutex_unlock(&mutex);
}

static int exchange_records(const struct fence *fence) {
  long entry_count = -1;
  char *members = format_members(fence);
  wait_for_turn();
  int status = members ? publish_record() : ERROR;
  while (status == SUCCESS && (status = poll_group_barrier(members, &entry_count)) == SUCCESS && entry_count < 0) end_turn(), wait_for_turn();
  free(members);
  for (int rank = 0; status == SUCCESS && rank < rank_count; rank++) {
    if (!fence->is_member[rank] || rank == own_rank || records[rank].entry_count >= entry_count) continue;
    if ((status = fetch_record(rank)) == SUCCESS) records[rank].entry_count = entry_count;
  }
  end_turn();
  return status;
}

static bool follows_equal_fence(const struct fence *fence) {
  const struct fence *other = fence->earlier;
  while (other && memcmp(other->is_member, fence->is_member, rank_count * sizeof *fence->is_member) != 0) other = other->earlier;
  return other != NULL;
}

// Frees fence. A fence that is canceled only leaves the list.
static int run_fence(struct fence *fence, bool is_canceled) {
  pthread_mutex_lock(&mutex);
  while (!is_canceled && follows_equal_fence(fence)) pthread_cond_wait(&turn_ended, &mutex);
  pthread_mutex_unlock(&mutex);
  int status = is_canceled ? ERROR : exchange_records(fence);
  pthread_mutex_lock(&mutex);
  struct fence **link = &fences;
  while (*link != fence) link = &(*link)->earlier;
  *link = fence->earlier;
  pthread_cond_broadcast(&turn_ended);
  pthread_mutex_unlock(&mutex);
  free(fence);
  return status;
}

EXPORT int PMIx_Fence(const struct process *processes, size_t process_count, const void *options, size_t option_count) {
  if (!is_active()) return NEXT(PMIx_Fence)(processes, process_count, options, option_count);
  struct fence *fence;
  return create_fence(processes, process_count, &fence) ?: run_fence(fence, false);
}

static void *complete_fence(void *fence) {
  fence_callback *callback = ((struct fence *)fence)->callback;
  void *argument = ((struct fence *)fence)->argument;
  int status = run_fence(fence, false);
  if (callback) callback(status, argument);
  return NULL;
}

// The fence needs a thread, because MPI_Finalize must keep sending while it waits for other ranks.
EXPORT int PMIx_Fence_nb(const struct process *processes, size_t process_count, const void *options, size_t option_count,
                         fence_callback *callback, void *argument) {
  if (!is_active()) return NEXT(PMIx_Fence_nb)(processes, process_count, options, option_count, callback, argument);
  struct fence *fence;
  int status = create_fence(processes, process_count, &fence);
  if (status != SUCCESS) return status;
  fence->callback = callback, fence->argument = argument;
  pthread_t thread;
  if (pthread_create(&thread, NULL, complete_fence, fence)) return run_fence(fence, true);
  pthread_detach(thread);
  return SUCCESS;
}

// Finds the values that a PMIx server provides. Each VM is a node.
static bool find_job_value(uint32_t rank, const char *key, struct value *value) {
  if (rank >= (uint32_t)rank_count) rank = own_rank;  // The wildcard asks about the job or this node.
  const struct {
    const char *key;
    uint16_t type;
    uint32_t number;
    const char *format;
  } entries[] = {
      {"pmix.job.size", TYPE_UINT32, rank_count, NULL},
      {"pmix.univ.size", TYPE_UINT32, rank_count, NULL},
      {"pmix.num.nodes", TYPE_UINT32, (rank_count + vm_size - 1) / vm_size, NULL},
      {"pmix.appnum", TYPE_UINT32, application_index, NULL},
      {"pmix.local.size", TYPE_UINT32, local_count, NULL},
      {"pmix.lrank", TYPE_UINT16, rank % vm_size, NULL},
      {"pmix.nrank", TYPE_UINT16, rank % vm_size, NULL},
      {locality_key, TYPE_UINT16, localities[rank], NULL},
      {"pmix.lpeers", TYPE_STRING, 0, local_ranks},
      {"pmix.nodeid", TYPE_UINT32, rank / vm_size, NULL},
      {"pmix.hname", TYPE_STRING, rank - rank % vm_size, "rank-%u"},
  };
  for (size_t index = 0; index < sizeof entries / sizeof *entries; index++) {
    if (strcmp(key, entries[index].key) != 0) continue;
    *value = (struct value){.type = entries[index].type, .uint32 = entries[index].number};
    return !entries[index].format || asprintf(&value->bytes, entries[index].format, entries[index].number) > 0;
  }
  return false;
}

static bool find_published_value(const char *record, const char *key, struct value *value) {
  size_t key_size = strlen(key);
  const char *latest = NULL;
  for (; record && *record; record = strchr(record, ';') + 1) {
    if (strncmp(record, key, key_size) == 0 && record[key_size] == ' ') latest = record;
  }
  if (!latest) return false;
  char *hex;
  value->type = strtoul(latest + key_size, &hex, 10);
  size_t size = strcspn(++hex, ";") / 2;
  bool is_number = value->type == TYPE_UINT16 || value->type == TYPE_UINT32;
  char *bytes = is_number ? (char *)&value->uint32 : (value->bytes = calloc(size + 1, 1));
  if (!bytes) return false;
  for (size_t index = 0; index < size; index++) bytes[index] = strtoul((char[]){hex[2 * index], hex[2 * index + 1], 0}, NULL, 16);
  value->size = size;
  return true;
}

EXPORT int PMIx_Get(const struct process *process, const char *key, const void *options, size_t option_count, struct value **result) {
  if (!is_active() || !process || !key || strcmp(process->namespace, job_namespace) != 0) {
    return NEXT(PMIx_Get)(process, key, options, option_count, result);
  }
  struct value *value = calloc(1, sizeof *value);
  pthread_mutex_lock(&mutex);
  const char *record = process->rank == (uint32_t)own_rank ? own_record : process->rank < (uint32_t)rank_count ? records[process->rank].text : NULL;
  bool is_found = value && (find_job_value(process->rank, key, value) || find_published_value(record, key, value));
  pthread_mutex_unlock(&mutex);
  if (is_found) {
    *result = value;
    return SUCCESS;
  }
  free(value);
  *result = NULL;
  return ERR_NOT_FOUND;
}
