// Continues the CPU-time clocks across a restore.
//
// The kernel starts them at zero in a restored process, and has no call that sets them. The agent
// lists what each process and thread had used before, and these wrappers add it.
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>

#include "kernel_amd64.h"
#include "library.h"
#include "test_loops.h"

enum { MICROSECONDS_PER_SECOND = 1000000, MICROSECONDS_PER_CLOCK_TICK = 10000 };
// The fields of a clock from clock_getcpuclockid or pthread_getcpuclockid.
enum { CLOCK_TYPE_MASK = 3, CLOCK_TYPE_SCHEDULER = 2, CLOCK_THREAD_BIT = 4, CLOCK_ID_SHIFT = 3 };

// Any process may read its clocks, while only the MPI process maps timing_page.
static const volatile struct timing_page *map_earlier_times(void) {
  static const struct timing_page empty_page;
  static const volatile struct timing_page *_Atomic page;
  if (page) return page;
  const char *path = getenv("GANG_TIMING_PAGE");
  long descriptor = path ? call_kernel(SYS_open, (long)path, O_RDONLY | O_CLOEXEC, 0, 0, 0, 0) : -1;
  if (descriptor < 0) return timing_page->earlier_times[0].id != 0 ? timing_page : &empty_page;
  long address = invoke_syscall(SYS_mmap, (long[5]){0, sizeof *page, PROT_READ, MAP_SHARED, descriptor}, 0);
  call_kernel(SYS_close, descriptor, 0, 0, 0, 0, 0);
  return page = address < 0 ? &empty_page : (void *)address;
}

// An id of 0 selects the caller.
static struct cpu_time find_earlier_time(enum cpu_time_kind kind, uint32_t id) {
  const volatile struct cpu_time *entries = map_earlier_times()->earlier_times;
  struct cpu_time sum = {0};
  if (entries[0].id == 0) return sum;
  if (id == 0) id = kind == TIME_OF_THREAD ? gettid() : getpid();
  for (int index = 0; index < MAX_EARLIER_TIME_COUNT && entries[index].id != 0; index++) {
    struct cpu_time entry = entries[index];
    bool is_reaped = kind == TIME_OF_CHILDREN && entry.kind == id && call_kernel(SYS_kill, entry.id, 0, 0, 0, 0, 0) == -ESRCH;
    if (is_reaped || (entry.id == id && entry.kind == kind)) {
      sum.user_microseconds += entry.user_microseconds, sum.system_microseconds += entry.system_microseconds;
    }
  }
  return sum;
}

// The mark keeps the call from going to the agent, which serves programs without this library.
static long read_kernel_time(long number, long first, long second) {
  long result = call_kernel(number, first, second, 0, 0, 0, TRANSLATED_CALL_MARK);
  __asm__ volatile("xor %%r9d, %%r9d" ::: "r9");  // A later call must not inherit the mark.
  return convert_to_errno(result);
}

static uint64_t sum_microseconds(struct cpu_time time) { return time.user_microseconds + time.system_microseconds; }

// Evaluates reading, again if a restore came meanwhile, and returns the time that the reading lacks.
#define READ_CLOCK(kind, id, reading)                                                        \
  ({                                                                                         \
    struct cpu_time earlier;                                                                 \
    do {                                                                                     \
      earlier = find_earlier_time(kind, id);                                                 \
      reading;                                                                               \
    } while (sum_microseconds(find_earlier_time(kind, id)) != sum_microseconds(earlier));    \
    earlier;                                                                                 \
  })

static void add_microseconds(struct timeval *time, uint64_t microseconds) {
  microseconds += time->tv_usec;
  *time = (struct timeval){time->tv_sec + microseconds / MICROSECONDS_PER_SECOND, microseconds % MICROSECONDS_PER_SECOND};
}

EXPORT int getrusage(__rusage_who_t who, struct rusage *usage) {
  int result;
  enum cpu_time_kind kind = who == RUSAGE_THREAD ? TIME_OF_THREAD : who == RUSAGE_CHILDREN ? TIME_OF_CHILDREN : TIME_OF_PROCESS;
  struct cpu_time earlier = READ_CLOCK(kind, 0, result = read_kernel_time(SYS_getrusage, who, (long)usage));
  if (result == 0) {
    add_microseconds(&usage->ru_utime, earlier.user_microseconds);
    add_microseconds(&usage->ru_stime, earlier.system_microseconds);
  }
  return result;
}

EXPORT_VERSION(times, "GLIBC_2.2.5") clock_t times(struct tms *usage) {
  clock_t result;
  struct cpu_time children, earlier = READ_CLOCK(TIME_OF_PROCESS, 0, (children = find_earlier_time(TIME_OF_CHILDREN, 0), result = read_kernel_time(SYS_times, (long)usage, 0)));
  // glibc declares the argument as not null, but the kernel accepts a null pointer.
  struct tms *volatile checked = usage;
  if (result != -1 && checked) {
    usage->tms_utime += earlier.user_microseconds / MICROSECONDS_PER_CLOCK_TICK;
    usage->tms_stime += earlier.system_microseconds / MICROSECONDS_PER_CLOCK_TICK;
    usage->tms_cutime += children.user_microseconds / MICROSECONDS_PER_CLOCK_TICK;
    usage->tms_cstime += children.system_microseconds / MICROSECONDS_PER_CLOCK_TICK;
  }
  return result;
}

static int read_kernel_clock(clockid_t clock, struct timespec *time) { return read_kernel_time(SYS_clock_gettime, clock, (long)time); }

// Allocators read the clock while they start, and dlsym may allocate, so only the constructor calls it.
static __typeof__(clock_gettime) *next_clock_gettime = read_kernel_clock;

__attribute__((constructor)) static void resolve_clock(void) { next_clock_gettime = find_hidden_symbol("clock_gettime"); }

static __attribute__((noinline)) int read_cpu_clock(clockid_t clock, struct timespec *time) {
  int result;
  bool is_thread = clock == CLOCK_THREAD_CPUTIME_ID || (clock < 0 && clock & CLOCK_THREAD_BIT);
  uint32_t id = clock < 0 ? ~(clock >> CLOCK_ID_SHIFT) : 0;
  uint64_t microseconds = sum_microseconds(READ_CLOCK(is_thread ? TIME_OF_THREAD : TIME_OF_PROCESS, id, result = read_kernel_clock(clock, time)));
  if (result != 0) return result;
  uint64_t nanoseconds = time->tv_nsec + microseconds * 1000;
  *time = (struct timespec){time->tv_sec + nanoseconds / 1000000000, nanoseconds % 1000000000};
  return 0;
}

EXPORT int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!this_thread.is_inside_mpi) has_read_clock = true;
  bool is_cpu_clock = clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID || (clock < 0 && (clock & CLOCK_TYPE_MASK) == CLOCK_TYPE_SCHEDULER);
  if (is_cpu_clock) return read_cpu_clock(clock, time);
  // A cut can come while a signal handler has interrupted the vDSO, which then adds the offset of the new
  // time namespace to a reading from the old one.
  for (;;) {
    uint64_t generation = get_restore_generation();
    int result = next_clock_gettime(clock, time);
    if (get_restore_generation() == generation) return result;
  }
}

EXPORT_VERSION(clock, "GLIBC_2.2.5") clock_t clock(void) {
  struct timespec time;
  if (read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID, &time) != 0) return -1;
  return time.tv_sec * CLOCKS_PER_SEC + time.tv_nsec / (1000000000 / CLOCKS_PER_SEC);
}
