// Repeats an open with O_DIRECT after EINTR, as notified_calls.c does for other calls. seccomp sends it to the agent
// (internal/runtime/vm/direct_transfers.go). glibc itself never passes that flag, so the exported functions suffice.
#include <fcntl.h>
#include <stdarg.h>
#include <sys/syscall.h>

#include "kernel_amd64.h"
#include "library.h"

// Allocators and signal handlers call these, and dlsym may allocate, so only the constructor looks up the hidden ones.
// Those that end in _2 replace the others in a program that is compiled with _FORTIFY_SOURCE.
static int (*next_open)(const char *, int, ...), (*next_open64)(const char *, int, ...), (*next___open_2)(const char *, int, ...), (*next___open64_2)(const char *, int, ...);
static int (*next_openat)(int, const char *, int, ...), (*next_openat64)(int, const char *, int, ...), (*next___openat_2)(int, const char *, int, ...),
    (*next___openat64_2)(int, const char *, int, ...);

#define RESOLVE(function) next_##function = find_hidden_symbol(#function)

__attribute__((constructor)) static void resolve_opens(void) {
  RESOLVE(open), RESOLVE(open64), RESOLVE(__open_2), RESOLVE(__open64_2);
  RESOLVE(openat), RESOLVE(openat64), RESOLVE(__openat_2), RESOLVE(__openat64_2);
}

// The kernel ignores the mode unless the call creates a file, and on x86-64 it is in a register even if the caller has passed none.
#define READ_MODE()                      \
  ({                                     \
    va_list list;                        \
    va_start(list, flags);               \
    mode_t value = va_arg(list, mode_t); \
    va_end(list);                        \
    value;                               \
  })

// The variable arguments are those of function before its flags.
#define RETURN_OPENED(function, directory, mode_expression, ...)                                                                                                       \
  mode_t mode = mode_expression;                                                                                                                                       \
  for (int previous_errno = errno;; errno = previous_errno) {                                                                                                          \
    int result = next_##function ? next_##function(__VA_ARGS__, flags, mode) : convert_to_errno(call_kernel(SYS_openat, directory, (long)path, flags, mode, 0, 0));    \
    if (result != -1 || errno != EINTR || !(flags & O_DIRECT)) return result;                                                                                          \
  }

EXPORT_VERSION(open, "GLIBC_2.2.5") int open(const char *path, int flags, ...) { RETURN_OPENED(open, AT_FDCWD, READ_MODE(), path) }
EXPORT int open64(const char *path, int flags, ...) { RETURN_OPENED(open64, AT_FDCWD, READ_MODE(), path) }
EXPORT int __open_2(const char *path, int flags) { RETURN_OPENED(__open_2, AT_FDCWD, 0, path) }
EXPORT int __open64_2(const char *path, int flags) { RETURN_OPENED(__open64_2, AT_FDCWD, 0, path) }

EXPORT int openat(int directory, const char *path, int flags, ...) { RETURN_OPENED(openat, directory, READ_MODE(), directory, path) }
EXPORT int openat64(int directory, const char *path, int flags, ...) { RETURN_OPENED(openat64, directory, READ_MODE(), directory, path) }
EXPORT int __openat_2(int directory, const char *path, int flags) { RETURN_OPENED(__openat_2, directory, 0, directory, path) }
EXPORT int __openat64_2(int directory, const char *path, int flags) { RETURN_OPENED(__openat64_2, directory, 0, directory, path) }
