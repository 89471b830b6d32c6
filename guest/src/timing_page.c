// Maps the timing page, and gives each MPI process of a slot its own counters in it.
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

#include "library.h"

struct timing_file {
  struct timing_page page;
  struct {
    _Alignas(64) struct task_counters counters;
  } other_tasks[MAX_TASK_COUNT - 1];
};

_Static_assert(offsetof(struct timing_page, task_owners) == 576 && offsetof(struct timing_file, other_tasks[1]) == 4096 + 576 &&
                   sizeof(struct timing_file) == 10 * 4096,
               "the layout differs from that in page_layout.go");

enum { NO_TASK = -1 };

static struct task_counters private_counters;
static struct timing_page private_page = {.spin_nanoseconds = 2000000};
// Null until the file is mapped.
static volatile struct timing_file *timing_file;

volatile struct timing_page *timing_page = &private_page;
volatile struct task_counters *task_counters = &private_counters;
static int task_index = NO_TASK;
// The number of counters in the mapped file.
static int task_limit;

void map_timing_page(void) {
  const char *path = getenv("GANG_TIMING_PAGE");
  if (!path || timing_file) return;
  int descriptor = open(path, O_RDWR | O_CLOEXEC);
  if (descriptor < 0) return;
  void *address = mmap(NULL, sizeof *timing_file, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  // An access beyond the end of the file would raise SIGBUS.
  if (address != MAP_FAILED) task_limit = lseek(descriptor, 0, SEEK_END) >= (off_t)sizeof *timing_file ? MAX_TASK_COUNT : 1;
  close(descriptor);
  if (address != MAP_FAILED) timing_page = address, timing_file = address;
}

static bool replace_owner(int index, uint32_t owner, uint32_t new_owner) {
  return atomic_compare_exchange_strong(&timing_page->task_owners[index], &owner, new_owner);
}

// Takes the first free counters from first_index on, or private ones if there are none.
static void claim_free_counters(uint32_t pid, int first_index) {
  task_index = NO_TASK, task_counters = &private_counters;
  for (int index = first_index; index < task_limit; index++) {
    if (!replace_owner(index, 0, pid)) continue;
    task_index = index, task_counters = index == 0 ? &timing_page->first_task : &timing_file->other_tasks[index - 1].counters;
    return;
  }
}

void claim_task_counters(uint32_t pid) {
  int saved_errno = errno;
  // The tasks of an earlier step may have ended without MPI_Finalize.
  for (int index = 0; index < MAX_TASK_COUNT; index++) {
    uint32_t owner = timing_page->task_owners[index];
    if (owner == pid || (owner != 0 && kill(owner, 0) != 0 && errno == ESRCH)) replace_owner(index, owner, 0);
  }
  errno = saved_errno;
  claim_free_counters(pid, 0);
}

void renew_task_claim(uint32_t pid) {
  if (task_index != NO_TASK && timing_page->task_owners[task_index] != pid) claim_free_counters(pid, task_index);
}

void release_task_counters(void) {
  task_counters->pid = 0;
  if (task_index != NO_TASK) timing_page->task_owners[task_index] = 0;
  task_index = NO_TASK, task_counters = &private_counters;
}
