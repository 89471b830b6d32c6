// One-sided communication, non-blocking collectives, shared windows, wildcard receives and threads.
#include <pthread.h>
#include <string.h>

#include "steps.h"

enum { LARGE_COUNT = 100000, REPEAT_COUNT = 8, THREAD_COUNT = 2, MAX_RANK_COUNT = 64 };

static int next_rank, previous_rank;

static uint64_t access_window(MPI_Win window, long *cells, int step) {
  long value = step * 100 + rank, one = 1, fetched, counter;
  MPI_Win_fence(0, window);
  MPI_Put(&value, 1, MPI_LONG, next_rank, 0, 1, MPI_LONG, window);
  MPI_Accumulate(&value, 1, MPI_LONG, 0, 1, 1, MPI_LONG, MPI_SUM, window);
  MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
  uint64_t hash = mix_hash(cells[0], cells[1]);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Fetch_and_op(&one, &fetched, MPI_LONG, 0, 2, MPI_SUM, window);
  MPI_Win_unlock(0, window);
  // The order of the increments varies, and their sum does not.
  MPI_Allreduce(&fetched, &counter, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  return mix_hash(hash, counter);
}

// The result does not depend on how many ranks share a node.
static uint64_t access_shared_window(MPI_Comm node, MPI_Win window, long *own_cell, int step) {
  int node_rank, node_size, unit;
  MPI_Comm_rank(node, &node_rank);
  MPI_Comm_size(node, &node_size);
  MPI_Win_fence(0, window);
  *own_cell += step * (rank + 1);
  MPI_Win_fence(0, window);
  long node_sum = 0, sum, *cell;
  for (int index = 0; node_rank == 0 && index < node_size; index++) {
    MPI_Aint size;
    MPI_Win_shared_query(window, index, &size, &unit, &cell);
    node_sum += *cell;
  }
  MPI_Allreduce(&node_sum, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  return sum;
}

static uint64_t overlap_collectives(int step) {
  long sent[MAX_RANK_COUNT], received[MAX_RANK_COUNT], sum, value = step + rank;
  for (int index = 0; index < rank_count; index++) sent[index] = value * (index + 1);
  MPI_Request requests[3];
  MPI_Iallreduce(&value, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD, &requests[0]);
  MPI_Ialltoall(sent, 1, MPI_LONG, received, 1, MPI_LONG, MPI_COMM_WORLD, &requests[1]);
  MPI_Ibarrier(MPI_COMM_WORLD, &requests[2]);
  for (int is_complete = 0; !is_complete;) MPI_Testall(3, requests, &is_complete, MPI_STATUSES_IGNORE);
  uint64_t hash = sum;
  for (int index = 0; index < rank_count; index++) hash = mix_hash(hash, received[index]);
  return hash;
}

// Sends one large message and identical small ones, and receives them with wildcards.
static uint64_t match_messages(MPI_Comm communicator, int step) {
  static long sent[LARGE_COUNT], received[LARGE_COUNT];
  for (int index = 0; index < LARGE_COUNT; index++) sent[index] = index * (step + 1L) + rank;
  MPI_Request requests[1 + REPEAT_COUNT];
  for (int index = 0; index <= REPEAT_COUNT; index++) {
    MPI_Isend(sent, index == 0 ? LARGE_COUNT : 1, MPI_LONG, next_rank, 0, communicator, &requests[index]);
  }
  uint64_t hash = 0;
  for (int message_index = 0; message_index <= REPEAT_COUNT; message_index++) {
    MPI_Status status;
    int count;
    MPI_Recv(received, LARGE_COUNT, MPI_LONG, MPI_ANY_SOURCE, MPI_ANY_TAG, communicator, &status);
    MPI_Get_count(&status, MPI_LONG, &count);
    for (int index = 0; index < count; index++) hash = mix_hash(hash, received[index]);
  }
  MPI_Waitall(1 + REPEAT_COUNT, requests, MPI_STATUSES_IGNORE);
  return hash;
}

struct exchange {
  pthread_t thread;
  int tag;
  uint64_t hash;
};

static void *exchange_hash(void *argument) {
  struct exchange *exchange = argument;
  MPI_Sendrecv_replace(&exchange->hash, 1, MPI_UINT64_T, next_rank, exchange->tag, previous_rank, exchange->tag,
                       MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return NULL;
}

static uint64_t exchange_in_threads(uint64_t hash) {
  struct exchange exchanges[THREAD_COUNT];
  for (int index = 0; index < THREAD_COUNT; index++) {
    exchanges[index] = (struct exchange){.tag = index, .hash = mix_hash(hash, index)};
    CHECK(pthread_create(&exchanges[index].thread, NULL, exchange_hash, &exchanges[index]) == 0);
  }
  for (int index = 0; index < THREAD_COUNT; index++) {
    pthread_join(exchanges[index].thread, NULL);
    hash = mix_hash(hash, exchanges[index].hash);
  }
  return hash;
}

int main(int argument_count, char **arguments) {
  bool uses_threads = argument_count > 1 && strcmp(arguments[1], "--threads") == 0;
  initialize_mpi(uses_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
  next_rank = (rank + 1) % rank_count, previous_rank = (rank + rank_count - 1) % rank_count;
  MPI_Comm node, duplicate;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
  static long cells[4];
  long *shared_cell;
  MPI_Win window, shared_window;
  MPI_Win_create(cells, sizeof cells, sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_allocate_shared(sizeof(long), sizeof(long), MPI_INFO_NULL, node, &shared_cell, &shared_window);
  *shared_cell = 0;
  uint64_t hash = 0;
  for (int step; read_step(&step);) {
    hash = mix_hash(hash, access_window(window, cells, step));
    hash = mix_hash(hash, access_shared_window(node, shared_window, shared_cell, step));
    hash = mix_hash(hash, overlap_collectives(step));
    hash = mix_hash(hash, match_messages(duplicate, step));
    if (uses_threads) hash = exchange_in_threads(hash);
    report_step(step, hash);
  }
  MPI_Win_free(&shared_window);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
