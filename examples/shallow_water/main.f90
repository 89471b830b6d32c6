! A shallow-water ocean model with the communication, memory and file patterns of a large one.
!
! For given options and a given rank count, stdout and the files are the same bytes in every run.
program shallow_water
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi_f08
  use domain, only: decompose_domain, transpose_scratch
  use dynamics
  use options
  use output
  use physics
  use posix, only: catch_stop_signal, stop_signal_number
!$ use omp_lib, only: omp_set_num_threads
  implicit none
  integer :: step, last_step, thread_level, variable_length
  real(real64) :: wind, work_start = 0, work_end = 0, physics_start = 0, physics_seconds = 0

  ! OpenMP's default is a thread for every CPU, in every rank. Threads are used only on request.
  call get_environment_variable('OMP_NUM_THREADS', length=variable_length)
!$ if (variable_length == 0) call omp_set_num_threads(1)

  call MPI_Init_thread(MPI_THREAD_FUNNELED, thread_level)
  call parse_options()
  last_step = step_count
  if (stops_at_signal) call catch_stop_signal()
  call decompose_domain()
  call initialize_dynamics()
  call initialize_physics()
  call open_output()
  if (writes_timestamps) call write_timestamp(0, 0d0)

  do step = 1, step_count
    if (rank_time_interval > 0) physics_start = MPI_Wtime()
    if (writes_work_times) call cpu_time(work_start)
    wind = compute_wind(step)
    if (writes_work_times) call cpu_time(work_end)
    call rewrite_memory(wind + elevation(1, 1))
    if (rank_time_interval > 0) physics_seconds = physics_seconds + (MPI_Wtime() - physics_start)
    call transpose_scratch()
    call advance_dynamics(wind)
    if (is_due(report_interval)) then
      call write_report(step)
      if (stops_at_signal) call agree_on_stop()
    end if
    if (is_due(history_interval)) then
      call write_history(step)
      call write_restart()
    end if
    if (writes_timestamps) call write_timestamp(step, work_end - work_start)
    if (is_due(rank_time_interval)) then
      call write_rank_time(step, physics_seconds)
      physics_seconds = 0
    end if
    if (step == last_step) exit
  end do

  call close_output()
  call MPI_Finalize()

contains

  logical function is_due(interval)
    integer, intent(in) :: interval
    is_due = .false.
    if (interval > 0) is_due = mod(step, interval) == 0 .or. step == last_step
  end function

  ! The output then equals that of a run with --steps set to this step.
  subroutine agree_on_stop()
    logical :: has_signal, stops
    has_signal = stop_signal_number /= 0
    call MPI_Allreduce(has_signal, stops, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD)
    if (stops) last_step = step
  end subroutine

end program
