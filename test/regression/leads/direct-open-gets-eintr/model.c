#include "gate.h"
#include <signal.h>
#include <sys/syscall.h>

enum { ROUND_COUNT = 500, FLAGS = O_RDONLY | O_DIRECT };

int __open_2(const char *path, int flags);

static void handle_signal(int number) {}

// A file system without direct I/O returns EINVAL, after the agent has seen the call.
static void check_result(const char *call, int result) {
  if (result < 0 && errno != EINVAL) printf("result: %s: %s\n", call, strerror(errno)), exit(0);
  if (result > 0) close(result);
}

#define CHECK_CALL(call) check_result(#call, call)

int main(int argument_count, char **arguments) {
  const char *path = "/bin/sh";
  int descriptor = open(path, O_RDONLY);
  timer_t timer;
  sigaction(SIGTERM, &(struct sigaction){.sa_handler = handle_signal, .sa_flags = atoi(arguments[1]) ? SA_RESTART : 0}, NULL);
  REQUIRE(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGTERM}, &timer) == 0);
  for (int round = 0; round < ROUND_COUNT; round++) {
    // One signal for each round bounds the repetitions on a busy machine.
    REQUIRE(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000 * (2 + round / 5 % 25)}, NULL) == 0);
    switch (round % 5) {
      case 0: CHECK_CALL(open(path, FLAGS)); break;
      case 1: CHECK_CALL(openat64(AT_FDCWD, path, FLAGS)); break;
      case 2: CHECK_CALL(__open_2(path, FLAGS)); break;
      case 3: CHECK_CALL(syscall(SYS_openat, AT_FDCWD, path, FLAGS)); break;
      default: CHECK_CALL(fcntl(descriptor, F_SETFL, O_DIRECT));
    }
  }
  REQUIRE(timer_delete(timer) == 0);
  print_line("result: no error");
}
