! Writes 160 MB to a scratch file, and reads one record of it in each step.
program scratch
  implicit none
  integer, parameter :: record_count = 160
  integer :: record, step, io_status
  real(8), save :: field(125000)
  open(20, status='scratch', access='direct', recl=8*size(field))
  do record = 1, record_count
    field = record
    write(20, rec=record) field
  end do
  do
    read(*, *, iostat=io_status) step
    if (io_status /= 0) exit
    read(20, rec=step) field
    print '(a, i0)', 'sum ', nint(sum(field))
    flush(6)
  end do
end program
