// Seeded random numbers, and the execution of a request of file_request.h by a chosen kind of thread or process.
#include <limits.h>
#include <pthread.h>
#include <sys/wait.h>

#include "file_request.h"
#include "steps.h"

enum executor { MAIN_THREAD, OTHER_THREAD, CHILD_PROCESS, STATIC_PROGRAM, EXECUTOR_COUNT };

static struct request *request;
static char helper_path[PATH_MAX];
static unsigned seed;
static enum executor executor;
static int request_descriptor;

static long draw_below(long limit) { return rand_r(&seed) % limit; }

static void initialize_executors(unsigned first_seed) {
  seed = first_seed;
  CHECK(realpath("helper", helper_path));
  CHECK((request_descriptor = memfd_create("request", 0)) >= 0 && ftruncate(request_descriptor, sizeof *request) == 0);
  CHECK((request = mmap(NULL, sizeof *request, PROT_READ | PROT_WRITE, MAP_SHARED, request_descriptor, 0)) != MAP_FAILED);
}

static void *perform_in_thread(void *unused) {
  request->result = perform_request(request);
  return unused;
}

static long execute_request(enum request_kind kind, int descriptor, long offset, long length) {
  request->kind = kind, request->descriptor = descriptor, request->offset = offset, request->length = length;
  pthread_t thread;
  int status;
  if (executor == MAIN_THREAD) return perform_request(request);
  if (executor == OTHER_THREAD) {
    CHECK(pthread_create(&thread, NULL, perform_in_thread, NULL) == 0 && pthread_join(thread, NULL) == 0);
    return request->result;
  }
  pid_t child = fork();
  if (child == 0 && executor == CHILD_PROCESS) perform_in_thread(NULL), _exit(0);
  if (child == 0) dup2(request_descriptor, 0), execl(helper_path, "helper", NULL), _exit(1);
  CHECK(waitpid(child, &status, 0) == child && status == 0);
  return request->result;
}
