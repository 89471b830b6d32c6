// Two threads and a child process make calls that the agent answers, under a timer whose handler lacks SA_RESTART.
// For each byte of input, the main thread checks that calls which wait still get EINTR, and writes a zero byte.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define REQUIRE(condition) \
  if (!(condition)) dprintf(2, "%s is false (%m)\n", #condition), kill(main_pid, SIGKILL), _exit(1)

static pid_t main_pid;

static void handle_signal(int number) {}

static void *make_calls(void *unused) {
  int stream = socket(AF_INET, SOCK_STREAM, 0), file = memfd_create("file", 0), value;
  REQUIRE(write(file, "data", 4) == 4);
  for (;; usleep(2000)) {
    struct stat status;
    struct rusage usage;
    void *mapping;
    REQUIRE(getsockopt(stream, SOL_SOCKET, SO_SNDBUF, &value, &(socklen_t){sizeof value}) == 0);
    REQUIRE(fstat(file, &status) == 0 && getrusage(RUSAGE_SELF, &usage) == 0 && ioctl(file, FIONREAD, &value) == 0);
    REQUIRE((mapping = mmap(NULL, 4, PROT_READ, MAP_SHARED, file, 0)) != MAP_FAILED && munmap(mapping, 4) == 0);
#ifndef STATIC
    REQUIRE((mapping = dlopen("libm.so.6", RTLD_NOW)) && dlclose(mapping) == 0);
#endif
    REQUIRE(flock(file, LOCK_EX) == 0 && flock(file, LOCK_UN) == 0);
    REQUIRE(fcntl(file, F_OFD_SETLKW, &(struct flock){.l_type = F_WRLCK}) == 0 && fcntl(file, F_OFD_SETLK, &(struct flock){.l_type = F_UNLCK}) == 0);
  }
  return unused;
}

// Each thread has its own timer.
static void *run_under_timer(void *function) {
  timer_t timer;
  struct timespec period = {.tv_nsec = 1000000};
  struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGALRM, ._sigev_un._tid = gettid()};
  REQUIRE(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 && timer_settime(timer, 0, &(struct itimerspec){period, period}, NULL) == 0);
  return function ? ((void *(*)(void *))function)(NULL) : NULL;
}

int main(void) {
  pthread_t thread;
  char path[] = "/tmp/lockXXXXXX", byte;
  main_pid = getpid();
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_signal}, NULL);
  pid_t child = fork();
  if (child == 0) prctl(PR_SET_PDEATHSIG, SIGKILL), run_under_timer(make_calls);
  for (int index = 0; index < 2; index++) pthread_create(&thread, NULL, run_under_timer, make_calls);
  int holder = mkstemp(path), waiter = open(path, O_RDONLY), listener = socket(AF_INET, SOCK_STREAM, 0), status;
  REQUIRE(flock(holder, LOCK_EX) == 0 && listen(listener, 1) == 0);
  run_under_timer(NULL);
  for (ssize_t count; (count = read(0, &byte, 1)) != 0;) {
    if (count < 0) continue;
    REQUIRE(flock(waiter, LOCK_EX) == -1 && errno == EINTR);
    REQUIRE(accept(listener, NULL, NULL) == -1 && errno == EINTR);
    REQUIRE(kill(child, SIGSTOP) == 0 && TEMP_FAILURE_RETRY(waitpid(child, &status, WUNTRACED)) == child && WIFSTOPPED(status));
    REQUIRE(kill(child, SIGCONT) == 0 && write(1, "", 1) == 1);
  }
}
