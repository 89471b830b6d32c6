// Two threads block every signal, and wait in calls that a visible stop would interrupt.
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include "gate.h"

static void *poll_until_end(void *unused) {
  struct epoll_event event;
  for (int poller = epoll_create1(0); !is_gate_open("end");) REQUIRE(epoll_wait(poller, &event, 1, 20) == 0);
  return NULL;
}

int main(void) {
  sigset_t signals;
  pthread_t thread;
  REQUIRE(sigfillset(&signals) == 0 && pthread_sigmask(SIG_BLOCK, &signals, NULL) == 0);
  REQUIRE(pthread_create(&thread, NULL, poll_until_end, NULL) == 0);
  print_line("started");
  wait_for_gate("end");
  REQUIRE(pthread_join(thread, NULL) == 0 && sigpending(&signals) == 0);
  printf("result: %s\n", sigismember(&signals, SIGCONT) ? "continued" : "undisturbed");
}
