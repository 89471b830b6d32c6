// Runs a tool that fills memory under a seccomp filter, which kills it for any call but its own few.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include "gate.h"

#define ALLOW(number) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)

static char memory[128 << 20];

static void run_tool(int gate) {
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      ALLOW(SYS_read), ALLOW(SYS_write), ALLOW(SYS_exit_group),
      BPF_STMT(BPF_RET | BPF_K, strcmp(getenv("CONTROL"), "1") == 0 ? SECCOMP_RET_ALLOW : SECCOMP_RET_KILL_PROCESS),
  };
  REQUIRE(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  REQUIRE(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}) == 0);
  memset(memory, 1, sizeof memory);
  syscall(SYS_write, 1, "filtered\n", 9);
  syscall(SYS_read, gate, memory, 1);
  syscall(SYS_exit_group, 0);
}

int main(void) {
  int ends[2], status;
  REQUIRE(pipe(ends) == 0);
  if (fork() == 0) run_tool(ends[0]);
  wait_for_gate("finish");
  REQUIRE(write(ends[1], "", 1) == 1 && wait(&status) > 0);
  printf("result: status %d\n", status);
}
