// Prints the nanoseconds that an MPI call without any work takes.
#include <mpi.h>
#include <stdio.h>

int main(void) {
  enum { CALL_COUNT = 20000000 };
  MPI_Init(NULL, NULL);
  double start = MPI_Wtime();
  for (int index = 0; index < CALL_COUNT; index++) MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
  printf("%.1f\n", (MPI_Wtime() - start) * 1e9 / CALL_COUNT);
  return MPI_Finalize();
}
