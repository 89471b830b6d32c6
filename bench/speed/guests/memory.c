// Usage: memory MEBIBYTES DIRTY_PERCENT SWEEP_STEP_COUNT LAYOUT GATHER_COUNT
//
// Rank 0 holds incompressible memory and rewrites a part of it every SWEEP_STEP_COUNT steps. LAYOUT is
// "scattered" (runs of 64 KiB to 8 MiB), "contiguous" or "interleaved" (a part of every 2 MiB). Each step
// computes for a fixed time or, unless GATHER_COUNT is 0, reads that many random words, which the TLB bounds.
// On SIGUSR1 it verifies every word and prints the time at which
// each step ended, and the CPU time of its rewriting. The times are part of its state, so a restart shows as a gap between two steps.
// With -DWITHOUT_MPI it is a single process, for checkpointers that do not support MPI.
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#ifndef WITHOUT_MPI
#include <mpi.h>
#endif

enum {
  UNIT_WORD_COUNT = 64 * 1024 / sizeof(uint64_t),
  MAX_STEP_COUNT = 1 << 20,
  COMPUTE_NANOSECONDS = 4000000,
  SPIN_COUNT = 20000,
};

static const uint64_t INCREMENT = 0x9e3779b97f4a7c15;
static volatile sig_atomic_t is_stop_requested;
static int64_t end_times[MAX_STEP_COUNT], rewrite_durations[MAX_STEP_COUNT];

static void request_stop(int signal_number) { is_stop_requested = signal_number != 0; }

static uint64_t hash_word(uint64_t word) {
  word = (word + 1) * INCREMENT;
  word = (word ^ word >> 31) * 0xbf58476d1ce4e5b9;
  return word ^ word >> 29;
}

static int64_t read_clock(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

// Uses a fixed CPU time. Fixed work would not do: on a shared machine its speed drifts by more than
// a checkpoint costs.
static void compute_step(void) {
  int64_t previous = read_clock(CLOCK_THREAD_CPUTIME_ID);
  for (int64_t used = 0; used < COMPUTE_NANOSECONDS;) {
    for (volatile int index = 0; index < SPIN_COUNT; index++) continue;  // Like a model, it is rarely in the vDSO.
    int64_t elapsed = read_clock(CLOCK_THREAD_CPUTIME_ID) - previous;
    previous += elapsed;
    if (elapsed > 0 && elapsed < COMPUTE_NANOSECONDS) used += elapsed;  // The clock jumps at a restore.
  }
}

static void gather_words(const uint64_t *memory, size_t word_count, size_t gather_count, uint64_t step) {
  static volatile uint64_t sum;
  uint64_t total = 0;
  for (size_t index = 0; index < gather_count; index++) total += memory[(hash_word(step * gather_count + index) >> 32) * word_count >> 32];
  sum += total;
}

// Returns the indexes of dirty_count units.
static size_t *choose_dirty_units(size_t unit_count, size_t dirty_count, const char *layout) {
  enum { CHUNK_UNIT_COUNT = 32 };
  size_t *units = calloc(dirty_count + 1, sizeof *units), count = 0;
  for (; strcmp(layout, "contiguous") == 0 && count < dirty_count; count++) units[count] = count;
  for (size_t start = 0; strcmp(layout, "interleaved") == 0 && start < unit_count; start += CHUNK_UNIT_COUNT) {
    for (size_t unit = start; unit < unit_count && count < dirty_count && count < (start + CHUNK_UNIT_COUNT) * dirty_count / unit_count; unit++) units[count++] = unit;
  }
  char *is_chosen = calloc(unit_count + 1, 1);
  for (uint64_t seed = 0; count < dirty_count; seed++) {
    size_t start = hash_word(2 * seed) % unit_count, end = start + (1 << hash_word(2 * seed + 1) % 8);
    for (size_t unit = start; unit < end && unit < unit_count && count < dirty_count; unit++) {
      if (!is_chosen[unit]) is_chosen[units[count++] = unit] = 1;
    }
  }
  free(is_chosen);
  return units;
}

// Returns the number of words that do not hold what write_counts implies.
static size_t count_wrong_words(const uint64_t *memory, const uint32_t *write_counts, size_t unit_count) {
  size_t wrong_count = 0;
  for (size_t index = 0; index < unit_count * UNIT_WORD_COUNT; index++) {
    wrong_count += memory[index] != hash_word(index) + write_counts[index / UNIT_WORD_COUNT] * INCREMENT;
  }
  return wrong_count;
}

int main(int argument_count, char **arguments) {
  int rank = 0;
  if (argument_count != 6) return 2;
#ifndef WITHOUT_MPI
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#endif
  signal(SIGUSR1, request_stop);
  size_t unit_count = rank == 0 ? strtoul(arguments[1], NULL, 10) * 16 : 0;
  size_t dirty_count = unit_count * strtoul(arguments[2], NULL, 10) / 100;
  size_t sweep_step_count = strtoul(arguments[3], NULL, 10);
  size_t *dirty_units = choose_dirty_units(unit_count, dirty_count, arguments[4]), gather_count = strtoul(arguments[5], NULL, 10);
  uint32_t *write_counts = calloc(unit_count + 1, sizeof *write_counts);
  uint64_t *memory = malloc((unit_count * UNIT_WORD_COUNT + 1) * sizeof *memory);
  for (size_t index = 0; index < unit_count * UNIT_WORD_COUNT; index++) memory[index] = hash_word(index);
  if (rank == 0) puts("ready"), fflush(stdout);

  int step = 0;
  for (int stops = 0; !stops && step < MAX_STEP_COUNT; step++) {
    if (gather_count == 0) compute_step();
    if (unit_count > 0) gather_words(memory, unit_count * UNIT_WORD_COUNT, gather_count, step);
    int64_t rewrite_start_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    size_t phase = step % sweep_step_count;
    for (size_t i = dirty_count * phase / sweep_step_count; i < dirty_count * (phase + 1) / sweep_step_count; i++) {
      uint64_t *unit = memory + dirty_units[i] * UNIT_WORD_COUNT;
      for (size_t index = 0; index < UNIT_WORD_COUNT; index++) unit[index] += INCREMENT;
      write_counts[dirty_units[i]]++;
    }
    rewrite_durations[step] = read_clock(CLOCK_THREAD_CPUTIME_ID) - rewrite_start_time;
    stops = is_stop_requested;
#ifndef WITHOUT_MPI
    MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
#endif
    end_times[step] = read_clock(CLOCK_REALTIME);
  }

#ifndef WITHOUT_MPI
  MPI_Bcast(end_times, step, MPI_INT64_T, 1, MPI_COMM_WORLD);  // Rank 1 never migrates to another clock.
#endif
  size_t wrong_count = count_wrong_words(memory, write_counts, unit_count);
  if (wrong_count > 0) fprintf(stderr, "%zu words are wrong\n", wrong_count);
  for (int index = 0; rank == 0 && index < step; index++) {
    printf("step %lld %lld\n", (long long)end_times[index], (long long)rewrite_durations[index]);
  }
#ifndef WITHOUT_MPI
  MPI_Finalize();
#endif
  return wrong_count > 0;
}
