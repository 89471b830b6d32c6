// Usage: ticker
//
// Every 200 ms each rank exchanges a message with its neighbors and joins an Allreduce, and rank 0
// prints the step's number.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  int rank, rank_count;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  int next = (rank + 1) % rank_count, previous = (rank + rank_count - 1) % rank_count;
  for (long step = 0;; step++) {
    long received, sum;
    MPI_Sendrecv(&step, 1, MPI_LONG, next, 0, &received, 1, MPI_LONG, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Allreduce(&received, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (sum != step * rank_count) MPI_Abort(MPI_COMM_WORLD, 1);
    if (rank == 0) printf("step %ld\n", step), fflush(stdout);
    usleep(200000);
  }
}
