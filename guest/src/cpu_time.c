// Continues the CPU-time clocks across a restore.
//
// The kernel starts them at zero in a restored process, and has no call that sets them. The agent
// lists what each process and thread had used before, and these wrappers add it.
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>

#include "library.h"

enum { MICROSECONDS_PER_SECOND = 1000000, MICROSECONDS_PER_CLOCK_TICK = 10000 };

static struct cpu_time find_earlier_time(bool is_thread) {
  if (timing_page->earlier_times[0].id == 0) return (struct cpu_time){0};
  uint32_t id = is_thread ? gettid() : getpid();
  for (int index = 0; index < MAX_EARLIER_TIME_COUNT && timing_page->earlier_times[index].id != 0; index++) {
    struct cpu_time entry = timing_page->earlier_times[index];
    if (entry.id == id && entry.is_thread == is_thread) return entry;
  }
  return (struct cpu_time){0};
}

static uint64_t sum_microseconds(struct cpu_time time) { return time.user_microseconds + time.system_microseconds; }

// Evaluates reading, again if a restore came meanwhile, and returns the time that the reading lacks.
#define READ_CLOCK(is_thread, reading)                                                       \
  ({                                                                                         \
    struct cpu_time earlier;                                                                 \
    do {                                                                                     \
      earlier = find_earlier_time(is_thread);                                                \
      reading;                                                                               \
    } while (sum_microseconds(find_earlier_time(is_thread)) != sum_microseconds(earlier));   \
    earlier;                                                                                 \
  })

static void add_microseconds(struct timeval *time, uint64_t microseconds) {
  microseconds += time->tv_usec;
  *time = (struct timeval){time->tv_sec + microseconds / MICROSECONDS_PER_SECOND, microseconds % MICROSECONDS_PER_SECOND};
}

EXPORT int getrusage(__rusage_who_t who, struct rusage *usage) {
  int result;
  struct cpu_time earlier = READ_CLOCK(who == RUSAGE_THREAD, result = syscall(SYS_getrusage, who, usage));
  if (result == 0 && who != RUSAGE_CHILDREN) {
    add_microseconds(&usage->ru_utime, earlier.user_microseconds);
    add_microseconds(&usage->ru_stime, earlier.system_microseconds);
  }
  return result;
}

EXPORT clock_t times(struct tms *usage) {
  clock_t result;
  struct cpu_time earlier = READ_CLOCK(false, result = syscall(SYS_times, usage));
  // glibc declares the argument as not null, but the kernel accepts a null pointer.
  struct tms *volatile checked = usage;
  if (result != -1 && checked) {
    usage->tms_utime += earlier.user_microseconds / MICROSECONDS_PER_CLOCK_TICK;
    usage->tms_stime += earlier.system_microseconds / MICROSECONDS_PER_CLOCK_TICK;
  }
  return result;
}

static int read_kernel_clock(clockid_t clock, struct timespec *time) { return syscall(SYS_clock_gettime, clock, time); }

// Allocators read the clock while they start, and dlsym may allocate, so only the constructor calls it.
static __typeof__(clock_gettime) *next_clock_gettime = read_kernel_clock;

__attribute__((constructor)) static void resolve_clock(void) { next_clock_gettime = find_hidden_symbol("clock_gettime"); }

static __attribute__((noinline)) int read_cpu_clock(clockid_t clock, struct timespec *time) {
  int result;
  uint64_t microseconds = sum_microseconds(READ_CLOCK(clock == CLOCK_THREAD_CPUTIME_ID, result = read_kernel_clock(clock, time)));
  if (result != 0) return result;
  uint64_t nanoseconds = time->tv_nsec + microseconds * 1000;
  *time = (struct timespec){time->tv_sec + nanoseconds / 1000000000, nanoseconds % 1000000000};
  return 0;
}

EXPORT int clock_gettime(clockid_t clock, struct timespec *time) {
  bool is_cpu_clock = clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
  return is_cpu_clock ? read_cpu_clock(clock, time) : next_clock_gettime(clock, time);
}

EXPORT clock_t clock(void) {
  struct timespec time;
  if (read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID, &time) != 0) return -1;
  return time.tv_sec * CLOCKS_PER_SEC + time.tv_nsec / (1000000000 / CLOCKS_PER_SEC);
}
