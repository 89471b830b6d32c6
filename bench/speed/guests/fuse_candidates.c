// Usage: fuse_candidates DIRECTORY CLIENT_CPU OTHER_CPU
//
// Times small calls on the page cache, and on a minimal FUSE server in each configuration that could
// serve the job directory. The server has one file, which it keeps in DIRECTORY, and no coherence
// protocol, so its times are lower bounds. It needs root and Linux 6.9.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <sched.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { POLLS = 1, SAME_CPU = 2, WRITEBACK = 4, PASSTHROUGH = 8, CACHES_NAMES = 16, NO_FLUSH = 32, NO_OPEN = 64, MEBIBYTE = 1 << 20 };
enum { PASSTHROUGH_FLAG2 = 1 << 5, OPEN_PASSTHROUGH = 1 << 7 };  // Absent from older headers.
struct backing_map { int32_t descriptor; uint32_t flags; uint64_t padding; };

static int device, backing, options;
static char message[MEBIBYTE + 4096], block[MEBIBYTE];

static void require_success(bool is_successful, const char *operation) {
  if (!is_successful) perror(operation), exit(1);
}

static void pin_to_cpu(int cpu) {
  cpu_set_t set = {0};
  CPU_SET(cpu, &set);
  require_success(sched_setaffinity(0, sizeof set, &set) == 0, "sched_setaffinity");
}

static void send_reply(int error, const void *data, size_t length) {
  struct fuse_out_header header = {sizeof header + length, -error, ((struct fuse_in_header *)message)->unique};
  writev(device, (struct iovec[]){{&header, sizeof header}, {(void *)data, length}}, 2);
}

#define REPLY(type, ...) send_reply(0, &(struct type){__VA_ARGS__}, sizeof(struct type))

static struct fuse_attr read_attributes(uint64_t inode) {
  struct stat status;
  fstat(backing, &status);
  return (struct fuse_attr){.ino = inode, .size = status.st_size, .mode = (inode == 1 ? S_IFDIR : S_IFREG) | 0777, .nlink = 1};
}

static void handle_request(struct fuse_in_header *header, void *input) {
  static int backing_id;
  uint64_t timeout = options & CACHES_NAMES ? 1000 : 0;
  struct fuse_read_in *read = input;
  struct fuse_write_in *write = input;
  switch (header->opcode) {
    case FUSE_INIT:
      return REPLY(fuse_init_out, .major = 7, .minor = 40, .max_readahead = MEBIBYTE, .max_write = MEBIBYTE, .max_pages = 256, .unused = {1},
                   .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES | FUSE_INIT_EXT | FUSE_ASYNC_READ | (options & WRITEBACK ? FUSE_WRITEBACK_CACHE : 0),
                   .flags2 = options & PASSTHROUGH ? PASSTHROUGH_FLAG2 : 0);
    case FUSE_LOOKUP: return REPLY(fuse_entry_out, .nodeid = 2, .entry_valid = timeout, .attr_valid = timeout, .attr = read_attributes(2));
    case FUSE_GETATTR: case FUSE_SETATTR: return REPLY(fuse_attr_out, .attr_valid = timeout, .attr = read_attributes(header->nodeid));
    case FUSE_OPEN:
      if (options & NO_OPEN) return send_reply(ENOSYS, NULL, 0);
      if (options & PASSTHROUGH && !backing_id) backing_id = ioctl(device, _IOW(229, 1, struct backing_map), &(struct backing_map){.descriptor = backing});
      return REPLY(fuse_open_out, .padding = backing_id, .open_flags = backing_id ? OPEN_PASSTHROUGH : options & WRITEBACK ? FOPEN_KEEP_CACHE : FOPEN_DIRECT_IO);
    case FUSE_READ: return send_reply(0, block, pread(backing, block, read->size, read->offset));
    case FUSE_WRITE: return REPLY(fuse_write_out, .size = pwrite(backing, write + 1, write->size, write->offset));
    case FUSE_FLUSH: return send_reply(options & NO_FLUSH ? ENOSYS : 0, NULL, 0);
    case FUSE_RELEASE: return send_reply(0, NULL, 0);
    case FUSE_FORGET: case FUSE_BATCH_FORGET: case FUSE_INTERRUPT: return;
    default: return send_reply(ENOSYS, NULL, 0);
  }
}

// Returns the microseconds since the previous call, divided by call_count.
static double measure_interval(int call_count) {
  static double previous;
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  double start = previous;
  return ((previous = now.tv_sec * 1e6 + now.tv_nsec / 1e3) - start) / call_count;
}

static void run_patterns(const char *name, const char *path) {
  enum { LOG_COUNT = 20000, OPEN_COUNT = 4000, UPDATE_COUNT = 8192, UPDATE_BYTES = 8192, READ_COUNT = UPDATE_COUNT * UPDATE_BYTES / MEBIBYTE };
  int file = open(path, O_RDWR);
  measure_interval(1);
  for (int index = 0; index < LOG_COUNT; index++) require_success(write(file, block, 100) == 100, "write");
  close(file);
  printf("| %s | %.1f", name, measure_interval(LOG_COUNT));
  for (int index = 0; index < OPEN_COUNT; index++) {
    require_success(write(file = open(path, O_WRONLY | O_APPEND), block, 100) == 100 && close(file) == 0, "append");
  }
  printf(" | %.1f", measure_interval(OPEN_COUNT));
  file = open(path, O_RDWR);
  for (long offset = 0; offset < UPDATE_COUNT * UPDATE_BYTES; offset += UPDATE_BYTES) {
    require_success(pread(file, block, UPDATE_BYTES, offset) >= 0 && pwrite(file, block, UPDATE_BYTES, offset) == UPDATE_BYTES, "update");
  }
  close(file);
  printf(" | %.1f", measure_interval(UPDATE_COUNT));
  file = open(path, O_RDONLY);
  for (int index = 0; index < READ_COUNT; index++) require_success(read(file, block, MEBIBYTE) == MEBIBYTE, "read");
  close(file);
  printf(" | %.0f |\n", measure_interval(READ_COUNT)), fflush(stdout);
}

static void run_candidate(const char *name, int selected_options, int server_cpu) {
  options = selected_options;
  device = open("/dev/fuse", O_RDWR | (options & POLLS ? O_NONBLOCK : 0));
  char mount_options[64];
  snprintf(mount_options, sizeof mount_options, "fd=%d,rootmode=40000,user_id=0,group_id=0", device);
  require_success(ftruncate(backing, 0) == 0 && mount("candidate", "mount", "fuse", 0, mount_options) == 0, "mount");
  if (fork() == 0) {
    if (!(options & SAME_CPU)) pin_to_cpu(server_cpu);
    for (long length; (length = read(device, message, sizeof message)) > 0 || errno != ENODEV;) {
      if (length > 0) handle_request((void *)message, message + sizeof(struct fuse_in_header));
    }
    _exit(0);
  }
  close(device);
  run_patterns(name, "mount/file");
  require_success(umount("mount") == 0 && wait(NULL) > 0, "umount");
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4) return 2;
  require_success(unshare(CLONE_NEWNS) == 0 && mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL) == 0, "unshare");
  require_success(chdir(arguments[1]) == 0 && mkdir("mount", 0700) == 0, arguments[1]);
  backing = open("backing", O_RDWR | O_CREAT | O_EXCL, 0600);
  pin_to_cpu(atoi(arguments[2]));
  int server_cpu = atoi(arguments[3]);
  run_patterns("Page cache", "backing");
  run_candidate("Sleeping server", 0, server_cpu);
  run_candidate("Polling server", POLLS, server_cpu);
  run_candidate("Server on the caller's CPU", SAME_CPU, server_cpu);
  run_candidate("Writeback cache", POLLS | WRITEBACK, server_cpu);
  run_candidate("Passthrough", POLLS | PASSTHROUGH, server_cpu);
  run_candidate("Cached names and attributes", POLLS | CACHES_NAMES, server_cpu);
  run_candidate("The same, no FLUSH", POLLS | CACHES_NAMES | NO_FLUSH, server_cpu);
  run_candidate("The same, no OPEN", POLLS | CACHES_NAMES | NO_FLUSH | NO_OPEN, server_cpu);
  run_candidate("The same, writeback cache", POLLS | CACHES_NAMES | NO_FLUSH | NO_OPEN | WRITEBACK, server_cpu);
  return unlink("backing") || rmdir("mount");
}
