// Replaces the kernel's CLONE_VFORK, in which a parent cannot be stopped, and so cannot be saved.
//
// The child gets CLONE_CHILD_CLEARTID instead. The kernel then clears a futex when the child calls execve or
// exits, which is when it would have released the parent. As in vfork, no handler runs in the parent until then.
#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>

#include "kernel_amd64.h"
#include "library.h"
#include "vfork.h"

enum { SIGNAL_COUNT = 64 };

__thread _Alignas(16) char vfork_area[VFORK_AREA_BYTES];

// clone, which returns a negated errno. It is in vfork_amd64.S.
long start_child(int (*function)(void *), void *stack, long flags, void *argument, void *parent_tid, void *tls, void *child_tid);

// Makes the client request RUNNING_ON_VALGRIND, whose instructions have no effect on a CPU.
static bool is_under_valgrind(void) {
  volatile uint64_t request[6] = {0x1001};
  uint64_t result = 0;
  __asm__ volatile("rol $3, %%rdi; rol $13, %%rdi; rol $61, %%rdi; rol $51, %%rdi; xchg %%rbx, %%rbx" : "+d"(result) : "a"(request) : "cc", "memory");
  return result;
}

// The agent is outside the PID namespace, so it does not count.
static bool has_debugger(void) {
  static const char field[] = "\nTracerPid:\t";
  char status[256] = "";
  long descriptor = call_kernel(SYS_open, (long)"/proc/thread-self/status", O_RDONLY | O_CLOEXEC, 0, 0, 0, 0);
  if (descriptor < 0) return false;
  call_kernel(SYS_read, descriptor, (long)status, sizeof status - 1, 0, 0, 0);
  call_kernel(SYS_close, descriptor, 0, 0, 0, 0, 0);
  const char *line = strstr(status, field);
  return line && line[sizeof field - 1] > '0';
}

// Without CLONE_VFORK, gdb assumes a copy of the memory and removes its breakpoints from it, and Valgrind aborts.
// No process under either can be saved anyway.
bool needs_kernel_vfork(void) { return is_under_valgrind() || has_debugger(); }

static uint64_t set_signal_mask(uint64_t mask) {
  uint64_t previous = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, (long)&mask, (long)&previous, sizeof mask, 0, 0);
  return previous;
}

static uint64_t list_caught_signals(void) {
  uint64_t caught = 0;
  for (int number = 1; number <= SIGNAL_COUNT; number++) {
    struct { void (*handler)(int); long rest[3]; } action = {0};
    call_kernel(SYS_rt_sigaction, number, 0, (long)&action, sizeof caught, 0, 0);
    if (action.handler != SIG_DFL && action.handler != SIG_IGN) caught |= 1ul << (number - 1);
  }
  return caught;
}

// Begins and ends with all signals blocked. If the child is slow, the signals that would kill the parent are unblocked.
// It leaves errno alone, which the child shares.
void wait_for_release(const volatile uint32_t *is_running, uint64_t previous_mask) {
  if (*is_running) call_kernel(SYS_futex, (long)is_running, FUTEX_WAIT, 1, (long)&(struct timespec){.tv_nsec = 100000000}, 0, 0);
  if (!*is_running) return;
  set_signal_mask(previous_mask | list_caught_signals());
  while (*is_running) call_kernel(SYS_futex, (long)is_running, FUTEX_WAIT, 1, 0, 0, 0);
  set_signal_mask(~0ul);
}

// The end of vfork, in the parent and in the child.
int finish_vfork(long result, uint64_t previous_mask) {
  set_signal_mask(previous_mask);
  return convert_to_errno(result);
}

struct child_start {
  int (*function)(void *);
  void *argument;
  uint64_t signal_mask;
};

static int run_child(void *argument) {
  const struct child_start *start = argument;
  set_signal_mask(start->signal_mask);
  return start->function(start->argument);
}

int replace_clone(int (*function)(void *), void *stack, int flags, void *argument, void *parent_tid, void *tls, void *child_tid) {
  if (!function || !stack) return convert_to_errno(-EINVAL);
  if ((flags & (CLONE_VM | CLONE_VFORK | CLONE_THREAD | CLONE_CHILD_CLEARTID | CLONE_CHILD_SETTID)) != (CLONE_VM | CLONE_VFORK) || needs_kernel_vfork()) {
    return convert_to_errno(start_child(function, stack, (unsigned)flags, argument, parent_tid, tls, child_tid));
  }
  volatile uint32_t is_running = 1;
  struct child_start start = {function, argument, set_signal_mask(~0ul)};
  long result = start_child(run_child, stack, ((unsigned)flags & ~CLONE_VFORK) | CLONE_CHILD_CLEARTID, &start, parent_tid, tls, (void *)&is_running);
  if (result > 0) wait_for_release(&is_running, start.signal_mask);
  return finish_vfork(result, start.signal_mask);
}
