// Has an AIO context that it has destroyed, and a child with one whose ring it has unmapped.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include "gate.h"

int main(void) {
  unsigned long context = 0;
  REQUIRE(syscall(SYS_io_setup, 1, &context) == 0 && syscall(SYS_io_destroy, context) == 0);
  if (fork() == 0) {
    context = 0;
    REQUIRE(syscall(SYS_io_setup, 1, &context) == 0);
    // The header has the size of one event, and their number as its second field.
    size_t ring_size = (((unsigned *)context)[1] + 1) * 32;
    REQUIRE(strcmp(getenv("CONTROL"), "1") == 0 || munmap((void *)context, ring_size) == 0);
    print_line("hidden");
    wait_for_gate("exit");
    _exit(0);
  }
  REQUIRE(wait(NULL) > 0);
  print_line("gone");
  wait_for_gate("finish");
}
