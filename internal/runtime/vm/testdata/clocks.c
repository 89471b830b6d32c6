// Reads the vDSO's clocks in a loop, in a process and in its child, and compares them with the
// kernel's, until its input ends.
#include "guest.h"
#include <sched.h>
#include <sys/time.h>

static _Atomic int is_finished;

static double read_kernel_seconds(clockid_t clock) {
  struct timespec now;
  CHECK(syscall(SYS_clock_gettime, clock, &now));
  return now.tv_sec + now.tv_nsec * 1e-9;
}

static void check_clocks(void) {
  const double tolerance = 1.1;  // time returns whole seconds.
  double earliest = read_kernel_seconds(CLOCK_MONOTONIC), earliest_date = read_kernel_seconds(CLOCK_REALTIME);
  for (int count = 0; count < 100; count++) {
    struct timeval date;
    struct timespec resolution;
    double precise = read_seconds(CLOCK_MONOTONIC), coarse = read_seconds(CLOCK_MONOTONIC_COARSE);
    EXPECT(precise >= earliest && coarse >= earliest - tolerance);
    EXPECT(gettimeofday(&date, 0) == 0 && date.tv_sec >= earliest_date - tolerance && time(0) >= earliest_date - tolerance);
    EXPECT(clock_getres(CLOCK_MONOTONIC, &resolution) == 0 && resolution.tv_nsec > 0 && sched_getcpu() >= 0);
    earliest = precise;
  }
  EXPECT(earliest <= read_kernel_seconds(CLOCK_MONOTONIC));
}

static void *check_until_finished(void *unused) {
  while (!is_finished) check_clocks();
  return 0;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, check_until_finished, 0);
  while (wait_for_step()) {
    int status;
    if (CHECK(fork()) == 0) check_clocks(), _exit(0);
    EXPECT(wait(&status) > 0 && status == 0);
  }
  is_finished = 1;
  pthread_join(thread, 0);
  puts("done");
}
