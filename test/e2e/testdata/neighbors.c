// A rank and a batch job that interfere on any machine, as they would through a shared cache.
//
// "neighbors batch PATH" computes, and shows its CPU time in milliseconds as the length of a lock on
// PATH. In "neighbors rank PATH", each step takes longer by half of that job's recent CPU time.
#include <err.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { STEP_MILLISECONDS = 30, REPORT_MILLISECONDS = 100 };

static int run_batch_job(const char *path) {
  int descriptor = open(path, O_RDONLY);
  if (descriptor < 0) err(1, "open %s", path);
  for (long reported = 0;;) {
    long milliseconds = clock() / (CLOCKS_PER_SEC / 1000);
    if (fcntl(descriptor, F_SETLK, &(struct flock){.l_type = F_RDLCK, .l_len = 1 + milliseconds}) != 0) err(1, "lock %s", path);
    if (milliseconds >= reported + REPORT_MILLISECONDS) dprintf(STDOUT_FILENO, "%ld\n", reported = milliseconds);
  }
}

// Returns 0 if there is no batch job or no file.
static long read_batch_milliseconds(const char *path) {
  struct flock lock = {.l_type = F_WRLCK};
  int descriptor = open(path, O_RDONLY);
  fcntl(descriptor, F_GETLK, &lock);
  close(descriptor);
  return lock.l_len;
}

int main(int count, char **arguments) {
  if (strcmp(arguments[1], "batch") == 0) return run_batch_job(arguments[2]);
  MPI_Init(&count, &arguments);
  for (long step = 1, previous = 0;; step++) {
    long current = read_batch_milliseconds(arguments[2]);
    usleep(1000 * (STEP_MILLISECONDS + (current > previous ? (current - previous) / 2 : 0)));
    previous = current;
    MPI_Barrier(MPI_COMM_WORLD);
    dprintf(STDOUT_FILENO, "step %ld \n", step);
  }
}
