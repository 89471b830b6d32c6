// Rank 0 waits in MPI_Sendrecv for rank 1, which sleeps. Arguments: rounds, milliseconds of a round.
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  int rank;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int round = 0; round < atoi(arguments[1]); round++) {
    if (rank == 1) usleep(1000 * atoi(arguments[2]));
    // MPI_Sendrecv has the most arguments of all intercepted functions.
    int sent = 2 * round + rank, received = -1;
    MPI_Status status;
    MPI_Sendrecv(&sent, 1, MPI_INT, 1 - rank, 7, &received, 1, MPI_INT, 1 - rank, 7, MPI_COMM_WORLD, &status);
    if (received != 2 * round + 1 - rank || status.MPI_TAG != 7) return 1;
  }
  return MPI_Finalize();
}
