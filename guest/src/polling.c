// Turns idle polling inside MPI into blocking.
//
// MPI waits by calling epoll_wait or poll with a zero timeout in a loop. Once that loop has been
// idle for timing_page->spin_nanoseconds, the timeout is raised, so the CPU is free until a
// message arrives.
//
// A message through shared memory ends no block. So a rank with local peers polls for as long as it
// waits, as under mpirun, unless its CPUs are shared: it then sleeps for a fraction of its wait.
#include <errno.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <time.h>

#include "library.h"

enum {
  // Between two blocks MPI gets this many polls, for work that no descriptor announces.
  POLLS_PER_BLOCK = 8,
  MAX_BLOCK_MILLISECONDS = 10,
  EVENT_THREAD_SLEEP_NANOSECONDS = 2000000,
  MIN_SLEEP_NANOSECONDS = 10000,
  MAX_SLEEP_NANOSECONDS = 1000000,
  SLEEP_DIVISOR = 4,
};

static stopwatch blocked_total;

static uint64_t read_nanoseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000ull + now.tv_nsec;
}

static void begin_block(void) {
  if (this_thread.is_timed) task_counters->blocked = blocked_total = start_stopwatch(blocked_total, read_ticks());
}

static void end_block(void) {
  if (this_thread.is_timed) task_counters->blocked = blocked_total = stop_stopwatch(blocked_total, read_ticks());
}

static void sleep_during_wait(uint64_t idle_nanoseconds) {
  uint64_t duration = idle_nanoseconds / SLEEP_DIVISOR;
  if (duration < MIN_SLEEP_NANOSECONDS) return;
  int saved_errno = errno;
  begin_block();
  nanosleep(&(struct timespec){.tv_nsec = duration < MAX_SLEEP_NANOSECONDS ? duration : MAX_SLEEP_NANOSECONDS}, NULL);
  end_block();
  errno = saved_errno;
}

// Returns the timeout in milliseconds for a poll that MPI made with a zero timeout.
static int choose_timeout(void) {
  unsigned count = this_thread.empty_poll_count;
  if (count == 0 || count % POLLS_PER_BLOCK != 0) return 0;
  if (has_local_peers && timing_page->spin_nanoseconds != 0) return 0;
  uint64_t now = read_nanoseconds();
  if (count == POLLS_PER_BLOCK) this_thread.idle_start_nanoseconds = now;
  uint64_t idle_nanoseconds = now - this_thread.idle_start_nanoseconds;
  uint64_t spin_nanoseconds = timing_page->spin_nanoseconds;
  if (idle_nanoseconds < spin_nanoseconds) return 0;

  // The caller of a test may have other work. MPI polls with its lock held, so a block would also
  // stop the calls of other threads. In both cases, only offer a shared CPU to other ranks.
  if (!this_thread.may_block || mpi_thread_count > 1) {
    if (spin_nanoseconds == 0) NEXT(sched_yield)();
    return 0;
  }
  if (has_local_peers) {
    sleep_during_wait(idle_nanoseconds);
    return 0;
  }
  // The timeout grows with the wait, so an event that no descriptor announces at most doubles it.
  uint64_t timeout = 1 + idle_nanoseconds / 1000000;
  return timeout < MAX_BLOCK_MILLISECONDS ? timeout : MAX_BLOCK_MILLISECONDS;
}

static int begin_poll(void) {
  int timeout = choose_timeout();
  if (timeout > 0) begin_block();
  return timeout;
}

static int end_poll(int timeout, int ready_count) {
  if (timeout > 0) end_block();
  this_thread.empty_poll_count = ready_count > 0 ? 0 : this_thread.empty_poll_count + 1;
  // The caller asked for a poll that cannot be interrupted, so EINTR becomes an empty result.
  return ready_count < 0 && timeout > 0 ? 0 : ready_count;
}

EXPORT int epoll_wait(int descriptor, struct epoll_event *events, int capacity, int timeout) {
  __typeof__(epoll_wait) *next = NEXT(epoll_wait);
  if (timeout != 0 && !this_thread.is_inside_mpi) this_thread.is_event_thread = true;
  if (timeout != 0 || !this_thread.is_inside_mpi) return next(descriptor, events, capacity, timeout);
  timeout = begin_poll();
  return end_poll(timeout, next(descriptor, events, capacity, timeout));
}

EXPORT_VERSION(poll, "GLIBC_2.2.5") int poll(struct pollfd *descriptors, nfds_t count, int timeout) {
  __typeof__(poll) *next = NEXT(poll);
  if (timeout != 0 || !this_thread.is_inside_mpi) return next(descriptors, count, timeout);
  timeout = begin_poll();
  return end_poll(timeout, next(descriptors, count, timeout));
}

EXPORT int sched_yield(void) {
  // While another thread holds its lock, UCX's event thread loops over epoll_wait and sched_yield.
  // A yield does not leave the VM's scheduling group, so on shared CPUs that starves the agent.
  if (this_thread.is_event_thread && !this_thread.has_called_mpi && timing_page->spin_nanoseconds == 0) {
    nanosleep(&(struct timespec){.tv_nsec = EVENT_THREAD_SLEEP_NANOSECONDS}, NULL);
    return 0;
  }
  // With shared memory alone, this may be the only call of an idle loop. It counts as an empty poll.
  if (has_local_peers && this_thread.is_inside_mpi && mpi_thread_count == 1) return end_poll(begin_poll(), 0);
  // MPICH 5 yields after every empty poll. When the loop is about to block, a yield only gives up
  // the rank's place in the run queue, for a whole time slice of any other task.
  bool will_block = this_thread.is_inside_mpi && this_thread.may_block && mpi_thread_count == 1 &&
                    this_thread.empty_poll_count > 0;
  return will_block ? 0 : NEXT(sched_yield)();
}
