// Sets MADV_WIPEONFORK on a whole mapping at the first SIGUSR1, which leaves /proc/self/maps
// unchanged. At the second it exits with 0 only if a child sees that mapping wiped.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE_BYTES = 4096 };

static void print_and_wait(const char *line, const sigset_t *signals) {
  puts(line);
  fflush(stdout);
  while (sigwaitinfo(signals, NULL) < 0) continue;
}

int main(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  char *page = (char *)mmap(NULL, 3 * PAGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + PAGE_BYTES;
  if (mprotect(page, PAGE_BYTES, PROT_READ | PROT_WRITE) != 0) return 2;
  *page = 1;
  print_and_wait("mapped", &signals);
  if (madvise(page, PAGE_BYTES, MADV_WIPEONFORK) != 0) return 2;
  print_and_wait("advised", &signals);
  if (fork() == 0) _exit(*page);
  int status;
  return wait(&status) < 0 || status != 0;
}
