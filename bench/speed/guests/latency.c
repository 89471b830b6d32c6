// Usage: latency START_TIME SLOT_SECONDS PERIOD_SECONDS SLOT_COUNT
//
// A step has the messages of a measured ocean model and no computation: 94 Allreduces and 274 sends
// of 248 bytes. Steps run only in time slots, the first of which begins at the Unix time START_TIME,
// so that several jobs can take turns on the same CPUs. Rank 0 prints the mean step time of each slot.
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { ALLREDUCE_COUNT = 94, SEND_COUNT = 274, MESSAGE_WORD_COUNT = 31 };

static int rank, rank_count;

static double read_unix_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void sleep_until(double unix_time) {
  struct timespec end = {.tv_sec = unix_time, .tv_nsec = (unix_time - (long)unix_time) * 1e9};
  while (clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &end, NULL) != 0) continue;
}

// Returns whether end_time has passed, on which all ranks agree through the last Allreduce.
static bool run_step(long step, double end_time) {
  int next = (rank + 1) % rank_count, previous = (rank + rank_count - 1) % rank_count;
  for (long index = 0; index < SEND_COUNT; index++) {
    long sent[MESSAGE_WORD_COUNT] = {step, index, rank}, received[MESSAGE_WORD_COUNT];
    MPI_Sendrecv(sent, MESSAGE_WORD_COUNT, MPI_LONG, next, 0, received, MESSAGE_WORD_COUNT, MPI_LONG, previous, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (received[0] != step || received[1] != index || received[2] != previous) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  long sum;
  for (long index = 1; index < ALLREDUCE_COUNT; index++) {
    MPI_Allreduce(&index, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (sum != index * rank_count) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  long has_ended = read_unix_time() >= end_time;
  MPI_Allreduce(&has_ended, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  return sum > 0;
}

// Returns the mean step time, without the first step, which warms the caches.
static double run_slot(double start_time, double end_time) {
  sleep_until(start_time);
  run_step(0, end_time);
  double timed_start = MPI_Wtime();
  long step_count = 1;
  while (!run_step(step_count, end_time)) step_count++;
  return (MPI_Wtime() - timed_start) / step_count;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 5) return 2;
  double start_time = atof(arguments[1]), slot_seconds = atof(arguments[2]), period_seconds = atof(arguments[3]);
  int slot_count = atoi(arguments[4]);
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  double *step_seconds = calloc(slot_count + 1, sizeof *step_seconds);
  for (int slot = 0; slot < slot_count; slot++, start_time += period_seconds) {
    step_seconds[slot] = run_slot(start_time, start_time + slot_seconds);
  }
  if (rank == 0) {
    printf("seconds");
    for (int slot = 0; slot < slot_count; slot++) printf(" %.9f", step_seconds[slot]);
    printf("\n"), fflush(stdout);
  }
  // MPI_Finalize spins, which must not disturb the other jobs' last slots.
  sleep_until(start_time);
  MPI_Finalize();
  return 0;
}
