! Makes 3 intercepted calls in each of 1000 rounds, through the binding selected at compile time.
program bindings
#if defined(USE_F08)
  use mpi_f08
#elif defined(USE_MODULE)
  use mpi
#endif
  implicit none
#if defined(USE_HEADER)
  include 'mpif.h'
#endif
  integer :: status, round, total

  call MPI_Init(status)
  do round = 1, 1000
    call MPI_Allreduce(round, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, status)
    call MPI_Bcast(total, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, status)
    call MPI_Barrier(MPI_COMM_WORLD, status)
    if (total /= round) error stop
  end do
  call MPI_Finalize(status)
end program
