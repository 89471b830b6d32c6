// Prints the ptrace events by which a debugger learns of the children of vfork and of clone with CLONE_VFORK.
#define _GNU_SOURCE
#include <assert.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

static int exit_at_once(void *unused) { _exit(0); }

static void start_children(void) {
  pid_t child = vfork();
  if (child == 0) _exit(0);
  static char stack[65536];
  assert(child > 0 && clone(exit_at_once, stack + sizeof stack, CLONE_VM | CLONE_VFORK | SIGCHLD, NULL) > 0);
}

int main(void) {
  int status;
  alarm(120);
  pid_t tracee = fork();
  if (tracee == 0) {
    assert(ptrace(PTRACE_TRACEME, 0, 0, 0) == 0 && raise(SIGSTOP) == 0);
    start_children();
    _exit(0);
  }
  assert(waitpid(tracee, &status, 0) == tracee && ptrace(PTRACE_SETOPTIONS, tracee, 0, PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK) == 0);
  while (ptrace(PTRACE_CONT, tracee, 0, 0) == 0 && waitpid(tracee, &status, 0) == tracee && WIFSTOPPED(status)) {
    unsigned long child;
    if (status >> 16 == 0) continue;
    puts(status >> 16 == PTRACE_EVENT_VFORK ? "vfork" : "fork");
    assert(ptrace(PTRACE_GETEVENTMSG, tracee, 0, &child) == 0 && waitpid(child, NULL, __WALL) > 0 && ptrace(PTRACE_DETACH, child, 0, 0) == 0);
  }
  return status != 0;
}
