#include <mpi.h>

#include "gate.h"

// Rank 0 spins around MPI_Test and rank 1 sleeps between probes, for messages that nobody sends.
int main(int argument_count, char **arguments) {
  int rank, value, is_done = 0;
  MPI_Request request;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Irecv(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    print_line("started");
    while (!is_done) MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
  }
  for (; !is_done; usleep(100000)) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &is_done, MPI_STATUS_IGNORE);
  return MPI_Finalize();
}
