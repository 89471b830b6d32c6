#include <sys/inotify.h>
#include "gate.h"

int main(void) {
  wait_for_gate("start");
  int descriptor = inotify_init();
  wait_for_gate("finish");
  REQUIRE(close(descriptor) == 0);
  print_line("result: finished");
}
