#include <signal.h>
#include <sys/time.h>

#include "gate.h"

static void ignore_signal(int number) { (void)number; }

int main(void) {
  struct sigaction action = {.sa_handler = ignore_signal};
  REQUIRE(close(creat("first", 0644)) == 0 && sigaction(SIGALRM, &action, NULL) == 0);
  int result = 0;
  for (int index = 0; index < 5000 && result == 0; index++) {
    // A periodic timer would starve the loop on a machine where a signal takes longer than the period.
    REQUIRE(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1 + index % 50}, NULL) == 0);
    result = index % 2 ? rename("second", "first") : rename("first", "second");
  }
  printf("result: %s\n", result == 0 ? "success" : strerrorname_np(errno));
  return 0;
}
