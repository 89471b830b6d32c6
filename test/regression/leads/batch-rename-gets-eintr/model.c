#include <signal.h>
#include <sys/time.h>

#include "gate.h"

static void ignore_signal(int number) { (void)number; }

int main(void) {
  struct sigaction action = {.sa_handler = ignore_signal};
  struct itimerval timer = {{0, 100}, {0, 100}};
  REQUIRE(close(creat("first", 0644)) == 0 && sigaction(SIGALRM, &action, NULL) == 0 && setitimer(ITIMER_REAL, &timer, NULL) == 0);
  int result = 0;
  for (int index = 0; index < 20000 && result == 0; index++) result = index % 2 ? rename("second", "first") : rename("first", "second");
  printf("result: %s\n", result == 0 ? "success" : strerrorname_np(errno));
  return 0;
}
