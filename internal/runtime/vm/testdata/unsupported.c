// Holds the kind of state that its argument names, until the first step.
#include "guest.h"
#include <linux/filter.h>
#include <linux/rtnetlink.h>
#include <linux/seccomp.h>
#include <sys/inotify.h>
#include <sys/shm.h>

static void *wait_and_exit(void *unused) {
  wait_for_step();
  exit(0);
}

static void request_links(void) {
  struct nlmsghdr request[2] = {{sizeof request, RTM_GETLINK, NLM_F_REQUEST | NLM_F_DUMP}};
  CHECK(send(CHECK(socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE)), request, sizeof request, 0));
}

int main(int argument_count, char **arguments) {
  const char *kind = arguments[1];
  if (!strcmp(kind, "inotify")) CHECK(inotify_init());
  if (!strcmp(kind, "netlink")) request_links();
  if (!strcmp(kind, "System V")) CHECK(shmget(IPC_PRIVATE, PAGE, 0600));
  if (!strcmp(kind, "O_ASYNC")) CHECK(fcntl(0, F_SETFL, O_ASYNC));
  if (!strcmp(kind, "reserved range")) CHECK(mmap((void *)0x200000, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
  if (!strcmp(kind, "seccomp filter"))
    CHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &(struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)}));
  int ends[2];
  if (!strcmp(kind, "AIO")) CHECK(syscall(SYS_io_setup, 1, &(long){0}));
  if (!strcmp(kind, "pidfd")) CHECK(syscall(SYS_pidfd_open, getpid(), 0));
  if (!strcmp(kind, "out-of-band")) CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends)), CHECK(send(ends[0], "!", 1, MSG_OOB));
  if (!strcmp(kind, "SO_PASSCRED")) {
    CHECK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends)), CHECK(setsockopt(ends[1], SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int))), CHECK(send(ends[0], "x", 1, 0));
  }
  if (!strcmp(kind, "O_DIRECT")) CHECK(pipe2(ends, O_DIRECT)), CHECK(write(ends[1], "packet", 6));
  if (!strcmp(kind, "main thread")) {
    pthread_t thread;
    pthread_create(&thread, 0, wait_and_exit, 0);
    syscall(SYS_exit, 0);
  }
  wait_and_exit(0);
}
