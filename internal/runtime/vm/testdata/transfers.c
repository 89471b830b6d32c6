// Streams a known sequence from descriptor 3 to descriptor 4, once the test has replaced them by a
// connected pair, until its input ends. It checks every byte, every count, and that no system call
// changes a register or the red zone. With an argument, signal handlers keep interrupting the calls.
#include "guest.h"
#include <poll.h>
#include <sys/time.h>

enum { SEND_END = 3, RECEIVE_END = 4, MAX_TRANSFER_BYTES = 1 << 17, MAX_VECTOR_COUNT = 40, CANARY = 0x5a5a5a5a };

static _Atomic int is_finished;
static int has_signals;

static int is_valid_count(long count, long size) { return count == size || (has_signals && count > 0 && count < size); }

static int is_empty_wait(long result) { return result == 0 || (has_signals && result == -EINTR); }

static void overwrite_stack(int number) {
  volatile char frame[4096];
  for (int index = 0; index < COUNT(frame); index++) frame[index] = number;
}

static long call_and_check(long number, long first, void *second, long third, long fourth) {
  long result = number, rdi = first, rdx = third, top, bottom;
  void *rsi = second;
  register long r10 __asm__("r10") = fourth, r8 __asm__("r8") = 0, r9 __asm__("r9") = 0;
  __asm__ volatile(
      "sub $128, %%rsp; movq %[canary], -8(%%rsp); movq %[canary], -128(%%rsp); syscall;"
      "mov -8(%%rsp), %[top]; mov -128(%%rsp), %[bottom]; add $128, %%rsp"
      : "+a"(result), "+D"(rdi), "+S"(rsi), "+d"(rdx), "+r"(r10), "+r"(r8), "+r"(r9), [top] "=r"(top), [bottom] "=r"(bottom)
      : [canary] "i"(CANARY)
      : "rcx", "r11", "memory");
  EXPECT(rdi == first && rsi == second && rdx == third && r10 == fourth && !r8 && !r9);
  EXPECT(top == CANARY && bottom == CANARY);
  return result;
}

static char compute_byte(unsigned long position) { return position * 2654435761u >> 13; }

// split_buffer divides a buffer into vectors of random sizes, some of them empty.
static struct msghdr split_buffer(char *buffer, long size, struct iovec *vectors, unsigned *seed) {
  int count = 1 + rand_r(seed) % MAX_VECTOR_COUNT;
  for (int index = 0; index < count; index++) {
    long length = index == count - 1 ? size : rand_r(seed) % (size / 4 + 1);
    vectors[index] = (struct iovec){buffer, length};
    buffer += length, size -= length;
  }
  return (struct msghdr){.msg_iov = vectors, .msg_iovlen = count};
}

// send_through_file also checks that the file's offset advances by the count.
static long send_through_file(char *buffer, long size) {
  int file = CHECK(syscall(SYS_memfd_create, "piece", 0));
  EXPECT(pwrite(file, buffer, size, 0) == size);
  off_t offset = 0;
  long count = call_and_check(SYS_sendfile, SEND_END, (void *)(long)file, (long)&offset, size);
  EXPECT(offset == count);
  CHECK(close(file));
  return count;
}

static long send_piece(char *buffer, long size, unsigned *seed) {
  struct iovec vectors[MAX_VECTOR_COUNT];
  struct msghdr message = split_buffer(buffer, size, vectors, seed);
  long count;
  switch (rand_r(seed) % 6) {
    case 0: count = call_and_check(SYS_write, SEND_END, buffer, size, 0); break;
    case 1: count = call_and_check(SYS_sendto, SEND_END, buffer, size, 0); break;
    case 2: count = call_and_check(SYS_writev, SEND_END, vectors, message.msg_iovlen, 0); break;
    case 3: count = call_and_check(SYS_sendmsg, SEND_END, &message, 0, 0); break;
    case 4: count = send_through_file(buffer, size); break;
    default:
      count = call_and_check(SYS_sendto, SEND_END, buffer, size, MSG_DONTWAIT);
      EXPECT(count == -EAGAIN || (count > 0 && count <= size));
      return count < 0 ? 0 : count;
  }
  EXPECT(is_valid_count(count, size));
  return count;
}

static void *send_sequence(void *unused) {
  static char buffer[MAX_TRANSFER_BYTES];
  unsigned seed = 1;
  for (unsigned long position = 0; !is_finished;) {
    long size = 1 + rand_r(&seed) % MAX_TRANSFER_BYTES;
    for (long index = 0; index < size; index++) buffer[index] = compute_byte(position + index);
    position += send_piece(buffer, size, &seed);
    if (rand_r(&seed) % 8 == 0) usleep(2000);
  }
  CHECK(shutdown(SEND_END, SHUT_WR));
  return 0;
}

static long receive_piece(char *buffer, long size, int epoll, unsigned *seed) {
  struct iovec vectors[MAX_VECTOR_COUNT];
  struct msghdr message = split_buffer(buffer, size, vectors, seed);
  struct epoll_event event;
  long count;
  switch (rand_r(seed) % 4) {
    case 0: count = call_and_check(SYS_recvfrom, RECEIVE_END, buffer, size, MSG_WAITALL); break;
    case 1: count = call_and_check(SYS_recvmsg, RECEIVE_END, &message, MSG_WAITALL, 0); break;
    case 2:
      while (is_empty_wait(count = call_and_check(SYS_epoll_wait, epoll, &event, 1, 3))) continue;
      EXPECT(count == 1 && event.data.ptr == &is_finished);
      return call_and_check(SYS_recvfrom, RECEIVE_END, buffer, size, MSG_DONTWAIT);
    default:
      while (is_empty_wait(count = call_and_check(SYS_poll, (long)&(struct pollfd){RECEIVE_END, POLLIN}, (void *)1, 3, 0))) continue;
      EXPECT(count == 1);
      return call_and_check(SYS_read, RECEIVE_END, buffer, size, 0);
  }
  EXPECT(is_valid_count(count, size) || is_finished);
  return count;
}

static void *receive_sequence(void *unused) {
  static char buffer[MAX_TRANSFER_BYTES];
  unsigned seed = 2;
  int epoll = CHECK(epoll_create1(0));
  CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, RECEIVE_END, &(struct epoll_event){EPOLLIN, {.ptr = &is_finished}}));
  for (unsigned long position = 0;;) {
    long count = receive_piece(buffer, 1 + rand_r(&seed) % MAX_TRANSFER_BYTES, epoll, &seed);
    EXPECT(count > 0 || (count == 0 && is_finished));
    if (count == 0) return 0;
    for (long index = 0; index < count; index++) EXPECT(buffer[index] == compute_byte(position++));
    if (rand_r(&seed) % 8 == 0) usleep(2000);
  }
}

int main(int argument_count, char **arguments) {
  has_signals = argument_count > 1;
  EXPECT(socket(AF_INET, SOCK_STREAM, 0) == SEND_END && socket(AF_INET, SOCK_STREAM, 0) == RECEIVE_END);
  wait_for_step();
  pthread_t sender, receiver;
  pthread_create(&sender, 0, send_sequence, 0);
  pthread_create(&receiver, 0, receive_sequence, 0);
  if (has_signals) {
    sigset_t alarm;
    sigemptyset(&alarm), sigaddset(&alarm, SIGALRM);
    CHECK(sigprocmask(SIG_BLOCK, &alarm, 0) | sigaction(SIGALRM, &(struct sigaction){.sa_handler = overwrite_stack, .sa_flags = SA_RESTART}, 0));
    CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 300}, {0, 300}}, 0));
  }
  while (wait_for_step()) continue;
  is_finished = 1;
  pthread_join(sender, 0), pthread_join(receiver, 0);
  puts("done");
}
