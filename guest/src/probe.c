// Measures how fast the timed thread can read main memory.
//
// A neighbor that uses memory bandwidth slows a rank without taking its CPU. A probe on another CPU
// does not show that reliably, because the bottleneck is often the link of one group of cores.
#include <cpuid.h>
#include <string.h>

#include "library.h"

enum { RUN_COUNT = 3, RUN_BYTES = 64 << 10, CACHE_LINE_BYTES = 64 };

// Never in a cache between probes, so a result does not depend on the rank's working set.
static _Alignas(4096) char lines[RUN_COUNT][RUN_BYTES];

__attribute__((target("clflushopt"))) static void flush_lines(void) {
  for (unsigned offset = 0; offset < sizeof lines; offset += CACHE_LINE_BYTES) _mm_clflushopt((char *)lines + offset);
}

static uint64_t time_run(const volatile char *run) {
  _mm_lfence();
  uint64_t start = __rdtsc();
  for (unsigned offset = 0; offset < RUN_BYTES; offset += CACHE_LINE_BYTES) (void)run[offset];
  _mm_lfence();
  return __rdtsc() - start;
}

bool prepare_memory_probe(void) {
  unsigned eax, ebx, ecx, edx;
  if (!__get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) || !(ebx & bit_CLFLUSHOPT)) return false;
  memset(lines, 1, sizeof lines);  // Untouched pages would all be the kernel's zero page.
  flush_lines();
  return true;
}

uint64_t probe_memory(void) {
  uint64_t a = time_run(lines[0]), b = time_run(lines[1]), c = time_run(lines[2]);
  flush_lines();
  // The median hides an interrupt or a preemption.
  uint64_t low = a < b ? a : b, high = a < b ? b : a;
  return c < low ? low : c > high ? high : c;
}
