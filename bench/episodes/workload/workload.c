// A bulk-synchronous MPI program whose step is bound by the CPU, the memory or the disk, in the
// communication patterns that a straggler detector must handle. It runs until it is killed.
//
// Rank 0 writes "step N time UNIX_SECONDS" to stderr after each step, as shallow_water does.
// Its stdout is the same in every run.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <getopt.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MEBIBYTE = 1 << 20, READ_BYTES = 256 << 10, OUTPUT_STEP_COUNT = 5, OUTPUT_MEBIBYTES = 8 };

static struct {
  int compute_milliseconds;  // CPU time of a step, so that it does not drift with the CPU's speed
  int sweep_mebibytes;       // memory that is rewritten sweep_count times in a step
  int sweep_count;
  int read_count;  // direct reads of input_path in a step
  const char *input_path;
  int collective_count;  // Allreduces in a step; with 0, a rank waits only for its two neighbors
  int group_count;       // communicators among which the ranks are split
  int writer_count;      // the last ranks, which only receive and write every output_interval steps
  int output_interval;   // steps between output phases
  int imbalance_percent;  // extra computation of one rank at a time
  int imbalance_steps;    // after which that moves to the next rank
} options = {.sweep_mebibytes = 8, .sweep_count = 1, .collective_count = 1, .group_count = 1, .imbalance_steps = 60};

static int rank, worker_count;
static uint64_t *memory, word_count, checksum;
static char *buffer;

static void parse_options(int count, char **arguments) {
  static const struct option names[] = {
      {"compute-ms", 1, 0, 0},      {"sweep-mib", 1, 0, 0},         {"sweeps", 1, 0, 0},
      {"reads", 1, 0, 0},           {"collectives", 1, 0, 0},       {"groups", 1, 0, 0},
      {"writers", 1, 0, 0},         {"output-interval", 1, 0, 0},   {"imbalance-percent", 1, 0, 0},
      {"imbalance-steps", 1, 0, 0}, {"input", 1, 0, 'i'},           {0}};
  int *const values[] = {&options.compute_milliseconds, &options.sweep_mebibytes,  &options.sweep_count,
                         &options.read_count,           &options.collective_count, &options.group_count,
                         &options.writer_count,         &options.output_interval,  &options.imbalance_percent,
                         &options.imbalance_steps};
  for (int code, index; (code = getopt_long(count, arguments, "", names, &index)) != -1;) {
    if (code == '?') exit(2);
    if (code == 'i') options.input_path = optarg;
    if (code == 0) *values[index] = atoi(optarg);
  }
}

static double read_clock(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec + now.tv_nsec * 1e-9;
}

// Uses that much CPU time. A restore can set the thread's clock back.
static void compute(double seconds) {
  for (double previous = read_clock(CLOCK_THREAD_CPUTIME_ID); seconds > 0;) {
    for (volatile int iteration = 0; iteration < 20000; iteration++) continue;
    double now = read_clock(CLOCK_THREAD_CPUTIME_ID);
    if (now > previous) seconds -= now - previous;
    previous = now;
  }
}

static void sweep_memory(void) {
  for (int sweep = 0; sweep < options.sweep_count; sweep++) {
    for (size_t index = 0; index < word_count; index++) memory[index] += index;
    __asm__ volatile("" ::: "memory");
  }
}

static void read_input(void) {
  if (options.read_count == 0) return;
  int descriptor = open(options.input_path, O_RDONLY | O_DIRECT);
  if (descriptor < 0) err(1, "open %s", options.input_path);
  off_t block_count = lseek(descriptor, 0, SEEK_END) / READ_BYTES;
  for (int count = 0; count < options.read_count; count++) {
    if (pread(descriptor, buffer, READ_BYTES, random() % block_count * READ_BYTES) < 0) err(1, "read %s", options.input_path);
  }
  close(descriptor);
}

static void write_output(void) {
  FILE *file = fopen("output.dat", "w");
  if (!file) err(1, "create output.dat");
  for (int count = 0; count < OUTPUT_MEBIBYTES; count++) fwrite(buffer, MEBIBYTE, 1, file);
  if (fclose(file) != 0) err(1, "write output.dat");
}

// The workers hand their output to a writer, or else rank 0 writes for several steps.
static void run_output_phase(long step) {
  if (options.output_interval == 0) return;
  long phase_step = step % options.output_interval;
  if (options.writer_count > 0 && phase_step == 0) {
    MPI_Send(buffer, READ_BYTES, MPI_BYTE, worker_count + rank % options.writer_count, 0, MPI_COMM_WORLD);
  } else if (options.writer_count == 0 && rank == 0 && phase_step < OUTPUT_STEP_COUNT) {
    write_output();
  }
}

static void run_writer(void) {
  for (;;) {
    MPI_Recv(buffer, READ_BYTES, MPI_BYTE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    write_output();
  }
}

static void exchange_halo(MPI_Comm workers) {
  int next = (rank + 1) % worker_count, previous = (rank + worker_count - 1) % worker_count;
  MPI_Sendrecv_replace(&checksum, 1, MPI_UINT64_T, next, 0, previous, 0, workers, MPI_STATUS_IGNORE);
  checksum = 31 * checksum + memory[random() % word_count];
  MPI_Sendrecv_replace(&checksum, 1, MPI_UINT64_T, previous, 0, next, 0, workers, MPI_STATUS_IGNORE);
}

static void run_step(long step, MPI_Comm workers, MPI_Comm group) {
  double seconds = options.compute_milliseconds / 1e3;
  if (step / options.imbalance_steps % worker_count == rank) seconds *= 1 + options.imbalance_percent / 100.0;
  read_input();
  sweep_memory();
  if (options.collective_count == 0) compute(seconds);
  for (int count = 0; count < options.collective_count; count++) {
    compute(seconds / options.collective_count);
    MPI_Allreduce(MPI_IN_PLACE, &(long){step}, 1, MPI_LONG, MPI_MAX, group);
  }
  exchange_halo(workers);
  run_output_phase(step);
}

int main(int count, char **arguments) {
  MPI_Init(&count, &arguments);
  parse_options(count, arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &worker_count);
  worker_count -= options.writer_count;
  word_count = (uint64_t)options.sweep_mebibytes * MEBIBYTE / sizeof *memory;
  memory = calloc(word_count, sizeof *memory);
  buffer = aligned_alloc(MEBIBYTE, MEBIBYTE);
  if (!memory || !buffer) err(1, "allocate %d MiB", options.sweep_mebibytes);
  memset(buffer, 1, MEBIBYTE);
  srandom(rank + 1);

  MPI_Comm workers, group;
  MPI_Comm_split(MPI_COMM_WORLD, rank >= worker_count, rank, &workers);
  if (rank >= worker_count) run_writer();
  MPI_Comm_split(workers, rank % options.group_count, rank, &group);
  for (long step = 1;; step++) {
    run_step(step, workers, group);
    if (rank == 0) fprintf(stderr, "step %ld time %.6f\n", step, read_clock(CLOCK_REALTIME));
    if (rank == 0 && step % 50 == 0) dprintf(STDOUT_FILENO, "step %ld checksum %016lx\n", step, checksum);
  }
}
