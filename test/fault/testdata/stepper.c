// stepper is the MPI program of the fault tests: stepper JOB_NUMBER SEED STEP_COUNT STEP_MILLISECONDS [OPTION...]
//
// Its output depends only on SEED, STEP_COUNT and the rank count. Every message, memory page and
// file that a step reads feeds a digest, so state that is lost or applied twice changes the output.
// Messages are in flight during each step's sleep, where most cuts fall. With "compute", that time is
// CPU time instead, so that noise slows the rank. With "files", the ranks also write large and shared
// files, and read what the others wrote. "memory=MEBIBYTES,CHANGING_PERCENT" adds the array of large_memory.h,
// which has that size in the last rank and 40% of it in the others. "serial" makes no MPI call, and
// "first=N" adds N to the steps in the process name. With "gates=DIRECTORY", each tenth step waits, with its messages
// in flight, until DIRECTORY has a file with the step's number as its name. With "grace", SIGTERM ends the steps,
// and each rank then takes 4 s to write grace-RANK.txt, with the process name "terminating".
//
// Up to MAX_PEERS ranks exchange messages in all pairs. A larger gang is a torus, and writes files
// and standard output rarely, as a model does.
//
// The process name is "@JJJJJRRSSSSSS": job number, rank and completed steps in hexadecimal. An
// observer reads it from /proc, and so sees work that is later rolled back.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum {
  MAX_RANKS = 256,
  MAX_PEERS = 32,
  TORUS_WIDTH = 16,
  PAGE_WORDS = 512,
  PAGE_COUNT = 1024,
  SMALL_MESSAGE_WORDS = 31,
  LARGE_MESSAGE_WORDS = 16384,
  RECORD_WORDS = 375,
  RECORD_COUNT = 96,
  LARGE_FILE_INTERVAL = 5,
  GATE_INTERVAL = 10,
  GRACE_PART_COUNT = 40,
  GRACE_PART_MILLISECONDS = 100,
};

static uint64_t memory[PAGE_COUNT * PAGE_WORDS];
static uint64_t outgoing[MAX_PEERS][LARGE_MESSAGE_WORDS], incoming[LARGE_MESSAGE_WORDS];
static uint64_t seed, digest;
static int rank, rank_count = 1, step, first_step, peers[MAX_PEERS], peer_count, is_wide_reference;
static volatile sig_atomic_t is_terminated;

static void require(int condition, const char *description) {
  if (!condition) {
    fprintf(stderr, "stepper: rank %d step %d: %s failed (errno %d)\n", rank, step, description, errno);
    exit(1);
  }
}

static uint64_t mix(uint64_t a, uint64_t b) {
  uint64_t x = (a ^ (b + 0x9e3779b97f4a7c15u)) * 0xbf58476d1ce4e5b9u;
  return x ^ (x >> 29);
}

#include "large_memory.h"

static uint64_t get_message_key(int source, int destination) {
  return mix(mix(seed, step), source * MAX_RANKS + destination);
}

// Rank 0 sends most of the bytes.
static int get_message_words(int source, int destination) {
  int is_large = get_message_key(source, destination) % (source == 0 ? 4 : 64) == 0;
  return is_large ? LARGE_MESSAGE_WORDS : SMALL_MESSAGE_WORDS;
}

static void select_peers(void) {
  for (int peer = 0; peer < rank_count; peer++) {
    int distance = abs(peer - rank);
    if (2 * distance > rank_count) distance = rank_count - distance;
    if (rank_count <= MAX_PEERS || distance == 1 || distance == TORUS_WIDTH) peers[peer_count++] = peer;
  }
}

static void send_messages(MPI_Request *requests) {
  for (int peer_index = 0; peer_index < peer_count; peer_index++) {
    int peer = peers[peer_index], word_count = get_message_words(rank, peer);
    uint64_t key = get_message_key(rank, peer);
    for (int index = 0; index < word_count; index++) outgoing[peer_index][index] = key + index;
    MPI_Isend(outgoing[peer_index], word_count, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, &requests[peer_index]);
  }
}

// MPICH polls without yielding, so the reference run of a gang with many ranks for each CPU would take minutes.
static void wait_by_yielding(MPI_Request *request, MPI_Status *status) {
  for (int is_complete; MPI_Test(request, &is_complete, status), !is_complete;) sched_yield();
}

static void receive_message(int peer, MPI_Status *status) {
  MPI_Request request;
  if (!is_wide_reference) {
    MPI_Recv(incoming, LARGE_MESSAGE_WORDS, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, status);
    return;
  }
  MPI_Irecv(incoming, LARGE_MESSAGE_WORDS, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, &request);
  wait_by_yielding(&request, status);
}

static uint64_t combine_digests(void) {
  uint64_t combined;
  MPI_Request request;
  if (!is_wide_reference) {
    MPI_Allreduce(&digest, &combined, 1, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD);
    return combined;
  }
  MPI_Iallreduce(&digest, &combined, 1, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD, &request);
  wait_by_yielding(&request, MPI_STATUS_IGNORE);
  return combined;
}

static void receive_messages(void) {
  for (int peer_index = 0; peer_index < peer_count; peer_index++) {
    MPI_Status status;
    int peer = peers[peer_index], word_count;
    receive_message(peer, &status);
    MPI_Get_count(&status, MPI_UINT64_T, &word_count);
    require(word_count == get_message_words(peer, rank), "check of the message length");
    uint64_t key = get_message_key(peer, rank);
    for (int index = 0; index < word_count; index++) require(incoming[index] == key + index, "check of the message order");
  }
}

// Most pages are written once or never, so later images inherit them.
static void update_memory(void) {
  for (int count = 0; count < (rank == 0 ? 4 : 1); count++) {
    uint64_t *page = &memory[mix(digest, count) % PAGE_COUNT * PAGE_WORDS];
    for (int index = 0; index < PAGE_WORDS; index++) page[index] = digest = mix(digest, page[index]);
  }
}

// Neither an append nor a read-modify-write is idempotent.
static void update_files(int log_descriptor, int shared_descriptor) {
  require(dprintf(log_descriptor, "%d %016" PRIx64 "\n", step, digest) > 0, "append");
  uint64_t value = 0;
  off_t offset = rank * sizeof value;
  require(pread(shared_descriptor, &value, sizeof value, offset) >= 0, "pread");
  value = digest = mix(digest, value);
  require(pwrite(shared_descriptor, &value, sizeof value, offset) == sizeof value, "pwrite");
}

static void create_history_file(void) {
  char name[64];
  snprintf(name, sizeof name, "history-%d.dat", step);
  int descriptor = open("history.tmp", O_WRONLY | O_CREAT | O_EXCL, 0644);
  require(descriptor >= 0 && write(descriptor, memory, 65536) == 65536, "write of history.tmp");
  require(close(descriptor) == 0 && rename("history.tmp", name) == 0, "rename of history.tmp");
}

static void digest_file_range(int descriptor, off_t offset, size_t word_count) {
  static uint64_t words[1 << 18];
  ssize_t length = pread(descriptor, words, word_count * sizeof *words, offset);
  require(length >= 0, "pread");
  digest = mix(digest, length);
  for (size_t index = 0; index < length / sizeof *words; index++) digest = mix(digest, words[index]);
}

static int open_rank_file(const char *prefix, int owner, int flags) {
  char name[32];
  snprintf(name, sizeof name, "%s-%d.dat", prefix, owner);
  int descriptor = open(name, flags, 0644);
  require(descriptor >= 0, name);
  return descriptor;
}

// Each rank replaces or patches its restart file, extends its series, and changes records of one shared
// file. Records are not aligned to pages, and pass from rank to rank.
static void write_large_files(int record_descriptor) {
  int round = step / LARGE_FILE_INTERVAL, is_replaced = round % 8 == 1;
  int restart = open_rank_file("restart", rank, O_WRONLY | O_CREAT | (is_replaced ? O_TRUNC : 0));
  ssize_t length = is_replaced ? 1500000 : 70000;
  require(pwrite(restart, &memory[digest % 100000], length, is_replaced ? 0 : digest % 1400000) == length && close(restart) == 0, "write of the restart file");
  int series = open_rank_file("series", rank, O_WRONLY | O_CREAT | O_APPEND);
  require(write(series, &memory[digest % 100000], 20000) == 20000 && close(series) == 0, "append to the series");
  for (int index = round % 3 * RECORD_COUNT / 3; index < (round % 3 + 1) * RECORD_COUNT / 3; index++) {
    off_t offset = (index * rank_count + (rank + round / 4) % rank_count) * RECORD_WORDS * sizeof *memory;
    if (index % 8 == 0 && round > 3) digest_file_range(record_descriptor, offset, RECORD_WORDS);
    digest = mix(digest, index);
    require(pwrite(record_descriptor, &memory[digest % 100000], RECORD_WORDS * sizeof *memory, offset) == RECORD_WORDS * sizeof *memory, "pwrite of a record");
  }
}

static void read_large_files(int record_descriptor) {
  int owner = (rank + step / LARGE_FILE_INTERVAL) % rank_count;
  int restart = open_rank_file("restart", owner, O_RDONLY), series = open_rank_file("series", owner, O_RDONLY);
  digest_file_range(restart, 0, 1 << 18);
  digest_file_range(series, digest % (step / LARGE_FILE_INTERVAL * 20000), 1 << 13);
  digest_file_range(record_descriptor, digest % 500000, 1 << 15);
  require(close(restart) == 0 && close(series) == 0, "close");
}

static void sleep_milliseconds(int milliseconds) {
  struct timespec remaining = {milliseconds / 1000, milliseconds % 1000 * 1000000L};
  while (nanosleep(&remaining, &remaining) != 0 && errno == EINTR) {
  }
}

// The CPU clock starts again after a restore, so only its short advances count.
static void compute_milliseconds(int milliseconds) {
  for (clock_t remaining = milliseconds * (CLOCKS_PER_SEC / 1000), previous = clock(); remaining > 0;) {
    clock_t current = clock();
    if (current > previous && current - previous < CLOCKS_PER_SEC / 100) remaining -= current - previous;
    previous = current;
  }
}

static void wait_for_gate(const char *directory) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%d", directory, step);
  while (access(path, F_OK) != 0) sleep_milliseconds(10);
}

static void publish_step(int job_number) {
  char name[32];
  snprintf(name, sizeof name, "@%05x%02x%06x", job_number, rank, first_step + step);
  prctl(PR_SET_NAME, name);
}

static void note_termination(int signal_number) { is_terminated = signal_number == SIGTERM; }

static int is_any_rank_terminated(void) {
  int own = is_terminated, any;
  MPI_Allreduce(&own, &any, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
  return any;
}

// The ranks write each part together, as a model writes its restart files.
static void write_grace_file(void) {
  char name[32];
  snprintf(name, sizeof name, "grace-%d.txt", rank);
  prctl(PR_SET_NAME, "terminating");
  for (int part = 0; part < GRACE_PART_COUNT; part++) {
    int descriptor = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
    require(descriptor >= 0 && dprintf(descriptor, "%d\n", part) > 0 && close(descriptor) == 0, name);
    sleep_milliseconds(GRACE_PART_MILLISECONDS);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

int main(int argc, char **argv) {
  int is_computing = 0, has_large_files = 0, is_serial = 0, has_grace_file = 0, mebibytes = 0, changing_percent = 0;
  const char *gate_directory = NULL;
  for (int index = 5; index < argc; index++) {
    if (strncmp(argv[index], "gates=", 6) == 0) gate_directory = argv[index] + 6;
    is_computing |= strcmp(argv[index], "compute") == 0;
    has_large_files |= strcmp(argv[index], "files") == 0;
    is_serial |= strcmp(argv[index], "serial") == 0;
    has_grace_file |= strcmp(argv[index], "grace") == 0;
    sscanf(argv[index], "memory=%d,%d", &mebibytes, &changing_percent);
    sscanf(argv[index], "first=%d", &first_step);
  }
  if (has_grace_file) signal(SIGTERM, note_termination);
  if (!is_serial) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  }
  require(argc >= 5 && rank_count <= MAX_RANKS, "check of the arguments");
  int job_number = atoi(argv[1]), step_count = atoi(argv[3]), step_milliseconds = atoi(argv[4]);
  int file_interval = rank_count <= MAX_PEERS ? 4 : 200, print_interval = rank_count <= MAX_PEERS ? 1 : 50;
  is_wide_reference = rank_count > MAX_PEERS && step_milliseconds == 0;
  if (!is_serial) select_peers();
  seed = strtoull(argv[2], NULL, 10);
  digest = mix(seed, rank);
  for (int index = 0; index < PAGE_COUNT * PAGE_WORDS; index++) memory[index] = mix(digest, index);
  if (mebibytes > 0) create_large_memory(rank == rank_count - 1 ? mebibytes : mebibytes * 2 / 5, changing_percent);

  char name[32];
  snprintf(name, sizeof name, "rank-%d.log", rank);
  int log_descriptor = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
  int shared_descriptor = open("shared.dat", O_RDWR | O_CREAT, 0644);
  int record_descriptor = has_large_files ? open("records.dat", O_RDWR | O_CREAT, 0644) : 0;
  require(log_descriptor >= 0 && shared_descriptor >= 0 && record_descriptor >= 0, "open");
  setvbuf(stdout, NULL, _IOLBF, 0);
  publish_step(job_number);

  for (step = 1; step <= step_count; step++) {
    MPI_Request requests[MAX_PEERS];
    MPI_Status statuses[MAX_PEERS];
    send_messages(requests);
    if (gate_directory != NULL && step % GATE_INTERVAL == 0) wait_for_gate(gate_directory);
    (is_computing ? compute_milliseconds : sleep_milliseconds)(step_milliseconds);
    receive_messages();
    for (int index = 0; is_wide_reference && index < peer_count; index++) wait_by_yielding(&requests[index], &statuses[index]);
    if (!is_serial) MPI_Waitall(peer_count, requests, statuses);
    update_memory();
    if (mebibytes > 0) update_large_memory();
    if (step % file_interval == 0) update_files(log_descriptor, shared_descriptor);
    if (step % 100 == 0 && rank == 0) create_history_file();
    // The Allreduce of each step separates the writes from the reads.
    if (has_large_files && step % LARGE_FILE_INTERVAL == 0) write_large_files(record_descriptor);
    if (has_large_files && step % LARGE_FILE_INTERVAL == 2 && step > LARGE_FILE_INTERVAL) read_large_files(record_descriptor);
    digest = mix(digest, is_serial ? digest : combine_digests());
    if (step % print_interval == 0) printf("%d step %d %016" PRIx64 "\n", rank, step, digest);
    publish_step(job_number);
    if (has_grace_file && is_any_rank_terminated()) {
      write_grace_file();
      break;
    }
  }

  for (int index = 0; index < PAGE_COUNT * PAGE_WORDS; index++) digest = mix(digest, memory[index]);
  if (mebibytes > 0) digest_large_memory();
  printf("%d memory %016" PRIx64 "\n", rank, digest);
  require(close(log_descriptor) == 0 && close(shared_descriptor) == 0, "close");
  if (!is_serial) MPI_Finalize();
  return 0;
}
