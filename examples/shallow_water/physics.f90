! The load of a large model's column physics: a set amount of computation and of changing memory.
! Both feed into the output, so skipped work or a lost page changes it.
module physics
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use domain, only: rank, rank_count
  use options
  use posix, only: sleep_seconds
  implicit none
  private
  public :: initialize_physics, compute_wind, rewrite_memory, get_memory_checksum, mix_bits

  integer(int64), parameter :: words_per_mebibyte = 2**17
  ! One iteration is two dependent multiplications and a subtraction. This many take about 1 ms on
  ! an AMD EPYC (Zen 5) core.
  real(real64), parameter :: iterations_per_millisecond = 4.7d5
  integer, parameter :: column_count = 48

  integer(int64), allocatable :: memory(:)
  ! The first dirty_word_count words of memory are rewritten in a cycle, from sweep_offset.
  integer(int64) :: dirty_word_count, sweep_offset = 0

contains

  ! Returns the next value of a xorshift generator.
  elemental integer(int64) function mix_bits(word) result(mixed)
    integer(int64), intent(in) :: word
    mixed = ieor(word, shiftl(word, 13))
    mixed = ieor(mixed, shiftr(mixed, 7))
    mixed = ieor(mixed, shiftl(mixed, 17))
  end function

  ! Fills memory with data that cannot be compressed or deduplicated.
  subroutine initialize_physics()
    integer(int64) :: word, offset
    allocate (memory(0:memory_mebibytes * words_per_mebibyte - 1))
    dirty_word_count = int(size(memory, kind=int64) * dirty_percent / 100, int64)
    word = 88172645463325252_int64 + rank
    do offset = 0, size(memory, kind=int64) - 1
      word = mix_bits(word)
      memory(offset) = word
    end do
  end subroutine

  ! Returns this rank's work in milliseconds. The storm covers a quarter of the ranks, at least two.
  real(real64) function get_work(step)
    integer, intent(in) :: step
    real(real64) :: distance, radius
    distance = abs(real(rank, real64) / rank_count - real(mod(step, imbalance_period), real64) / imbalance_period)
    distance = min(distance, 1 - distance)
    radius = max(0.125d0, 1d0 / rank_count)
    get_work = step_milliseconds * (1 + imbalance_percent / 100 * max(0d0, 1 - distance / radius))
  end function

  ! Returns a gusty wind acceleration, from a chaotic map in each column. The columns are
  ! independent, so the result does not depend on the number of OpenMP threads.
  real(real64) function compute_wind(step) result(wind)
    integer, intent(in) :: step
    real(real64) :: gusts(column_count), gust
    integer :: column, iteration, iteration_count
    iteration_count = 16
    if (sleeps) then
      call sleep_seconds(get_work(step) / 1000)
    else
      iteration_count = iteration_count + int(get_work(step) * iterations_per_millisecond / column_count)
    end if
    !$omp parallel do private(gust, iteration)
    do column = 1, column_count
      gust = (1 + modulo(step + 31 * rank + 97 * column, 1009)) / 1011d0
      do iteration = 1, iteration_count
        gust = 3.9d0 * gust * (1 - gust)
      end do
      gusts(column) = gust
    end do
    wind = 4d-6 * sum(gusts) / column_count
  end function

  ! Mixes key into the next words of the dirty part of memory.
  subroutine rewrite_memory(key)
    real(real64), intent(in) :: key
    integer(int64) :: offset, last_offset, key_bits
    key_bits = transfer(key, key_bits)
    last_offset = min(sweep_offset + sweep_mebibytes * words_per_mebibyte, dirty_word_count) - 1
    !$omp parallel do simd
    do offset = sweep_offset, last_offset
      memory(offset) = ieor(mix_bits(memory(offset)), key_bits)
    end do
    sweep_offset = merge(0_int64, last_offset + 1, last_offset + 1 == dirty_word_count)
  end subroutine

  integer(int64) function get_memory_checksum() result(checksum)
    integer(int64) :: offset
    checksum = 0
    do offset = 0, size(memory, kind=int64) - 1
      checksum = ieor(mix_bits(checksum), memory(offset))
    end do
  end function

end module
