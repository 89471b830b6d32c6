// One thread for each kind of blocking call. None may end early, fail, or return a short count.
#include "guest.h"
#include <linux/futex.h>
#include <poll.h>
#include <sys/random.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/uio.h>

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

// create_idle_socket returns a socket with a timeout, whose peer neither sends nor receives.
static int create_idle_socket(int timeout_option) {
  int ends[2];
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
  CHECK(setsockopt(ends[0], SOL_SOCKET, timeout_option, &(struct timeval){0, MILLISECONDS * 1000}, sizeof(struct timeval)));
  return ends[0];
}

static char data[1 << 20], received[sizeof data];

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
    case 9: EXPECT(recv(create_idle_socket(SO_RCVTIMEO), &word, 1, 0) == -1 && errno == EAGAIN); break;
    case 10: EXPECT((word = write(create_idle_socket(SO_SNDTIMEO), data, sizeof data)) > 0 && word < COUNT(data)); break;
    case 11:
      clock_gettime(CLOCK_MONOTONIC, &deadline), deadline.tv_sec++;
      EXPECT(syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE, 0, &deadline, 0, FUTEX_BITSET_MATCH_ANY) == -1 && errno == ETIMEDOUT);
  }
  EXPECT(read_seconds(CLOCK_MONOTONIC) - start >= MILLISECONDS * 0.99e-3);
  EXPECT(pthread_sigmask(SIG_BLOCK, 0, &mask) == 0 && !sigismember(&mask, SIGUSR1));
  return 0;
}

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

static void *write_many_vectors(void *descriptor) {
  static struct iovec vectors[1024];
  for (int index = 0; index < COUNT(vectors); index++) vectors[index] = (struct iovec){data + index * 1024, 1024};
  EXPECT(writev(*(int *)descriptor, vectors, COUNT(vectors)) == sizeof data);
  return 0;
}

static void *splice_data(void *descriptor) {
  int ends[2];
  CHECK(pipe(ends));
  EXPECT(fcntl(ends[0], F_SETPIPE_SZ, sizeof data) == sizeof data && write(ends[1], data, sizeof data) == sizeof data);
  EXPECT(splice(ends[0], 0, *(int *)descriptor, 0, 2 * sizeof data, 0) == sizeof data);
  return 0;
}

// receive_slowly checks what sender writes to a socket.
static void receive_slowly(void *(*sender)(void *)) {
  pthread_t thread;
  int ends[2];
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
  pthread_create(&thread, 0, sender, &ends[1]);
  for (size_t count = 0; count < sizeof data; usleep(10000)) count += CHECK(read(ends[0], received + count, sizeof data - count));
  EXPECT(memcmp(data, received, sizeof data) == 0);
  pthread_join(thread, 0);
}

// These calls never block, but return early if a signal or a stop is pending.
static void copy_without_blocking(void) {
  const long size = 8 << 20;
  char *buffer = CHECK(mmap(0, size, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  int device = CHECK(open("/dev/urandom", O_RDONLY)), source = CHECK(memfd_create("source", 0)), target = CHECK(memfd_create("target", 0));
  EXPECT(getrandom(buffer, size, 0) == size && read(device, buffer, size) == size && write(source, buffer, size) == size);
  char *copy = CHECK(mmap(0, size, PROT_READ, MAP_SHARED, target, 0));
  for (int round = 0; round < 4; round++) {
    off_t source_offset = 0, target_offset = 0;
    EXPECT(copy_file_range(source, &source_offset, target, &target_offset, size, 0) == size && source_offset == size && target_offset == size);
  }
  EXPECT(memcmp(buffer, copy, size) == 0);
  CHECK(munmap(buffer, size) | munmap(copy, size) | close(source) | close(target));
}

int main(void) {
  pthread_t threads[14];
  int ends[2];
  CHECK(pipe(ends));
  for (int index = 0; index < COUNT(data); index++) data[index] = index / 1000;
  pthread_create(&threads[12], 0, write_data, &ends[1]);
  for (long kind = 0; kind < 12; kind++) pthread_create(&threads[kind], 0, run_wait, (void *)kind);
  for (size_t count = 0; count < sizeof data; usleep(5000)) count += CHECK(read(ends[0], received + count, sizeof data - count));
  EXPECT(memcmp(data, received, sizeof data) == 0);
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
  pthread_create(&threads[13], 0, receive_whole_stream, &ends[0]);
  for (int index = 0; index < PIECE_COUNT; index++, usleep(5000)) CHECK(write(ends[1], data + index * PIECE_BYTES, PIECE_BYTES));
  for (int index = 0; index < COUNT(threads); index++) pthread_join(threads[index], 0);
  receive_slowly(write_many_vectors), receive_slowly(splice_data);
  copy_without_blocking();
  puts("done");
}
