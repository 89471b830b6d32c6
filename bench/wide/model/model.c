// Each step sleeps, exchanges a halo on a ring and verifies one Allreduce. Rank 0 prints the time and the sum of each step,
// and after the first when each rank entered main and left MPI_Init.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double read_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec + now.tv_nsec * 1e-9;
}

static void print_launch_times(const double own_times[2], int rank, int rank_count) {
  double(*times)[2] = rank == 0 ? calloc(rank_count, sizeof *times) : NULL;
  MPI_Gather(own_times, 2, MPI_DOUBLE, times, 2, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  for (int index = 0; rank == 0 && index < rank_count; index++) printf("rank %d main %.6f initialized %.6f\n", index, times[index][0], times[index][1]);
  free(times);
}

int main(int argument_count, char **arguments) {
  double launch_times[2] = {read_seconds()};
  int rank, rank_count;
  MPI_Init(&argument_count, &arguments);
  launch_times[1] = read_seconds();
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  int next = (rank + 1) % rank_count, previous = (rank + rank_count - 1) % rank_count;
  for (long step = 0;; step++) {
    usleep(200000);
    long sent = step * rank_count + rank, received, sum;
    MPI_Sendrecv(&sent, 1, MPI_LONG, next, 0, &received, 1, MPI_LONG, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Allreduce(&received, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (received != step * rank_count + previous || sum != step * rank_count * rank_count + (long)rank_count * (rank_count - 1) / 2) {
      fprintf(stderr, "rank %d, step %ld: wrong message\n", rank, step);
      MPI_Abort(MPI_COMM_WORLD, 3);
    }
    if (rank == 0) printf("step %ld time %.6f sum %ld\n", step, read_seconds(), sum);
    if (step == 0) print_launch_times(launch_times, rank, rank_count);
    fflush(stdout);
  }
}
