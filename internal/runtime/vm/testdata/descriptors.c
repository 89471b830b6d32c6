// Pipes, AF_UNIX sockets, epoll sets and the other files that exist only in the kernel.
#include "guest.h"
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include <sys/un.h>

static void watch(int epoll, int descriptor, uint64_t data) {
  CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){EPOLLIN, {.u64 = data}}));
}

static uint64_t sum_ready(int epoll) {
  struct epoll_event events[16];
  uint64_t sum = 0;
  for (int count = CHECK(epoll_wait(epoll, events, COUNT(events), 0)); count--;) sum += events[count].data.u64;
  return sum;
}

static void print_read(const char *name, int descriptor, size_t size) {
  static char buffer[100000];
  ssize_t count = read(descriptor, buffer, size);
  printf("%s %zd %lx\n", name, count, count < 0 ? errno : hash_bytes(buffer, count));
}

int main(void) {
  static char data[90000];
  for (int index = 0; index < COUNT(data); index++) data[index] = index * 31 / 7;
  int pipe_ends[2], closed_pipe[2], stream[2], datagram[2], closed_stream[2];
  CHECK(pipe2(pipe_ends, O_NONBLOCK) | pipe2(closed_pipe, O_CLOEXEC));
  CHECK(fcntl(pipe_ends[0], F_SETPIPE_SZ, 1 << 20));
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, stream) | socketpair(AF_UNIX, SOCK_DGRAM, 0, datagram) | socketpair(AF_UNIX, SOCK_STREAM, 0, closed_stream));
  CHECK(write(closed_pipe[1], data, 4) | write(closed_stream[1], data, 4) | close(closed_pipe[1]) | close(closed_stream[1]));
  CHECK(shutdown(stream[0], SHUT_WR) | setsockopt(stream[1], SOL_SOCKET, SO_SNDBUF, &(int){100000}, sizeof(int)));
  struct sockaddr_un path = {AF_UNIX, "/tmp/listener"}, abstract = {AF_UNIX, "\0abstract"};
  int listener = socket(AF_UNIX, SOCK_STREAM, 0), server = socket(AF_UNIX, SOCK_DGRAM, 0), client = socket(AF_UNIX, SOCK_DGRAM, 0);
  CHECK(bind(listener, (void *)&path, sizeof path) | listen(listener, 3));
  CHECK(bind(server, (void *)&abstract, 11));
  CHECK(connect(client, (void *)&abstract, 11));
  struct sockaddr_un sender_name = {AF_UNIX, "\0named\0sender"}, source;
  int named_sender = socket(AF_UNIX, SOCK_DGRAM, 0);
  CHECK(bind(named_sender, (void *)&sender_name, 15));
  CHECK(mkfifo("/tmp/fifo", 0600));
  int fifo = CHECK(open("/tmp/fifo", O_RDWR)), counter = eventfd(0, EFD_SEMAPHORE), high = CHECK(dup2(pipe_ends[1], 700));
  CHECK(eventfd_write(counter, 1ul << 40));
  sigset_t mask;
  sigemptyset(&mask), sigaddset(&mask, SIGUSR1), sigprocmask(SIG_BLOCK, &mask, 0);
  int signals = signalfd(-1, &mask, 0), expired = timerfd_create(CLOCK_MONOTONIC, 0), periodic = timerfd_create(CLOCK_BOOTTIME, 0);
  CHECK(timerfd_settime(periodic, 0, &(struct itimerspec){{0, 2000000}, {0, 2000000}}, 0));
  int inner = epoll_create1(0), outer = epoll_create1(EPOLL_CLOEXEC);
  watch(inner, pipe_ends[0], 1), watch(inner, stream[0], 2), watch(inner, signals, 4), watch(inner, counter, 1ul << 50);
  watch(outer, inner, 16), watch(outer, datagram[0], 32), watch(outer, closed_pipe[0], 64);
  CHECK(dup(outer));
  for (int step = 1;; step++) {
    CHECK(write(high, data + step, 80000) | write(stream[1], data + step, 20000) | write(fifo, data + step, 10));
    CHECK(write(datagram[1], data, 20000 + step) | write(datagram[1], data, step) | raise(SIGUSR1));
    CHECK(timerfd_settime(expired, 0, &(struct itimerspec){.it_value = {0, 1}}, 0));
    int closed_sender = socket(AF_UNIX, SOCK_DGRAM, 0);
    CHECK(sendto(named_sender, data, 3, 0, (void *)&abstract, 11) | sendto(closed_sender, data, 5, 0, (void *)&abstract, 11) | close(closed_sender));
    if (!wait_for_step()) return 0;
    for (int index = 0; index < 2; index++) {
      socklen_t length = sizeof source;
      long size = CHECK(recvfrom(server, (char[8]){0}, 8, MSG_DONTWAIT, (void *)&source, &length));
      printf("%ld bytes from a name of %d, which is known: %d\n", size, length, length > 0 && memcmp(&source, &sender_name, length) == 0);
    }
    printf("ready %lx %lx\n", sum_ready(inner), sum_ready(outer));
    print_read("pipe", pipe_ends[0], 70000), print_read("stream", stream[0], 15000), print_read("shut down", stream[1], 1), print_read("fifo", fifo, 7);
    print_read("datagram", datagram[0], 50000), print_read("datagram", datagram[0], 50000), print_read("counter", counter, 8);
    print_read("closed pipe", closed_pipe[0], 1), print_read("closed stream", closed_stream[0], 1), print_read("expired", expired, 8);
    struct signalfd_siginfo info;
    uint64_t ticks;
    CHECK(read(signals, &info, sizeof info) | read(periodic, &ticks, 8));
    int buffer_size, connection = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK(getsockopt(stream[1], SOL_SOCKET, SO_SNDBUF, &buffer_size, &(socklen_t){sizeof(int)}));
    CHECK(connect(connection, (void *)&path, sizeof path));
    CHECK(close(accept(listener, 0, 0)) | close(connection) | write(client, data, step));
    print_read("server", server, 100);
    printf("%d %d %d %d\n", info.ssi_signo, info.ssi_code, fcntl(high, F_GETPIPE_SZ), buffer_size);
    CHECK(close(open("/dev/stdout", O_WRONLY)));
    print_descriptors();
  }
}
