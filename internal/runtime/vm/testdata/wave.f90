! Solves the wave equation with OpenMP, and keeps its history in an unlinked scratch file.
program wave
  implicit none
  integer, parameter :: n = 256, step_count = 4000, report_interval = 100
  real(8), allocatable :: height(:, :), velocity(:, :)
  real(8) :: energy
  integer :: step, i, j, scratch

  allocate(height(n, n), velocity(n, n), source=0d0)
  height(n / 3, n / 2) = 1
  open(newunit=scratch, status='scratch', form='unformatted')
  do step = 1, step_count
    !$omp parallel do private(i)
    do j = 2, n - 1
      do i = 2, n - 1
        velocity(i, j) = velocity(i, j) + 0.2d0 * (height(i - 1, j) + height(i + 1, j) &
          + height(i, j - 1) + height(i, j + 1) - 4 * height(i, j))
      end do
    end do
    height = height + velocity
    if (mod(step, report_interval) == 0) then
      write(scratch) sum(velocity**2)
      flush(scratch)
    end if
  end do
  rewind(scratch)
  do step = 1, step_count / report_interval
    read(scratch) energy
    print '(z16)', energy
  end do
end program wave
