// Uses what MPI offers within a node: small and single-copy messages, a shared window, and reductions
// whose rounding depends on the order of the ranks. Each step prints exact values.
#include <math.h>
#include <string.h>

#include "steps.h"

enum { NODE_SIZE = 3, MESSAGE_WORDS = 1 << 17, WINDOW_WORDS = 3 << 19, SUM_COUNT = 2048 };

static uint64_t hash_words(uint64_t hash, const void *data, size_t count) {
  for (size_t index = 0; index < count; index++) hash = mix_hash(hash, ((const uint64_t *)data)[index]);
  return hash;
}

static uint64_t exchange_messages(int step) {
  static uint64_t sent[MESSAGE_WORDS], received[MESSAGE_WORDS];
  uint64_t hash = 0;
  for (int count = 1; count <= MESSAGE_WORDS; count *= 2) {
    for (int index = 0; index < count; index++) sent[index] = mix_hash(step + rank, index);
    MPI_Sendrecv(sent, count, MPI_UINT64_T, (rank + 1) % rank_count, 0, received, count, MPI_UINT64_T, (rank + rank_count - 1) % rank_count, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    hash = hash_words(hash, received, count);
  }
  return hash;
}

static uint64_t sum_values(int step) {
  static double values[SUM_COUNT], sums[SUM_COUNT];
  uint64_t hash = 0;
  for (int index = 0; index < SUM_COUNT; index++) values[index] = ldexp(1.0 / (3 + rank + index + step), mix_hash(rank, index) % 7) * (rank % 2 ? -1 : 1);
  for (int count = 1; count <= SUM_COUNT; count *= 2) {
    MPI_Allreduce(values, sums, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    hash = hash_words(hash, sums, count);
    MPI_Reduce(values, sums, count, MPI_DOUBLE, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) hash = hash_words(hash, sums, count);
  }
  return hash;
}

int main(void) {
  initialize_mpi(MPI_THREAD_SINGLE);
  MPI_Comm node;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  int local_rank, local_count, unit, step;
  MPI_Comm_rank(node, &local_rank);
  MPI_Comm_size(node, &local_count);
  CHECK(local_rank == rank % NODE_SIZE && local_count == (rank < NODE_SIZE ? NODE_SIZE : rank_count - NODE_SIZE));

  uint64_t *own, *neighbor;
  MPI_Win window;
  MPI_Aint size;
  MPI_Win_allocate_shared(WINDOW_WORDS * sizeof *own, sizeof *own, MPI_INFO_NULL, node, &own, &window);
  MPI_Win_shared_query(window, (local_rank + 1) % local_count, &size, &unit, &neighbor);
  for (int index = 0; index < WINDOW_WORDS; index++) own[index] = mix_hash(rank, index);
  while (read_step(&step)) {
    MPI_Win_fence(0, window);
    for (int index = 0; index < 16; index++) neighbor[mix_hash(step, index) % WINDOW_WORDS] = index % 2 ? step : 0;
    MPI_Win_fence(0, window);
    uint64_t hash = hash_words(exchange_messages(step), own, WINDOW_WORDS);
    report_step(step, mix_hash(hash, sum_values(step)));
  }
  MPI_Win_free(&window);
  return MPI_Finalize();
}
