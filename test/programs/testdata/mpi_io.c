// MPI-IO with interleaved views, atomic mode (which takes locks) and shared file pointers.
#include "steps.h"

enum { VALUE_COUNT = 300, RECORD_COUNT = 4 };

static MPI_File open_file(const char *name, int mode) {
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR | mode, MPI_INFO_NULL, &file);
  return file;
}

// Gives each rank every rank_count-th value, so an independent write reads and rewrites under a lock.
static MPI_File open_interleaved_file(const char *name) {
  MPI_Datatype strided;
  MPI_Type_create_resized(MPI_INT, 0, rank_count * sizeof(int), &strided);
  MPI_Type_commit(&strided);
  MPI_File file = open_file(name, 0);
  MPI_File_set_view(file, rank * sizeof(int), MPI_INT, strided, "native", MPI_INFO_NULL);
  return file;
}

int main(void) {
  initialize_mpi(MPI_THREAD_SINGLE);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File collective = open_interleaved_file("collective.bin"), independent = open_interleaved_file("independent.bin");
  MPI_File ordered = open_file("ordered.bin", 0), scratch = open_file("scratch.bin", MPI_MODE_DELETE_ON_CLOSE);
  MPI_File_set_atomicity(independent, 1);
  uint64_t hash = 0;
  for (int step; read_step(&step);) {
    int values[VALUE_COUNT];
    for (int index = 0; index < VALUE_COUNT; index++) values[index] = step * 1000 + index * rank_count + rank;
    MPI_File_write_all(collective, values, VALUE_COUNT, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_write_at(independent, step % RECORD_COUNT * VALUE_COUNT, values, VALUE_COUNT, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_write_ordered(ordered, values, rank + 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_write_shared(scratch, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Offset position;
    MPI_File_get_position_shared(scratch, &position);
    MPI_File_read_at_all(independent, 0, values, VALUE_COUNT, MPI_INT, MPI_STATUS_IGNORE);
    report_step(step, hash = mix_hash(mix_hash(hash, position), values[VALUE_COUNT - 1]));
  }
  MPI_File_close(&collective);
  MPI_File_close(&independent);
  MPI_File_close(&ordered);
  MPI_File_close(&scratch);
  return MPI_Finalize();
}
