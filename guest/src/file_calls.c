// The calls in which the kernel uses its cached size of a file without a FUSE request. seccomp sends them to the agent,
// which refreshes that size. A signal can interrupt that wait, and most of these calls concern no regular file. So a
// call that has no effect, and can be repeated, informs the agent, and a mark in the first argument exempts the real one.
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "kernel_amd64.h"
#include "library.h"

enum { APPEND_FLAGS = RWF_APPEND | 0x20 };  // With RWF_NOAPPEND, which older headers lack.

static long mark_descriptor(int descriptor) { return (long)TRANSLATED_CALL_MARK << 32 | (unsigned)descriptor; }

static bool is_regular_file(int descriptor) {
  struct statx status;
  long arguments[5] = {descriptor, (long)"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, (long)&status};
  return invoke_syscall(SYS_statx, arguments, TRANSLATED_CALL_MARK) == 0 && S_ISREG(status.stx_mode);
}

long call_once_in_kernel(long number, const long arguments[6], bool is_cancelable) {
  extern char __libc_single_threaded __attribute__((weak));
  int previous_type;
  is_cancelable = is_cancelable && (!&__libc_single_threaded || !__libc_single_threaded);
  if (is_cancelable) pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &previous_type);
  register long fourth __asm__("r10") = arguments[3], fifth __asm__("r8") = arguments[4], sixth __asm__("r9") = arguments[5];
  __asm__ volatile("syscall; xor %%r9d, %%r9d"
                   : "+a"(number), "+r"(sixth)
                   : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(fourth), "r"(fifth)
                   : "rcx", "r11", "cc", "memory");
  if (is_cancelable) pthread_setcanceltype(previous_type, NULL);
  return number;
}

static long control_device(const long arguments[6]) {
  // Requests about the network interfaces go to the agent too. None of these waits in Linux.
  unsigned request = arguments[1], type = request >> 8;
  bool is_exempt = request == FIONREAD && !is_regular_file(arguments[0]), is_notified = request == FIONREAD || type == 0x89 || type == 0x8b;
  long descriptor = is_exempt ? mark_descriptor(arguments[0]) : (int)arguments[0];
  return is_notified ? invoke_syscall(SYS_ioctl, (long[5]){descriptor, request, arguments[2]}, 0) : call_once_in_kernel(SYS_ioctl, arguments, false);
}

static bool is_lock_command(int command) { return (command >= F_GETLK && command <= F_SETLKW) || (command >= F_OFD_GETLK && command <= F_OFD_SETLKW); }

static long control_lock(int descriptor, int command, struct flock *lock, bool is_cancelable) {
  if (lock && lock->l_whence == SEEK_END) control_device((long[6]){descriptor, FIONREAD, (long)&(int){0}});
  return call_once_in_kernel(SYS_fcntl, (long[6]){mark_descriptor(descriptor), command, (long)lock}, is_cancelable && (command == F_SETLKW || command == F_OFD_SETLKW));
}

#define READ_VARIADIC_POINTER(last_parameter) \
  ({                                          \
    va_list list;                             \
    va_start(list, last_parameter);           \
    void *pointer = va_arg(list, void *);     \
    va_end(list);                             \
    pointer;                                  \
  })

EXPORT int ioctl(int descriptor, unsigned long request, ...) {
  return convert_to_errno(control_device((long[6]){descriptor, request, (long)READ_VARIADIC_POINTER(request)}));
}

// Allocators and signal handlers call fcntl, and dlsym may allocate, so only the constructor looks up the hidden one.
static __typeof__(fcntl) *next_fcntl;

__attribute__((constructor)) static void resolve_fcntl(void) { next_fcntl = find_hidden_symbol("fcntl"); }

EXPORT int fcntl(int descriptor, int command, ...) {
  struct flock *lock = READ_VARIADIC_POINTER(command);
  if (is_lock_command(command)) return convert_to_errno(control_lock(descriptor, command, lock, true));
  if (command == F_SETFL && (long)lock & O_DIRECT) return syscall(SYS_fcntl, descriptor, command, lock);  // It is notified.
  return next_fcntl ? next_fcntl(descriptor, command, lock) : convert_to_errno(call_kernel(SYS_fcntl, descriptor, command, (long)lock, 0, 0, 0));
}

EXPORT __typeof__(fcntl64) fcntl64 __attribute__((alias("fcntl")));

// glibc implements it without the exported fcntl.
EXPORT int lockf(int descriptor, int command, off_t length) {
  static const int commands[] = {[F_ULOCK] = F_SETLK, [F_LOCK] = F_SETLKW, [F_TLOCK] = F_SETLK, [F_TEST] = F_GETLK};
  if (command < F_ULOCK || command > F_TEST) return convert_to_errno(-EINVAL);
  struct flock lock = {.l_type = command == F_ULOCK ? F_UNLCK : command == F_TEST ? F_RDLCK : F_WRLCK, .l_whence = SEEK_CUR, .l_len = length};
  long result = control_lock(descriptor, commands[command], &lock, true);
  return convert_to_errno(result == 0 && command == F_TEST && lock.l_type != F_UNLCK && lock.l_pid != call_kernel(SYS_getpid, 0, 0, 0, 0, 0, 0) ? -EACCES : result);
}

EXPORT __typeof__(lockf64) lockf64 __attribute__((alias("lockf")));

bool uses_cached_size(long number, const long arguments[6]) {
  return number == SYS_sendfile || number == SYS_splice || number == SYS_copy_file_range || number == SYS_pwritev2 || number == SYS_ioctl ||
         (number == SYS_fcntl && is_lock_command(arguments[1]));
}

long call_with_current_size(long number, const long arguments[6], bool is_cancelable) {
  if (number == SYS_ioctl) return control_device(arguments);
  if (number == SYS_fcntl) return control_lock(arguments[0], arguments[1], (void *)arguments[2], is_cancelable);
  int descriptor = arguments[number == SYS_sendfile];
  if (number != SYS_pwritev2 && is_regular_file(descriptor)) invoke_syscall(SYS_sendfile, (long[5]){-1, descriptor}, 0);
  // A restore between two calls would lose the report of an append. Nothing else interrupts a write to a file.
  while (number == SYS_pwritev2 && arguments[5] & APPEND_FLAGS && is_regular_file(descriptor)) {
    long result = call_once_in_kernel(number, arguments, is_cancelable);
    if (result != -EINTR) return result;
  }
  long marked[6] = {mark_descriptor(arguments[0]), arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]};
  return call_once_in_kernel(number, marked, is_cancelable);
}

#define TRANSFER(number, ...) convert_to_errno(call_with_current_size(number, (long[6]){__VA_ARGS__}, true))

EXPORT ssize_t pwritev2(int descriptor, const struct iovec *parts, int part_count, off_t offset, int flags) {
  return TRANSFER(SYS_pwritev2, descriptor, (long)parts, part_count, offset, 0, flags);
}

EXPORT ssize_t copy_file_range(int source, off64_t *source_offset, int destination, off64_t *destination_offset, size_t length, unsigned flags) {
  return TRANSFER(SYS_copy_file_range, source, (long)source_offset, destination, (long)destination_offset, length, flags);
}

EXPORT_VERSION(splice, "GLIBC_2.5") ssize_t splice(int source, off64_t *source_offset, int destination, off64_t *destination_offset, size_t length, unsigned flags) {
  return TRANSFER(SYS_splice, source, (long)source_offset, destination, (long)destination_offset, length, flags);
}

EXPORT ssize_t sendfile(int destination, int source, off_t *source_offset, size_t length) {
  return convert_to_errno(call_with_current_size(SYS_sendfile, (long[6]){destination, source, (long)source_offset, length}, false));
}

EXPORT __typeof__(pwritev64v2) pwritev64v2 __attribute__((alias("pwritev2")));
EXPORT ssize_t sendfile64(int destination, int source, off64_t *source_offset, size_t length) { return sendfile(destination, source, source_offset, length); }
