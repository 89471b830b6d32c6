#include <pthread.h>
#include <sys/mman.h>

#include "gate.h"

static int source;
static _Atomic pid_t reader_tid;

static void *read_source(void *mapping) {
  reader_tid = gettid();
  REQUIRE(pread(source, mapping, 10, 0) == 10);
  return NULL;
}

// The reader has pinned its page by the time it waits for the server.
static int is_reader_waiting(void) {
  char path[64], state = 0;
  snprintf(path, sizeof path, "/proc/self/task/%d/stat", reader_tid);
  FILE *file = fopen(path, "r");
  if (file) REQUIRE(fscanf(file, "%*d %*s %c", &state) == 1 && fclose(file) == 0);
  return state == 'S' || state == 'D';
}

int main(int argument_count, char **arguments) {
  wait_for_gate("open");
  int file = open("shared", O_RDWR);
  char *mapping = mmap(NULL, 12, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), contents[13] = "";
  REQUIRE(mapping != MAP_FAILED && (source = open(arguments[1], O_RDONLY | OPEN_FLAGS)) >= 0);
  mapping[0] = '.';
  print_line("opened");
  wait_for_gate("read");
  pthread_t reader;
  REQUIRE(pthread_create(&reader, NULL, read_source, mapping) == 0);
  while (!is_reader_waiting()) usleep(10000);
  REQUIRE(pwrite(file, "W", 1, 11) == 1);
  print_line("written");
  REQUIRE(pthread_join(reader, NULL) == 0 && msync(mapping, 12, MS_SYNC) == 0 && pread(file, contents, 12, 0) == 12);
  printf("result: %s\n", contents);
  return 0;
}
