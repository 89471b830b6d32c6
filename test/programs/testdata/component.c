// One component of a coupled model. It prints its argument's number of lines in each step, and calls
// a shared library if USE_LIBRARY is defined.
#include "steps.h"

#ifdef USE_LIBRARY
long compute_density(long temperature);
#else
static long compute_density(long temperature) { return temperature; }
#endif

int main(int argument_count, char **arguments) {
  initialize_mpi(MPI_THREAD_SINGLE);
  int line_count = argument_count > 1 ? atoi(arguments[1]) : 0, *application_index, is_set;
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &application_index, &is_set);
  CHECK(is_set);
  MPI_Comm component;
  MPI_Comm_split(MPI_COMM_WORLD, *application_index, rank, &component);
  uint64_t hash = *application_index;
  for (int step; read_step(&step);) {
    hash = mix_hash(hash, compute_density(step + rank));
    MPI_Allreduce(MPI_IN_PLACE, &hash, 1, MPI_UINT64_T, MPI_SUM, component);
    for (int index = 0; rank == 0 && index < line_count; index++) printf("value %d %0100lx\n", index, hash + index);
    report_step(step, hash);
  }
  return MPI_Finalize();
}
