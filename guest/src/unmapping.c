// FUSE reports the end of a file's mapping only after munmap has returned. The agent then checks that the mapping has missed
// no store of another rank. munmap waits for that check, which a store right afterwards would otherwise fail.
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "kernel_amd64.h"
#include "library.h"

enum { MAX_MAPPING_COUNT = 1024 };

// The addresses of file mappings, or 0. Only the first used_count have ever been set.
static _Atomic uintptr_t mapping_addresses[MAX_MAPPING_COUNT];
static _Atomic unsigned used_count;

void record_file_mapping(void *address) {
  for (unsigned index = 0; index < MAX_MAPPING_COUNT; index++) {
    if (mapping_addresses[index] || !atomic_compare_exchange_strong(&mapping_addresses[index], &(uintptr_t){0}, (uintptr_t)address)) continue;
    for (unsigned count = used_count; count <= index && !atomic_compare_exchange_strong(&used_count, &count, index + 1);) continue;
    return;
  }
}

// Returns whether any mapping began in the range.
static bool forget_file_mappings(uintptr_t start, size_t length) {
  bool is_found = false;
  for (unsigned index = 0; index < used_count; index++) {
    uintptr_t address = mapping_addresses[index];
    if (address && address - start < length) is_found = true, mapping_addresses[index] = 0;
  }
  return is_found;
}

static int unmap_in_kernel(void *address, size_t length) { return convert_to_errno(call_kernel(SYS_munmap, (long)address, length, 0, 0, 0, 0)); }

// Allocators call munmap while they start, and dlsym may allocate, so only the constructor looks up the hidden one.
static __typeof__(munmap) *next_munmap = unmap_in_kernel;

__attribute__((constructor)) static void resolve_munmap(void) { next_munmap = find_hidden_symbol("munmap"); }

EXPORT int munmap(void *address, size_t length) {
  bool has_file = forget_file_mappings((uintptr_t)address, length);
  int result = next_munmap(address, length);
  if (has_file) invoke_syscall(SYS_mmap, (long[5]){0, 0, PROT_READ, MAP_SHARED, -1}, 0);  // prepareMapping in package rank
  return result;
}

// Nothing can wait after an exit, so the agent checks the mappings before it.
__attribute__((destructor)) void announce_exit(void) {
  enum { BEFORE_EXIT = 1 };  // beforeExit in package rank
  if (used_count > 0) invoke_syscall(SYS_mmap, (long[5]){BEFORE_EXIT, 0, PROT_READ, MAP_SHARED, -1}, 0);
}

// seccomp sends this call to the agent, and a signal can interrupt that wait.
EXPORT ssize_t process_vm_writev(pid_t pid, const struct iovec *local, unsigned long local_count, const struct iovec *remote,
                                 unsigned long remote_count, unsigned long flags) {
  long result;
  while ((result = call_kernel(SYS_process_vm_writev, pid, (long)local, local_count, (long)remote, remote_count, flags)) == -EINTR) continue;
  return convert_to_errno(result);
}
