// Passes 64 KiB around a ring every 20 ms, forever.
#include <mpi.h>
#include <unistd.h>

int main(void) {
  static char buffer[64 << 10];
  int rank, rank_count;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  for (;; usleep(20000)) {
    MPI_Sendrecv_replace(buffer, sizeof buffer, MPI_CHAR, (rank + 1) % rank_count, 0, (rank + rank_count - 1) % rank_count, 0, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
  }
}
