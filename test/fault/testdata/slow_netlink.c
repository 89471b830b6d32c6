// Holds a netlink socket nearly all the time, as MPI_Init does while the kernel's rtnl lock is contended.
#include <sys/socket.h>
#include <unistd.h>

int main(void) {
  for (int count = 0; count < 5; count++) {
    int descriptor = socket(AF_NETLINK, SOCK_RAW, 0);
    if (descriptor < 0) return 1;
    usleep(700000);
    close(descriptor);
    usleep(20000);
  }
  return 0;
}
