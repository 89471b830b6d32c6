// Exercises an MPI library for the tests and benchmarks of the virtual network. The first argument
// selects the mode, and rank 0 prints the results.
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

static int rank, rank_count;

static uint64_t hash_values(const double *values, int count) {
  uint64_t hash = 14695981039346656037u;
  for (size_t i = 0; i < count * sizeof *values; i++) hash = (hash ^ ((const uint8_t *)values)[i]) * 1099511628211u;
  return hash;
}

// The values differ widely in magnitude, so every order of summation gives other bits.
static void print_reductions(void) {
  enum { max_count = 65536, repetition_count = 8 };
  static double input[max_count], output[max_count];
  srand48(rank + 1);
  for (int count = 1; count <= max_count; count *= 16) {
    uint64_t allreduce_hash = 0, reduce_hash = 0;
    for (int repetition = 0; repetition < repetition_count; repetition++) {
      for (int i = 0; i < count; i++) input[i] = (drand48() - 0.5) / (drand48() + 1e-3);
      MPI_Allreduce(input, output, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
      allreduce_hash ^= hash_values(output, count);
      MPI_Reduce(input, output, count, MPI_DOUBLE, MPI_SUM, 0, MPI_COMM_WORLD);
      reduce_hash ^= hash_values(output, count);
    }
    if (rank == 0) printf("count %d allreduce %016lx reduce %016lx\n", count, allreduce_hash, reduce_hash);
  }
}

static void print_application_index(void) {
  int *index, is_set, sum;
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &index, &is_set);
  MPI_Reduce(index, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("appnum sum %d\n", sum);
}

static void print_refusals(void) {
  char port[MPI_MAX_PORT_NAME];
  MPI_Comm children;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  int lookup_result = MPI_Lookup_name("service", MPI_INFO_NULL, port);
  int spawn_result = MPI_Comm_spawn("true", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &children, MPI_ERRCODES_IGNORE);
  if (rank == 0) printf("lookup failed %d spawn failed %d\n", lookup_result != MPI_SUCCESS, spawn_result != MPI_SUCCESS);
}

// Prints the mean one-way time between ranks 0 and 1, in microseconds.
static void print_one_way_time(int size, int round_count) {
  char *message = calloc(size, 1);
  double start = 0;
  for (int round = -round_count / 10; round < round_count; round++) {
    if (round == 0) start = MPI_Wtime();
    if (rank == 0) MPI_Send(message, size, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    MPI_Recv(message, size, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Send(message, size, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  }
  if (rank == 0) printf("%.2f\n", (MPI_Wtime() - start) * 1e6 / round_count / 2);
  free(message);
}

static volatile sig_atomic_t is_signaled;

static void handle_signal(int number) { is_signaled = number; }

static void sleep_until_signal(void) {
  signal(SIGUSR2, handle_signal);
  MPI_Barrier(MPI_COMM_WORLD);
  prctl(PR_SET_NAME, "sleeping");
  while (!is_signaled) sleep(1);
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const char *mode = argv[1];
  if (strcmp(mode, "reductions") == 0) print_reductions();
  if (strcmp(mode, "appnum") == 0) print_application_index();
  if (strcmp(mode, "refusals") == 0) print_refusals();
  if (strcmp(mode, "pingpong") == 0) print_one_way_time(atoi(argv[2]), atoi(argv[3]));
  if (strcmp(mode, "sleep") == 0) sleep_until_signal();
  if (strcmp(mode, "abort") == 0 && rank == 1) MPI_Abort(MPI_COMM_WORLD, 42);
  MPI_Barrier(MPI_COMM_WORLD);
  fflush(stdout);
  return MPI_Finalize();
}
