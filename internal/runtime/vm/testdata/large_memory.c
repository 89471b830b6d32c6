// Rewrites, frees and remaps parts of large mappings at random, and prints a hash of all of them at each step.
// The first HOT_CHUNK_COUNT chunks change at every step, and the last STABLE_CHUNK_COUNT never.
#include "guest.h"

#define CHUNK (2L << 20)
enum { CHUNK_COUNT = 40, HOT_CHUNK_COUNT = 6, STABLE_CHUNK_COUNT = 20, RANDOM_PAGE_COUNT = (CHUNK_COUNT - HOT_CHUNK_COUNT - STABLE_CHUNK_COUNT) * CHUNK / PAGE };

static uint64_t state;

static uint64_t draw_number(void) { return state ^= state << 13, state ^= state >> 7, state ^= state << 17; }

static void fill_range(char *start, long size) {
  for (long index = 0; index < size / 8; index++) ((uint64_t *)start)[index] = draw_number();
}

static uint64_t hash_words(const char *start, long size) {
  uint64_t hash = 0;
  for (long index = 0; index < size / 8; index++) hash = (hash ^ hash >> 29 ^ ((const uint64_t *)start)[index]) * 0x9e3779b97f4a7c15;
  return hash;
}

static char *map_range(char *start, long size) { return CHECK(mmap(start, size, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0)); }

int main(int argument_count, char **arguments) {
  EXPECT(argument_count == 2);
  state = atol(arguments[1]) * 0x9e3779b97f4a7c15;
  // The mapping starts and ends within a chunk.
  char *memory = map_range((char *)(1L << 40) + 5 * PAGE, CHUNK_COUNT * CHUNK);
  fill_range(memory, CHUNK_COUNT * CHUNK);
  while (wait_for_step()) {
    fill_range(memory, HOT_CHUNK_COUNT * CHUNK);
    for (int count = 0; count < 6; count++) {
      long first = draw_number() % RANDOM_PAGE_COUNT, size = (1 + draw_number() % (1L << draw_number() % 12) % (RANDOM_PAGE_COUNT - first)) * PAGE;
      char *start = memory + HOT_CHUNK_COUNT * CHUNK + first * PAGE;
      int operation = draw_number() % 5;
      CHECK(mprotect(start, size, READ_WRITE));
      if (operation == 0) CHECK(madvise(start, size, MADV_DONTNEED));
      if (operation == 1) fill_range(map_range(start, size), size);
      if (operation == 2) memset(start, 0, size);
      if (operation >= 3) fill_range(start, size);
      if (operation == 4) CHECK(mprotect(start, size, PROT_READ));
    }
    printf("%lx\n", hash_words(memory, CHUNK_COUNT * CHUNK));
  }
  // It fails if a restore has left the stable part in two mappings.
  char *stable = memory + (CHUNK_COUNT - STABLE_CHUNK_COUNT) * CHUNK;
  stable = CHECK(mremap(stable, STABLE_CHUNK_COUNT * CHUNK, 2 * STABLE_CHUNK_COUNT * CHUNK, MREMAP_MAYMOVE));
  printf("%lx\n", hash_words(stable, 2 * STABLE_CHUNK_COUNT * CHUNK));
}
