#include "gate.h"

static void wait_for_file(const char *name) {
  while (access(name, F_OK) != 0) usleep(10000);
}

int main(void) {
  char text[5] = "";
  if (atoi(getenv("PMI_RANK")) == 0) {
    wait_for_file("started");
    REQUIRE(write(open("control", O_RDWR), "data", 4) == 4 && creat("written", 0644) >= 0);
    wait_for_file("finished");
    return 0;
  }
  REQUIRE(creat("started", 0644) >= 0);
  wait_for_file("written");
  int reader = open("control", O_RDONLY | O_NONBLOCK);
  REQUIRE(reader >= 0);
  printf("result: %s\n", read(reader, text, 4) > 0 ? text : "nothing");
  REQUIRE(creat("finished", 0644) >= 0);
  return 0;
}
