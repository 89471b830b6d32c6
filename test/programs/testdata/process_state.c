// Checks in each step what a process can observe of a checkpoint: clocks, identity, memory shape,
// deleted files, timers, signals and a thread pool.
#define _GNU_SOURCE
#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>

#include "steps.h"

enum { PAGE_SIZE = 4096, SLOT_COUNT = 64, TEXT_SIZE = 1024 };
static const size_t reservation_size = 1UL << 40;

static _Atomic long alarm_count, user_signal_count;

static void count_signal(int number) { number == SIGALRM ? alarm_count++ : user_signal_count++; }

static double read_monotonic_clock(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec * 1e-9;
}

// Each step uses CPU time, so a clock that starts again after a restore falls below its last reading.
static void check_cpu_clocks(void) {
  static double previous[8];
  for (clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 200;) continue;
  clockid_t thread_clock;
  struct timespec process, thread, thread_by_id;
  struct rusage usage, children;
  CHECK(pthread_getcpuclockid(pthread_self(), &thread_clock) == 0 && clock_gettime(thread_clock, &thread_by_id) == 0);
  CHECK(getrusage(RUSAGE_CHILDREN, &children) == 0);
  struct tms ticks;
  CHECK(clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &process) == 0 && clock_gettime(CLOCK_THREAD_CPUTIME_ID, &thread) == 0);
  CHECK(getrusage(RUSAGE_SELF, &usage) == 0 && times(&ticks) != -1);
  double current[] = {
      process.tv_sec + process.tv_nsec * 1e-9, thread.tv_sec + thread.tv_nsec * 1e-9, clock(), ticks.tms_utime + ticks.tms_stime,
      usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1e-6,
      thread_by_id.tv_sec + thread_by_id.tv_nsec * 1e-9, ticks.tms_cutime + ticks.tms_cstime,
      children.ru_utime.tv_sec + children.ru_stime.tv_sec + (children.ru_utime.tv_usec + children.ru_stime.tv_usec) * 1e-6,
  };
  for (int index = 0; index < 8; index++) {
    CHECK(current[index] >= previous[index]);
    previous[index] = current[index];
  }
}

static void check_clock_and_signals(void) {
  static double previous_seconds;
  CHECK(read_monotonic_clock() >= previous_seconds);
  previous_seconds = read_monotonic_clock();
  // A lost interval timer makes this loop endless.
  for (long start_count = alarm_count; alarm_count == start_count;) usleep(500);
  long expected_count = user_signal_count + 3;
  raise(SIGUSR1), raise(SIGUSR2), raise(SIGRTMIN);
  CHECK(user_signal_count == expected_count);
}

static void describe_identity(char *text) {
  char host[256], processor[MPI_MAX_PROCESSOR_NAME], directory[256], executable[256] = "";
  int length;
  struct addrinfo *address;
  MPI_Get_processor_name(processor, &length);
  CHECK(gethostname(host, sizeof host) == 0 && getcwd(directory, sizeof directory));
  CHECK(readlink("/proc/self/exe", executable, sizeof executable - 1) > 0);
  // Without hints, the call takes a lock that all network namespaces of the machine share.
  CHECK(getaddrinfo(host, NULL, &(struct addrinfo){.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, &address) == 0);
  freeaddrinfo(address);
  snprintf(text, TEXT_SIZE, "%d %d %d %.200s %.200s %.200s %.200s", getpid(), gettid(), getuid(), host, processor, directory, executable);
}

static long *map_memory(size_t size, int flags, int descriptor) {
  long *address = mmap(NULL, size, PROT_READ | PROT_WRITE, flags, descriptor, 0);
  CHECK(address != MAP_FAILED);
  return address;
}

static int create_deleted_file(const char *directory) {
  char path[64];
  snprintf(path, sizeof path, "%s/scratch-XXXXXX", directory);
  int descriptor = mkstemp(path);
  CHECK(descriptor >= 0 && unlink(path) == 0 && ftruncate(descriptor, PAGE_SIZE) == 0);
  return descriptor;
}

static long add_to_file(int descriptor, long increment) {
  long value;
  CHECK(pread(descriptor, &value, sizeof value, 0) == sizeof value);
  value += increment;
  CHECK(pwrite(descriptor, &value, sizeof value, 0) == sizeof value);
  return value;
}

static long sum_in_thread_pool(int step) {
  long sum = 0;
#pragma omp parallel for num_threads(3)
  for (int index = 0; index < 300; index++) {
#pragma omp critical
    sum += index * step;
  }
  return sum;
}

int main(void) {
  CHECK(system("i=0; while [ $i -lt 20000 ]; do i=$((i + 1)); done") == 0);  // The children's CPU time is not 0.
  initialize_mpi(MPI_THREAD_FUNNELED);
  int signals[] = {SIGALRM, SIGUSR1, SIGUSR2, SIGRTMIN};
  for (int index = 0; index < 4; index++) signal(signals[index], count_signal);
  char first_identity[TEXT_SIZE], identity[TEXT_SIZE];
  describe_identity(first_identity);
  int job_file = create_deleted_file("."), temporary_file = create_deleted_file("/tmp");
  long *reservation = map_memory(reservation_size, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
  madvise(reservation, reservation_size, MADV_NOHUGEPAGE);
  long *longer_than_file = map_memory(16 * PAGE_SIZE, MAP_SHARED, create_deleted_file("/dev/shm"));
  long *job_mapping = map_memory(PAGE_SIZE, MAP_SHARED, create_deleted_file("."));
  size_t growing_size = PAGE_SIZE;
  long *growing = map_memory(growing_size, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  uint64_t hash = 0;
  for (int step; read_step(&step);) {
    if (step == 0) setitimer(ITIMER_REAL, &(struct itimerval){{0, 3000}, {0, 3000}}, NULL);
    check_cpu_clocks();
    check_clock_and_signals();
    describe_identity(identity);
    CHECK(strcmp(identity, first_identity) == 0);
    growing = mremap(growing, growing_size, growing_size + PAGE_SIZE, MREMAP_MAYMOVE);
    CHECK(growing != MAP_FAILED);
    growing_size += PAGE_SIZE;
    growing[growing_size / sizeof(long) - 1] = step;
    for (size_t end = PAGE_SIZE; end <= growing_size; end += PAGE_SIZE) hash = mix_hash(hash, growing[end / sizeof(long) - 1]);
    hash = mix_hash(hash, reservation[reservation_size / sizeof(long) / SLOT_COUNT * (step % SLOT_COUNT)] += step);
    hash = mix_hash(mix_hash(hash, *longer_than_file += step), *job_mapping += step);
    hash = mix_hash(mix_hash(hash, add_to_file(job_file, step)), add_to_file(temporary_file, step));
    report_step(step, hash = mix_hash(hash, sum_in_thread_pool(step)));
  }
  setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
  return MPI_Finalize();
}
