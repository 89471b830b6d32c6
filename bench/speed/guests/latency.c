// Usage: latency STEP_COUNT
//
// A step has the messages of a measured ocean model and no computation: 94 Allreduces and 274 sends
// of 248 bytes. Rank 0 prints the mean step time in seconds, without the first tenth of the steps.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { ALLREDUCE_COUNT = 94, SEND_COUNT = 274, MESSAGE_WORD_COUNT = 31 };

int main(int argument_count, char **arguments) {
  int rank, rank_count;
  if (argument_count != 2) return 2;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  int step_count = atoi(arguments[1]), first_timed_step = step_count / 10;
  int next = (rank + 1) % rank_count, previous = (rank + rank_count - 1) % rank_count;
  double start_time = 0;
  for (long step = 0; step < step_count; step++) {
    if (step == first_timed_step) start_time = MPI_Wtime();
    for (long index = 0; index < SEND_COUNT; index++) {
      long sent[MESSAGE_WORD_COUNT] = {step, index, rank}, received[MESSAGE_WORD_COUNT];
      MPI_Sendrecv(sent, MESSAGE_WORD_COUNT, MPI_LONG, next, 0, received, MESSAGE_WORD_COUNT, MPI_LONG, previous, 0,
                   MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (received[0] != step || received[1] != index || received[2] != previous) MPI_Abort(MPI_COMM_WORLD, 1);
    }
    for (long index = 0; index < ALLREDUCE_COUNT; index++) {
      long sum;
      MPI_Allreduce(&index, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
      if (sum != index * rank_count) MPI_Abort(MPI_COMM_WORLD, 1);
    }
  }
  if (rank == 0) printf("seconds %.9f\n", (MPI_Wtime() - start_time) / (step_count - first_timed_step)), fflush(stdout);
  MPI_Finalize();
  return 0;
}
