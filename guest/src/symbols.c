// Finds the definitions that this library hides.
#include <dlfcn.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>

#include "library.h"

static bool is_own_address(void *address) {
  Dl_info found, own;
  return dladdr(address, &found) && dladdr(&timing_page, &own) && found.dli_fbase == own.dli_fbase;
}

struct object_query {
  unsigned skip_count;
  const char *path;
};

static int select_object(struct dl_phdr_info *object, size_t size, void *argument) {
  (void)size;
  struct object_query *query = argument;
  query->path = object->dlpi_name;
  return query->skip_count-- == 0;
}

// RTLD_NEXT does not see a library that was loaded with RTLD_LOCAL, as Python loads MPI for mpi4py.
// dlopen inside a dl_iterate_phdr callback can deadlock, so each iteration selects one object.
void *search_local_objects(const char *name, const char *required_name) {
  for (unsigned index = 1;; index++) {
    struct object_query query = {.skip_count = index};
    if (!dl_iterate_phdr(select_object, &query)) return NULL;
    void *handle = dlopen(query.path, RTLD_LAZY | RTLD_NOLOAD);
    if (!handle) continue;
    void *address = dlsym(handle, required_name) ? dlsym(handle, name) : NULL;
    // The handle stays open, so that the cached address stays valid.
    if (address && !is_own_address(address)) return address;
    dlclose(handle);
  }
}

void *find_hidden_symbol(const char *name) {
  void *address = dlsym(RTLD_NEXT, name);
  if (!address) address = search_local_objects(name, name);
  if (!address) {
    fprintf(stderr, "libgang.so: the program called %s, which no loaded library defines\n", name);
    abort();
  }
  return bypass_variable(address, name);
}
