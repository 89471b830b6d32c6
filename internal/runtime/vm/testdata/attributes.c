// Changes every attribute that Linux keeps for a process, a thread or a descriptor, and prints them
// all after each step. docs/process-state.md lists them.
#include "guest.h"
#include <asm/prctl.h>
#include <fenv.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/time.h>

enum { IO_PRIORITY_OF_THREAD = 1, IO_CLASS_BEST_EFFORT = 2 << 13, MEMORY_POLICY_PREFERRED = 1 };

static int get_prctl_value(int option) {
  int value = 0;
  CHECK(prctl(option, &value));
  return value;
}

static void write_file(const char *path, int value) {
  int descriptor = CHECK(open(path, O_WRONLY));
  EXPECT(dprintf(descriptor, "%d", value) > 0);
  CHECK(close(descriptor));
}

static void set_thread_attributes(int seed) {
  static __thread char signal_stack[1 << 16];
  char name[16];
  sigset_t mask;
  sigemptyset(&mask), sigaddset(&mask, SIGRTMIN + seed);
  snprintf(name, sizeof name, "thread-%d", seed);
  CHECK(setpriority(PRIO_PROCESS, 0, 19 - (12 - seed) / 2) | syscall(SYS_ioprio_set, IO_PRIORITY_OF_THREAD, 0, IO_CLASS_BEST_EFFORT | seed % 8));
  CHECK(sched_setscheduler(0, (seed % 2 ? SCHED_BATCH : SCHED_OTHER) | SCHED_RESET_ON_FORK, &(struct sched_param){0}));
  CHECK(prctl(PR_SET_NAME, name) | prctl(PR_SET_TIMERSLACK, 1000L + seed) | prctl(PR_SET_PDEATHSIG, (long)SIGRTMIN + seed));
  CHECK(prctl(PR_SET_KEEPCAPS, seed % 2L) | prctl(PR_MCE_KILL, (long)PR_MCE_KILL_SET, seed % 2L, 0L, 0L));
  CHECK(personality(seed % 2 ? ADDR_NO_RANDOMIZE : PER_LINUX) | syscall(SYS_arch_prctl, ARCH_SET_GS, PAGE * seed));
  CHECK(sigaltstack(&(stack_t){signal_stack, 0, sizeof signal_stack - seed}, 0) | sigprocmask(SIG_BLOCK, &mask, 0) | raise(SIGRTMIN + seed));
  EXPECT(fesetround(seed % 2 ? FE_UPWARD : FE_DOWNWARD) == 0);
  // These depend on the CPU and on the kernel's configuration.
  prctl(PR_SET_SPECULATION_CTRL, (long)PR_SPEC_STORE_BYPASS, seed % 2 ? PR_SPEC_DISABLE : PR_SPEC_ENABLE, 0L, 0L);
  syscall(SYS_set_mempolicy, seed % 2 ? MEMORY_POLICY_PREFERRED : 0, &(long){seed % 2}, 64);
}

static void print_thread_attributes(void) {
  char name[16];
  stack_t stack;
  long base, nodes[16] = {0};
  int memory_policy = 0;
  CHECK(prctl(PR_GET_NAME, name) | sigaltstack(0, &stack) | syscall(SYS_arch_prctl, ARCH_GET_GS, &base));
  syscall(SYS_get_mempolicy, &memory_policy, nodes, 8 * sizeof nodes, 0, 0);
  printf("%s: tid %d, nice %d, policy %#x, I/O priority %#lx, timer slack %d, death signal %d\n", name, gettid(), getpriority(PRIO_PROCESS, 0),
         sched_getscheduler(0), syscall(SYS_ioprio_get, IO_PRIORITY_OF_THREAD, 0), prctl(PR_GET_TIMERSLACK), get_prctl_value(PR_GET_PDEATHSIG));
  printf("keep capabilities %d, machine check %d, store bypass %d, TSC %d, personality %#x\n", prctl(PR_GET_KEEPCAPS),
         prctl(PR_MCE_KILL_GET, 0L, 0L, 0L, 0L), prctl(PR_GET_SPECULATION_CTRL, 0L, 0L, 0L, 0L), get_prctl_value(PR_GET_TSC), personality(-1));
  printf("GS %#lx, signal stack %zu, rounding %#x, memory policy %d on %#lx\n", base, stack.ss_size, fegetround(), memory_policy, nodes[0]);
  const char *fields[] = {"SigPnd", "SigBlk", "SigIgn", "SigCgt", "CapPrm", "CapEff", "CapAmb", "NoNewPrivs", "Uid", "Gid", "Groups", "Umask"};
  for (int index = 0; index < COUNT(fields); index++) print_lines("/proc/thread-self/status", fields[index]);
}

static pthread_barrier_t barrier;

static void *run_thread(void *unused) {
  for (int seed = 2;; seed++) {
    set_thread_attributes(seed);
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    print_thread_attributes();
    pthread_barrier_wait(&barrier);
  }
  return 0;
}

static void set_process_attributes(int step, int descriptor) {
  umask(step);
  write_file("/proc/self/oom_score_adj", 900 + step), write_file("/proc/self/coredump_filter", 0x10 + step);
  CHECK(prctl(PR_SET_CHILD_SUBREAPER, step % 2L) | prctl(PR_SET_THP_DISABLE, step % 2L, 0L, 0L, 0L));
  CHECK(setrlimit(RLIMIT_FSIZE, &(struct rlimit){(1 << 30) + step, (1L << 40) - step}));
  CHECK(setitimer(ITIMER_VIRTUAL, &(struct itimerval){{1000 + step, 0}, {1000, 0}}, 0));
  CHECK(fcntl(descriptor, F_SETOWN, step % 2 ? getpid() : -getpgrp()) | fcntl(descriptor, F_SETSIG, SIGRTMIN + step));
}

static void print_process_attributes(int descriptor) {
  struct itimerval timer;
  CHECK(getitimer(ITIMER_VIRTUAL, &timer));
  printf("subreaper %d, huge pages %d, dumpable %d, interval %ld, owner %d, signal %d\n", get_prctl_value(PR_GET_CHILD_SUBREAPER),
         prctl(PR_GET_THP_DISABLE, 0L, 0L, 0L, 0L), prctl(PR_GET_DUMPABLE), timer.it_interval.tv_sec, fcntl(descriptor, F_GETOWN), fcntl(descriptor, F_GETSIG));
  print_lines("/proc/self/oom_score_adj", ""), print_lines("/proc/self/coredump_filter", ""), print_lines("/proc/self/limits", "");
  pid_t child = CHECK(fork());
  if (child == 0) _exit(0);
  printf("parent %d, group %d, session %d, next PID %d\n", getppid(), getpgrp(), getsid(0), CHECK(waitpid(child, 0, 0)));
}

static void watch(int epoll, int descriptor, uint32_t events, uint64_t data) {
  CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){events, {.u64 = data}}));
}

static uint64_t sum_events(int epoll) {
  struct epoll_event events[16];
  uint64_t sum = 0;
  for (int count = CHECK(epoll_wait(epoll, events, COUNT(events), 0)); count--;) sum += events[count].data.u64;
  return sum;
}

// The kernel features whose state no checkpoint can read are absent.
static void expect_absent_features(void) {
  EXPECT(syscall(SYS_mq_open, "queue", O_CREAT | O_RDWR, 0600, 0) == -1 && errno == ENOSYS);
  EXPECT(syscall(SYS_landlock_create_ruleset, 0, 0, 1) == -1 && errno == ENOSYS);
  EXPECT(pkey_alloc(0, 0) == -1 && errno == ENOSPC);
  EXPECT(fcntl(CHECK(open("/tmp", O_RDONLY)), F_NOTIFY, DN_CREATE) == -1 && errno == EINVAL);
}

// A CPU that the guest has read on another host may not exist on this one.
static void bind_to_missing_cpu(void) {
  cpu_set_t before, missing, after;
  CPU_ZERO(&missing);
  CPU_SET(CPU_SETSIZE - 1, &missing);
  CHECK(sched_getaffinity(0, sizeof before, &before));
  CHECK(sched_setaffinity(0, sizeof missing, &missing));
  EXPECT(sched_getaffinity(0, sizeof after, &after) == 0 && CPU_EQUAL(&before, &after));
}

int main(void) {
  expect_absent_features();
  int epoll = CHECK(epoll_create1(0)), pipe_ends[2], stream[2], closed[2];
  int counter = CHECK(eventfd(0, EFD_NONBLOCK)), semaphore = CHECK(eventfd(0, EFD_NONBLOCK | EFD_SEMAPHORE));
  CHECK(pipe(pipe_ends) | socketpair(AF_UNIX, SOCK_STREAM, 0, stream) | pipe(closed));
  CHECK(close(closed[1]));
  watch(epoll, pipe_ends[0], EPOLLIN | EPOLLET, 0x1), watch(epoll, stream[0], EPOLLIN | EPOLLOUT | EPOLLET, 0x10);
  watch(epoll, semaphore, EPOLLIN | EPOLLET, 0x100), watch(epoll, closed[0], EPOLLIN | EPOLLONESHOT, 0x1000), watch(epoll, stream[1], EPOLLOUT, 0x10000);
  pthread_t thread;
  pthread_barrier_init(&barrier, 0, 2);
  pthread_create(&thread, 0, run_thread, 0);
  for (int step = 1;; step++) {
    pthread_barrier_wait(&barrier);
    set_thread_attributes(step), set_process_attributes(step, stream[0]);
    // Each target has reported its edge in some steps, and has an unreported one in the others.
    CHECK(write(pipe_ends[1], "x", 1) | write(stream[1], "x", 1) | eventfd_write(semaphore, step % 3) | eventfd_write(counter, step % 3));
    if (step > 1) printf("events before the step %#lx\n", sum_events(epoll));
    if (step % 2) CHECK(write(pipe_ends[1], "x", 1));
    if (step % 3 == 0) CHECK(write(stream[1], "x", 1));
    if (!wait_for_step()) return 0;
    printf("events %#lx\n", sum_events(epoll));
    for (eventfd_t value; eventfd_read(semaphore, &value) == 0 || eventfd_read(counter, &value) == 0;) printf("eventfd %lu\n", value);
    bind_to_missing_cpu();
    print_thread_attributes(), print_process_attributes(stream[0]);
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
  }
}
