// Threads and processes that start and exit all the time, while vector registers hold live data.
#include "guest.h"
#include <spawn.h>

typedef double Vector __attribute__((vector_size(64)));

static void *compute(void *argument) {
  Vector value = {1, 2, 3, 4, 5, 6, 7, *(double *)argument};
  for (int index = 0; index < 300000; index++) value = value * 0.999999 + 0.25;
  *(double *)argument = value[0] + value[3] + value[5] + value[7];
  return 0;
}

int main(int argument_count, char **arguments) {
  int round = argument_count > 1 ? atoi(arguments[1]) : 0;
  double values[3] = {round, 2, 3};
  for (int repetition = 0; repetition < 10; repetition++) {
    pthread_t threads[COUNT(values)];
    for (int index = 0; index < COUNT(values); index++) EXPECT(pthread_create(&threads[index], 0, compute, &values[index]) == 0);
    pid_t child;
    int status;
    EXPECT(posix_spawnp(&child, "true", 0, 0, (char *[]){"true", 0}, environ) == 0);
    EXPECT(waitpid(child, &status, 0) == child && status == 0);
    for (int index = 0; index < COUNT(values); index++) pthread_join(threads[index], 0);
  }
  printf("%a %a %a\n", values[0], values[1], values[2]);
  fflush(stdout);
  char next_round[16];
  sprintf(next_round, "%d", round + 1);
  if (round < 15) CHECK(execl("/proc/self/exe", "churn", next_round, NULL));
}
