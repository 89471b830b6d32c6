// One thread for each kind of blocking call. None may end early, fail, or return a short count.
#include "guest.h"
#include <linux/futex.h>
#include <poll.h>
#include <sys/select.h>
#include <sys/socket.h>

#define MILLISECONDS 300
#define TIMEOUT (&(struct timespec){0, MILLISECONDS * 1000000})

// The registers of a system call's arguments must be unchanged when it returns.
static long wait_with_inline_syscall(int epoll) {
  struct epoll_event event;
  long result = SYS_epoll_wait;
  register long timeout __asm__("r10") = MILLISECONDS;
  __asm__ volatile("syscall" : "+a"(result), "+r"(timeout) : "D"(epoll), "S"(&event), "d"(1) : "rcx", "r11", "memory");
  return timeout == MILLISECONDS ? result : -1;
}

static void *run_wait(void *kind) {
  int epoll = epoll_create1(0), word = 0;
  sigset_t mask;
  sigemptyset(&mask), sigaddset(&mask, SIGUSR1);
  struct timespec deadline;
  double start = read_seconds(CLOCK_MONOTONIC);
  switch ((long)kind) {
    case 0: EXPECT(usleep(MILLISECONDS * 1000) == 0); break;
    case 1: EXPECT(syscall(SYS_nanosleep, TIMEOUT, TIMEOUT) == 0); break;
    case 2: EXPECT(poll(0, 0, MILLISECONDS) == 0); break;
    case 3: EXPECT(ppoll(0, 0, TIMEOUT, &mask) == 0); break;
    case 4: EXPECT(select(0, 0, 0, 0, &(struct timeval){0, MILLISECONDS * 1000}) == 0); break;
    case 5: EXPECT(wait_with_inline_syscall(epoll) == 0); break;
    case 6: EXPECT(epoll_pwait(epoll, &(struct epoll_event){0}, 1, MILLISECONDS, &mask) == 0); break;
    case 7: EXPECT(sigtimedwait(&mask, 0, TIMEOUT) == -1 && errno == EAGAIN); break;
    case 8: EXPECT(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, TIMEOUT) == -1 && errno == ETIMEDOUT); break;
    case 9:
      clock_gettime(CLOCK_MONOTONIC, &deadline), deadline.tv_sec++;
      EXPECT(syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE, 0, &deadline, 0, FUTEX_BITSET_MATCH_ANY) == -1 && errno == ETIMEDOUT);
  }
  EXPECT(read_seconds(CLOCK_MONOTONIC) - start >= MILLISECONDS * 0.99e-3);
  EXPECT(pthread_sigmask(SIG_BLOCK, 0, &mask) == 0 && !sigismember(&mask, SIGUSR1));
  return 0;
}

static char data[1 << 20], received[sizeof data];

static void *write_data(void *descriptor) {
  EXPECT(write(*(int *)descriptor, data, sizeof data) == sizeof data);
  return 0;
}

#define PIECE_BYTES 1000
#define PIECE_COUNT 40

static void *receive_whole_stream(void *descriptor) {
  static char buffer[PIECE_BYTES * PIECE_COUNT];
  EXPECT(recv(*(int *)descriptor, buffer, sizeof buffer, MSG_WAITALL) == sizeof buffer);
  EXPECT(memcmp(data, buffer, sizeof buffer) == 0);
  return 0;
}

int main(void) {
  pthread_t threads[12];
  int ends[2];
  CHECK(pipe(ends));
  for (int index = 0; index < COUNT(data); index++) data[index] = index / 1000;
  pthread_create(&threads[10], 0, write_data, &ends[1]);
  for (long kind = 0; kind < 10; kind++) pthread_create(&threads[kind], 0, run_wait, (void *)kind);
  for (size_t count = 0; count < sizeof data; usleep(5000)) count += CHECK(read(ends[0], received + count, sizeof data - count));
  EXPECT(memcmp(data, received, sizeof data) == 0);
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
  pthread_create(&threads[11], 0, receive_whole_stream, &ends[0]);
  for (int index = 0; index < PIECE_COUNT; index++, usleep(5000)) CHECK(write(ends[1], data + index * PIECE_BYTES, PIECE_BYTES));
  for (int index = 0; index < COUNT(threads); index++) pthread_join(threads[index], 0);
  puts("done");
}
