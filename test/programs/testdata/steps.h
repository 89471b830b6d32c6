// The step protocol of the test programs: rank 0 reads one number from standard input for each step,
// and prints a line that starts with "step" when the step is complete.
#include <mpi.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

static int rank, rank_count;

#define CHECK(condition)                                                            \
  do {                                                                              \
    if (!(condition)) {                                                             \
      fprintf(stderr, "rank %d: %s:%d: %s is false (%m)\n", rank, __FILE__, __LINE__, #condition); \
      MPI_Abort(MPI_COMM_WORLD, 1);                                                 \
    }                                                                               \
  } while (0)

static void initialize_mpi(int required_thread_level) {
  int thread_level;
  MPI_Init_thread(NULL, NULL, required_thread_level, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  CHECK(thread_level >= required_thread_level);
}

// Returns false at the end of standard input.
static bool read_step(int *step) {
  if (rank == 0 && scanf("%d", step) != 1) *step = -1;
  MPI_Bcast(step, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return *step >= 0;
}

static uint64_t mix_hash(uint64_t hash, uint64_t value) { return (hash ^ value) * 0x100000001b3 + 1; }

// Prints the sum of all ranks' hashes.
static void report_step(int step, uint64_t hash) {
  uint64_t sum;
  MPI_Reduce(&hash, &sum, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank != 0) return;
  printf("step %d %016lx\n", step, sum);
  fflush(stdout);
}
