#include <sys/mman.h>

#include "gate.h"

enum { RANGE_BYTES = 16 << 20 };

static void map_range(char *address) {
  REQUIRE(mmap(address, RANGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == address);
  memset(address, 1, RANGE_BYTES);
}

int main(void) {
  char *start = (char *)0x200000000;
  map_range(start);
  print_line("ready");
  wait_for_gate("finish");
  map_range(start + RANGE_BYTES);
  printf("result: %s\n", mremap(start, 2 * RANGE_BYTES, 3 * RANGE_BYTES, MREMAP_MAYMOVE) != MAP_FAILED ? "success" : strerrorname_np(errno));
  return 0;
}
