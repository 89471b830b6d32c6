#include <sys/mman.h>

#include "gate.h"

enum { ALLOCATION_BYTES = 160 << 20 };

static void *allocate_pages(void) {
  void *pages = mmap(NULL, ALLOCATION_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  REQUIRE(pages != MAP_FAILED);
  return memset(pages, 1, ALLOCATION_BYTES);
}

int main(void) {
  void *pages = allocate_pages();
  REQUIRE(madvise(pages, ALLOCATION_BYTES, MADV_FREE) == 0);
  REQUIRE(mremap(pages, ALLOCATION_BYTES, ALLOCATION_BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, (void *)0x200000000) != MAP_FAILED);
  print_line("ready");
  wait_for_gate("finish");
  allocate_pages();
  print_line("result: allocated");
  return 0;
}
