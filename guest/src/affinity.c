// Keeps the CPU numbers that a program sees the same when its rank gets other CPUs.
//
// The agent alone decides where a rank runs, and the seccomp filter makes sched_setaffinity succeed
// without effect. These wrappers record each thread's mask in its memory, which moves with the rank.
#include <errno.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "affinity.h"
#include "kernel_amd64.h"
#include "library.h"

// The mask with which the process started.
static cpu_set_t initial_mask;
static pthread_once_t initial_mask_once = PTHREAD_ONCE_INIT;
// An empty mask stands for initial_mask.
static __thread cpu_set_t thread_mask;
static cpu_set_t *main_thread_mask;

static void read_initial_mask(void) { call_kernel(SYS_sched_getaffinity, 0, sizeof initial_mask, (long)&initial_mask, 0, 0, 0); }

static void record_main_thread(void) { main_thread_mask = &thread_mask; }

__attribute__((constructor)) static void start_affinity(void) {
  pthread_once(&initial_mask_once, read_initial_mask);
  record_main_thread();
  pthread_atfork(NULL, NULL, record_main_thread);
}

static const cpu_set_t *resolve_mask(const cpu_set_t *mask) {
  pthread_once(&initial_mask_once, read_initial_mask);
  return mask && CPU_COUNT(mask) > 0 ? mask : &initial_mask;
}

// A variable of the initial-exec model has the same offset from each thread's handle.
static cpu_set_t *find_mask_by_handle(pthread_t thread) { return (cpu_set_t *)((uintptr_t)&thread_mask - pthread_self() + thread); }

// Returns NULL for another process, and for a thread other than the caller and the main thread.
static cpu_set_t *find_mask_by_id(pid_t id) {
  if (id == 0 || id == gettid()) return &thread_mask;
  return id == getpid() ? main_thread_mask : NULL;
}

// Like the kernel, it omits the CPUs that are not available. If none is, the request stands, as on a host that has them.
static int store_mask(cpu_set_t *mask, size_t size, const cpu_set_t *request) {
  if (!request) return EFAULT;
  cpu_set_t requested = {0}, available;
  memcpy(&requested, request, size < sizeof requested ? size : sizeof requested);
  if (CPU_COUNT(&requested) == 0) return EINVAL;
  CPU_AND(&available, &requested, resolve_mask(NULL));
  if (mask) *mask = CPU_COUNT(&available) > 0 ? available : requested;
  return 0;
}

// The kernel checks the arguments, and its result stands on a host whose mask exceeds cpu_set_t.
static long load_mask(const cpu_set_t *mask, pid_t id, size_t size, cpu_set_t *result) {
  long length = call_kernel(SYS_sched_getaffinity, id, size, (long)result, 0, 0, 0);
  if (length < 0 || (size_t)length > sizeof *mask) return length;
  length = size < sizeof *mask ? size : sizeof *mask;
  memcpy(result, resolve_mask(mask), length);
  return length;
}

long get_affinity(pid_t id, size_t size, cpu_set_t *result) { return load_mask(find_mask_by_id(id), id, size, result); }

long set_affinity(pid_t id, size_t size, const cpu_set_t *request) { return -store_mask(find_mask_by_id(id), size, request); }

static int clear_rest_of_mask(long length, size_t size, cpu_set_t *result) {
  if (length < 0) return -length;
  memset((char *)result + length, 0, size - length);
  return 0;
}

EXPORT int sched_getaffinity(pid_t id, size_t size, cpu_set_t *result) {
  return convert_to_errno(-clear_rest_of_mask(get_affinity(id, size, result), size, result));
}

EXPORT int sched_setaffinity(pid_t id, size_t size, const cpu_set_t *request) { return convert_to_errno(set_affinity(id, size, request)); }

EXPORT int pthread_getaffinity_np(pthread_t thread, size_t size, cpu_set_t *result) {
  return clear_rest_of_mask(load_mask(find_mask_by_handle(thread), 0, size, result), size, result);
}

EXPORT int pthread_setaffinity_np(pthread_t thread, size_t size, const cpu_set_t *request) {
  return store_mask(find_mask_by_handle(thread), size, request);
}

static int read_kernel_cpu(void) {
  unsigned cpu;
  return syscall(SYS_getcpu, &cpu, NULL, NULL) == 0 ? (int)cpu : -1;
}

// Allocators ask for the CPU while they start, and dlsym may allocate, so only the constructor calls it.
static __typeof__(sched_getcpu) *next_sched_getcpu = read_kernel_cpu;

__attribute__((constructor)) static void resolve_sched_getcpu(void) { next_sched_getcpu = find_hidden_symbol("sched_getcpu"); }

// Returns a CPU of the thread's mask. Consecutive CPUs of the host map to different ones.
EXPORT int sched_getcpu(void) {
  const cpu_set_t *mask = resolve_mask(&thread_mask);
  int cpu = next_sched_getcpu();
  if (cpu < 0 || CPU_ISSET(cpu, mask) || CPU_COUNT(mask) == 0) return cpu;
  for (int candidate = 0, skip_count = cpu % CPU_COUNT(mask);; candidate++) {
    if (CPU_ISSET(candidate, mask) && skip_count-- == 0) return candidate;
  }
}

struct thread_start {
  void *(*function)(void *);
  void *argument;
  cpu_set_t mask;
  sem_t has_started;
};

static void *start_bound_thread(void *argument) {
  struct thread_start *shared = argument, start = *shared;
  thread_mask = start.mask;
  sem_post(&shared->has_started);
  return start.function(start.argument);
}

EXPORT int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*function)(void *), void *argument) {
  struct thread_start start = {.function = function, .argument = argument, .mask = thread_mask};
  cpu_set_t requested;
  // Attributes without a mask report a full one.
  if (attributes && pthread_attr_getaffinity_np(attributes, sizeof requested, &requested) == 0 && CPU_COUNT(&requested) < CPU_SETSIZE) {
    store_mask(&start.mask, sizeof requested, &requested);
  }
  if (CPU_COUNT(&start.mask) == 0) return NEXT(pthread_create)(thread, attributes, function, argument);
  int cancel_state;
  sem_init(&start.has_started, 0, 0);
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
  int error = NEXT(pthread_create)(thread, attributes, start_bound_thread, &start);
  while (error == 0 && sem_wait(&start.has_started) != 0) continue;
  pthread_setcancelstate(cancel_state, NULL);
  return error;
}
