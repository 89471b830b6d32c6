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

  integer(int64), parameter :: words_per_mebibyte = 2**17, first_word = 88172645463325252_int64
  ! One iteration is two dependent multiplications and a subtraction. This many take about 1 ms on
  ! an AMD EPYC (Zen 5) core.
  real(real64), parameter :: iterations_per_millisecond = 4.7d5
  integer, parameter :: column_count = 48

  integer(int64), allocatable :: memory(:)
  ! With --defer-memory, memory is empty, and this has the key of each step.
  integer(int64), allocatable :: deferred_keys(:)
  ! The first dirty_word_count words of memory are rewritten in a cycle, from sweep_offset.
  integer(int64) :: word_count, dirty_word_count, sweep_offset = 0

contains

  ! Returns the next value of a xorshift generator.
  elemental integer(int64) function mix_bits(word) result(mixed)
    integer(int64), intent(in) :: word
    mixed = ieor(word, shiftl(word, 13))
    mixed = ieor(mixed, shiftr(mixed, 7))
    mixed = ieor(mixed, shiftl(mixed, 17))
  end function

  subroutine initialize_physics()
    integer(int64) :: word
    word_count = memory_mebibytes * words_per_mebibyte
    dirty_word_count = int(word_count * dirty_percent / 100, int64)
    allocate (memory(0:merge(0_int64, word_count, defers_memory) - 1), deferred_keys(0))
    word = first_word + rank
    call fill_words(memory, word)
  end subroutine

  ! Continues the sequence after word, with data that cannot be compressed or deduplicated.
  subroutine fill_words(words, word)
    integer(int64), intent(out), contiguous :: words(:)
    integer(int64), intent(inout) :: word
    integer(int64) :: offset
    do offset = 1, size(words, kind=int64)
      word = mix_bits(word)
      words(offset) = word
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
    integer(int64) :: last_offset
    if (defers_memory) then
      deferred_keys = [deferred_keys, transfer(key, 0_int64)]
      return
    end if
    last_offset = min(sweep_offset + sweep_mebibytes * words_per_mebibyte, dirty_word_count) - 1
    call mix_key(memory(sweep_offset:last_offset), transfer(key, 0_int64))
    sweep_offset = merge(0_int64, last_offset + 1, last_offset + 1 == dirty_word_count)
  end subroutine

  subroutine mix_key(words, key_bits)
    integer(int64), intent(inout), contiguous :: words(:)
    integer(int64), intent(in) :: key_bits
    integer(int64) :: offset
    !$omp parallel do simd
    do offset = 1, size(words, kind=int64)
      words(offset) = ieor(mix_bits(words(offset)), key_bits)
    end do
  end subroutine

  integer(int64) function get_memory_checksum() result(checksum)
    checksum = 0
    if (defers_memory) then
      call add_deferred_memory(checksum)
    else
      call add_words(memory, checksum)
    end if
  end function

  subroutine add_words(words, checksum)
    integer(int64), intent(in), contiguous :: words(:)
    integer(int64), intent(inout) :: checksum
    integer(int64) :: offset
    do offset = 1, size(words, kind=int64)
      checksum = ieor(mix_bits(checksum), words(offset))
    end do
  end subroutine

  ! Computes one MiB after the other, each with the keys of the steps that would have rewritten it.
  subroutine add_deferred_memory(checksum)
    integer(int64), intent(inout) :: checksum
    integer(int64), allocatable :: words(:)
    integer(int64) :: word, offset, sweep_word_count, cycle_step_count, step
    allocate (words(words_per_mebibyte))
    word = first_word + rank
    sweep_word_count = sweep_mebibytes * words_per_mebibyte
    cycle_step_count = max(1_int64, (dirty_word_count + sweep_word_count - 1) / sweep_word_count)
    do offset = 0, word_count - 1, words_per_mebibyte
      call fill_words(words, word)
      do step = 1 + offset / sweep_word_count, size(deferred_keys), cycle_step_count
        call mix_key(words(:min(words_per_mebibyte, dirty_word_count - offset)), deferred_keys(step))
      end do
      call add_words(words, checksum)
    end do
  end subroutine

end module
