// Stops and continues its child without a pause, and prints the number of rounds. Its handler lacks SA_RESTART, so the agent traces both.
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void handle_signal(int number) {}

int main(void) {
  int status;
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_signal}, NULL);
  pid_t child = fork();
  while (child == 0) usleep(100);
  for (long round = 0;; round++) {
    if (kill(child, SIGSTOP) || TEMP_FAILURE_RETRY(waitpid(child, &status, WUNTRACED)) != child || !WIFSTOPPED(status) || kill(child, SIGCONT)) return 1;
    if (round % 200 == 0) dprintf(1, "round %ld\n", round);
  }
}
