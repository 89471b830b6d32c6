// Guard regions, locks, NUMA policies and names of mappings, which change between steps.
#include "guest.h"
#include <setjmp.h>

enum { install_guard = 102, remove_guard = 103, preferred_policy = 1, policy_of_address = 2, set_vma = 0x53564d41 };

static sigjmp_buf fault_context;

static void handle_fault(int signal_number) { siglongjmp(fault_context, 1); }

static void print_pages(const char *name, volatile char *pages, int count) {
  printf("%s", name);
  for (volatile int index = 0; index < count; index++)
    if (sigsetjmp(fault_context, 1)) printf(" fault"); else printf(" %d", pages[index * PAGE]);
  puts("");
}

// print_state prints the name, the lock flags and the NUMA policy of the mapping at address.
static void print_state(void *address) {
  char line[512];
  unsigned long start, end, nodes[16] = {0};
  int is_inside = 0, mode = 0;
  FILE *file = fopen("/proc/self/smaps", "r");
  while (fgets(line, sizeof line, file)) {
    if (sscanf(line, "%lx-%lx ", &start, &end) == 2) is_inside = start <= (unsigned long)address && (unsigned long)address < end;
    if (is_inside && strchr(line, '[')) fputs(strchr(line, '['), stdout);
    if (is_inside && !strncmp(line, "VmFlags:", 8)) printf("locked %d on fault %d", !!strstr(line, " lo"), !!strstr(line, " lf"));
  }
  fclose(file);
  syscall(SYS_get_mempolicy, &mode, nodes, 1024, address, policy_of_address);
  printf(" policy %d nodes %lx\n", mode, nodes[0]);
}

static char *map_pages(int count, int flags, int file) { return CHECK(mmap(0, count * PAGE, READ_WRITE, flags | (file < 0 ? MAP_ANONYMOUS : 0), file, 0)); }

int main(void) {
  char *guarded[] = {map_pages(128, MAP_PRIVATE, -1), map_pages(8, MAP_SHARED, -1), map_pages(8, MAP_PRIVATE, CHECK(open("/bin/sh", O_RDONLY)))};
  char *locked = map_pages(2, MAP_PRIVATE, -1), *lazy = map_pages(4, MAP_PRIVATE, -1), *bound = map_pages(2, MAP_PRIVATE, -1);
  unsigned long first_node = 1;
  signal(SIGSEGV, handle_fault);
  for (int index = 0; index < COUNT(guarded); index++) memset(guarded[index], 9, 8 * PAGE);
  // A kernel may lack each of the features, so their calls are not checked.
  mlock(locked, 2 * PAGE), mlock2(lazy, 4 * PAGE, MLOCK_ONFAULT);
  syscall(SYS_mbind, bound, 2 * PAGE, preferred_policy, &first_node, 65, 0);
  for (int step = 1; wait_for_step(); step++) {
    for (int index = 0; index < COUNT(guarded); index++) {
      print_pages("guarded", guarded[index], 8);
      madvise(guarded[index] + step * PAGE, PAGE, install_guard);
      if (step > 2) madvise(guarded[index] + (step - 2) * PAGE, PAGE, remove_guard);
    }
    unsigned char is_resident;
    CHECK(mincore(lazy, PAGE, &is_resident));
    printf("resident %d\n", is_resident);
    char *fresh = map_pages(1, MAP_PRIVATE, -1);
    print_state(locked), print_state(lazy), print_state(bound), print_state(fresh);
    prctl(set_vma, 0, bound, 2 * PAGE, step < 3 ? "first: name" : "second");
    if (step == 2) mlockall(MCL_FUTURE | MCL_ONFAULT);
    if (step == 4) munlockall();
  }
}
