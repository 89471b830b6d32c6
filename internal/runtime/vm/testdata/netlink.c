// Lists the network interfaces over and over, as MPI_Init does, until its input ends. It uses both
// glibc's short-lived sockets and one that stays open.
#include "guest.h"
#include <ifaddrs.h>
#include <linux/rtnetlink.h>

static _Atomic int is_finished;

static int count_addresses(void) {
  struct ifaddrs *list;
  int count = 0;
  CHECK(getifaddrs(&list));
  for (struct ifaddrs *entry = list; entry; entry = entry->ifa_next) count++;
  freeifaddrs(list);
  return count;
}

static int count_links(int descriptor, unsigned port) {
  struct { struct nlmsghdr header; struct ifinfomsg body; } request = {{sizeof request, RTM_GETLINK, NLM_F_REQUEST | NLM_F_DUMP}};
  static long reply[4096];
  CHECK(send(descriptor, &request, sizeof request, 0));
  for (int count = 0;;) {
    int length = CHECK(recv(descriptor, reply, sizeof reply, 0));
    for (struct nlmsghdr *message = (void *)reply; NLMSG_OK(message, length); message = NLMSG_NEXT(message, length), count++) {
      EXPECT(message->nlmsg_pid == port);
      if (message->nlmsg_type == NLMSG_DONE) return count;
    }
  }
}

static void *list_until_finished(void *unused) {
  const unsigned port = 4321;
  int descriptor = CHECK(socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE));
  struct sockaddr_nl address = {AF_NETLINK, .nl_pid = port};
  CHECK(bind(descriptor, (void *)&address, sizeof address));
  int address_count = count_addresses(), link_count = count_links(descriptor, port);
  while (!is_finished) EXPECT(count_addresses() == address_count && count_links(descriptor, port) == link_count);
  return 0;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, list_until_finished, 0);
  while (wait_for_step()) continue;
  is_finished = 1;
  pthread_join(thread, 0);
  puts("done");
}
