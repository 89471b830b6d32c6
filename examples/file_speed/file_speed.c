// file_speed times how all ranks write and read files at once: file_speed MIB_PER_RANK...
//
// For each size it runs every pattern REPEAT_COUNT times, prints the slowest rank's time, and checks
// every byte that it reads back. Only the rank files of the first size remain.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum {
  REPEAT_COUNT = 3,
  MEBIBYTE = 1 << 20,
  RECORD_BYTES = 8000,
  // Larger sizes run only the pattern with one file for each rank, and read back this much.
  MAX_SHARED_MIB = 32,
};

static uint64_t block[MEBIBYTE / sizeof(uint64_t)], actual[MEBIBYTE / sizeof(uint64_t)];
static int rank, rank_count, mib_per_rank, repeat_index;

static void require(int condition, const char *description) {
  if (!condition) {
    fprintf(stderr, "file_speed: rank %d: %s failed (errno %d)\n", rank, description, errno);
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
}

// fill_block gives block the incompressible contents of one writer.
static void fill_block(int writer) {
  uint64_t state = (uint64_t)writer * REPEAT_COUNT + repeat_index + 1;
  for (size_t index = 0; index < sizeof block / sizeof *block; index++) {
    state = state * 6364136223846793005u + 1442695040888963407u;
    block[index] = state ^ state >> 32;
  }
}

// stamp_block makes each page of the first length bytes unique to the piece with the given index.
static void stamp_block(int piece_index, size_t length) {
  for (size_t index = 0; index < length / sizeof *block; index += 512) block[index] = (uint64_t)piece_index << 32 | index;
}

// A layout says where each piece of a writer's data lies.
struct layout {
  const char *name;
  int is_shared;
  size_t piece_bytes;
  off_t (*get_offset)(int writer, int piece_index);
};

static off_t get_own_offset(int writer, int piece_index) { return (void)writer, (off_t)piece_index * MEBIBYTE; }
static off_t get_block_offset(int writer, int piece_index) { return ((off_t)writer * mib_per_rank + piece_index) * MEBIBYTE; }
static off_t get_record_offset(int writer, int piece_index) { return ((off_t)piece_index * rank_count + writer) * RECORD_BYTES; }

static const struct layout own_files = {"rank-files", 0, MEBIBYTE, get_own_offset};
static const struct layout shared_blocks = {"mpi-io", 1, MEBIBYTE, get_block_offset};
static const struct layout shared_records = {"direct-access", 1, RECORD_BYTES, get_record_offset};

static const char *get_path(const struct layout *layout, int writer) {
  static char path[64];
  snprintf(path, sizeof path, "%s-%d-%d.dat", layout->name, mib_per_rank, layout->is_shared ? 0 : writer);
  return path;
}

static int count_pieces(const struct layout *layout, int mebibytes) { return (size_t)mebibytes * MEBIBYTE / layout->piece_bytes; }

static void write_with_posix(const struct layout *layout) {
  int descriptor = open(get_path(layout, rank), O_WRONLY | O_CREAT, 0644);
  require(descriptor >= 0, "open");
  for (int index = 0; index < count_pieces(layout, mib_per_rank); index++) {
    stamp_block(index, layout->piece_bytes);
    require(pwrite(descriptor, block, layout->piece_bytes, layout->get_offset(rank, index)) == (ssize_t)layout->piece_bytes, "pwrite");
  }
  require(close(descriptor) == 0, "close");
}

static void write_with_mpi(const struct layout *layout) {
  MPI_File file;
  require(MPI_File_open(MPI_COMM_WORLD, get_path(layout, rank), MPI_MODE_WRONLY | MPI_MODE_CREATE, MPI_INFO_NULL, &file) == MPI_SUCCESS, "MPI_File_open");
  for (int index = 0; index < count_pieces(layout, mib_per_rank); index++) {
    stamp_block(index, layout->piece_bytes);
    require(MPI_File_write_at(file, layout->get_offset(rank, index), block, layout->piece_bytes, MPI_BYTE, MPI_STATUS_IGNORE) == MPI_SUCCESS, "MPI_File_write_at");
  }
  require(MPI_File_close(&file) == MPI_SUCCESS, "MPI_File_close");
}

static int get_read_mib(void) { return mib_per_rank < MAX_SHARED_MIB ? mib_per_rank : MAX_SHARED_MIB; }

// The writer is half the ranks away, and so on another host.
static int get_distant_rank(void) { return (rank + rank_count / 2) % rank_count; }

static void read_distant_data(const struct layout *layout) {
  int writer = get_distant_rank(), descriptor = open(get_path(layout, writer), O_RDONLY);
  require(descriptor >= 0, "open");
  for (int index = 0; index < count_pieces(layout, get_read_mib()); index++) {
    stamp_block(index, layout->piece_bytes);
    require(pread(descriptor, actual, layout->piece_bytes, layout->get_offset(writer, index)) == (ssize_t)layout->piece_bytes, "pread");
    require(memcmp(actual, block, layout->piece_bytes) == 0, "comparison of the contents");
  }
  require(close(descriptor) == 0, "close");
}

static void time_phase(const char *verb, const struct layout *layout, int mebibytes, void (*run)(const struct layout *)) {
  MPI_Barrier(MPI_COMM_WORLD);
  double start = MPI_Wtime(), seconds, slowest;
  run(layout);
  seconds = MPI_Wtime() - start;
  MPI_Allreduce(&seconds, &slowest, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  if (rank == 0) {
    printf("%-5s %-13s %4d MiB per rank: slowest rank %8.3f s, total %7.0f MiB/s\n", verb, layout->name, mebibytes, slowest, (double)mebibytes * rank_count / slowest);
  }
}

static void run_pattern(const struct layout *layout, void (*write_data)(const struct layout *), int keeps_files) {
  for (repeat_index = 0; repeat_index < REPEAT_COUNT; repeat_index++) {
    fill_block(rank);
    time_phase("write", layout, mib_per_rank, write_data);
    if (repeat_index == 0) {
      fill_block(get_distant_rank());
      time_phase("read", layout, get_read_mib(), read_distant_data);
    }
    if ((rank == 0 || !layout->is_shared) && !(keeps_files && repeat_index == REPEAT_COUNT - 1)) require(unlink(get_path(layout, rank)) == 0, "unlink");
    MPI_Barrier(MPI_COMM_WORLD);
    sleep(1);  // The file system frees the space in the background.
  }
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  setvbuf(stdout, NULL, _IOLBF, 0);
  require(argc > 1, "check of the usage, file_speed MIB_PER_RANK...,");
  for (int index = 1; index < argc; index++) {
    mib_per_rank = atoi(argv[index]);
    require(mib_per_rank > 0, "check that each argument is a positive number of MiB");
    run_pattern(&own_files, write_with_posix, index == 1);
    if (mib_per_rank <= MAX_SHARED_MIB) {
      run_pattern(&shared_blocks, write_with_mpi, 0);
      run_pattern(&shared_records, write_with_posix, 0);
    }
  }
  MPI_Finalize();
  return 0;
}
