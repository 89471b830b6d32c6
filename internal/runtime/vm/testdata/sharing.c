// Processes that share a table copy-on-write. The first argument selects who shares which version.
// Step 1 creates them. At each later step every process verifies its table, and rewrites one page.
#include "guest.h"

#define TABLE_SIZE (24L << 20)
#define PAGE_COUNT (TABLE_SIZE / PAGE)

static struct { _Atomic int step, process_count, verified_count; } *control;
static long *table, versions[PAGE_COUNT];
static int protection = READ_WRITE;

static void write_page(long index, long version) {
  versions[index] = version;
  for (long word = 0; word < PAGE / 8; word++) table[index * PAGE / 8 + word] = version * (index + word + 1);
}

static void write_table(long version) {
  for (long index = 0; index < PAGE_COUNT; index++) write_page(index, index % 1000 ? version : 0);
}

static void verify_table(void) {
  if (table) {
    CHECK(mprotect(table, TABLE_SIZE, READ_WRITE));
    for (long word = 0; word < TABLE_SIZE / 8; word += 61) {
      long index = word * 8 / PAGE;
      EXPECT(table[word] == versions[index] * (index + word % (PAGE / 8) + 1));
    }
    write_page((getpid() * 512 + control->step - 2) % PAGE_COUNT, 100 * getpid() + control->step);
    // Growing fails if the table has become two mappings.
    CHECK(mremap(table, TABLE_SIZE, TABLE_SIZE + PAGE, 0));
    CHECK(munmap((char *)table + TABLE_SIZE, PAGE));
    CHECK(mprotect(table, TABLE_SIZE, protection));
  }
  control->verified_count++;
}

static void run_worker(void) {
  control->verified_count++;
  for (int step = 1;; verify_table()) {
    while (control->step == step) usleep(1000);
    if ((step = control->step) < 0) _exit(0);
  }
}

// fork_process returns 1 in the child.
static int fork_process(void) {
  control->process_count++;
  return CHECK(fork()) == 0;
}

static void fork_workers(int count) {
  while (count--)
    if (fork_process()) run_worker();
}

static void unmap_table(void) {
  CHECK(munmap(table, TABLE_SIZE));
  table = 0;
}

static void create_processes(const char *layout) {
  if (!strcmp(layout, "rewritten")) {
    fork_workers(2), write_table(2), fork_workers(2), write_table(3);
  } else if (!strcmp(layout, "unmapped")) {
    fork_workers(3), unmap_table();
  } else if (!strcmp(layout, "discarded")) {
    CHECK(madvise(table, TABLE_SIZE, MADV_DONTNEED));
  } else if (!strcmp(layout, "cousins")) {
    for (int index = 0; index < 2; index++)
      if (fork_process()) fork_workers(2), unmap_table(), run_worker();
    write_table(2);
  } else if (!strcmp(layout, "orphans")) {
    if (!CHECK(fork())) setsid(), write_table(2), fork_workers(3), _exit(0);
    CHECK(wait(0));
    fork_workers(1);
  } else {
    fork_workers(4);
  }
}

int main(int argument_count, char **arguments) {
  const char *layout = arguments[1];
  int file = -1;
  control = CHECK(mmap(0, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  if (!strcmp(layout, "file")) CHECK(ftruncate(file = CHECK(open("table", O_RDWR | O_CREAT, 0600)), TABLE_SIZE));
  table = CHECK(mmap((void *)(1L << 40), TABLE_SIZE, READ_WRITE, MAP_PRIVATE | (file < 0 ? MAP_ANONYMOUS : 0), file, 0));
  if (!strcmp(layout, "huge")) madvise(table, TABLE_SIZE, MADV_HUGEPAGE);
  write_table(1);
  if (!strcmp(layout, "inaccessible")) CHECK(mprotect(table, TABLE_SIZE, protection = PROT_NONE));
  for (control->process_count = 1; wait_for_step();) {
    control->verified_count = 0;
    if (++control->step == 1) create_processes(layout), control->verified_count++; else verify_table();
    while (control->verified_count < control->process_count) usleep(1000);
  }
  control->step = -1;
  puts("done");
}
