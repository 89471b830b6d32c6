// Appends a record to a PnetCDF file and to a parallel netCDF-4 file in each step.
#include "steps.h"
// These need mpi.h first.
#include <netcdf.h>
#include <netcdf_par.h>
#include <pnetcdf.h>

enum { COLUMN_COUNT = 256 };

int main(void) {
  initialize_mpi(MPI_THREAD_SINGLE);
  int classic_file, classic_variable, file, variable, dimensions[2];
  CHECK(!ncmpi_create(MPI_COMM_WORLD, "classic.nc", NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &classic_file));
  CHECK(!ncmpi_def_dim(classic_file, "time", NC_UNLIMITED, &dimensions[0]));
  CHECK(!ncmpi_def_dim(classic_file, "x", rank_count * COLUMN_COUNT, &dimensions[1]));
  CHECK(!ncmpi_def_var(classic_file, "height", NC_DOUBLE, 2, dimensions, &classic_variable));
  CHECK(!ncmpi_enddef(classic_file));
  CHECK(!nc_create_par("history.nc", NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &file));
  CHECK(!nc_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]));
  CHECK(!nc_def_dim(file, "x", rank_count * COLUMN_COUNT, &dimensions[1]));
  CHECK(!nc_def_var(file, "height", NC_DOUBLE, 2, dimensions, &variable));
  CHECK(!nc_var_par_access(file, variable, NC_COLLECTIVE));
  CHECK(!nc_enddef(file));
  double values[COLUMN_COUNT] = {0};
  for (int step; read_step(&step);) {
    for (int index = 0; index < COLUMN_COUNT; index++) values[index] = values[index] / 3 + step * index + rank;
    CHECK(!ncmpi_put_vara_double_all(classic_file, classic_variable, (MPI_Offset[]){step, rank * COLUMN_COUNT},
                                     (MPI_Offset[]){1, COLUMN_COUNT}, values));
    CHECK(!nc_put_vara_double(file, variable, (size_t[]){step, rank * COLUMN_COUNT}, (size_t[]){1, COLUMN_COUNT}, values));
    CHECK(!ncmpi_sync(classic_file) && !nc_sync(file));
    report_step(step, values[COLUMN_COUNT - 1]);
  }
  CHECK(!ncmpi_close(classic_file) && !nc_close(file));
  return MPI_Finalize();
}
