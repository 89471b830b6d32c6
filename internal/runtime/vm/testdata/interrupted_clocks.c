// Threads poll CLOCK_MONOTONIC, which must never go back. With "handlers", signal handlers have interrupted
// some of them while the guest waits. With a second argument, SIGTRAP is ignored.
#include "guest.h"
#include <semaphore.h>

enum { THREAD_COUNT = 48 };
static _Atomic int is_finished, waiting_count;
static sem_t started, released;

static void wait_in_handler(int number, siginfo_t *info, void *context) {
  EXPECT(info->si_code == SI_QUEUE && info->si_value.sival_int == 7);
  waiting_count++;
  CHECK(sem_post(&started));
  CHECK(sem_wait(&released));
}

static void *poll_clock(void *unused) {
  CHECK(sem_post(&started));
  for (double previous_time = 0, time; !is_finished; previous_time = time) EXPECT((time = read_seconds(CLOCK_MONOTONIC)) >= previous_time);
  return unused;
}

int main(int argument_count, char **arguments) {
  int has_handlers = !strcmp(arguments[1], "handlers");
  struct sigaction trap = {.sa_handler = argument_count > 2 ? SIG_IGN : SIG_DFL}, actual;
  CHECK(sigaction(SIGTRAP, &trap, 0));
  CHECK(sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = wait_in_handler, .sa_flags = SA_SIGINFO}, 0));
  CHECK(sem_init(&started, 0, 0));
  CHECK(sem_init(&released, 0, 0));
  while (wait_for_step()) {
    pthread_t threads[THREAD_COUNT];
    int thread_count = has_handlers ? THREAD_COUNT : 4;
    is_finished = waiting_count = 0;
    for (int index = 0; index < thread_count; index++) {
      EXPECT(pthread_create(&threads[index], 0, poll_clock, 0) == 0);
      CHECK(sem_wait(&started));
      if (!has_handlers) continue;
      usleep(200);
      EXPECT(pthread_sigqueue(threads[index], SIGUSR1, (union sigval){7}) == 0);
      CHECK(sem_wait(&started));
    }
    wait_for_step();
    is_finished = 1;
    for (int index = 0; index < waiting_count; index++) CHECK(sem_post(&released));
    for (int index = 0; index < thread_count; index++) pthread_join(threads[index], 0);
    EXPECT(sigaction(SIGTRAP, 0, &actual) == 0 && actual.sa_handler == trap.sa_handler);
  }
  puts("done");
}
