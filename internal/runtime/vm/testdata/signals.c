// Handlers, pending signals and timers. Each step waits inside a handler on the alternate stack.
#include "guest.h"
#include <sys/time.h>

static int has_input;

static void wait_in_handler(int signal) {
  stack_t stack;
  has_input = wait_for_step();
  CHECK(sigaltstack(0, &stack));
  printf("signal %d, stack flags %d\n", signal, stack.ss_flags);
}

static void print_signal(int signal) {
  sigset_t mask;
  siginfo_t info;
  sigemptyset(&mask), sigaddset(&mask, signal);
  CHECK(sigtimedwait(&mask, &info, &(struct timespec){10, 0}));
  printf("signal %d code %d value %d\n", signal, info.si_code, info.si_value.sival_int);
}

int main(void) {
  sigset_t mask;
  sigfillset(&mask), sigdelset(&mask, SIGTRAP), sigprocmask(SIG_SETMASK, &mask, 0);
  CHECK(sigaltstack(&(stack_t){.ss_sp = malloc(1 << 17), .ss_size = 1 << 17}, 0));
  CHECK(sigaction(SIGTRAP, &(struct sigaction){.sa_handler = wait_in_handler, .sa_flags = SA_ONSTACK}, 0));
  signal(SIGPIPE, SIG_IGN);
  timer_t timers[4];
  for (int index = 0; index < COUNT(timers); index++) {
    struct sigevent event = {.sigev_notify = index == 3 ? SIGEV_THREAD_ID : SIGEV_SIGNAL, .sigev_signo = SIGRTMIN + index, .sigev_value.sival_int = 100 + index};
    event._sigev_un._tid = gettid();
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timers[index]));
  }
  CHECK(timer_delete(timers[1]) | timer_settime(timers[0], 0, &(struct itimerspec){{7, 0}, {1000, 0}}, 0));
  CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0) | setitimer(ITIMER_VIRTUAL, &(struct itimerval){{5, 0}, {500, 0}}, 0));
  for (int step = 1;; step++) {
    CHECK(sigqueue(getpid(), SIGRTMAX, (union sigval){step}) | sigqueue(getpid(), SIGRTMAX, (union sigval){-step}) | raise(SIGUSR1) | kill(getpid(), SIGTERM));
    CHECK(timer_settime(timers[2], 0, &(struct itimerspec){.it_value = {0, 1}}, 0) | timer_settime(timers[3], 0, &(struct itimerspec){.it_value = {0, step * 2000000}}, 0));
    raise(SIGTRAP);
    if (!has_input) return 0;
    const int expected[] = {SIGRTMAX, SIGRTMAX, SIGUSR1, SIGTERM, SIGRTMIN + 2, SIGRTMIN + 3, SIGALRM, SIGALRM};
    for (int index = 0; index < COUNT(expected); index++) print_signal(expected[index]);
    struct itimerspec setting;
    struct itimerval interval;
    CHECK(timer_gettime(timers[0], &setting) | getitimer(ITIMER_VIRTUAL, &interval) | sigpending(&mask));
    EXPECT(setting.it_value.tv_sec > 900 && setting.it_interval.tv_sec == 7 && interval.it_value.tv_sec > 400 && interval.it_interval.tv_sec == 5);
    for (int signal = 1; signal <= SIGRTMAX; signal++) EXPECT(signal == SIGALRM || sigismember(&mask, signal) != 1);
    print_lines("/proc/self/status", "SigIgn"), print_lines("/proc/self/status", "SigCgt");
  }
}
