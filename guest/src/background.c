// Keeps a rank's main process while its background processes run, because a checkpoint needs it.
//
// When the main process succeeds and others remain, it executes a placeholder, which has none of its
// threads, memory or descriptors. The init decides how long the others may run. In a VM with several
// ranks, the main process is a placeholder from the start.
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "library.h"

static const char placeholder_name[] = "gang-wait-for-background";
static bool is_in_rank;

// Reaps the children that have exited, and reports whether any process but the init remains.
static bool has_background_processes(void) {
  while (waitpid(-1, NULL, WNOHANG) > 0) continue;
  return kill(-1, 0) == 0;
}

static bool needs_placeholder(int status) {
  return is_in_rank && (status & 0xff) == 0 && getpid() == MAIN_PID && has_background_processes();
}

// Signals to the process group are meant for the others.
static void block_signals(void) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, NULL);
}

static void execute_placeholder(void) {
  block_signals();
  char *arguments[] = {(char *)placeholder_name, NULL}, *environment[] = {"LD_PRELOAD=" GUEST_LIBRARY_PATH, NULL};
  syscall(SYS_execve, "/bin/true", arguments, environment);
}

static void run_placeholder(void) {
  enum { MAX_DELAY_NANOSECONDS = 500000000 };
  sigset_t child_exit;  // The init passes on the exits of its own children.
  sigemptyset(&child_exit), sigaddset(&child_exit, SIGCHLD);
  block_signals();
  syscall(SYS_close_range, 0, ~0U, 0);
  for (long delay = 500000; has_background_processes(); delay = delay < MAX_DELAY_NANOSECONDS ? 2 * delay : delay) {
    kill(INIT_PID, SIGCHLD);  // A restored rank has a new init, so once is not enough.
    sigtimedwait(&child_exit, NULL, &(struct timespec){.tv_nsec = delay});
  }
  syscall(SYS_exit_group, 0);
}

// Runs after the program's own handlers and all destructors, because it is registered before them.
static void handle_exit(int status, void *unused) {
  (void)unused;
  if (!needs_placeholder(status)) return;
  fcloseall();
  execute_placeholder();
}

EXPORT void _exit(int status) {
  if (needs_placeholder(status)) execute_placeholder();
  for (;;) syscall(SYS_exit_group, status);
}

EXPORT void _Exit(int status) { _exit(status); }

static bool is_main_placeholder(void) {
  char name[sizeof placeholder_name] = "";
  int saved_errno = errno, descriptor = is_rank_process() ? open("/proc/300/cmdline", O_RDONLY | O_CLOEXEC) : -1;
  if (descriptor >= 0) syscall(SYS_read, descriptor, name, sizeof name), close(descriptor);
  errno = saved_errno;
  return memcmp(name, placeholder_name, sizeof name) == 0;
}

// A monitor that polls for the end of the main process, with either of these calls, must see it.
EXPORT int kill(pid_t pid, int signal_number) {
  if (pid != MAIN_PID || !is_main_placeholder()) return syscall(SYS_kill, pid, signal_number);
  errno = ESRCH;
  return -1;
}

EXPORT pid_t getppid(void) {
  pid_t pid = syscall(SYS_getppid);
  return pid == MAIN_PID && is_main_placeholder() ? INIT_PID : pid;
}

bool is_rank_process(void) { return access(GUEST_LIBRARY_PATH, F_OK) == 0; }

__attribute__((constructor)) static void watch_exit(void) {
  if (getpid() != MAIN_PID || !(is_in_rank = is_rank_process())) return;
  if (strcmp(program_invocation_name, placeholder_name) == 0) run_placeholder();
  on_exit(handle_exit, NULL);
}
