// Prints the low byte of the file "counter". The argument is the call that ends the mapping.
#include <sys/mman.h>

#include "gate.h"

int main(int argument_count, char **arguments) {
  int descriptor = open("counter", O_RDONLY);
  volatile char *counter = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
  REQUIRE(counter != MAP_FAILED && close(descriptor) == 0);
  char value = *counter;
  if (strcmp(arguments[1], "munmap") == 0) REQUIRE(munmap((void *)counter, 4096) == 0);
  REQUIRE(write(STDOUT_FILENO, &value, 1) == 1);
  if (strcmp(arguments[1], "_exit") == 0) _exit(0);
  return 0;
}
