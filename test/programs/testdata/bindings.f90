! Reduces with MPI_IN_PLACE through each of the three Fortran bindings.
subroutine sum_with_include_file(values)
  implicit none
  include 'mpif.h'
  real(8) :: values(4)
  integer :: error_code
  call MPI_Allreduce(MPI_IN_PLACE, values, 4, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error_code)
end subroutine

subroutine gather_with_module(values)
  use mpi
  implicit none
  real(8) :: values(4)
  integer :: error_code
  call MPI_Allgather(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, values, 1, MPI_DOUBLE_PRECISION, MPI_COMM_WORLD, error_code)
end subroutine

program bindings
  use mpi_f08
  implicit none
  real(8), asynchronous :: values(4)
  type(MPI_Request) :: request
  integer :: rank, step, io_status

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  values = 0
  do
    if (rank == 0) then
      read (*, *, iostat=io_status) step
      if (io_status /= 0) step = -1
    end if
    call MPI_Bcast(step, 1, MPI_INTEGER, 0, MPI_COMM_WORLD)
    if (step < 0) exit
    values = values/17 + sin(real(step + rank, 8))
    call sum_with_include_file(values)
    values = values + rank
    call gather_with_module(values)
    call MPI_Iallreduce(MPI_IN_PLACE, values, 4, MPI_DOUBLE_PRECISION, MPI_MAX, MPI_COMM_WORLD, request)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    if (rank == 0) write (*, '(a, i6, 4es25.17)') 'step', step, values
    flush (6)
  end do
  call MPI_Finalize()
end program
