// Exchanges a byte with the program ./helper in each step, and prints the answer.
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "steps.h"

int main(void) {
  int ends[2];
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) == 0);
  pid_t helper = fork();
  if (helper == 0) dup2(ends[1], 0), dup2(ends[1], 1), execl("./helper", "helper", NULL), _exit(1);
  close(ends[1]);
  initialize_mpi(MPI_THREAD_SINGLE);
  char answer = 0;
  for (int step; read_step(&step); report_step(step, answer)) CHECK(write(ends[0], &answer, 1) == 1 && read(ends[0], &answer, 1) == 1);
  close(ends[0]), waitpid(helper, NULL, 0);
  return MPI_Finalize();
}
