// Leaves a netlink reply unread between two SIGUSR1 signals. getaddrinfo does so for microseconds.
#include <linux/rtnetlink.h>
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

static sigset_t signals;

static void report_and_wait(const char *state) {
  puts(state);
  fflush(stdout);
  int number;
  sigwait(&signals, &number);
}

int main(void) {
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  report_and_wait("started");
  int descriptor = socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE);
  struct nlmsghdr request[2] = {{sizeof request, RTM_GETLINK, NLM_F_REQUEST | NLM_F_DUMP}};
  send(descriptor, request, sizeof request, 0);
  report_and_wait("opened");
  close(descriptor);
  report_and_wait("closed");
}
