#include <arpa/inet.h>
#include <assert.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(void) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK), .sin_port = htons(5000)};
  int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
  assert(bind(listener, (void *)&address, sizeof address) == 0 && listen(listener, 1) == 0);
  assert(connect(client, (void *)&address, sizeof address) == 0);
  close(listener);
  char byte;
  printf("result: %s\n", read(client, &byte, 1) == 0 ? "end of file" : strerrorname_np(errno));
}
