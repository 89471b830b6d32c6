// Prints the version of libversion.so once the file argv[1] exists.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int get_version(void);

int main(int argc, char **argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("started");
  fflush(stdout);
  while (access(argv[1], F_OK) != 0) usleep(20000);
  printf("version %d\n", get_version());
  return MPI_Finalize();
}
