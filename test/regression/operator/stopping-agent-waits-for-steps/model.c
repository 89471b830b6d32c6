// Each step rewrites the next part of an array, and then computes for the rest of the step time without writing to it.
#include <mpi.h>
#include <stdint.h>

#include "gate.h"

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  const size_t word_count = (size_t)atoi(argv[1]) << 17, part_count = atoi(argv[2]), part_word_count = word_count / part_count;
  wait_for_gate("allocate");
  uint64_t *words = malloc(word_count * sizeof *words);
  REQUIRE(words);
  for (size_t index = 0; index < word_count; index++) words[index] = index % 512 == 0 && index / 512 % 512 % 511 < 2;
  for (size_t step = 0; !is_gate_open("finish"); step++) {
    for (size_t index = 0; index < part_word_count; index += 512) words[step % part_count * part_word_count + index]++;
    for (double end = read_seconds(CLOCK_MONOTONIC) + atof(argv[3]); read_seconds(CLOCK_MONOTONIC) < end;) usleep(20000);
    MPI_Barrier(MPI_COMM_WORLD);
    printf("step %zu\n", step);
    fflush(stdout);
  }
  MPI_Finalize();
}
