// Makes the calls that the agent answers while a handler without SA_RESTART keeps running. None of
// them blocks, so none may fail with EINTR. A datagram stays unread from one step to the next.
#define _GNU_SOURCE
#include <errno.h>
#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include "steps.h"

enum { PAGE_SIZE = 4096, ROUNDS_PER_STEP = 10 };

static void ignore_signal(int number) {}

static int create_bound_socket(int type, struct sockaddr_in *address) {
  int descriptor = socket(AF_INET, type, 0);
  *address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  CHECK(bind(descriptor, address, sizeof *address) == 0 && getsockname(descriptor, address, &(socklen_t){sizeof *address}) == 0);
  return descriptor;
}

static void use_sockets(void) {
  struct sockaddr_in address;
  int listener = create_bound_socket(SOCK_STREAM, &address), client = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), value = 1;
  CHECK(listen(listener, 1) == 0 && setsockopt(client, SOL_SOCKET, SO_KEEPALIVE, &value, sizeof value) == 0);
  CHECK(connect(client, &address, sizeof address) == 0 || errno == EINPROGRESS);
  while (poll(&(struct pollfd){listener, POLLIN}, 1, -1) != 1) continue;
  int server = accept(listener, NULL, NULL);
  CHECK(server >= 0 && getpeername(server, &address, &(socklen_t){sizeof address}) == 0 && send(server, "ab", 2, MSG_OOB) == 2);
  while (poll(&(struct pollfd){client, POLLIN}, 1, -1) != 1) continue;
  CHECK(recvmsg(client, &(struct msghdr){.msg_iov = &(struct iovec){&value, 1}, .msg_iovlen = 1}, MSG_WAITALL) == 1 && shutdown(server, SHUT_WR) == 0);
  CHECK(ioctl(server, SIOCGIFMTU, &(struct ifreq){.ifr_name = "lo"}) == 0 && if_nametoindex("lo") == 1);
  CHECK(syscall(SYS_getsockopt, client, SOL_SOCKET, SO_ERROR, &value, &(socklen_t){sizeof value}) == 0 && value == 0);
  close(listener), close(client), close(server);
}

static void use_memory(void) {
  void *page = mmap(NULL, PAGE_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED, -1, 0);
  CHECK(page != MAP_FAILED && madvise(page, PAGE_SIZE, MADV_DONTFORK) == 0 && mlock(page, PAGE_SIZE) == 0 && munmap(page, PAGE_SIZE) == 0);
}

static void set_timer(int microseconds) { setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, NULL); }

int main(void) {
  sigset_t alarm;
  sigemptyset(&alarm), sigaddset(&alarm, SIGALRM);
  sigprocmask(SIG_BLOCK, &alarm, NULL);  // The threads of MPI inherit the mask.
  initialize_mpi(MPI_THREAD_SINGLE);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, NULL);
  struct sockaddr_in address;
  int datagrams = create_bound_socket(SOCK_DGRAM, &address), previous_step = -1;
  CHECK(sendto(datagrams, &previous_step, sizeof previous_step, 0, &address, sizeof address) > 0);
  for (int step; read_step(&step);) {
    set_timer(500), sigprocmask(SIG_UNBLOCK, &alarm, NULL);
    for (int round = 0; round < ROUNDS_PER_STEP; round++) use_sockets(), use_memory();
    set_timer(0), sigprocmask(SIG_BLOCK, &alarm, NULL);
    CHECK(recv(datagrams, &previous_step, sizeof previous_step, 0) > 0 && sendto(datagrams, &step, sizeof step, 0, &address, sizeof address) > 0);
    report_step(step, previous_step);
  }
  return MPI_Finalize();
}
