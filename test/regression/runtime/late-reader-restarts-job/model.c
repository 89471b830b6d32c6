// Rank 1 sends 500,000 bytes and closes its socket. Rank 0 reads them after the gate "receive".
#include "ranks.h"

int main(void) {
  static char buffer[500000];
  int connection = connect_ranks();
  print_line("connected");
  if (get_rank() == 1) {
    wait_for_gate("send");
    REQUIRE(write(connection, buffer, sizeof buffer) == sizeof buffer && close(connection) == 0);
  }
  wait_for_gate("receive");
  if (get_rank() == 0) printf("result: received %zd bytes\n", recv(connection, buffer, sizeof buffer, MSG_WAITALL));
  return 0;
}
