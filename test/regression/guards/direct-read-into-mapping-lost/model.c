// The arguments are the host file and the methods of the transfers.
#include <pthread.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include "gate.h"

static int source;
static char *source_mapping;
static _Atomic pid_t reader_tid;

static void *read_source(void *mapping) {
  reader_tid = gettid();
  if (source_mapping) REQUIRE(process_vm_writev(getpid(), &(struct iovec){source_mapping, 10}, 1, &(struct iovec){mapping, 10}, 1, 0) == 10);
  else REQUIRE(pread(source, mapping, 10, 0) == 10);
  return NULL;
}

// The reader has pinned its page by the time it waits for the server, and not for the agent.
static int is_reader_waiting(void) {
  char path[64], function[64] = "";
  snprintf(path, sizeof path, "/proc/self/task/%d/wchan", reader_tid);
  FILE *file = fopen(path, "r");
  if (file) REQUIRE(fscanf(file, "%63s", function) == 1 && fclose(file) == 0);
  return strstr(function, "request_wait") || strstr(function, "fuse") || strstr(function, "folio") || strstr(function, "page");
}

static void pass_gate(const char *step, const char *method) {
  char name[64];
  snprintf(name, sizeof name, "%s-%s", step, method);
  wait_for_gate(name);
}

static void transfer_data(const char *source_path, const char *method, char *contents) {
  pass_gate("open", method);
  int file = open(method, O_RDWR | O_CREAT, 0644);
  REQUIRE(write(file, ".......... .", 12) == 12);
  if (strcmp(method, "open-before-mmap") == 0) source = open(source_path, O_RDONLY | DIRECT_FLAG);
  char *mapping = mmap(NULL, 12, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (strcmp(method, "open-after-mmap") == 0) source = open(source_path, O_RDONLY | DIRECT_FLAG);
  if (strcmp(method, "fcntl") == 0) REQUIRE(fcntl(source = open(source_path, O_RDONLY), F_SETFL, DIRECT_FLAG) == 0);
  if (strcmp(method, "process_vm_writev") == 0) source_mapping = mmap(NULL, 10, PROT_READ, MAP_PRIVATE, source = open(source_path, O_RDONLY), 0);
  REQUIRE(mapping != MAP_FAILED && source_mapping != MAP_FAILED && source >= 0);
  mapping[0] = '.';
  printf("opened %s\n", method), fflush(stdout);
  pass_gate("read", method);
  pthread_t reader;
  reader_tid = 0;
  REQUIRE(pthread_create(&reader, NULL, read_source, mapping) == 0);
  while (!is_reader_waiting()) usleep(10000);
  REQUIRE(pwrite(file, "W", 1, 11) == 1);
  printf("written %s\n", method), fflush(stdout);
  REQUIRE(pthread_join(reader, NULL) == 0 && msync(mapping, 12, MS_SYNC) == 0 && pread(file, contents, 12, 0) == 12 && close(source) == 0);
}

int main(int argument_count, char **arguments) {
  char results[256] = "";
  for (int index = 2; index < argument_count; index++) transfer_data(arguments[1], arguments[index], strchr(strcat(results, " "), 0));
  printf("result:%s\n", results);
  return 0;
}
