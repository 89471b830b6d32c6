// Runs three tools in a row, each with another kind of state that cannot be saved, and each until its gate opens.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include "gate.h"

static void watch_files(void) { REQUIRE(inotify_init() >= 0); }

static void install_filter(void) {
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  struct sock_fprog program = {1, &allow};
  REQUIRE(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
}

static void request_tracing(void) { REQUIRE(ptrace(PTRACE_TRACEME, 0, 0, 0) == 0); }

static void run_tool(const char *name, void (*create_state)(void)) {
  if (fork() == 0) {
    if (strcmp(getenv("CONTROL"), "1") != 0) create_state();
    print_line(name);
    wait_for_gate(name);
    _exit(0);
  }
  int status;
  REQUIRE(wait(&status) > 0 && status == 0);
}

int main(void) {
  run_tool("inotify", watch_files);
  run_tool("seccomp", install_filter);
  run_tool("tracer", request_tracing);
  print_line("result: finished");
  wait_for_gate("finish");
}
