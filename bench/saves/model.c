// Usage: model stencil|constant|hot MEBIBYTES STEP_COUNT
//
// stencil   A Jacobi iteration that reads one half of the memory and writes the other, with a halo exchange and no collective.
// constant  The same for a field that is constant but for its first eighth, so most pages are rewritten with equal values.
// hot       Updates the first eighth of the memory from a rotating part of the rest, with a halo exchange and an Allreduce.
//
// At its end, each rank prints its digest, and for each step: the end time, the time of its computation, and its page faults.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>

enum { ROW_LENGTH = 4096, HOT_SHARE_DIVISOR = 8 };

struct step {
	double end_time, compute_seconds;
	long fault_count;
};

static int rank, rank_count;

static double read_time(void) {
	struct timespec now;
	clock_gettime(CLOCK_REALTIME, &now);
	return now.tv_sec + now.tv_nsec * 1e-9;
}

static long count_faults(void) {
	struct rusage usage;
	getrusage(RUSAGE_THREAD, &usage);
	return usage.ru_minflt;
}

static void exchange_halos(double *field, size_t row_count) {
	int next = (rank + 1) % rank_count, previous = (rank + rank_count - 1) % rank_count;
	double *last_row = field + (row_count - 1) * ROW_LENGTH;
	MPI_Sendrecv(field + ROW_LENGTH, ROW_LENGTH, MPI_DOUBLE, previous, 0, last_row, ROW_LENGTH, MPI_DOUBLE, next, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
	MPI_Sendrecv(last_row - ROW_LENGTH, ROW_LENGTH, MPI_DOUBLE, next, 1, field, ROW_LENGTH, MPI_DOUBLE, previous, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void relax_field(double *restrict next, const double *restrict field, size_t length) {
	for (size_t index = ROW_LENGTH; index < length - ROW_LENGTH; index++)
		next[index] = 0.2 * (field[index] + field[index - 1] + field[index + 1] + field[index - ROW_LENGTH] + field[index + ROW_LENGTH]);
}

static void force_field(double *restrict field, const double *restrict forcing, size_t length) {
	for (size_t index = ROW_LENGTH; index < length - ROW_LENGTH; index++) field[index] = 0.75 * field[index] + 0.25 * forcing[index];
}

int main(int argument_count, char **arguments) {
	MPI_Init(&argument_count, &arguments);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
	int is_constant = strcmp(arguments[1], "constant") == 0, is_stencil = strcmp(arguments[1], "hot") != 0, step_count = atoi(arguments[3]);
	size_t length = (size_t)atoi(arguments[2]) * (1 << 20) / sizeof(double), part_length = length / (is_stencil ? 2 : HOT_SHARE_DIVISOR);
	double *memory = malloc(length * sizeof(double));
	struct step *steps = calloc(step_count, sizeof *steps);
	uint64_t state = rank + 1;
	for (size_t index = 0; index < length; index++) {
		state = state * 6364136223846793005u + 1442695040888963407u;
		memory[index] = is_constant && index % part_length >= part_length / HOT_SHARE_DIVISOR ? 1 : 1 + (state >> 11) * 0x1p-53;
	}
	MPI_Barrier(MPI_COMM_WORLD);
	for (int index = 0; index < step_count; index++) {
		double *field = memory + (is_stencil ? index % 2 * part_length : 0);
		exchange_halos(field, part_length / ROW_LENGTH);
		double start_time = read_time();
		if (is_stencil) relax_field(memory + (index + 1) % 2 * part_length, field, part_length);
		else for (int pass = 0; pass < 4; pass++) force_field(field, memory + (1 + (4 * index + pass) % (HOT_SHARE_DIVISOR - 1)) * part_length, part_length);
		steps[index].compute_seconds = read_time() - start_time;
		if (!is_stencil) MPI_Allreduce(MPI_IN_PLACE, field + ROW_LENGTH, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
		steps[index].end_time = read_time();
		steps[index].fault_count = count_faults();
	}
	uint64_t digest = 0;
	for (size_t index = 0; index < length; index++) {
		uint64_t word;
		memcpy(&word, memory + index, sizeof word);
		digest = (digest ^ word) * 0x9e3779b97f4a7c15u + (digest >> 32);
	}
	setvbuf(stdout, NULL, _IOLBF, 0);
	for (int turn = 0; turn < rank_count; turn++) {
		for (int index = 0; turn == rank && index < step_count; index++)
			printf("step %d %.6f %.6f %ld\n", rank, steps[index].end_time, steps[index].compute_seconds, steps[index].fault_count);
		if (turn == rank) printf("digest %d %016llx\n", rank, (unsigned long long)digest);
		MPI_Barrier(MPI_COMM_WORLD);
	}
	MPI_Finalize();
}
