#include <mpi.h>

#include "gate.h"

// In each round, the ranks append a line to one file in the order of their numbers, and print it.
int main(int argument_count, char **arguments) {
  int rank, rank_count, round_count = 0, is_last = 0;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  for (; !is_last; round_count++) {
    for (int writer = 0; writer < rank_count; writer++) {
      if (writer == rank) {
        FILE *file = fopen("lines", "a");
        REQUIRE(file && fprintf(file, "%d\n", round_count * rank_count + rank) > 0 && fclose(file) == 0);
        printf("round %d of rank %d\n", round_count, rank);
        fflush(stdout);
      }
      MPI_Barrier(MPI_COMM_WORLD);
    }
    if (round_count == 0) print_line("started");
    is_last = is_gate_open("end");
    MPI_Bcast(&is_last, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  if (rank == 0) {
    FILE *file = fopen("lines", "r");
    int value, line_count = 0, wrong_count = 0;
    while (fscanf(file, "%d", &value) == 1) wrong_count += value != line_count++;
    printf("rounds: %d\nresult: %d wrong lines\n", round_count, wrong_count + abs(line_count - round_count * rank_count));
  }
  return MPI_Finalize();
}
