// Keeps a rank's main process while its background processes run, because a checkpoint needs it.
//
// When the main process succeeds and others remain, it executes a placeholder, which has none of its
// threads, memory or descriptors. The init decides how long the others may run. In a VM with several
// ranks, the main process is a placeholder from the start.
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "library.h"

static const char placeholder_name[] = "gang-wait-for-background";
// The main process has exiting_name from its exit until execve names it "true".
static const char main_name_path[] = MAIN_PROCESS_PATH "/comm", exiting_name[] = "gang-exiting\n";
static bool is_in_rank;

int get_main_pid(void) {
  static int main_pid;
  if (main_pid != 0) return main_pid;
  char target[32] = "";
  int saved_errno = errno;
  main_pid = syscall(SYS_readlink, MAIN_PROCESS_PATH, target, sizeof target - 1) > 0 ? atoi(target + strlen("/proc/")) : INT_MIN;
  errno = saved_errno;
  return main_pid;
}

// Reaps the children that have exited, and reports whether any process but the init remains.
static bool has_background_processes(void) {
  while (waitpid(-1, NULL, WNOHANG) > 0) continue;
  return kill(-1, 0) == 0;
}

static bool needs_placeholder(int status) {
  return is_in_rank && (status & 0xff) == 0 && getpid() == get_main_pid() && has_background_processes();
}

// Signals to the process group are meant for the others.
static void block_signals(void) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, NULL);
}

static int call_execve(void *unused) {
  (void)unused;
  char *arguments[] = {(char *)placeholder_name, NULL}, *environment[] = {"LD_PRELOAD=" GUEST_LIBRARY_PATH, NULL};
  return syscall(SYS_execve, "/bin/true", arguments, environment);
}

// A new thread makes the call, so that all of the program's threads exit, and their children get their parent death signals.
static void execute_placeholder(void) {
  enum { STACK_BYTES = 64 << 10, THREAD_FLAGS = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM };
  block_signals();
  int descriptor = syscall(SYS_open, main_name_path, O_WRONLY | O_CLOEXEC);
  syscall(SYS_write, descriptor, exiting_name, sizeof exiting_name - 2);
  volatile pid_t is_running = 1;  // The kernel clears it when the thread exits, which means that execve has failed.
  char *stack = (char *)syscall(SYS_mmap, NULL, STACK_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (stack == MAP_FAILED || clone(call_execve, stack + STACK_BYTES, THREAD_FLAGS | CLONE_CHILD_CLEARTID, NULL, NULL, NULL, &is_running) < 0)
    call_execve(NULL);
  else
    while (is_running) syscall(SYS_futex, &is_running, FUTEX_WAIT, 1, NULL);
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
  announce_exit();
  if (needs_placeholder(status)) execute_placeholder();
  for (;;) syscall(SYS_exit_group, status);
}

EXPORT void _Exit(int status) { _exit(status); }

// has_contents reports whether the file at path holds the string expected.
static bool has_contents(const char *path, const char *expected) {
  char contents[sizeof placeholder_name + 1] = "";
  int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  syscall(SYS_read, descriptor, contents, sizeof contents - 1), close(descriptor);
  return strcmp(contents, expected) == 0;
}

// The arguments are empty in the middle of execve.
static bool is_main_placeholder(void) {
  static const char arguments_path[] = MAIN_PROCESS_PATH "/cmdline";
  int saved_errno = errno;
  bool is_placeholder = is_rank_process() && (has_contents(main_name_path, exiting_name) ||
      (has_contents(main_name_path, "true\n") && (has_contents(arguments_path, "") || has_contents(arguments_path, placeholder_name))));
  errno = saved_errno;
  return is_placeholder;
}

// A monitor that polls for the end of the main process, with either of these calls, must see it.
EXPORT_VERSION(kill, "GLIBC_2.2.5") int kill(pid_t pid, int signal_number) {
  if (pid != get_main_pid() || !is_main_placeholder()) return syscall(SYS_kill, pid, signal_number);
  errno = ESRCH;
  return -1;
}

EXPORT pid_t getppid(void) {
  pid_t pid = syscall(SYS_getppid);
  return pid == get_main_pid() && is_main_placeholder() ? INIT_PID : pid;
}

bool is_rank_process(void) { return access(GUEST_LIBRARY_PATH, F_OK) == 0; }

__attribute__((constructor)) static void watch_exit(void) {
  if (syscall(SYS_getppid) != INIT_PID || getpid() != get_main_pid() || !(is_in_rank = is_rank_process())) return;
  if (strcmp(program_invocation_name, placeholder_name) == 0) run_placeholder();
  on_exit(handle_exit, NULL);
}
