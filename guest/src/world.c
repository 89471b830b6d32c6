// Stops a program whose MPI library has not joined the job. Such a library makes each rank a job of
// one rank, and all of them would compute the whole problem into the same files.
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "library.h"

// MPI_COMM_WORLD in the ABI of MPICH, whose libraries all export MPIR_Dup_fn.
enum { MPICH_WORLD = 0x44000000 };

// Returns 0 for a library whose ABI is neither that of Open MPI nor that of MPICH.
static int get_world_size(void *library) {
  int size = 0;
  int (*get_size)(long communicator, int *size) = dlsym(library, "PMPI_Comm_size");
  // A program has its own copy of Open MPI's variable, which the library uses too.
  void *world = dlsym(RTLD_DEFAULT, "ompi_mpi_comm_world");
  if (!world) world = dlsym(library, "ompi_mpi_comm_world");
  if (get_size && (world || dlsym(library, "MPIR_Dup_fn"))) get_size(world ? (long)world : MPICH_WORLD, &size);
  return size;
}

void verify_world_size(void *initializer) {
  const char *expected = getenv("PMI_SIZE");
  Dl_info object;
  if (!expected || atoi(expected) <= 1 || !getenv("PMI_FD") || !dladdr(initializer, &object)) return;
  void *library = dlopen(object.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
  if (!library) return;
  if (get_world_size(library) == 1) {
    fprintf(stderr, "libgang.so: MPI_COMM_WORLD has 1 rank, expected %s: %s does not use the PMI-1 server in PMI_FD. Use another build of MPI\n",
            expected, object.dli_fname);
    _exit(EXIT_FAILURE);
  }
  dlclose(library);
}
