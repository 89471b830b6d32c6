// Echoes one byte on each of its sockets per step, once the test has replaced them by connected
// ones. Its argument is their number. Like an MPI rank, it has a second thread and watches the sockets with epoll.
#include "guest.h"

static void *sleep_forever(void *unused) {
  for (;;) pause();
  return 0;
}

int main(int argument_count, char **arguments) {
  int count = atoi(arguments[1]), epoll = CHECK(dup2(epoll_create1(0), 900));
  CHECK(close(3));
  for (int index = 0; index < count; index++) CHECK(socket(AF_INET, SOCK_STREAM, 0));
  pthread_t thread;
  pthread_create(&thread, 0, sleep_forever, 0);
  for (int socket = 3; socket < 3 + count; socket++) {
    CHECK(fcntl(socket, F_SETFL, socket % 2 ? O_NONBLOCK : 0) | fcntl(socket, F_SETFD, socket % 3 ? FD_CLOEXEC : 0));
    CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {.fd = socket}}));
  }
  int duplicate = CHECK(dup2(3, 800));
  print_descriptors();
  while (wait_for_step()) {
    for (int index = 0; index < count; index++) {
      struct epoll_event event;
      char byte;
      EXPECT(epoll_wait(epoll, &event, 1, -1) == 1 && read(event.data.fd, &byte, 1) == 1);
      CHECK(write(event.data.fd == 3 ? duplicate : event.data.fd, &byte, 1));
    }
    print_descriptors();
  }
}
