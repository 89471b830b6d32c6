#include <signal.h>
#include <stdio.h>

static void ignore_signal(int number) { (void)number; }

int main(int argument_count, char **arguments) {
  if (argument_count > 1) sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore_signal}, NULL);
  puts("result: done");
}
