// Tests for a message that nobody sends. The argument selects what happens between two tests.
#include <mpi.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  MPI_Init(&argument_count, &arguments);
  int values[3], is_done = 0;
  MPI_Request requests[3];
  for (int index = 0; index < 3; index++) MPI_Irecv(&values[index], 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &requests[index]);
  if (strcmp(arguments[1], "spin") == 0) {
    while (!is_done) {
      for (int index = 0; index < 3; index++) MPI_Test(&requests[index], &is_done, MPI_STATUS_IGNORE);
    }
  } else if (strcmp(arguments[1], "sleep") == 0) {
    for (; !is_done; usleep(1000)) MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &is_done, MPI_STATUS_IGNORE);
  } else if (strcmp(arguments[1], "search") == 0) {
    for (unsigned long key = 0; !is_done && key * key != (unsigned long)argument_count; key++) MPI_Test(&requests[0], &is_done, MPI_STATUS_IGNORE);
  } else {
    while (!is_done && MPI_Wtime() < 1e18) MPI_Test(&requests[0], &is_done, MPI_STATUS_IGNORE);
  }
  MPI_Finalize();
}
