// Per-thread state, process attributes and clocks.
#include "guest.h"
#include <fenv.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/rseq.h>

#define THREAD_COUNT 4

static pthread_barrier_t barrier;
static pthread_mutex_t robust_mutex;
static __thread int counter;
static int is_done;

static void *run_worker(void *argument) {
  long index = (long)argument;
  const int rounding_modes[] = {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO, FE_TONEAREST};
  char name[16];
  sprintf(name, "worker %ld", index);
  stack_t stack = {.ss_sp = malloc(65536), .ss_size = 65536 - index};
  sigset_t mask;
  sigemptyset(&mask), sigaddset(&mask, SIGRTMIN + index);
  CHECK(prctl(PR_SET_NAME, name) | sigaltstack(&stack, 0) | pthread_sigmask(SIG_SETMASK, &mask, 0) | prctl(PR_SET_TIMERSLACK, 1000 + index));
  fesetround(rounding_modes[index]);
  if (index == 0) pthread_mutex_lock(&robust_mutex);
  for (pid_t tid = gettid();;) {
    for (int turn = 0; turn <= THREAD_COUNT; turn++) {
      pthread_barrier_wait(&barrier);
      if (turn == 0 && is_done) return 0;
      if (turn != index) continue;
      volatile float one = 1;
      EXPECT(gettid() == tid);
      // Registering again fails with EBUSY only if the same area is still registered.
      EXPECT(!__rseq_size || (syscall(SYS_rseq, (char *)__builtin_thread_pointer() + __rseq_offset, 32, 0, RSEQ_SIG) == -1 && errno == EBUSY));
      CHECK(prctl(PR_GET_NAME, name) | sigaltstack(0, &stack));
      printf("%s: %d %a %zu %d\n", name, counter += index + 1, one / 3, stack.ss_size, prctl(PR_GET_TIMERSLACK));
      const char *fields[] = {"SigBlk", "Cap", "NoNewPrivs", "Uid", "Umask", "Threads"};
      for (int field = 0; field < COUNT(fields); field++) print_lines("/proc/thread-self/status", fields[field]);
    }
  }
}

int main(void) {
  pthread_t threads[THREAD_COUNT];
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&robust_mutex, &attributes);
  pthread_barrier_init(&barrier, 0, THREAD_COUNT + 1);
  umask(027);
  CHECK(personality(ADDR_NO_RANDOMIZE) | prctl(PR_SET_CHILD_SUBREAPER, 1) | setrlimit(RLIMIT_NOFILE, &(struct rlimit){100, 200}));
  for (long index = 0; index < THREAD_COUNT; index++) pthread_create(&threads[index], 0, run_worker, (void *)index);
  for (double monotonic = read_seconds(CLOCK_MONOTONIC), boottime = read_seconds(CLOCK_BOOTTIME); wait_for_step();) {
    double monotonic_step = read_seconds(CLOCK_MONOTONIC) - monotonic, boottime_step = read_seconds(CLOCK_BOOTTIME) - boottime;
    EXPECT(monotonic_step >= 0 && monotonic_step < 60 && boottime_step >= 0 && boottime_step < 60);
    monotonic += monotonic_step, boottime += boottime_step;
    for (int turn = 0; turn <= THREAD_COUNT; turn++) pthread_barrier_wait(&barrier);
    int is_subreaper;
    CHECK(prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper));
    printf("%d %d %x %d %d\n", getpid(), getppid(), personality(0xffffffff), is_subreaper, prctl(PR_GET_DUMPABLE));
    print_lines("/proc/self/limits", "Max");
    print_descriptors();
  }
  is_done = 1;
  pthread_barrier_wait(&barrier);
  for (int index = 0; index < THREAD_COUNT; index++) pthread_join(threads[index], 0);
  EXPECT(pthread_mutex_lock(&robust_mutex) == EOWNERDEAD);
}
