// A child of posix_spawn and a child of vfork each block before execve, until the main thread opens their named pipe.
#include <pthread.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include "gate.h"

static volatile int shared_value;

static void *spawn_missing_program(void *unused) {
  pid_t child;
  posix_spawn_file_actions_t actions;
  REQUIRE(posix_spawn_file_actions_init(&actions) == 0);
  REQUIRE(posix_spawn_file_actions_addopen(&actions, 0, "/tmp/started", O_WRONLY, 0) == 0);
  REQUIRE(posix_spawn_file_actions_addopen(&actions, 0, "/tmp/spawn", O_RDONLY, 0) == 0);
  // glibc passes this error from the child through their shared memory.
  return (void *)(long)(posix_spawn(&child, "/missing", &actions, NULL, (char *[]){"missing", NULL}, environ) == ENOENT);
}

static void *run_vfork_child(void *unused) {
  int status;
  pid_t child = vfork();
  if (child == 0) {
    close(open("/tmp/forked", O_WRONLY));
    shared_value = open("/tmp/vfork", O_RDONLY) >= 0;
    _exit(execl("/bin/true", "true", NULL));
  }
  return (void *)(long)(shared_value && waitpid(child, &status, 0) == child && status == 0);
}

int main(void) {
  pthread_t threads[2];
  void *results[2];
  REQUIRE(mkfifo("/tmp/started", 0600) == 0 && mkfifo("/tmp/spawn", 0600) == 0 && mkfifo("/tmp/forked", 0600) == 0 && mkfifo("/tmp/vfork", 0600) == 0);
  REQUIRE(pthread_create(&threads[0], NULL, spawn_missing_program, NULL) == 0 && close(open("/tmp/started", O_RDONLY)) == 0);
  REQUIRE(pthread_create(&threads[1], NULL, run_vfork_child, NULL) == 0 && close(open("/tmp/forked", O_RDONLY)) == 0);
  print_line("ready");
  wait_for_gate("finish");
  REQUIRE(open("/tmp/spawn", O_WRONLY) >= 0 && open("/tmp/vfork", O_WRONLY) >= 0);
  REQUIRE(pthread_join(threads[0], &results[0]) == 0 && pthread_join(threads[1], &results[1]) == 0);
  printf("result: posix_spawn %ld, vfork %ld\n", (long)results[0], (long)results[1]);
}
