// Usage: files OPERATION COUNT BYTES [OPERATION COUNT BYTES]...
//
// All ranks perform each operation at once, in the working directory, and verify the results:
//   write   COUNT writes of BYTES to a file of the rank's own, and its close
//   read    COUNT reads of BYTES from the file "input", whose block i is filled with 1 + i % 255
//   create  COUNT new files of BYTES each
//   private the same, in the existing directory rank-RANK
//   leave   like create, and the files stay as the output
//   rename  COUNT renames of a file of BYTES
//   append  COUNT times open, append BYTES and close
//   update  COUNT times read a block of BYTES and then write it, as netCDF does
//   reread  COUNT reads of BYTES from a file that the rank has just written
//   record  COUNT records of BYTES for each rank, interleaved in one file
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

static int rank, rank_count;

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

static void append_blocks(const char *path, long seed, long block_count, char *block, long length) {
  for (long index = 0; index < block_count; index++) {
    int file = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    require_success(write(file, memset(block, 1 + (seed + index) % 255, length), length) == length && close(file) == 0, "append");
  }
}

// Each write covers the previous block again, and ends with a new one.
static void update_blocks(const char *path, long seed, long block_count, char *block, long length) {
  int file = open(path, O_RDWR | O_CREAT, 0644);
  for (long index = 0; index < block_count; index++) {
    off_t offset = index > 0 ? (index - 1) * length : 0;
    long old_length = index > 0 ? length : 0;
    require_success(lseek(file, offset, SEEK_SET) == offset && read(file, block, 2 * length) == old_length, "read");
    memset(block + old_length, 1 + (seed + index) % 255, length);
    require_success(lseek(file, offset, SEEK_SET) == offset && write(file, block, old_length + length) == old_length + length, "write");
  }
  require_success(close(file) == 0, "close");
}

static void write_records(long record_count, char *block, long length) {
  int file = open("records", O_RDWR | O_CREAT, 0644);
  for (long index = rank; index < record_count * rank_count; index += rank_count) {
    require_success(pwrite(file, memset(block, 1 + index % 255, length), length, index * length) == length, "pwrite");
  }
  require_success(close(file) == 0, "close");
}

static double measure_operation(const char *operation, long count, long length) {
#define IS(name) (strcmp(operation, name) == 0)
  long file_count = IS("create") || IS("private") || IS("leave") ? count : IS("write") || IS("append") || IS("update") || IS("reread");
  char *block = memset(malloc(2 * length), 0, 2 * length);
  struct stat status;
  char directory[32];
  snprintf(directory, sizeof directory, "rank-%d", rank);
  if (IS("private")) require_success(chdir(directory) == 0, "chdir");
  if (IS("reread")) write_file(format_path(0), rank, count, block, length);
  if (IS("rename")) write_file(format_path(0), rank, 1, block, length);
  MPI_Barrier(MPI_COMM_WORLD);
  double start_time = MPI_Wtime();
  for (long index = 0; index < file_count; index++) {
    (IS("append") ? append_blocks : IS("update") ? update_blocks : IS("reread") ? verify_file : write_file)(
        format_path(index), rank + index, count / file_count, block, length);
  }
  if (IS("read")) verify_file("input", 0, count, block, length);
  for (long index = 0; IS("rename") && index < count; index++) {
    char previous_path[64];
    strcpy(previous_path, format_path(index));
    require_success(rename(previous_path, format_path(index + 1)) == 0, "rename");
  }
  if (IS("record")) write_records(count, block, length);
  for (long index = 0; IS("stat") && index < count; index++) require_success(stat("input", &status) == 0, "stat");
  MPI_Barrier(MPI_COMM_WORLD);
  double seconds = MPI_Wtime() - start_time;

  for (long index = 0; index < file_count; index++) {
    verify_file(format_path(index), rank + index, count / file_count, block, length);
    require_success(IS("leave") || unlink(format_path(index)) == 0, "unlink");
  }
  if (IS("record") && rank == 0) verify_file("records", 0, count * rank_count, block, length), require_success(unlink("records") == 0, "unlink");
  if (IS("private")) require_success(chdir("..") == 0, "chdir");
  free(block);
  MPI_Barrier(MPI_COMM_WORLD);
  return seconds;
}

int main(int argument_count, char **arguments) {
  if (argument_count % 3 != 1) return 2;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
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
