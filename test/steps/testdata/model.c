// Usage: model LABEL [GATE_PATH | abort | crash]
// Rank 0 prints the size of the world, of its node, and the sums of all ranks and application numbers.
// With a path, the ranks communicate until it exists.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  int rank, rank_count, node_size, *application_number, has_number;
  const char *action = argument_count > 2 ? arguments[2] : "";
  MPI_Comm node;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &node_size);
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &application_number, &has_number);
  if (rank == rank_count - 1 && strcmp(action, "abort") == 0) MPI_Abort(MPI_COMM_WORLD, 7);
  if (rank == rank_count - 1 && strcmp(action, "crash") == 0) _exit(5);
  if (*action == '/') {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("%s waits\n", arguments[1]), fflush(stdout);
    for (int is_open = 0; !is_open; usleep(10000)) {
      is_open = access(action, F_OK) == 0;
      MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
    }
  }
  int sums[] = {rank, has_number && *application_number > 0 ? *application_number : 0};
  MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("%s: %d ranks, node of %d, sums %d %d\n", arguments[1], rank_count, node_size, sums[0], sums[1]), fflush(stdout);
  return MPI_Finalize();
}
