// Runs the main function of a library that it loads with RTLD_LOCAL, as Python loads mpi4py.
#include <dlfcn.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
  void *library = dlopen(arguments[1], RTLD_NOW | RTLD_LOCAL);
  if (!library) return puts(dlerror()), 1;
  int (*run)(int, char **) = dlsym(library, "main");
  return run(argument_count - 1, arguments + 1);
}
