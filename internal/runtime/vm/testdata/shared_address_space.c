// A child runs in its parent's address space, like one of vfork under the guest library, and executes
// a program at every third step. Both change that memory, and the parent has another thread and a forked child.
#include "guest.h"
#include <linux/futex.h>
#include <sched.h>

enum { STACK_BYTES = 256 << 10, GRID_BYTES = 4 << 20 };
static volatile int is_running, step, has_input = 1;
static char *grid;

static void *wait_forever(void *unused) {
  for (;;) pause();
  return unused;
}

static int run_child(void *starts_session) {
  int file = CHECK(open("/tmp/child", O_RDWR | O_CREAT, 0600));
  if (starts_session) CHECK(setsid());
  double previous_time = read_seconds(CLOCK_MONOTONIC);
  do {
    memset(grid + step * PAGE, step + 1, GRID_BYTES / 2);
    EXPECT(write(file, "x", 1) == 1 && read_seconds(CLOCK_MONOTONIC) >= previous_time);
    previous_time = read_seconds(CLOCK_MONOTONIC);
    printf("child at offset %ld leads a session: %d\n", (long)lseek(file, 0, SEEK_CUR), getsid(0) == getpid());
  } while ((has_input = wait_for_step()) && ++step % 3 != 0);
  return CHECK(execl("/bin/true", "true", NULL));
}

int main(void) {
  pthread_t thread;
  grid = CHECK(mmap(0, GRID_BYTES, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  memset(grid, 9, GRID_BYTES);
  char *stack = CHECK(mmap(0, STACK_BYTES, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  int forked = CHECK(fork());
  if (forked == 0) wait_forever(0);
  for (long round = 0; has_input; round++) {
    if (round == 1) EXPECT(pthread_create(&thread, 0, wait_forever, 0) == 0);
    is_running = 1;
    int status, child = CHECK(clone(run_child, stack + STACK_BYTES, CLONE_VM | CLONE_CHILD_CLEARTID | SIGCHLD, (void *)(round % 2), 0, 0, &is_running));
    while (is_running) syscall(SYS_futex, &is_running, FUTEX_WAIT, 1, 0, 0, 0);
    EXPECT(waitpid(child, &status, 0) == child && status == 0);
    printf("step %d: %lx\n", step, hash_bytes(grid, GRID_BYTES));
    print_descriptors();
  }
  CHECK(kill(forked, SIGKILL));
  CHECK(waitpid(forked, 0, 0));
}
