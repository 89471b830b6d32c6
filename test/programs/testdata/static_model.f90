! A model in the style of Fortran 77 ocean codes: static arrays far larger than the part in use, large
! automatic arrays, a namelist, and every kind of Fortran file.
module state
  implicit none
  integer, parameter :: cell_count = 1000
  real(8) :: temperature(cell_count, 200000)  ! 1.6 GB of BSS
  integer :: level_count, stack_mib
  real(8) :: diffusivity
  namelist /parameters/ level_count, stack_mib, diffusivity
end module

program static_model
  use mpi
  use state
  implicit none
  integer, parameter :: log_unit = 10, direct_unit = 11, scratch_unit = 12
  integer :: rank, error_code, unit
  real(8) :: forcing(4)
  character(4) :: suffix

  call MPI_Init(error_code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error_code)
  write (suffix, '(i4.4)') rank
  open (newunit=unit, file='namelist', status='old')
  read (unit, parameters)
  close (unit)
  open (newunit=unit, file='forcing/wind.txt', status='old', action='read')
  read (unit, *) forcing
  close (unit)
  open (log_unit, file='log.'//suffix, position='append')
  open (direct_unit, file='results/levels.'//suffix, access='direct', recl=8*cell_count)
  open (scratch_unit, status='scratch', form='unformatted')
  write (scratch_unit) 0d0
  call run_steps(stack_mib*131072)
  call MPI_Finalize(error_code)

contains

  subroutine run_steps(work_size)
    integer, intent(in) :: work_size
    real(8) :: work(work_size), heat
    integer :: step, level, io_status

    work(::4096) = rank
    do
      if (rank == 0) then
        read (*, *, iostat=io_status) step
        if (io_status /= 0) step = -1
      end if
      call MPI_Bcast(step, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, error_code)
      if (step < 0) exit
      level = 1 + mod(step, level_count)
      rewind (scratch_unit)
      read (scratch_unit) heat
      work(::4096) = work(::4096)/2 + heat
      associate (column => temperature(:, level*(size(temperature, 2)/level_count)))
        column = column*diffusivity + forcing(1 + mod(step + rank, 4)) + sin(sum(work(::4096)))
        heat = sum(column)
        write (direct_unit, rec=level) column
      end associate
      call MPI_Allreduce(MPI_IN_PLACE, heat, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error_code)
      rewind (scratch_unit)
      write (scratch_unit) heat
      write (log_unit, *) step, heat
      if (mod(step, 3) == 0) flush (log_unit)
      if (rank == 0) call write_restart(step, heat)
    end do
  end subroutine

  subroutine write_restart(step, heat)
    integer, intent(in) :: step
    real(8), intent(in) :: heat

    open (newunit=unit, file='restart.txt', status='old')
    write (unit, *) step, heat
    close (unit)
    if (mod(step, 2) == 0) call system('cat restart.txt | tr -s " " >> archive.txt')
    write (*, '(a, i6, es25.17)') 'step', step, heat
    flush (6)
  end subroutine
end program
