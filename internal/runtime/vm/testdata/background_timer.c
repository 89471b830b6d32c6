// Waits without a visible timeout, in the way that the argument names.
#include "guest.h"

int main(int argument_count, char **arguments) {
  int pair[2], events = CHECK(epoll_create1(0));
  struct epoll_event event = {.events = EPOLLIN};
  EXPECT(argument_count == 2);
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
  CHECK(epoll_ctl(events, EPOLL_CTL_ADD, 0, &event));
  if (strcmp(arguments[1], "alarm") == 0) alarm(1000);
  if (strcmp(arguments[1], "socket") == 0) CHECK(setsockopt(pair[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 1000}, sizeof(struct timeval)));
  puts("waiting");
  fflush(stdout);
  if (strcmp(arguments[1], "socket") == 0) CHECK(read(pair[0], &event, 1));
  EXPECT(epoll_wait(events, &event, 1, -1) == 1);
  puts("done");
}
