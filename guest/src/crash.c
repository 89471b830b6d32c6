// Says where an MPI process crashed, unless its runtime or its MPI library handles the signal.
#include <execinfo.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <ucontext.h>
#include <unistd.h>

#include "library.h"

enum { MAX_FRAME_COUNT = 32, SIGNAL_STACK_BYTES = 64 << 10 };

static const int fault_signals[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL};

// The action is the default one again, so the signal ends the process when the handler returns.
static void report_crash(int number, siginfo_t *info, void *context) {
  if (info->si_code > 0) {  // The kernel sent it.
    void *instruction = (void *)((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP], *frames[MAX_FRAME_COUNT];
    const char *rank = getenv("PMI_RANK");
    char line[160];
    int length = snprintf(line, sizeof line, "libgang.so: rank %.10s got signal %d for address %p, at\n", rank ? rank : "?", number, info->si_addr);
    if (write(STDERR_FILENO, line, length) == length) backtrace_symbols_fd(&instruction, 1, STDERR_FILENO);
    // This comes last, because unwinding a damaged stack can fault too.
    int count = backtrace(frames, MAX_FRAME_COUNT), first_caller = 0;
    while (first_caller < count && frames[first_caller++] != instruction) continue;
    backtrace_symbols_fd(frames + first_caller, count - first_caller, STDERR_FILENO);
  }
  raise(number);
}

void install_crash_reporter(void) {
  static char signal_stack[SIGNAL_STACK_BYTES];
  bool is_installed = false;
  for (size_t index = 0; index < sizeof fault_signals / sizeof *fault_signals; index++) {
    struct sigaction action;
    if (sigaction(fault_signals[index], NULL, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action = (struct sigaction){.sa_sigaction = report_crash, .sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESETHAND};
    is_installed |= sigaction(fault_signals[index], &action, NULL) == 0;
  }
  if (!is_installed) return;
  // The first backtrace loads the unwinder, which a handler must not do.
  void *frame;
  backtrace(&frame, 1);
  stack_t stack;
  if (sigaltstack(NULL, &stack) == 0 && stack.ss_flags & SS_DISABLE) {
    sigaltstack(&(stack_t){.ss_sp = signal_stack, .ss_size = sizeof signal_stack}, NULL);
  }
}
