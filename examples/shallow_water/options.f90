! Command-line options, in the form --name VALUE or --name=VALUE.
module options
  use, intrinsic :: iso_fortran_env, only: error_unit, output_unit, real64
  use mpi_f08
  implicit none
  private
  public :: parse_options

  integer, public, protected :: step_count = 100
  integer, public, protected :: tile_size = 24
  integer, public, protected :: solver_iterations = 12
  real(real64), public, protected :: step_milliseconds = 50
  logical, public, protected :: sleeps = .false.
  real(real64), public, protected :: imbalance_percent = 0
  integer, public, protected :: imbalance_period = 200
  integer, public, protected :: memory_mebibytes = 16
  real(real64), public, protected :: dirty_percent = 40
  integer, public, protected :: sweep_mebibytes = 64
  integer, public, protected :: transpose_mebibytes = 0
  integer, public, protected :: report_interval = 10
  integer, public, protected :: history_interval = 50
  integer, public, protected :: rank_time_interval = 0
  logical, public, protected :: writes_timestamps = .false., writes_work_times = .false.
  logical, public, protected :: defers_memory = .false., stops_at_signal = .false.

  character(*), parameter :: usage(*) = [character(100) :: &
    'Usage: shallow_water [OPTION]...', &
    '  --steps N              time steps (100)', &
    '  --step-ms MS           nominal CPU work of a step; fixed, so a slower CPU takes longer (50)', &
    '  --sleep                sleep for that time instead, when ranks outnumber CPUs', &
    '  --imbalance-percent P  extra work under a storm that moves across the ranks (0)', &
    '  --imbalance-period N   steps in which the storm passes all ranks (200)', &
    '  --memory-mib N         memory of each rank, besides the grid (16)', &
    '  --dirty-percent P      share of that memory that keeps changing (40)', &
    '  --sweep-mib N          most memory rewritten in one step (64)', &
    '  --defer-memory         the same output without that memory, which is computed at the end', &
    '  --stop-at-signal       after SIGUSR2, make the next step with a report the last', &
    '  --transpose-mib N      scratch data of each rank in an Alltoall in every step (0)', &
    '  --tile N               grid points along each side of the tile of a rank (24)', &
    '  --solver-iterations N  each has two Allreduces and one halo exchange (12)', &
    '  --report-interval N    steps between lines on stdout and in model.log; 0: none (10)', &
    '  --history-interval N   steps between history files and restart.dat; 0: none (50)', &
    '  --timestamps           write "step N time UNIX_SECONDS" to stderr after each step', &
    '  --work-times           add "work SECONDS": the most CPU time of a rank for --step-ms', &
    '  --rank-times N         every N steps, each rank writes its time outside MPI to stderr (0)']

  integer :: argument_index = 0
  character(:), allocatable :: name, inline_value

contains

  subroutine parse_options()
    do while (argument_index < command_argument_count())
      call read_option_name()
      select case (name)
      case ('--steps');             step_count = read_integer(0, 999999999)
      case ('--step-ms');           step_milliseconds = read_real(0, 100000)
      case ('--sleep');             sleeps = .true.
      case ('--imbalance-percent'); imbalance_percent = read_real(0, 1000)
      case ('--imbalance-period');  imbalance_period = read_integer(1, 999999999)
      case ('--memory-mib');        memory_mebibytes = read_integer(0, 1048576)
      case ('--dirty-percent');     dirty_percent = read_real(0, 100)
      case ('--sweep-mib');         sweep_mebibytes = read_integer(1, 1048576)
      case ('--defer-memory');      defers_memory = .true.
      case ('--stop-at-signal');    stops_at_signal = .true.
      case ('--transpose-mib');     transpose_mebibytes = read_integer(0, 1024)
      case ('--tile');              tile_size = read_integer(4, 2048)
      case ('--solver-iterations'); solver_iterations = read_integer(4, 10000)
      case ('--report-interval');   report_interval = read_integer(0, 999999999)
      case ('--history-interval');  history_interval = read_integer(0, 999999999)
      case ('--timestamps');        writes_timestamps = .true.
      case ('--work-times');        writes_work_times = .true.
      case ('--rank-times');        rank_time_interval = read_integer(0, 999999999)
      case ('--help', '-h');        call stop_with_message(output_unit, usage, 0)
      case default;                 call reject_option('is unknown; see --help')
      end select
    end do
  end subroutine

  function read_argument() result(argument)
    character(:), allocatable :: argument
    character(256) :: buffer
    argument_index = argument_index + 1
    call get_command_argument(argument_index, buffer)
    argument = trim(buffer)
  end function

  subroutine read_option_name()
    integer :: separator
    name = read_argument()
    inline_value = ''
    separator = index(name, '=')
    if (separator > 0) then
      inline_value = name(separator + 1:)
      name = name(:separator - 1)
    end if
  end subroutine

  real(real64) function read_real(minimum, maximum) result(number)
    integer, intent(in) :: minimum, maximum
    character(:), allocatable :: text
    character(64) :: expected
    integer :: status
    text = inline_value
    if (text == '') text = read_argument()
    read (text, *, iostat=status) number
    if (status == 0 .and. verify(text, '0123456789.') == 0) then
      if (number >= minimum .and. number <= maximum) return
    end if
    write (expected, '(a, i0, a, i0)') 'expected a number from ', minimum, ' to ', maximum
    call reject_option('is "' // text // '", ' // trim(expected))
  end function

  integer function read_integer(minimum, maximum) result(number)
    integer, intent(in) :: minimum, maximum
    real(real64) :: exact
    exact = read_real(minimum, maximum)
    number = int(exact)
    if (exact > number) call reject_option('must be an integer')
  end function

  subroutine reject_option(problem)
    character(*), intent(in) :: problem
    call stop_with_message(error_unit, ['shallow_water: option ' // name // ' ' // problem], 2)
  end subroutine

  subroutine stop_with_message(unit, lines, exit_code)
    integer, intent(in) :: unit, exit_code
    character(*), intent(in) :: lines(:)
    integer :: rank, line
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    if (rank == 0) write (unit, '(a)') (trim(lines(line)), line = 1, size(lines))
    flush (unit)
    call MPI_Finalize()
    stop exit_code, quiet=.true.
  end subroutine

end module
