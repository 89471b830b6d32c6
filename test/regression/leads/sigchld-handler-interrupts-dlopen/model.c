#include <dlfcn.h>
#include <signal.h>

#include "gate.h"

static void ignore_signal(int number) { (void)number; }

int main(void) {
  print_line("ready");
  wait_for_gate("start");
  timer_t timer;
  REQUIRE(sigaction(SIGNAL, &(struct sigaction){.sa_handler = ignore_signal}, NULL) == 0);
  REQUIRE(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGNAL}, &timer) == 0);
  const char *result = "success";
  for (int index = 0; index < 5000; index++) {
    // A periodic timer would starve the loop on a machine where a signal takes longer than the period.
    REQUIRE(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000 * (1 + index % 100)}, NULL) == 0);
    void *library = dlopen("libm.so.6", RTLD_NOW);
    if (!library) {
      result = dlerror();
      break;
    }
    REQUIRE(dlclose(library) == 0);
  }
  printf("result: %s\n", result);
  return 0;
}
