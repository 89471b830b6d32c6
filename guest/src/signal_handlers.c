// Asks the agent to trace a process that installs a handler without SA_RESTART for a recurring signal. That handler would
// make the notified calls that bypass this library, such as inline ones, fail with EINTR.
#include <asm/prctl.h>
#include <dlfcn.h>
#include <signal.h>
#include <sys/syscall.h>

#include "kernel_amd64.h"
#include "library.h"

// These two mirror supervisionMark and recurringSignals in internal/runtime/vm.
#define SUPERVISION_MARK 0x67616e67736967l

static bool is_recurring(int number) {
  return number == SIGALRM || number == SIGVTALRM || number == SIGPROF || number == SIGUSR1 || number == SIGUSR2 || number == SIGIO || number == SIGURG || number > 33;
}

static bool is_function(sighandler_t handler) { return handler != SIG_DFL && handler != SIG_IGN; }

static void request_supervision(void) {
  // A restore decides anew, and a child of vfork shares this variable.
  static _Atomic uint64_t announced_process;
  uint64_t process = get_restore_generation() << 32 ^ call_kernel(SYS_getpid, 0, 0, 0, 0, 0, 0);
  if (announced_process == process) return;
  invoke_syscall(SYS_arch_prctl, (long[5]){ARCH_SET_FS, (long)__builtin_thread_pointer(), SUPERVISION_MARK}, 0);
  announced_process = process;
}

static void prepare_handler(int number, sighandler_t handler) {
  if (is_function(handler) && is_recurring(number)) request_supervision();
}

static void *_Atomic next_sigaction, *_Atomic next_sysv_signal;

// Signal handlers call these, and they must not be the first to look them up.
__attribute__((constructor)) static void resolve_signal_functions(void) {
  resolve_symbol(&next_sigaction, "sigaction"), resolve_symbol(&next_sysv_signal, "sysv_signal");
}

EXPORT int sigaction(int number, const struct sigaction *action, struct sigaction *previous) {
  if (action && !(action->sa_flags & SA_RESTART)) prepare_handler(number, action->sa_handler);
  return ((__typeof__(sigaction) *)resolve_symbol(&next_sigaction, "sigaction"))(number, action, previous);
}

// signal is this function in a program that is compiled as strict ISO C.
EXPORT sighandler_t sysv_signal(int number, sighandler_t handler) {
  prepare_handler(number, handler);
  return ((__typeof__(sysv_signal) *)resolve_symbol(&next_sysv_signal, "sysv_signal"))(number, handler);
}

EXPORT __typeof__(__sysv_signal) __sysv_signal __attribute__((alias("sysv_signal")));

// Handlers for these signals are too common to trace every process that has one. They matter while a loader
// that loader_patch_amd64.c does not recognize calls stat or mmap.
static const int occasional_signals[] = {SIGHUP, SIGINT, SIGQUIT, SIGPIPE, SIGTERM, SIGCHLD, SIGCONT, SIGTSTP, SIGTTIN, SIGTTOU, SIGXCPU, SIGWINCH, SIGPWR};

static void prepare_loader(void) {
  if (!is_loader_unrecognized) return;
  for (unsigned index = 0; index < sizeof occasional_signals / sizeof *occasional_signals; index++) {
    struct sigaction action;
    if (sigaction(occasional_signals[index], NULL, &action) == 0 && is_function(action.sa_handler) && !(action.sa_flags & SA_RESTART)) {
      request_supervision();
      return;
    }
  }
}

// loader_calls_amd64.S jumps to the result of these two. They cannot use NEXT, which calls dlopen.
static void *_Atomic next_dlopen, *_Atomic next_dlmopen;

void *prepare_dlopen(void) {
  prepare_loader();
  return next_dlopen ?: (next_dlopen = dlsym(RTLD_NEXT, "dlopen"));
}

void *prepare_dlmopen(void) {
  prepare_loader();
  return next_dlmopen ?: (next_dlmopen = dlsym(RTLD_NEXT, "dlmopen"));
}
