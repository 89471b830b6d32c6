// Checks that vfork behaves as the kernel's does, except that the parent can be stopped.
#define _GNU_SOURCE
#include <assert.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int shared_value, value_in_handler;

static void record_value(int number) { value_in_handler = shared_value; }

static int wait_for_status(pid_t pid, int options) {
  int status;
  assert(waitpid(pid, &status, options) == pid);
  return status;
}

static int is_blocked(int number) {
  sigset_t mask;
  assert(sigprocmask(SIG_BLOCK, NULL, &mask) == 0);
  return sigismember(&mask, number);
}

static __attribute__((noinline)) void overwrite_stack(void) {
  volatile char bytes[16384];
  for (unsigned index = 0; index < sizeof bytes; index++) bytes[index] = -1;
}

static void *check_vfork(void *unused) {
  sigset_t mask;
  assert(sigemptyset(&mask) == 0 && sigaddset(&mask, SIGUSR2) == 0 && pthread_sigmask(SIG_SETMASK, &mask, NULL) == 0);
  pid_t parent_tid = gettid(), child = vfork();
  if (child == 0) {
    shared_value = 1;
    tgkill(getppid(), parent_tid, SIGUSR1);
    usleep(150000);  // The parent changes its signal mask after 100 ms.
    overwrite_stack();
    if (vfork() == 0) _exit(0);
    shared_value = 2;
    _exit(is_blocked(SIGUSR1) || !is_blocked(SIGUSR2));
  }
  assert(shared_value == 2 && value_in_handler == 2 && !is_blocked(SIGUSR1) && is_blocked(SIGUSR2));
  assert(wait_for_status(child, 0) == 0);
  return unused;
}

static void check_blocked_parent(void) {
  int started[2], released[2];
  char byte;
  assert(pipe(started) == 0 && pipe(released) == 0);
  pid_t parent = fork();
  if (parent == 0) {
    close(released[1]);
    if (vfork() == 0) _exit(write(started[1], "x", 1) + read(released[0], &byte, 1));
    _exit(1);
  }
  assert(read(started[0], &byte, 1) == 1);
  assert(kill(parent, SIGSTOP) == 0 && WIFSTOPPED(wait_for_status(parent, WUNTRACED)) && kill(parent, SIGCONT) == 0);
  assert(kill(parent, SIGTERM) == 0 && wait_for_status(parent, 0) == SIGTERM);
  close(released[1]);
}

int main(void) {
  pthread_t thread;
  signal(SIGUSR1, record_value);
  alarm(120);
  assert(pthread_create(&thread, NULL, check_vfork, NULL) == 0 && pthread_join(thread, NULL) == 0);
  check_blocked_parent();
  puts("done");
}
