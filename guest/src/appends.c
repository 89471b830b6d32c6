// The fast path of an append after another rank's. The kernel derives the descriptor's offset from its outdated size of
// the file, and the agent would correct that with ptrace, which makes the call half as slow again (journal/shared-tracer.md).
// Instead it stores the true end of the data at the address in the unused fifth argument, before it lets the call return.
#include <fcntl.h>
#include <sys/syscall.h>

#include "kernel_amd64.h"
#include "library.h"

// Mirrors appendReportMark in internal/storage/jobfs.
#define APPEND_REPORT_MARK 0x67616e67617070l

static ssize_t write_and_correct_offset(long number, int descriptor, const void *data, long length) {
  volatile long append_end = 0;
  long arguments[6] = {descriptor, (long)data, length, 0, (long)&append_end, APPEND_REPORT_MARK ^ (long)data};
  long result = call_once_in_kernel(number, arguments, true);
  // Another thread may have replaced the descriptor. With O_APPEND, no write depends on the offset.
  if (append_end && call_kernel(SYS_fcntl, descriptor, F_GETFL, 0, 0, 0, 0) & O_APPEND) call_kernel(SYS_lseek, descriptor, append_end, SEEK_SET, 0, 0, 0);
  return convert_to_errno(result);
}

ssize_t replace_write(int descriptor, const void *data, size_t length) {
  if (this_thread.prefetches_pmi && accept_pmi_request(descriptor, data, length)) return length;
  return write_and_correct_offset(SYS_write, descriptor, data, length);
}

ssize_t replace_writev(int descriptor, const struct iovec *parts, int part_count) { return write_and_correct_offset(SYS_writev, descriptor, parts, part_count); }
