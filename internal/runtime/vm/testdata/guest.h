// Helpers for the test guests. A guest prints what it observes, and the test compares that with
// the output of an undisturbed run.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define PAGE 4096L
#define READ_WRITE (PROT_READ | PROT_WRITE)
#define COUNT(array) ((int)(sizeof(array) / sizeof *(array)))

#define EXPECT(condition)                                                         \
  do {                                                                            \
    if (!(condition)) {                                                           \
      printf("%s:%d: %s (errno %d) FAILED\n", __FILE__, __LINE__, #condition, errno); \
      exit(1);                                                                    \
    }                                                                             \
  } while (0)

// CHECK returns the result of a call that must not return -1.
#define CHECK(call) ({ __typeof__(call) result_ = (call); EXPECT((long)result_ != -1 && #call); result_; })

// wait_for_step returns 1 when the test releases the next step, and 0 at the end of the input.
static inline int wait_for_step(void) {
  char byte;
  puts("waiting");
  fflush(stdout);
  return CHECK(read(0, &byte, 1));
}

static inline unsigned long hash_bytes(const void *data, size_t size) {
  unsigned long hash = 14695981039346656037ul;
  for (size_t index = 0; index < size; index++) hash = (hash ^ ((const unsigned char *)data)[index]) * 1099511628211ul;
  return hash;
}

static inline double read_seconds(clockid_t clock) {
  struct timespec now;
  CHECK(clock_gettime(clock, &now));
  return now.tv_sec + now.tv_nsec * 1e-9;
}

// print_lines prints the lines of a file that start with prefix.
static inline void print_lines(const char *path, const char *prefix) {
  char line[512];
  FILE *file = fopen(path, "r");
  EXPECT(file);
  while (fgets(line, sizeof line, file))
    if (!strncmp(line, prefix, strlen(prefix))) fputs(line, stdout);
  fclose(file);
}

// print_descriptors prints the number and the flags of each open descriptor.
static inline void print_descriptors(void) {
  const int ignored_flags = 0100000 | O_NOFOLLOW | O_TMPFILE;  // 0100000 is O_LARGEFILE.
  for (int number = 0; number < 1000; number++)
    if (fcntl(number, F_GETFD) != -1) printf("%d:%o:%d ", number, fcntl(number, F_GETFL) & ~ignored_flags, fcntl(number, F_GETFD));
  puts("");
}
