#include <sys/wait.h>
#include "gate.h"

int main(void) {
  if (vfork() == 0) {
    print_line("ready");
    wait_for_gate("finish");
    _exit(0);
  }
  wait(NULL);
  print_line("result: finished");
}
