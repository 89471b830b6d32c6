// Checks that masks and CPU numbers stay valid after the process has been given other CPUs. It
// prints "ready", and waits for the end of its input.
#define _GNU_SOURCE
#include <assert.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static void *expect_mask(void *expected) {
  cpu_set_t actual, raw = {0};
  assert(sched_getaffinity(0, sizeof actual, &actual) == 0 && CPU_EQUAL(&actual, (cpu_set_t *)expected));
  assert(pthread_getaffinity_np(pthread_self(), sizeof actual, &actual) == 0 && CPU_EQUAL(&actual, (cpu_set_t *)expected));
  assert(syscall(SYS_sched_getaffinity, getpid() == gettid() ? getpid() : 0, sizeof raw, &raw) > 0 && CPU_EQUAL(&raw, &actual));
  assert(CPU_ISSET(sched_getcpu(), &actual));
  return NULL;
}

static void run_thread(const pthread_attr_t *attributes, cpu_set_t *expected) {
  pthread_t thread;
  assert(pthread_create(&thread, attributes, expect_mask, expected) == 0 && pthread_join(thread, NULL) == 0);
}

int main(void) {
  cpu_set_t initial, single = {0};
  assert(sched_getaffinity(0, sizeof initial, &initial) == 0);
  for (int cpu = 0; CPU_COUNT(&single) == 0; cpu++) {
    if (CPU_ISSET(cpu, &initial)) CPU_SET(cpu, &single);
  }
  puts("ready"), fflush(stdout);
  while (getchar() != EOF) continue;

  expect_mask(&initial), run_thread(NULL, &initial);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes), pthread_attr_setaffinity_np(&attributes, sizeof single, &single);
  run_thread(&attributes, &single), expect_mask(&initial);
  assert(sched_setaffinity(0, sizeof single, &single) == 0);
  expect_mask(&single), run_thread(NULL, &single);
  assert(sched_setaffinity(0, sizeof single, &(cpu_set_t){0}) == -1);
  assert(pthread_setaffinity_np(pthread_self(), sizeof initial, &initial) == 0);
  expect_mask(&initial);
}
