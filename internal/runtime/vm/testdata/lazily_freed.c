// Releases 64 MiB with MADV_FREE, and then writes to some of those pages again.
#include "guest.h"

enum { FREED_BYTES = 64 << 20, REWRITTEN_BYTES = 8 << 20 };

int main(void) {
  char *pages = CHECK(mmap((void *)(1L << 40), FREED_BYTES, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
  memset(pages, 1, FREED_BYTES);
  CHECK(madvise(pages, FREED_BYTES, MADV_FREE));
  for (long offset = 0; offset < REWRITTEN_BYTES; offset += 3 * PAGE) pages[offset] = 2;
  wait_for_step();
  for (long offset = 0; offset < REWRITTEN_BYTES; offset += 3 * PAGE) EXPECT(pages[offset] == 2);
  puts("done");
}
