! The model's files, each with an access pattern of real models:
!
!   model.log               written by rank 0 and open for the whole run
!   history_NNNNNNNNN.dat   the elevation, tile by tile, gathered to rank 0
!   restart.dat             overwritten in place by all ranks, with MPI-IO
!   scratch_RANK.tmp        unlinked at once, then written and read back
module output
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, output_unit, real64
  use mpi_f08
  use domain
  use dynamics
  use options, only: n => tile_size, writes_work_times
  use physics, only: get_memory_checksum, mix_bits
  use posix
  implicit none
  private
  public :: open_output, write_report, write_history, write_restart, write_timestamp, write_rank_time, close_output

  integer, parameter :: scratch_record_count = 4
  integer :: log_unit, scratch_unit, report_count = 0
  ! Covers everything read back from the scratch file.
  integer(int64) :: scratch_checksum = 0

contains

  subroutine open_output()
    character(100) :: text
    write (text, '(a, i0, a)') 'scratch_', rank, '.tmp'
    open (newunit=scratch_unit, file=text, status='replace', access='direct', form='unformatted', recl=8 * n * n)
    call unlink_file(trim(text))
    ! Without this, MPI-IO errors are silent.
    call MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL)
    if (rank == 0) open (newunit=log_unit, file='model.log', status='replace', action='write')
    write (text, '(a, 3(i0, a))') 'shallow_water: ', rank_count, ' ranks, ', &
      tile_counts(1) * n, ' x ', tile_counts(2) * n, ' points'
    call write_line(text)
  end subroutine

  subroutine write_line(text)
    character(*), intent(in) :: text
    if (rank /= 0) return
    write (output_unit, '(a)') trim(text)
    write (log_unit, '(a)') trim(text)
    flush (output_unit)
    flush (log_unit)
  end subroutine

  subroutine write_report(step)
    integer, intent(in) :: step
    character(100) :: text
    real(real64) :: mean_elevation, mean_energy
    mean_elevation = get_mean_elevation()
    mean_energy = get_mean_energy()
    write (text, '(a, i0, 2(a, es23.16))') 'step ', step, ' elevation ', mean_elevation, ' energy ', mean_energy
    call write_line(text)
    call cycle_scratch_record()
  end subroutine

  ! Reads the oldest record of the scratch file and replaces it with the current elevation.
  subroutine cycle_scratch_record()
    real(real64) :: earlier(n, n)
    integer :: record
    record = 1 + mod(report_count, scratch_record_count)
    if (report_count >= scratch_record_count) then
      read (scratch_unit, rec=record) earlier
      scratch_checksum = ieor(mix_bits(scratch_checksum), iparity(transfer(earlier, [0_int64])))
    end if
    write (scratch_unit, rec=record) elevation(1:n, 1:n)
    flush (scratch_unit)
    report_count = report_count + 1
  end subroutine

  subroutine write_history(step)
    integer, intent(in) :: step
    real(real64) :: tile(n, n)
    real(real64), allocatable :: tiles(:, :, :)
    character(32) :: path
    integer :: unit
    tile = elevation(1:n, 1:n)
    allocate (tiles(n, n, merge(rank_count, 1, rank == 0)))
    call MPI_Gather(tile, n * n, MPI_DOUBLE_PRECISION, tiles, n * n, MPI_DOUBLE_PRECISION, 0, grid)
    if (rank /= 0) return
    write (path, '(a, i9.9, a)') 'history_', step, '.dat'
    open (newunit=unit, file=path, status='replace', access='stream', action='write')
    write (unit) step, tile_counts, n, tiles
    close (unit)
  end subroutine

  subroutine write_restart()
    real(real64) :: state(n, n, 3)
    integer(MPI_OFFSET_KIND) :: tile_bytes
    type(MPI_File) :: file
    state = reshape([elevation(1:n, 1:n), u(1:n, 1:n), v(1:n, 1:n)], shape(state))
    tile_bytes = 8_int64 * size(state)
    call MPI_File_open(grid, 'restart.dat', MPI_MODE_WRONLY + MPI_MODE_CREATE, MPI_INFO_NULL, file)
    call MPI_File_write_at_all(file, rank * tile_bytes, state, size(state), MPI_DOUBLE_PRECISION, MPI_STATUS_IGNORE)
    call MPI_File_close(file)
  end subroutine

  subroutine write_timestamp(step, work_seconds)
    integer, intent(in) :: step
    real(real64), intent(in) :: work_seconds
    type(timespec) :: time
    real(real64) :: max_work_seconds
    character(20) :: work_text
    if (writes_work_times) call MPI_Reduce(work_seconds, max_work_seconds, 1, MPI_DOUBLE_PRECISION, MPI_MAX, 0, MPI_COMM_WORLD)
    if (rank /= 0) return
    time = get_wall_time()
    work_text = ''
    if (writes_work_times) write (work_text, '(a, es13.6)') ' work ', max_work_seconds
    write (error_unit, '(a, i0, a, i0, a, i6.6, a)') &
      'step ', step, ' time ', time%seconds, '.', time%nanoseconds / 1000, trim(work_text)
    flush (error_unit)
  end subroutine

  subroutine write_rank_time(step, physics_seconds)
    integer, intent(in) :: step
    real(real64), intent(in) :: physics_seconds
    write (error_unit, '(a, i0, a, i0, a, es10.3)') 'rank ', rank, ' step ', step, ' physics ', physics_seconds
    flush (error_unit)
  end subroutine

  ! Writes checksums of the memory and the scratch files of all ranks, and closes the files.
  subroutine close_output()
    integer(int64) :: checksums(2), totals(2)
    character(100) :: text
    ! The rotation keeps the equal scratch files of symmetric tiles from canceling out.
    checksums = ishftc([get_memory_checksum(), scratch_checksum], mod(rank, 64))
    call MPI_Allreduce(checksums, totals, 2, MPI_INTEGER8, MPI_BXOR, grid)
    write (text, '(2(a, z16.16))') 'done: memory checksum ', totals(1), ', scratch checksum ', totals(2)
    call write_line(text)
    close (scratch_unit)
    if (rank == 0) close (log_unit)
  end subroutine

end module
