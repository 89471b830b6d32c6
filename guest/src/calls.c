// Times MPI calls and publishes the totals in the timing page.
#include <unistd.h>

#include "library.h"
#include "pmi.h"
#include "test_loops.h"

// Every intercepted function takes at most 12 integers or pointers. Passing more is harmless.
typedef int mpi_entry_point(long, long, long, long, long, long, long, long, long, long, long, long);

__thread struct thread_state this_thread;
_Atomic unsigned mpi_thread_count;
bool has_local_peers;

// The timed thread's totals. They are kept here because the page can be replaced.
static struct {
  uint64_t pid, call_count, call_ticks, last_exit_ticks, memory_probes, last_probe_ticks, test_cycle_count, test_state_ticks;
  stopwatch inside_mpi;
  bool can_probe;
} totals;

// About 40 ms. A probe takes about 30 us.
enum { PROBE_INTERVAL_TICKS = 100000000 };

static void start_timing(void) {
  totals.pid = getpid();
  claim_task_counters(totals.pid);
  totals.can_probe = prepare_memory_probe();
  totals.last_exit_ticks = read_ticks();
  this_thread.is_timed = true;
}

static void stop_timing(void) {
  this_thread.is_timed = false;
  release_task_counters();
}

// A rank on shared CPUs moves among them, so its probes would not be comparable.
static void record_probe(uint64_t now) {
  totals.last_probe_ticks = now;
  if (!totals.can_probe || timing_page->spin_nanoseconds == 0) return;
  totals.memory_probes += (probe_memory() << 16) + 1;
}

static void record_entry(long kind) {
  renew_task_claim(totals.pid);
  uint64_t now = read_ticks();
  task_counters->inside_mpi = totals.inside_mpi = start_stopwatch(totals.inside_mpi, now);
  if (kind != CALL_TESTING) {
    task_counters->gap_counts[63 - __builtin_clzll((now - totals.last_exit_ticks) | 1)]++;
    totals.call_count++;
    totals.call_ticks = now;
  }
  if (now - totals.last_probe_ticks >= PROBE_INTERVAL_TICKS) record_probe(now);
}

static void record_exit(void) {
  renew_task_claim(totals.pid);
  totals.last_exit_ticks = read_ticks();
  task_counters->inside_mpi = totals.inside_mpi = stop_stopwatch(totals.inside_mpi, totals.last_exit_ticks);
  task_counters->call_count = totals.call_count;
  task_counters->call_ticks = totals.call_ticks;
  task_counters->memory_probes = totals.memory_probes;
  task_counters->test_cycle_count = totals.test_cycle_count;
  task_counters->pid = totals.pid;
}

// Looks for one cycle in each probe interval, so that most tests cost one comparison.
static void record_test(const struct saved_registers *registers, const long *stack_pointer) {
  if (has_test_state_recurred(registers, stack_pointer)) totals.test_cycle_count++;
  if (totals.test_state_ticks != totals.last_probe_ticks) {
    totals.test_state_ticks = totals.last_probe_ticks;
    record_test_state(registers, stack_pointer);
  }
}

static void enter_mpi(long kind) {
  if (!this_thread.has_called_mpi) {
    this_thread.has_called_mpi = true;
    mpi_thread_count++;
  }
  if (kind == CALL_INITIALIZE) {
    has_local_peers = get_vm_size() > 1;
    map_timing_page();
    begin_pmi_prefetch();
  }
  if (kind == CALL_FINALIZE) stop_timing();
  // A loop of tests is one wait, so its count of empty polls continues.
  if (kind != CALL_TESTING) this_thread.empty_poll_count = 0;
  this_thread.may_block = kind != CALL_TESTING && kind != CALL_STARTING;
  this_thread.is_inside_mpi = true;
  if (this_thread.is_timed) record_entry(kind);
}

static void leave_mpi(long kind) {
  this_thread.is_inside_mpi = this_thread.prefetches_pmi = false;
  if (this_thread.is_timed) {
    record_exit();
  } else if (kind == CALL_INITIALIZE) {
    start_timing();
  }
}

// Called by every trampoline, with the caller's six register arguments and its stack arguments,
// which follow the return address.
int intercept_call(long a, long b, long c, long d, long e, long f, struct mpi_function *function,
                   const long *rest, struct saved_registers registers) {
  mpi_entry_point *call = function->address ?: find_mpi_function(function, (const void *)rest[-1]);
  if (function->kind == CALL_SPAWN) {
    int error = refuse_spawn(call, function->name, (long[]){a, b, c, d, e, f, rest[0], rest[1], rest[2]});
    if (error) return error;
  }
  // MPI calls itself, for example in MPI-IO and through profiling tools.
  bool is_outermost = !this_thread.is_inside_mpi;
  if (is_outermost && function->kind == CALL_INITIALIZE) recover_pmi_socket(), refuse_second_program();
  if (is_outermost && function->kind == CALL_SESSION) recover_pmi_socket();
  if (is_outermost) enter_mpi(function->kind);
  if (is_outermost && function->kind == CALL_TESTING && this_thread.is_timed) record_test(&registers, rest - 1);
  int result = call(a, b, c, d, e, f, rest[0], rest[1], rest[2], rest[3], rest[4], rest[5]);
  if (is_outermost) leave_mpi(function->kind);
  if (is_outermost && function->kind == CALL_INITIALIZE && result == 0) {
    verify_world_size(call);
    install_crash_reporter();
  }
  return result;
}
