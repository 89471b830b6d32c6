#include <stdio.h>
#include <sys/stat.h>
#include <time.h>

// It exceeds the 60 s for which a process may poll, and one more period of 10 s.
enum { WORK_SECONDS = 75 };

int main(void) {
  struct stat status;
  for (time_t end = time(NULL) + WORK_SECONDS; time(NULL) < end;) stat("/etc/passwd", &status);
  puts("done");
}
