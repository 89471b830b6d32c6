// Usage: files WRITE_COUNT WRITE_BYTES
//
// Every rank writes a file of its own in the working directory, closes it and verifies it. Rank 0
// prints the seconds until all files were closed.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void require_success(int is_successful, const char *operation) {
  if (!is_successful) perror(operation), MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int argument_count, char **arguments) {
  int rank;
  if (argument_count != 3) return 2;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  long write_count = atol(arguments[1]), length = atol(arguments[2]);
  char path[32], *expected = malloc(length), *actual = malloc(length);
  snprintf(path, sizeof path, "output.%d", rank);

  MPI_Barrier(MPI_COMM_WORLD);
  double start_time = MPI_Wtime();
  int file = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0644);
  for (long index = 0; index < write_count; index++) {
    require_success(write(file, memset(expected, 1 + (rank + index) % 255, length), length) == length, "write");
  }
  require_success(close(file) == 0, "close");
  MPI_Barrier(MPI_COMM_WORLD);
  double seconds = MPI_Wtime() - start_time;

  FILE *input = fopen(path, "r");
  for (long index = 0; index < write_count; index++) {
    memset(expected, 1 + (rank + index) % 255, length);
    require_success(input && fread(actual, length, 1, input) == 1 && memcmp(actual, expected, length) == 0, "verify");
  }
  require_success(fclose(input) == 0 && unlink(path) == 0, "remove");
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("seconds %.9f\n", seconds), fflush(stdout);
  MPI_Finalize();
  return 0;
}
