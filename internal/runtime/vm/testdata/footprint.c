// Has memory of which a load could allocate much more than the process does. argv[1] selects the kind.
// The first step changes it, and the end verifies it.
#include "guest.h"

enum { CHUNK = 2 << 20, CHUNK_COUNT = 16, ARENA = CHUNK * CHUNK_COUNT, BLOCK = 512 << 10 };

static char *map_arena(uintptr_t address, int advice) {
  char *arena = CHECK(mmap((void *)address, ARENA, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
  if (advice != MADV_NORMAL) madvise(arena, ARENA, advice);  // A kernel may lack huge pages.
  return arena;
}

// Keeps the first page of each chunk, in a mapping that prefers huge pages by its advice or by the host's mode.
static void run_sparse(int advice) {
  char *arena = map_arena(1L << 40, advice);
  for (char *chunk = arena; chunk < arena + ARENA; chunk += CHUNK) {
    memset(chunk, 1, CHUNK);
    CHECK(madvise(chunk + PAGE, CHUNK - PAGE, MADV_DONTNEED));
  }
  while (wait_for_step()) continue;
  for (char *chunk = arena; chunk < arena + ARENA; chunk += CHUNK) EXPECT(chunk[0] == 1 && chunk[PAGE] == 0);
}

// Frees every second block.
static void run_freed_blocks(void) {
  char *arena = map_arena(1L << 40, MADV_NOHUGEPAGE);
  for (char *block = arena; block < arena + ARENA; block += 2 * BLOCK) memset(block, 1, BLOCK);
  wait_for_step();
  for (char *block = arena; block < arena + ARENA; block += 2 * BLOCK) CHECK(madvise(block, BLOCK, MADV_DONTNEED));
  while (wait_for_step()) continue;
  for (char *block = arena; block < arena + ARENA; block += BLOCK) EXPECT(block[0] == 0);
}

// Only reads its memory, which maps the kernel's zero pages.
static void run_zeros(void) {
  volatile char *small = map_arena(1L << 40, MADV_NOHUGEPAGE), *huge = map_arena(2L << 40, MADV_HUGEPAGE);
  do {
    for (long offset = 0; offset < ARENA; offset += PAGE) EXPECT(small[offset] == 0 && huge[offset] == 0);
  } while (wait_for_step());
}

// The child frees its memory, and the parent then fills as much.
static void run_handover(void) {
  int channel[2];
  char byte = 0, *arena = map_arena(1L << 40, MADV_NOHUGEPAGE);
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, channel));
  if (CHECK(fork()) == 0) {
    memset(arena, 1, ARENA);
    EXPECT(write(channel[1], &byte, 1) == 1 && read(channel[1], &byte, 1) == 1);
    CHECK(madvise(arena, ARENA, MADV_DONTNEED));
    EXPECT(write(channel[1], &byte, 1) == 1 && read(channel[1], &byte, 1) == 1);
    _exit(0);
  }
  EXPECT(read(channel[0], &byte, 1) == 1);
  wait_for_step();
  EXPECT(write(channel[0], &byte, 1) == 1 && read(channel[0], &byte, 1) == 1);
  memset(arena, 2, ARENA);
  while (wait_for_step()) continue;
  EXPECT(arena[ARENA - 1] == 2 && write(channel[0], &byte, 1) == 1 && wait(NULL) > 0);
}

// Replaces a mapping that has MADV_HUGEPAGE, or moves one that has MADV_NOHUGEPAGE.
static void run_advice(int advice) {
  char *arena = map_arena(1L << 40, advice);
  wait_for_step();
  if (advice == MADV_HUGEPAGE) map_arena(1L << 40, MADV_NORMAL);
  else CHECK(mremap(arena, ARENA, ARENA, MREMAP_MAYMOVE | MREMAP_FIXED, 2L << 40));
  while (wait_for_step()) continue;
}

int main(int argument_count, char **arguments) {
  const char *kind = arguments[1];
  if (!strcmp(kind, "sparse")) run_sparse(MADV_NORMAL);
  if (!strcmp(kind, "sparse with advice")) run_sparse(MADV_HUGEPAGE);
  if (!strcmp(kind, "freed blocks")) run_freed_blocks();
  if (!strcmp(kind, "zeros")) run_zeros();
  if (!strcmp(kind, "handover")) run_handover();
  if (!strcmp(kind, "replaced advice")) run_advice(MADV_HUGEPAGE);
  if (!strcmp(kind, "moved advice")) run_advice(MADV_NOHUGEPAGE);
  printf("huge page mode %d\n", prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0));
}
