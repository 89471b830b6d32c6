#include <mpi.h>

#include "gate.h"

__attribute__((noinline)) static void wait_for_missing_message(void) {
  int value;
  print_line("deadlock");
  MPI_Recv(&value, 1, MPI_INT, 0, 99, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  print_line("received");
}

// Rank 1 waits for a message that nobody sends, unless the gate "repaired" is open.
int main(int argument_count, char **arguments) {
  int rank;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    print_line("started");
    wait_for_gate("continue");
    if (!is_gate_open("repaired")) wait_for_missing_message();
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) print_line("result: finished");
  return MPI_Finalize();
}
