! The doubly periodic domain, split into one square tile for each rank.
module domain
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi_f08
  use options, only: n => tile_size, transpose_mebibytes
  implicit none
  private
  public :: decompose_domain, exchange_halo, sum_globally, transpose_scratch

  type(MPI_Comm), public, protected :: grid
  integer, public, protected :: rank, rank_count
  ! The number of tiles, and this tile's position, along x and y.
  integer, public, protected :: tile_counts(2) = 0, tile_position(2)

  integer :: west, east, south, north

contains

  subroutine decompose_domain()
    call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
    call MPI_Dims_create(rank_count, 2, tile_counts)
    call MPI_Cart_create(MPI_COMM_WORLD, 2, tile_counts, [.true., .true.], .false., grid)
    call MPI_Comm_rank(grid, rank)
    call MPI_Cart_coords(grid, rank, 2, tile_position)
    call MPI_Cart_shift(grid, 0, 1, west, east)
    call MPI_Cart_shift(grid, 1, 1, south, north)
  end subroutine

  ! Fills the halo of field. The second exchange includes the halo of the first, for the corners.
  subroutine exchange_halo(field)
    real(real64), intent(inout) :: field(0:, 0:)
    call exchange_edges(field(1, :), field(n, :), field(0, :), field(n + 1, :), west, east)
    call exchange_edges(field(:, 1), field(:, n), field(:, 0), field(:, n + 1), south, north)
  end subroutine

  subroutine exchange_edges(lower_edge, upper_edge, lower_halo, upper_halo, lower_rank, upper_rank)
    real(real64), intent(in) :: lower_edge(:), upper_edge(:)
    real(real64), intent(out) :: lower_halo(:), upper_halo(:)
    integer, intent(in) :: lower_rank, upper_rank
    integer, parameter :: upward = 1, downward = 2
    real(real64), asynchronous :: outgoing(n + 2, 2), incoming(n + 2, 2)
    type(MPI_Request) :: requests(4)
    outgoing(:, upward) = upper_edge
    outgoing(:, downward) = lower_edge
    call MPI_Irecv(incoming(:, upward), n + 2, MPI_DOUBLE_PRECISION, lower_rank, upward, grid, requests(1))
    call MPI_Irecv(incoming(:, downward), n + 2, MPI_DOUBLE_PRECISION, upper_rank, downward, grid, requests(2))
    call MPI_Isend(outgoing(:, upward), n + 2, MPI_DOUBLE_PRECISION, upper_rank, upward, grid, requests(3))
    call MPI_Isend(outgoing(:, downward), n + 2, MPI_DOUBLE_PRECISION, lower_rank, downward, grid, requests(4))
    call MPI_Waitall(4, requests, MPI_STATUSES_IGNORE)
    lower_halo = incoming(:, upward)
    upper_halo = incoming(:, downward)
  end subroutine

  ! Loads the network as the transposition of a spectral model does. It changes no result.
  subroutine transpose_scratch()
    real(real64), allocatable, save :: outgoing(:), incoming(:)
    integer :: part_size
    part_size = transpose_mebibytes * (2**20 / 8) / rank_count
    if (part_size == 0) return
    if (.not. allocated(outgoing)) allocate(outgoing(part_size * rank_count), incoming(part_size * rank_count), source=0d0)
    call MPI_Alltoall(outgoing, part_size, MPI_DOUBLE_PRECISION, incoming, part_size, MPI_DOUBLE_PRECISION, grid)
  end subroutine

  ! Returns the sum of term over all ranks, with a resolution of 2**(-60). It adds fixed-point
  ! integers, so the result does not depend on the order of the reduction.
  real(real64) function sum_globally(term) result(total)
    real(real64), intent(in) :: term
    integer(int64) :: limbs(2), sums(2)
    limbs(1) = int(scale(term, 20), int64)
    limbs(2) = int(scale(scale(term, 20) - real(limbs(1), real64), 40), int64)
    call MPI_Allreduce(limbs, sums, 2, MPI_INTEGER8, MPI_SUM, grid)
    total = scale(real(sums(1), real64), -20) + scale(real(sums(2), real64), -60)
  end function

end module
