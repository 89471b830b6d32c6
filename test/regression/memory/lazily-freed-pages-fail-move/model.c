// Fills and releases one block after the other, as an allocator does, and keeps the first page of each.
#include <sys/mman.h>

#include "gate.h"

enum { PAGE_BYTES = 4096, BLOCK_BYTES = 1 << 20, BLOCK_COUNT = 400 };

int main(int argument_count, char **arguments) {
  wait_for_gate("start");
  char *arena = mmap(NULL, BLOCK_COUNT * BLOCK_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  REQUIRE(arena != MAP_FAILED);
  int wrong_count = 0;
  for (long step = 0; !is_gate_open("finish"); step++) {
    char *block = arena + step % BLOCK_COUNT * BLOCK_BYTES;
    wrong_count += step >= BLOCK_COUNT && block[0] != (char)(step / BLOCK_COUNT);
    memset(block, step / BLOCK_COUNT + 1, BLOCK_BYTES);
    REQUIRE(madvise(block + PAGE_BYTES, BLOCK_BYTES - PAGE_BYTES, atoi(arguments[1]) ? MADV_DONTNEED : MADV_FREE) == 0);
    if (step == BLOCK_COUNT) print_line("released");
  }
  printf("result: %d wrong blocks\n", wrong_count);
}
