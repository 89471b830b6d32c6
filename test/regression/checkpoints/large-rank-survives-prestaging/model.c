// Rewrites a part of its memory in a cycle until the gate opens, and then verifies every word.
#include <stdint.h>

#include "gate.h"

enum { CHUNK_WORD_COUNT = 1 << 18, CHUNK_COUNT = 530, CHANGING_CHUNK_COUNT = 200, STEP_CHUNK_COUNT = 4 };

int main(void) {
  wait_for_gate("allocate");
  const size_t word_count = (size_t)CHUNK_COUNT * CHUNK_WORD_COUNT;
  uint64_t *words = malloc(word_count * sizeof *words), write_counts[CHUNK_COUNT] = {0};
  REQUIRE(words);
  for (size_t index = 0; index < word_count; index++) words[index] = index;
  print_line("ready");
  for (size_t chunk = 0; chunk % STEP_CHUNK_COUNT != 0 || !is_gate_open("finish"); chunk = (chunk + 1) % CHANGING_CHUNK_COUNT) {
    for (size_t index = 0; index < CHUNK_WORD_COUNT; index++) words[chunk * CHUNK_WORD_COUNT + index]++;
    write_counts[chunk]++;
    if (chunk % STEP_CHUNK_COUNT == 0) usleep(10000);
  }
  size_t wrong_count = 0;
  for (size_t index = 0; index < word_count; index++) wrong_count += words[index] != index + write_counts[index / CHUNK_WORD_COUNT];
  printf("result: %zu wrong words\n", wrong_count);
  return 0;
}
