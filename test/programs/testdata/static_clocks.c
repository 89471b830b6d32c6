// For each byte of input, uses CPU time and writes a byte with one bit for each CPU clock that has gone back.
#include <sys/resource.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>

int main(void) {
  double previous[4] = {0};
  for (char byte; read(0, &byte, 1) == 1;) {
    for (volatile long count = 0; count < (previous[0] == 0 ? 100000000 : 1000000); count++) continue;
    for (clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 500;) continue;  // Cuts find it in the call.
    struct timespec thread;
    struct rusage usage;
    struct tms ticks;
    if (clock_gettime(CLOCK_THREAD_CPUTIME_ID, &thread) != 0 || getrusage(RUSAGE_SELF, &usage) != 0 || times(&ticks) == -1) return 1;
    double current[] = {
        clock(), thread.tv_sec + thread.tv_nsec * 1e-9, ticks.tms_utime + ticks.tms_stime,
        usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1e-6,
    };
    byte = 0;
    for (int index = 0; index < 4; index++) byte |= (current[index] < previous[index]) << index, previous[index] = current[index];
    if (write(1, &byte, 1) != 1) return 1;
  }
}
