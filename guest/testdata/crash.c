// Initializes MPI. With an argument, it then writes to a null pointer or overflows its stack.
#include <string.h>

int MPI_Init(int *argument_count, char ***arguments);

int recurse(int depth) {
  volatile char frame[1024] = {0};
  return depth < 0 ? 0 : recurse(depth + 1) + frame[0];
}

void write_to(volatile int *address) { *address = 1; }

int main(int argument_count, char **arguments) {
  MPI_Init(&argument_count, &arguments);
  if (argument_count > 1 && !strcmp(arguments[1], "stack")) return recurse(0);
  if (argument_count > 1) write_to((int *)8);
}
