/* Interleaves values from all ranks in one file, and exits with 1 if any value is missing.
 * Usage: mpiio collective|strided|shared-pointer */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { VALUE_COUNT = 512, ROUND_COUNT = 20 };

static long count_missing_values(const char *path, int rank_count)
{
    long value, missing_count = 0;
    FILE *input = fopen(path, "r");
    for (long index = 0; index < (long)VALUE_COUNT * ROUND_COUNT * rank_count; index++)
        missing_count += fread(&value, sizeof value, 1, input) != 1 || value < 1 || value > rank_count;
    return missing_count;
}

int main(int argc, char **argv)
{
    int rank, rank_count;
    long values[VALUE_COUNT];
    MPI_File file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    if (strcmp(argv[1], "shared-pointer")) {
        MPI_Datatype strided_type;
        MPI_Type_create_resized(MPI_LONG, 0, sizeof(long) * rank_count, &strided_type);
        MPI_Type_commit(&strided_type);
        MPI_File_set_view(file, sizeof(long) * rank, MPI_LONG, strided_type, "native", MPI_INFO_NULL);
        MPI_Type_free(&strided_type);
    }
    for (int index = 0; index < VALUE_COUNT; index++)
        values[index] = rank + 1;
    for (int round = 0; round < ROUND_COUNT; round++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (!strcmp(argv[1], "collective"))
            MPI_File_write_all(file, values, VALUE_COUNT, MPI_LONG, MPI_STATUS_IGNORE);
        else if (!strcmp(argv[1], "strided"))
            MPI_File_write(file, values, VALUE_COUNT, MPI_LONG, MPI_STATUS_IGNORE);
        else
            MPI_File_write_shared(file, values, VALUE_COUNT, MPI_LONG, MPI_STATUS_IGNORE);
    }
    MPI_File_close(&file);
    MPI_Barrier(MPI_COMM_WORLD);
    long missing_count = count_missing_values(argv[1], rank_count);
    printf("rank %d: %ld values missing\n", rank, missing_count);
    MPI_Finalize();
    return missing_count != 0;
}
