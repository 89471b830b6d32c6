#include <dlfcn.h>
#include <signal.h>

#include "gate.h"

static void ignore_signal(int number) { (void)number; }

int main(void) {
  print_line("ready");
  wait_for_gate("start");
  timer_t timer;
  struct timespec period = {.tv_nsec = 200000};
  REQUIRE(sigaction(SIGNAL, &(struct sigaction){.sa_handler = ignore_signal}, NULL) == 0);
  REQUIRE(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGNAL}, &timer) == 0);
  REQUIRE(timer_settime(timer, 0, &(struct itimerspec){period, period}, NULL) == 0);
  const char *result = "success";
  for (double deadline = read_seconds(CLOCK_MONOTONIC) + 30; read_seconds(CLOCK_MONOTONIC) < deadline;) {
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
