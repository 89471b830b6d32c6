// Appends a row to a chunked parallel HDF5 dataset in each step, and reads another rank's part back.
#include <hdf5.h>

#include "steps.h"

enum { COLUMN_COUNT = 256 };

static void transfer_row(hid_t dataset, hsize_t row_index, int owner, long *values, bool is_write) {
  hsize_t start[] = {row_index, owner * COLUMN_COUNT}, count[] = {1, COLUMN_COUNT};
  hid_t file_space = H5Dget_space(dataset), memory_space = H5Screate_simple(2, count, NULL);
  hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
  H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE);
  H5Sselect_hyperslab(file_space, H5S_SELECT_SET, start, NULL, count, NULL);
  if (is_write) CHECK(H5Dwrite(dataset, H5T_NATIVE_LONG, memory_space, file_space, transfer, values) >= 0);
  else CHECK(H5Dread(dataset, H5T_NATIVE_LONG, memory_space, file_space, transfer, values) >= 0);
  H5Pclose(transfer);
  H5Sclose(memory_space);
  H5Sclose(file_space);
}

static hid_t create_dataset(hid_t file) {
  hsize_t width = rank_count * COLUMN_COUNT;
  hid_t properties = H5Pcreate(H5P_DATASET_CREATE);
  H5Pset_chunk(properties, 2, (hsize_t[]){1, width});
  H5Pset_obj_track_times(properties, false);
  hid_t space = H5Screate_simple(2, (hsize_t[]){0, width}, (hsize_t[]){H5S_UNLIMITED, width});
  return H5Dcreate(file, "temperature", H5T_STD_I64LE, space, H5P_DEFAULT, properties, H5P_DEFAULT);
}

int main(void) {
  initialize_mpi(MPI_THREAD_SINGLE);
  hid_t access = H5Pcreate(H5P_FILE_ACCESS);
  H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
  hid_t file = H5Fcreate("history.h5", H5F_ACC_TRUNC, H5P_DEFAULT, access), dataset = create_dataset(file);
  // The serial driver holds a flock on its file.
  char name[32];
  snprintf(name, sizeof name, "rank-%d.h5", rank);
  hid_t serial_file = H5Fcreate(name, H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
  CHECK(file >= 0 && dataset >= 0 && serial_file >= 0);
  long values[COLUMN_COUNT] = {0};
  for (int step; read_step(&step);) {
    for (int index = 0; index < COLUMN_COUNT; index++) values[index] += step * index + rank;
    CHECK(H5Dset_extent(dataset, (hsize_t[]){step + 1, rank_count * COLUMN_COUNT}) >= 0);
    transfer_row(dataset, step, rank, values, true);
    CHECK(H5Fflush(file, H5F_SCOPE_GLOBAL) >= 0);
    MPI_Barrier(MPI_COMM_WORLD);
    transfer_row(dataset, step, (rank + 1) % rank_count, values, false);
    report_step(step, values[COLUMN_COUNT - 1]);
  }
  CHECK(H5Dclose(dataset) >= 0 && H5Fclose(file) >= 0 && H5Fclose(serial_file) >= 0);
  return MPI_Finalize();
}
