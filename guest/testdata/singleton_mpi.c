// An MPI library with the ABI of MPICH that ignores PMI_FD, as a build for another launcher does.
int MPIR_Dup_fn(void) { return 0; }

int MPI_Init(int *argument_count, char ***arguments) { return 0; }

int PMPI_Comm_size(int communicator, int *size) {
  *size = communicator == 0x44000000 ? 1 : -1;
  return 0;
}
