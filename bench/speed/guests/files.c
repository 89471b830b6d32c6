// Usage: files OPERATION COUNT BYTES [OPERATION COUNT BYTES]...
//
// All ranks perform each operation at once, in the working directory, and verify the results:
//   write   COUNT writes of BYTES to a file of the rank's own, and its close
//   read    COUNT reads of BYTES from the file "input", whose block i is filled with 1 + i % 255
//   create  COUNT new files of BYTES each
//   stat    COUNT calls of stat on "input"
// Rank 0 prints the seconds that each operation took.
#include <fcntl.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int rank;

static void require_success(bool is_successful, const char *operation) {
  if (!is_successful) perror(operation), MPI_Abort(MPI_COMM_WORLD, 1);
}

static const char *format_path(long file_index) {
  static char path[64];
  snprintf(path, sizeof path, "output.%d.%ld", rank, file_index);
  return path;
}

static void write_file(const char *path, long seed, long block_count, char *block, long length) {
  int file = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0644);
  for (long index = 0; index < block_count; index++) {
    require_success(write(file, memset(block, 1 + (seed + index) % 255, length), length) == length, "write");
  }
  require_success(close(file) == 0, "close");
}

static void verify_file(const char *path, long seed, long block_count, char *block, long length) {
  FILE *input = fopen(path, "r");
  for (long index = 0; index < block_count; index++) {
    require_success(input && fread(block, length, 1, input) == 1, "read");
    require_success(block[0] == (char)(1 + (seed + index) % 255) && memcmp(block, block + 1, length - 1) == 0, "verify");
  }
  require_success(fclose(input) == 0, "close");
}

static double measure_operation(const char *operation, long count, long length) {
  long file_count = strcmp(operation, "create") == 0 ? count : strcmp(operation, "write") == 0;
  char *block = memset(malloc(length), 0, length);
  struct stat status;
  MPI_Barrier(MPI_COMM_WORLD);
  double start_time = MPI_Wtime();
  for (long index = 0; index < file_count; index++) write_file(format_path(index), rank + index, count / file_count, block, length);
  if (strcmp(operation, "read") == 0) verify_file("input", 0, count, block, length);
  for (long index = 0; strcmp(operation, "stat") == 0 && index < count; index++) require_success(stat("input", &status) == 0, "stat");
  MPI_Barrier(MPI_COMM_WORLD);
  double seconds = MPI_Wtime() - start_time;

  for (long index = 0; index < file_count; index++) {
    verify_file(format_path(index), rank + index, count / file_count, block, length);
    require_success(unlink(format_path(index)) == 0, "unlink");
  }
  free(block);
  MPI_Barrier(MPI_COMM_WORLD);
  return seconds;
}

int main(int argument_count, char **arguments) {
  if (argument_count % 3 != 1) return 2;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  double seconds[argument_count];
  for (int index = 1; index < argument_count; index += 3) {
    seconds[index] = measure_operation(arguments[index], atol(arguments[index + 1]), atol(arguments[index + 2]));
  }
  if (rank == 0) {
    printf("seconds");
    for (int index = 1; index < argument_count; index += 3) printf(" %.9f", seconds[index]);
    printf("\n"), fflush(stdout);
  }
  MPI_Finalize();
  return 0;
}
