#include "gate.h"

int main(void) {
  int rank = atoi(getenv("PMI_RANK"));
  REQUIRE(open("control", rank == 0 ? O_RDWR : O_RDONLY | O_NONBLOCK) >= 0);
  printf("rank %d is ready\n", rank), fflush(stdout);
  sleep(20);
  if (rank == 0) print_line("result: finished");
}
