#include <mpi.h>
#include <sys/mman.h>
#include "gate.h"

enum { ROUND_COUNT = 300 };

int main(void) {
  int rank, wrong_count = 0;
  volatile int *counter = NULL;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    int descriptor = open("counter", O_RDWR | O_CREAT, 0644);
    REQUIRE(ftruncate(descriptor, 4096) == 0 && (counter = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)) != MAP_FAILED);
  }
  for (int round = 0; round < ROUND_COUNT; round++) {
    if (rank == 0) *counter = round;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
      int descriptor = open("counter", O_RDONLY);
      REQUIRE((counter = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0)) != MAP_FAILED);
      if (round % 2 == 0) close(descriptor);
      wrong_count += *counter != round;
      munmap((void *)counter, 4096);
      if (round % 2 == 1) close(descriptor);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 1) printf("result: %d wrong values\n", wrong_count);
  MPI_Finalize();
}
