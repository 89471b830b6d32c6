! The rotating shallow-water equations on an Arakawa C grid, with an implicit free surface.
!
! u(i, j) lies on the east face of cell (i, j), and v(i, j) on its north face. Every halo is valid
! between steps.
module dynamics
  use, intrinsic :: iso_fortran_env, only: real64
  use domain
  use options, only: n => tile_size, solver_iterations
  implicit none
  private
  public :: initialize_dynamics, advance_dynamics, get_mean_elevation, get_mean_energy

  real(real64), allocatable, public, protected :: elevation(:, :), u(:, :), v(:, :)

  ! SI units.
  real(real64), parameter :: gravity = 9.81d0, depth = 50, coriolis = 1d-4, drag = 2d-6, viscosity = 2d3
  real(real64), parameter :: dx = 1d4, dt = 600

contains

  ! Starts at rest, with a mound of water in the middle of the domain.
  subroutine initialize_dynamics()
    integer :: i, j
    allocate (elevation(0:n + 1, 0:n + 1), u(0:n + 1, 0:n + 1), v(0:n + 1, 0:n + 1), source=0d0)
    do concurrent(j=1:n, i=1:n)
      elevation(i, j) = (get_bump(1, i) * get_bump(2, j))**8
    end do
    call exchange_halo(elevation)
  end subroutine

  ! Returns a parabola that is 0 at both ends of the domain along axis and 1 in the middle.
  pure real(real64) function get_bump(axis, point)
    integer, intent(in) :: axis, point
    real(real64) :: position
    position = (tile_position(axis) * n + point - 0.5d0) / (tile_counts(axis) * n)
    get_bump = 4 * position * (1 - position)
  end function

  ! Advances one step. wind is the eastward acceleration in the middle of the domain.
  subroutine advance_dynamics(wind)
    real(real64), intent(in) :: wind
    call advance_momentum(wind)
    call solve_elevation()
    u(1:n, 1:n) = u(1:n, 1:n) - gravity * dt / dx * (elevation(2:n + 1, 1:n) - elevation(1:n, 1:n))
    v(1:n, 1:n) = v(1:n, 1:n) - gravity * dt / dx * (elevation(1:n, 2:n + 1) - elevation(1:n, 1:n))
    call exchange_halo(u)
    call exchange_halo(v)
  end subroutine

  ! Applies every term but the pressure gradient. v uses the new u, which keeps rotation stable.
  subroutine advance_momentum(wind)
    real(real64), intent(in) :: wind
    real(real64) :: across(n, n), forcing(n, n)
    integer :: j
    do j = 1, n
      forcing(:, j) = wind * get_bump(2, j)
    end do
    across = (v(1:n, 1:n) + v(2:n + 1, 1:n) + v(1:n, 0:n - 1) + v(2:n + 1, 0:n - 1)) / 4
    u(1:n, 1:n) = u(1:n, 1:n) + dt * (get_tendency(u, u(1:n, 1:n), across) + coriolis * across + forcing)
    call exchange_halo(u)
    across = (u(1:n, 1:n) + u(0:n - 1, 1:n) + u(1:n, 2:n + 1) + u(0:n - 1, 2:n + 1)) / 4
    v(1:n, 1:n) = v(1:n, 1:n) + dt * (get_tendency(v, across, v(1:n, 1:n)) - coriolis * across)
    call exchange_halo(v)
  end subroutine

  ! Returns the advection, diffusion and drag of one velocity component.
  pure function get_tendency(field, eastward, northward) result(tendency)
    real(real64), intent(in) :: field(0:, 0:), eastward(:, :), northward(:, :)
    real(real64) :: tendency(n, n)
    tendency = viscosity * get_laplacian(field) - drag * field(1:n, 1:n) &
      - eastward * (field(2:n + 1, 1:n) - field(0:n - 1, 1:n)) / (2 * dx) &
      - northward * (field(1:n, 2:n + 1) - field(1:n, 0:n - 1)) / (2 * dx)
  end function

  pure function get_laplacian(field) result(laplacian)
    real(real64), intent(in) :: field(0:, 0:)
    real(real64) :: laplacian(n, n)
    laplacian = (field(0:n - 1, 1:n) + field(2:n + 1, 1:n) + field(1:n, 0:n - 1) + field(1:n, 2:n + 1) &
      - 4 * field(1:n, 1:n)) / dx**2
  end function

  ! Returns the left side of the Helmholtz equation for the new elevation.
  pure function apply_helmholtz(field) result(image)
    real(real64), intent(in) :: field(0:, 0:)
    real(real64) :: image(n, n)
    image = field(1:n, 1:n) - gravity * depth * dt**2 * get_laplacian(field)
  end function

  ! Returns the divergence of the volume flux.
  pure function get_divergence() result(divergence)
    real(real64) :: divergence(n, n), eastward(0:n, n), northward(n, 0:n)
    eastward = u(0:n, 1:n) * (depth + (elevation(0:n, 1:n) + elevation(1:n + 1, 1:n)) / 2)
    northward = v(1:n, 0:n) * (depth + (elevation(1:n, 0:n) + elevation(1:n, 1:n + 1)) / 2)
    divergence = (eastward(1:n, :) - eastward(0:n - 1, :) + northward(:, 1:n) - northward(:, 0:n - 1)) / dx
  end function

  ! Conjugate gradients with a fixed iteration count, so that every step sends the same messages.
  subroutine solve_elevation()
    real(real64) :: residual(n, n), image(n, n), direction(0:n + 1, 0:n + 1)
    real(real64) :: norm, previous_norm, step_length
    integer :: iteration
    residual = elevation(1:n, 1:n) - dt * get_divergence() - apply_helmholtz(elevation)
    direction = 0
    previous_norm = 0
    do iteration = 1, solver_iterations
      norm = sum_globally(sum(residual**2))
      direction(1:n, 1:n) = residual + divide_or_zero(norm, previous_norm) * direction(1:n, 1:n)
      call exchange_halo(direction)
      image = apply_helmholtz(direction)
      step_length = divide_or_zero(norm, sum_globally(sum(direction(1:n, 1:n) * image)))
      elevation = elevation + step_length * direction
      residual = residual - step_length * image
      previous_norm = norm
    end do
  end subroutine

  ! After convergence, both sums are below the resolution of sum_globally.
  pure real(real64) function divide_or_zero(numerator, denominator) result(quotient)
    real(real64), intent(in) :: numerator, denominator
    quotient = 0
    if (denominator > 0) quotient = numerator / denominator
  end function

  ! The scheme conserves this.
  real(real64) function get_mean_elevation()
    get_mean_elevation = sum_globally(sum(elevation(1:n, 1:n)) / n**2) / rank_count
  end function

  real(real64) function get_mean_energy()
    get_mean_energy = sum_globally(sum(gravity * elevation(1:n, 1:n)**2 &
      + depth * (u(1:n, 1:n)**2 + v(1:n, 1:n)**2)) / (2 * n**2)) / rank_count
  end function

end module
