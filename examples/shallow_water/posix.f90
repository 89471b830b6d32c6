! The POSIX functions that standard Fortran lacks.
module posix
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: timespec, get_wall_time, sleep_seconds, unlink_file, catch_stop_signal

  integer(c_int), public, protected, volatile :: stop_signal_number = 0

  type, bind(c) :: timespec
    integer(c_long) :: seconds, nanoseconds
  end type

  interface
    integer(c_int) function c_clock_gettime(clock, time) bind(c, name='clock_gettime')
      import
      integer(c_int), value :: clock
      type(timespec), intent(out) :: time
    end function

    integer(c_int) function c_usleep(microseconds) bind(c, name='usleep')
      import
      integer(c_int), value :: microseconds
    end function

    integer(c_int) function c_unlink(path) bind(c, name='unlink')
      import
      character(kind=c_char), intent(in) :: path(*)
    end function

    type(c_funptr) function c_signal(number, handler) bind(c, name='signal')
      import
      integer(c_int), value :: number
      type(c_funptr), value :: handler
    end function
  end interface

contains

  type(timespec) function get_wall_time() result(time)
    integer(c_int), parameter :: clock_realtime = 0
    if (c_clock_gettime(clock_realtime, time) /= 0) error stop 'clock_gettime failed'
  end function

  ! A signal may end the sleep early, which changes no result.
  subroutine sleep_seconds(seconds)
    real(c_double), intent(in) :: seconds
    integer(c_int) :: status
    status = c_usleep(nint(seconds * 1e6_c_double, c_int))
  end subroutine

  subroutine unlink_file(path)
    character(*), intent(in) :: path
    if (c_unlink(path // c_null_char) /= 0) error stop 'cannot unlink ' // path
  end subroutine

  ! Makes SIGUSR2 set stop_signal_number.
  subroutine catch_stop_signal()
    integer(c_int), parameter :: sigusr2 = 12
    type(c_funptr) :: previous_handler
    previous_handler = c_signal(sigusr2, c_funloc(record_stop_signal))
  end subroutine

  subroutine record_stop_signal(number) bind(c)
    integer(c_int), value :: number
    stop_signal_number = number
  end subroutine

end module
