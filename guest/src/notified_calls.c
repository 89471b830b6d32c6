// Repeats the calls that seccomp sends to the agent when a signal interrupts them.
//
// Until the agent has received such a call, a handler without SA_RESTART makes it fail with EINTR,
// even if the call never blocks in Linux. It has had no effect by then.
#include <fcntl.h>
#include <net/if.h>
#include <poll.h>
#include <semaphore.h>
#include <stdarg.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "affinity.h"
#include "kernel_amd64.h"
#include "library.h"

static bool is_blocking(int socket) { return !(fcntl(socket, F_GETFL) & O_NONBLOCK); }

// Reports whether a call waits for event, in which case Linux also lets a signal interrupt it.
static bool would_block(int socket, short event) {
  return is_blocking(socket) && call_kernel(SYS_poll, (long)&(struct pollfd){.fd = socket, .events = event}, 1, 0, 0, 0, 0) != 1;
}

// Completes an interrupted connect, unless it waits for room in the backlog of an AF_UNIX listener.
static int repeat_connect(int socket, const struct sockaddr *address, socklen_t length) {
  int flags = fcntl(socket, F_GETFL);
  bool may_block = length >= sizeof address->sa_family && address->sa_family == AF_UNIX && !(flags & O_NONBLOCK);
  if (may_block) fcntl(socket, F_SETFL, flags | O_NONBLOCK);
  long result;
  while ((result = call_kernel(SYS_connect, socket, (long)address, length, 0, 0, 0)) == -EINTR) continue;
  if (may_block) fcntl(socket, F_SETFL, flags);
  return convert_to_errno(may_block && result == -EAGAIN ? -EINTR : result);
}

static bool must_repeat(long number, int first_argument) {
  switch (number) {
    case SYS_sendto: case SYS_sendmsg: case SYS_sendmmsg:
      return !would_block(first_argument, POLLOUT);
    case SYS_accept: case SYS_accept4: case SYS_recvmsg:
      return !would_block(first_argument, POLLIN);
    case SYS_bind: case SYS_listen: case SYS_shutdown: case SYS_getsockname: case SYS_getpeername: case SYS_getsockopt: case SYS_setsockopt:
    case SYS_mmap: case SYS_madvise: case SYS_process_madvise: case SYS_mlock: case SYS_mlock2: case SYS_mlockall: case SYS_pkey_mprotect:
    case SYS_userfaultfd:
    case SYS_stat: case SYS_fstat: case SYS_lstat: case SYS_newfstatat: case SYS_statx: case SYS_getdents: case SYS_getdents64:
    case SYS_rename: case SYS_renameat: case SYS_renameat2: case SYS_link: case SYS_linkat:
      return true;
    default:
      return false;
  }
}

// Reports whether a call is notified because it may set O_DIRECT. Every openat2 is, since seccomp cannot read its flags.
static bool may_set_direct_flag(long number, const long arguments[3]) {
  bool has_flags_third = number == SYS_openat || (number == SYS_fcntl && (int)arguments[1] == F_SETFL);
  return number == SYS_openat2 || (number == SYS_open && arguments[1] & O_DIRECT) || (has_flags_third && arguments[2] & O_DIRECT);
}

static _Atomic bool has_freed_pages;

// The agent completes a call that fails across mappings which its dirty tracking keeps apart, and
// follows the pages that MADV_FREE has released (internal/runtime/vm/remapping.go). It needs no other call.
static long remap_pages(const long arguments[5]) {
  long result = has_freed_pages ? -EFAULT : invoke_syscall(SYS_mremap, arguments, TRANSLATED_CALL_MARK);
  return convert_to_errno(result == -EFAULT ? invoke_syscall(SYS_mremap, arguments, 0) : result);
}

void *replace_mremap(void *address, size_t old_size, size_t new_size, int flags, void *target) {
  if (!(flags & (MREMAP_FIXED | MREMAP_DONTUNMAP))) target = NULL;
  return (void *)remap_pages((long[5]){(long)address, old_size, new_size, flags, (long)target});
}

EXPORT long syscall(long number, ...) {
  long arguments[6], result;
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
  va_end(list);
  if (number == SYS_sched_getaffinity) return convert_to_errno(get_affinity(arguments[0], (unsigned)arguments[1], (void *)arguments[2]));
  if (number == SYS_sched_setaffinity) return convert_to_errno(set_affinity(arguments[0], (unsigned)arguments[1], (void *)arguments[2]));
  if (number == SYS_mremap) return remap_pages(arguments);
  if (can_read_status(number)) return read_status(number, arguments, (void *)arguments[number == SYS_statx ? 4 : number == SYS_fstat ? 1 : 2]);
  if (uses_cached_size(number, arguments)) return convert_to_errno(call_with_current_size(number, arguments, false));
  // The agent is needed only between two roots, which are separate mounts.
  bool is_rename = number == SYS_rename || number == SYS_renameat || number == SYS_renameat2;
  if (is_rename && (result = invoke_syscall(number, arguments, TRANSLATED_CALL_MARK)) != -EXDEV) return convert_to_errno(result);
  do {
    result = call_kernel(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
  } while (result == -EINTR && (must_repeat(number, arguments[0]) || may_set_direct_flag(number, arguments)));
  return result == -EINTR && number == SYS_connect ? repeat_connect(arguments[0], (void *)arguments[1], arguments[2]) : convert_to_errno(result);
}

// Calls the hidden function, which may be a cancellation point or a hook of the MPI library.
#define RETURN_REPEATED(function, first_argument, ...)                                                        \
  for (int previous_errno = errno;; errno = previous_errno) {                                                 \
    int result = NEXT(function)(first_argument, ##__VA_ARGS__);                                               \
    if (result != -1 || errno != EINTR || !must_repeat(SYS_##function, (long)first_argument)) return result;  \
  }

EXPORT_VERSION(accept, "GLIBC_2.2.5") int accept(int socket, __SOCKADDR_ARG address, socklen_t *length) { RETURN_REPEATED(accept, socket, address, length) }
EXPORT int accept4(int socket, __SOCKADDR_ARG address, socklen_t *length, int flags) { RETURN_REPEATED(accept4, socket, address, length, flags) }
EXPORT_VERSION(bind, "GLIBC_2.2.5") int bind(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) { RETURN_REPEATED(bind, socket, address, length) }
EXPORT_VERSION(listen, "GLIBC_2.2.5") int listen(int socket, int backlog) { RETURN_REPEATED(listen, socket, backlog) }
EXPORT_VERSION(shutdown, "GLIBC_2.2.5") int shutdown(int socket, int how) { RETURN_REPEATED(shutdown, socket, how) }
EXPORT int getsockname(int socket, __SOCKADDR_ARG address, socklen_t *length) { RETURN_REPEATED(getsockname, socket, address, length) }
EXPORT int getpeername(int socket, __SOCKADDR_ARG address, socklen_t *length) { RETURN_REPEATED(getpeername, socket, address, length) }

EXPORT int getsockopt(int socket, int level, int name, void *value, socklen_t *length) {
  RETURN_REPEATED(getsockopt, socket, level, name, value, length)
}

EXPORT int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
  RETURN_REPEATED(setsockopt, socket, level, name, value, length)
}

EXPORT_VERSION(connect, "GLIBC_2.2.5") int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
  int result = NEXT(connect)(socket, address, length);
  return result == -1 && errno == EINTR ? repeat_connect(socket, address.__sockaddr__, length) : result;
}

// Signal handlers may call these, and they must not be the first to look them up.
static void *_Atomic next_sendto, *_Atomic next_sendmsg, *_Atomic next_recvmsg, *_Atomic next_send;

__attribute__((constructor)) static void resolve_transfers(void) {
  resolve_symbol(&next_send, "send"), resolve_symbol(&next_sendto, "sendto");
  resolve_symbol(&next_sendmsg, "sendmsg"), resolve_symbol(&next_recvmsg, "recvmsg");
}

// A transfer is notified only with notified_flag.
#define RETURN_TRANSFERRED(function, notified_flag, event, ...)                                                  \
  for (int previous_errno = errno;; errno = previous_errno) {                                                    \
    ssize_t result = ((__typeof__(function) *)resolve_symbol(&next_##function, #function))(socket, __VA_ARGS__); \
    if (result != -1 || errno != EINTR || !(flags & notified_flag)) return result;                               \
    if (!(flags & MSG_DONTWAIT) && would_block(socket, event)) return result;                                    \
  }

EXPORT_VERSION(send, "GLIBC_2.2.5") ssize_t send(int socket, const void *buffer, size_t size, int flags) {
  RETURN_TRANSFERRED(send, MSG_OOB, POLLOUT, buffer, size, flags)
}

EXPORT_VERSION(sendto, "GLIBC_2.2.5") ssize_t sendto(int socket, const void *buffer, size_t size, int flags, __CONST_SOCKADDR_ARG address, socklen_t length) {
  RETURN_TRANSFERRED(sendto, MSG_OOB, POLLOUT, buffer, size, flags, address, length)
}

EXPORT_VERSION(sendmsg, "GLIBC_2.2.5") ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
  RETURN_TRANSFERRED(sendmsg, MSG_OOB, POLLOUT, message, flags)
}

EXPORT_VERSION(recvmsg, "GLIBC_2.2.5") ssize_t recvmsg(int socket, struct msghdr *message, int flags) {
  RETURN_TRANSFERRED(recvmsg, MSG_WAITALL, POLLIN, message, flags)
}

// glibc makes the ioctls of these two without the exported function.
EXPORT unsigned if_nametoindex(const char *name) {
  unsigned index;
  while ((index = NEXT(if_nametoindex)(name)) == 0 && errno == EINTR) continue;
  return index;
}

EXPORT char *if_indextoname(unsigned index, char name[IF_NAMESIZE]) {
  char *result;
  while (!(result = NEXT(if_indextoname)(index, name)) && errno == EINTR) continue;
  return result;
}

// Allocators call the next functions while they start, and dlsym may allocate, so only the
// constructor looks up the hidden ones. MPI libraries patch those to observe the address space.
static void *map_in_kernel(void *address, size_t length, int protection, int flags, int descriptor, off_t offset) {
  return (void *)syscall(SYS_mmap, address, length, protection, flags, descriptor, offset);
}

static int advise_in_kernel(void *address, size_t length, int advice) { return syscall(SYS_madvise, address, length, advice); }

static __typeof__(mmap) *next_mmap = map_in_kernel;
static __typeof__(madvise) *next_madvise = advise_in_kernel;

__attribute__((constructor)) static void resolve_memory_calls(void) {
  next_mmap = find_hidden_symbol("mmap"), next_madvise = find_hidden_symbol("madvise");
}

EXPORT void *mmap(void *address, size_t length, int protection, int flags, int descriptor, off_t offset) {
  void *result;
  while ((result = next_mmap(address, length, protection, flags, descriptor, offset)) == MAP_FAILED && errno == EINTR) continue;
  if (result != MAP_FAILED && !(flags & MAP_ANONYMOUS)) record_file_mapping(result);
  return result;
}

EXPORT __typeof__(mmap64) mmap64 __attribute__((alias("mmap")));

// glibc maps a semaphore without the exported mmap.
EXPORT sem_t *sem_open(const char *name, int flags, ...) {
  va_list list;
  va_start(list, flags);
  mode_t mode = va_arg(list, mode_t);
  unsigned value = va_arg(list, unsigned);
  va_end(list);
  sem_t *result;
  while ((result = NEXT(sem_open)(name, flags, mode, value)) == SEM_FAILED && errno == EINTR) continue;
  return result;
}

EXPORT int madvise(void *address, size_t length, int advice) {
  int result;
  if (advice == MADV_FREE) has_freed_pages = true;
  while ((result = next_madvise(address, length, advice)) == -1 && errno == EINTR) continue;
  return result;
}

EXPORT int mlock(const void *address, size_t length) { return syscall(SYS_mlock, address, length); }
EXPORT int mlock2(const void *address, size_t length, unsigned flags) { return syscall(SYS_mlock2, address, length, flags); }
EXPORT int mlockall(int flags) { return syscall(SYS_mlockall, flags); }

EXPORT int pkey_mprotect(void *address, size_t length, int protection, int key) {
  return syscall(SYS_pkey_mprotect, address, length, protection, key);
}

// Signal handlers may call these, so they look nothing up.
EXPORT_VERSION(rename, "GLIBC_2.2.5") int rename(const char *source, const char *target) { return syscall(SYS_rename, source, target); }
EXPORT_VERSION(link, "GLIBC_2.2.5") int link(const char *source, const char *target) { return syscall(SYS_link, source, target); }

EXPORT int renameat(int source_directory, const char *source, int target_directory, const char *target) {
  return syscall(SYS_renameat, source_directory, source, target_directory, target);
}

EXPORT int renameat2(int source_directory, const char *source, int target_directory, const char *target, unsigned flags) {
  return syscall(SYS_renameat2, source_directory, source, target_directory, target, flags);
}

EXPORT int linkat(int source_directory, const char *source, int target_directory, const char *target, int flags) {
  return syscall(SYS_linkat, source_directory, source, target_directory, target, flags);
}
