// An MPI program whose first argument selects how it behaves. Rank 1 is the one that misbehaves.
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/msg.h>
#include <unistd.h>

enum { ROUND_MICROSECONDS = 20000, MEBIBYTE = 1 << 20 };

static int rank;

// The test opens a gate by creating a file in a directory that it mounts.
static void wait_for_gate(const char *directory, const char *name) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", directory, name);
  while (access(path, F_OK) != 0) usleep(ROUND_MICROSECONDS);
}

static void print_line(const char *text) {
  printf("%s\n", text);
  fflush(stdout);
}

static void misbehave(const char *scenario) {
  if (strcmp(scenario, "abort") == 0) MPI_Abort(MPI_COMM_WORLD, 17);
  if (strcmp(scenario, "exit") == 0) exit(5);
  if (strcmp(scenario, "exit-zero") == 0) exit(0);
  if (strcmp(scenario, "segfault") == 0) *(volatile int *)NULL = 1;
  if (strcmp(scenario, "message-queue") == 0 && msgget(IPC_PRIVATE, 0600) < 0) exit(99);
  if (strcmp(scenario, "allocate") == 0) {
    for (int count = 0; count < 2048; count++) {
      volatile char *block = malloc(MEBIBYTE);
      for (int offset = 0; offset < MEBIBYTE; offset += 4096) block[offset] = 1;
    }
    exit(99);
  }
}

static int run_failure(const char *scenario) {
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    print_line("last line before the failure");
    misbehave(scenario);
  }
  for (;;) {
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(ROUND_MICROSECONDS);
  }
  return 99;
}

// Rank 0 is late for MPI_Init and MPI_Finalize, and exits last.
static int run_gates(const char *directory) {
  int is_late = strcmp(getenv("PMI_RANK"), "0") == 0, sum;
  if (is_late) print_line("before init"), wait_for_gate(directory, "init");
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (is_late) print_line("before finalize"), wait_for_gate(directory, "finalize");
  MPI_Finalize();
  char name[32];
  snprintf(name, sizeof name, "rank-%d", rank);
  FILE *file = fopen(name, "a");
  fprintf(file, "sum %d\n", sum);
  if (is_late) print_line("before exit"), wait_for_gate(directory, "exit");
  return 0;
}

int main(int argc, char **argv) {
  if (argc == 3 && strcmp(argv[1], "gates") == 0) return run_gates(argv[2]);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (strcmp(argv[1], "late-exit") != 0) return run_failure(argv[1]);
  if (rank == 1) print_line("last line before the failure");
  MPI_Finalize();
  return rank == 1 ? 7 : 0;
}
