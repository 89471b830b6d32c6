// libgang.so is preloaded into every process of a VM. It needs no MPI header and passes arguments
// on unchanged, so one binary serves every MPI implementation. A process that never initializes
// MPI only passes through the wrappers of poll, epoll_wait, sched_yield, read, send, exec and the clocks.
//
// Invariants:
//   - Only the thread that initialized MPI writes to the timing page, and only to its process's counters.
//   - The page can be replaced by a new one between any two instructions, when the VM is restored.
//     So no decision depends on the page's counters.
//   - Every block has a timeout, so a missed wake-up costs time but never progress.
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <sys/uio.h>
#include <x86intrin.h>

#include "call_kinds.h"

#define EXPORT __attribute__((visibility("default")))
// Exports a function only to the callers that were linked against that version of glibc's. It is for names that a program's
// own library may give to a variable or function, which a plain export would hide. dlsym does not find it either.
#define EXPORT_VERSION(name, version)                             \
  __asm__(".symver " #name ", " #name "@" version ", hidden");    \
  EXPORT

// Mirrored in ../guest.go and in package sandbox.
#define GUEST_LIBRARY_PATH "/.gang/lib/libgang.so"
#define FAILURE_PATH "/dev/shm/.gang-failure"
#define MAIN_PROCESS_PATH "/.gang/lib/main-process"
enum { INIT_PID = 1 };

// Reports whether the process runs in a rank's VM, and not in a test on the host.
bool is_rank_process(void);
// Reports whether the job runs its script once, so that launchers start steps.
bool is_in_allocation(void);
// Returns the PID of the VM's main process, or INT_MIN outside a VM.
int get_main_pid(void);
// Returns the entry GANG_RANK_COUNT=N of the initial environment if the job has several ranks and neither
// this process nor an ancestor has joined them, or else NULL.
char *get_rank_count_entry(void);

// A stopwatch is one word, so that a reader needs no lock. While it is stopped, bit 0 is clear and
// the word is its total in ticks. While it runs, bit 0 is set and the total is the word plus the
// current ticks.
typedef uint64_t stopwatch;

// Mirrors translatedCallMark in internal/runtime/vm/sandbox.
enum { TRANSLATED_CALL_MARK = 0x67616e67 };

enum cpu_time_kind { TIME_OF_PROCESS, TIME_OF_THREAD, TIME_OF_CHILDREN };

// The CPU time that a process or thread used before its last restore.
struct cpu_time {
  uint32_t id, kind;  // An enum cpu_time_kind, or the PID of the parent that gets this time when it reaps id.
  uint64_t user_microseconds, system_microseconds;
};

enum { MAX_EARLIER_TIME_COUNT = 85, MAX_TASK_COUNT = 64 };

// The counters of one MPI process. Several tasks of a step can share a slot, and with it a timing page.
struct task_counters {
  uint64_t pid;  // Zero unless the counters below are valid.
  stopwatch inside_mpi;
  stopwatch blocked;
  uint64_t call_count;
  uint64_t call_ticks;  // The start of the last call in call_count.
  // A histogram of the gaps between MPI calls. Element i counts gaps of 2^i to 2^(i+1)-1 ticks.
  uint64_t gap_counts[64];
  // Each memory probe adds its ticks << 16, plus 1. One word holds both sums, so they agree.
  uint64_t memory_probes;
  uint64_t test_cycle_count;  // See test_loops.h.
};

// Mirrored in ../page_layout.go.
struct timing_page {
  uint64_t spin_nanoseconds;  // Written by the agent. Zero means that the CPUs are shared.
  struct task_counters first_task;
  // The process that has claimed each task's counters, or zero.
  _Atomic uint32_t task_owners[MAX_TASK_COUNT];
  // The second half of the page is written by the agent (../cpu_time.go). An ID of zero ends the list.
  _Alignas(2048) struct cpu_time earlier_times[MAX_EARLIER_TIME_COUNT];
};

struct thread_state {
  bool is_inside_mpi;
  bool is_timed;
  bool has_called_mpi;
  bool is_event_thread;  // It has blocked in epoll_wait outside MPI.
  bool prefetches_pmi;  // It is in MPI_Init, and has a PMI socket.
  bool may_block;  // The current call may wait for another rank.
  unsigned empty_poll_count;
  uint64_t idle_start_nanoseconds;
};

extern __thread struct thread_state this_thread;
// Never null. It points to private memory until the agent's page is mapped.
extern volatile struct timing_page *timing_page;
// Never null. The counters of this process, in timing_page once it has claimed them.
extern volatile struct task_counters *task_counters;
// Other ranks of this VM send through shared memory, which no descriptor announces.
extern bool has_local_peers;
// The number of threads that have ever called MPI.
extern _Atomic unsigned mpi_thread_count;

static inline uint64_t read_ticks(void) { return __rdtsc() & ~1ull; }
static inline stopwatch start_stopwatch(stopwatch stopped, uint64_t now) { return stopped - now + 1; }
static inline stopwatch stop_stopwatch(stopwatch running, uint64_t now) { return running + now - 1; }

// Maps the agent's page, if there is one.
void map_timing_page(void);
// Sets task_counters to ones that no running process owns.
void claim_task_counters(uint32_t pid);
// Repeats the claim if the page has been replaced.
void renew_task_claim(uint32_t pid);
void release_task_counters(void);

// Returns false if the CPU cannot run probe_memory.
bool prepare_memory_probe(void);
// Returns the ticks that a read of 64 KiB from main memory takes now.
uint64_t probe_memory(void);

// Ends the whole rank, since a script may ignore the failure of one command. reason is a predicate.
__attribute__((format(printf, 1, 2), noreturn)) void fail_rank(const char *reason, ...);
// Exits if MPI_COMM_WORLD has one rank in a job of several. initializer is the library's MPI_Init.
void verify_world_size(void *initializer);

// Gets the PMI socket from the agent if a wrapper has closed or replaced the descriptor in PMI_FD.
void recover_pmi_socket(void);
// Sets this_thread.prefetches_pmi, without which the next two must not be called.
void begin_pmi_prefetch(void);
// Takes the arguments of a write, and reports whether they are a request whose reply read_pmi_reply has.
bool accept_pmi_request(int descriptor, const void *data, size_t length);
// Replaces a read of any descriptor.
ssize_t read_pmi_reply(int descriptor, void *buffer, size_t capacity, ssize_t (*read_from_kernel)(int, void *, size_t));
// Fails the rank if an earlier MPI program has shut down its PMI socket, as MPICH does in MPI_Finalize.
void refuse_second_program(void);
// Returns an MPI error code if it has failed the call of function, which is one for spawning, and otherwise 0.
int refuse_spawn(void *function, const char *name, const long *arguments);
// Handles the signals of faults that have no handler yet.
void install_crash_reporter(void);

// Makes a system call, which is a cancellation point as in glibc if is_cancelable is set. The sixth
// argument does not stay in its register, where another call would inherit it.
long call_once_in_kernel(long number, const long arguments[6], bool is_cancelable);
// These replace glibc's write and writev.
ssize_t replace_write(int descriptor, const void *data, size_t length);
ssize_t replace_writev(int descriptor, const struct iovec *parts, int part_count);
// Reports whether a system call is one for call_with_current_size.
bool uses_cached_size(long number, const long arguments[6]);
// Makes such a call, and returns its result or a negated errno.
long call_with_current_size(long number, const long arguments[6], bool is_cancelable);
// Takes the result of a successful mmap of a file.
void record_file_mapping(void *address);
// Precedes the end of the process, which ends its mappings.
void announce_exit(void);

// Replaces the code of glibc's clone, which posix_spawn, system and popen call.
int replace_clone(int (*function)(void *), void *stack, int flags, void *argument, void *parent_tid, void *tls, void *child_tid);
// Replaces the code of glibc's mremap, which realloc calls.
void *replace_mremap(void *address, size_t old_size, size_t new_size, int flags, void *target);

// Makes the loader and glibc's mmap, which may be NULL, repeat their notified calls after EINTR.
void repeat_internal_calls(void *libc_mmap);
// Is set if repeat_internal_calls could not patch the loader's calls of stat and mmap.
extern bool is_loader_unrecognized;

// Returns a number that changes at each restore.
uint64_t get_restore_generation(void);
// Reports whether a system call is one for read_status, which makes it and translates its result in status.
bool can_read_status(long number);
int read_status(long number, const long arguments[5], void *status);
// Takes the result of get_restore_generation, the kernel's numbers of a file, and the arguments of fstatat that found it.
// Returns false if the log has no room for the file, so that the agent must record it.
bool record_examined_file(uint64_t generation, uint64_t device, uint64_t inode, int directory, const char *path, int flags);

// One for each intercepted symbol, defined in trampolines_amd64.S.
struct mpi_function {
  void *_Atomic address;  // Set if all callers have the same definition.
  struct binding *_Atomic bindings;
  long kind;
  char name[];
};

// Returns the definition of function for the code at address caller.
void *find_mpi_function(struct mpi_function *function, const void *caller);
// Returns the definition of name for the first loaded object that also has one of required_name, or NULL.
void *search_local_objects(const char *name, const char *required_name);

// Returns address, a definition of name, or the C library's function of that name if address is a variable.
void *bypass_variable(void *address, const char *name);
// Returns the definition of name that this library hides. Aborts if there is none.
void *find_hidden_symbol(const char *name);

// Like find_hidden_symbol, but looks name up only once. Racing threads store the same value.
static inline void *resolve_symbol(void *_Atomic *cache, const char *name) {
  void *address = *cache;
  return address ? address : (*cache = find_hidden_symbol(name));
}

// Evaluates to the hidden definition of function.
#define NEXT(function)                                         \
  ({                                                           \
    static void *_Atomic cache;                                \
    (__typeof__(function) *)resolve_symbol(&cache, #function); \
  })
