#include <signal.h>
#include <sys/time.h>

#include "gate.h"

static struct itimerval delay;
static volatile sig_atomic_t remaining_signal_count;

// A periodic timer would starve the loop on a machine where a signal takes longer than the period.
static void repeat_signal(int number) {
  (void)number;
  if (remaining_signal_count-- > 0) setitimer(ITIMER_REAL, &delay, NULL);
}

int main(void) {
  struct sigaction action = {.sa_handler = repeat_signal};
  REQUIRE(close(creat("first", 0644)) == 0 && sigaction(SIGALRM, &action, NULL) == 0);
  int result = 0;
  for (int index = 0; index < 5000 && result == 0; index++) {
    delay.it_value.tv_usec = 1 + index % 50, remaining_signal_count = index % 11 == 0 ? 2 : 0;
    REQUIRE(setitimer(ITIMER_REAL, &delay, NULL) == 0);
    result = index % 2 ? rename("second", "first") : rename("first", "second");
  }
  printf("result: %s\n", result == 0 ? "success" : strerrorname_np(errno));
  return 0;
}
