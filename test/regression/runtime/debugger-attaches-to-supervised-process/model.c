// Traces a child in each of the three ways. It is static, so the agent supervises both processes.
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUND_COUNT = 30 };

// Returns 0 or an errno.
static int trace_child(int request, int is_stopped) {
  int status = 0;
  pid_t child = fork();
  if (child == 0) {
    if (request == PTRACE_TRACEME) _exit(ptrace(request, 0, 0, 0) == 0 ? 0 : errno);
    if (is_stopped) raise(SIGSTOP);
    for (;;) pause();
  }
  if (request == PTRACE_TRACEME || is_stopped) waitpid(child, &status, WUNTRACED);
  if (request == PTRACE_TRACEME) return WEXITSTATUS(status);
  int error = ptrace(request, child, 0, 0) == 0 ? 0 : errno;
  kill(child, SIGKILL);
  while (waitpid(child, &status, 0) == child && WIFSTOPPED(status)) continue;
  return error;
}

int main(void) {
  const int requests[] = {PTRACE_TRACEME, PTRACE_ATTACH, PTRACE_SEIZE};
  for (int round = 0; round < ROUND_COUNT; round++) {
    int request = requests[round % 3], error = trace_child(request, round % 2);
    if (error != 0) return printf("result: request %#x: %s\n", request, strerror(error)) < 0;
  }
  puts("result: attached");
}
