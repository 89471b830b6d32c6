#include <sys/mman.h>

#include "gate.h"

enum { RANGE_BYTES = 4 << 20, CASE_COUNT = 4 };

static char *get_start(int index) { return (char *)0x200000000 + 16l * RANGE_BYTES * index; }

static void map_range(char *address, int value) {
  REQUIRE(mmap(address, RANGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == address);
  memset(address, value, RANGE_BYTES);
}

// Grows two ranges to three, which then hold 1, 2 and 0.
static char *grow(char *start, int flags, char *target) {
  char *result = mremap(start, 2 * RANGE_BYTES, 3 * RANGE_BYTES, flags, target);
  if (result == MAP_FAILED) printf("result: %s\n", strerrorname_np(errno)), exit(0);
  for (int offset = 0; offset < 3 * RANGE_BYTES; offset++) REQUIRE(result[offset] == (offset / RANGE_BYTES + 1) % 3);
  return result;
}

int main(void) {
  for (int index = 0; index < CASE_COUNT; index++) map_range(get_start(index), 1);
  print_line("ready");
  wait_for_gate("finish");
  for (int index = 0; index < CASE_COUNT; index++) map_range(get_start(index) + RANGE_BYTES, 2);
  REQUIRE(grow(get_start(0), 0, NULL) == get_start(0));
  REQUIRE(grow(get_start(1), MREMAP_MAYMOVE | MREMAP_FIXED, get_start(CASE_COUNT)) == get_start(CASE_COUNT));

  char *blocked = get_start(2);
  map_range(blocked + 2 * RANGE_BYTES, 3);
  REQUIRE(mremap(blocked, 2 * RANGE_BYTES, 3 * RANGE_BYTES, 0) == MAP_FAILED && errno == ENOMEM);
  REQUIRE(grow(blocked, MREMAP_MAYMOVE, NULL) != blocked && blocked[2 * RANGE_BYTES] == 3);
  map_range(blocked, 4);

  REQUIRE(mprotect(get_start(3), RANGE_BYTES, PROT_READ) == 0);
  REQUIRE(mremap(get_start(3), 2 * RANGE_BYTES, 3 * RANGE_BYTES, MREMAP_MAYMOVE) == MAP_FAILED && errno == EFAULT);
  print_line("result: success");
  return 0;
}
