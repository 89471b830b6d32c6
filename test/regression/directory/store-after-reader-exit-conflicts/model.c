#include <mpi.h>
#include <sys/mman.h>

#include "gate.h"

enum { ROUND_COUNT = 120 };

int main(void) {
  const char *commands[] = {"exec ./static-reader munmap", "exec ./static-reader exit", "exec ./dynamic-reader exit", "exec ./dynamic-reader _exit"};
  int rank, wrong_count = 0;
  volatile char *counter = NULL;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    int descriptor = open("counter", O_RDWR | O_CREAT, 0644);
    REQUIRE(ftruncate(descriptor, 4096) == 0 && (counter = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)) != MAP_FAILED);
  }
  for (int round = 0; round < ROUND_COUNT; round++) {
    FILE *reader = NULL;
    if (rank == 0) *counter = round;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
      REQUIRE(reader = popen(commands[round % 4], "r"));
      wrong_count += fgetc(reader) != round;
      if (round % 4 != 0) REQUIRE(fgetc(reader) == EOF);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (reader) REQUIRE(pclose(reader) == 0);
  }
  if (rank == 1) printf("result: %d wrong values\n", wrong_count);
  MPI_Finalize();
}
