// Children, zombies, orphans, sessions and process groups.
#include "guest.h"

static int *shared_counter, shared_file;

// A worker answers each byte on its socket with a report.
typedef struct { int socket; pid_t pid, parent, group, session; } Worker;
typedef struct { pid_t pid, parent, group, session; int counter; } Report;

static void serve(int socket) {
  char byte;
  for (int counter = 0; read(socket, &byte, 1) == 1;) {
    ++*shared_counter;
    CHECK(write(shared_file, &byte, 1));
    CHECK(write(socket, &(Report){getpid(), getppid(), getpgrp(), getsid(0), counter++}, sizeof(Report)));
  }
  _exit(0);
}

static Report query(int socket) {
  Report report;
  CHECK(write(socket, "x", 1));
  EXPECT(read(socket, &report, sizeof report) == sizeof report);
  return report;
}

enum { CHILD, GROUP_LEADER, SESSION_LEADER, ORPHAN, DAEMON, LEADERLESS_GROUP, KIND_COUNT };

static Worker start_worker(int kind) {
  int pair[2];
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
  pid_t pid = CHECK(fork());
  if (pid == 0) {
    if (kind == GROUP_LEADER || kind == LEADERLESS_GROUP) CHECK(setpgid(0, 0));
    if (kind == SESSION_LEADER || kind == DAEMON) CHECK(setsid());
    if (kind >= ORPHAN && CHECK(fork())) _exit(0);
    serve(pair[1]);
  }
  close(pair[1]);
  if (kind >= ORPHAN) CHECK(waitpid(pid, 0, 0));
  Report report = query(pair[0]);
  return (Worker){pair[0], report.pid, report.parent, report.group, report.session};
}

// start_child returns once the child has stopped itself or, as a zombie, has the given status.
static pid_t start_child(int signal, int code) {
  pid_t pid = CHECK(fork());
  if (pid == 0) raise(signal), _exit(code);
  CHECK(waitid(P_PID, pid, &(siginfo_t){0}, WEXITED | WSTOPPED | WNOWAIT));
  return pid;
}

int main(void) {
  sigset_t mask;
  sigemptyset(&mask), sigaddset(&mask, SIGCHLD), sigprocmask(SIG_BLOCK, &mask, 0);
  shared_counter = CHECK(mmap(0, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  shared_file = CHECK(open("shared", O_WRONLY | O_CREAT, 0600));
  Worker workers[KIND_COUNT];
  for (int kind = 0; kind < KIND_COUNT; kind++) workers[kind] = start_worker(kind);
  for (int step = 1;; step++) {
    pid_t children[] = {start_child(0, step), start_child(step % 2 ? SIGTERM : SIGKILL, 0), start_child(SIGSTOP, 9)};
    if (!wait_for_step()) {
      // The sandbox would give the remaining processes 10 s to finish.
      CHECK(kill(children[2], SIGKILL));
      for (int kind = 0; kind < KIND_COUNT; kind++) CHECK(kill(workers[kind].pid, SIGKILL));
      return 0;
    }
    CHECK(waitid(P_PID, children[2], &(siginfo_t){0}, WSTOPPED));
    CHECK(kill(children[2], SIGCONT));
    for (int index = 0, status; index < COUNT(children); index++) {
      CHECK(waitpid(children[index], &status, 0));
      printf("status %x\n", status);
    }
    for (Worker *worker = workers; worker < workers + KIND_COUNT; worker++) {
      Report report = query(worker->socket);
      EXPECT(report.pid == worker->pid && report.parent == worker->parent && report.group == worker->group && report.session == worker->session);
      printf("counter %d\n", report.counter);
    }
    EXPECT(waitpid(-1, 0, WNOHANG) == 0);
    printf("shared %d, offset %ld\n", *shared_counter, lseek(shared_file, 0, SEEK_CUR));
  }
}
