// Mappings of every kind, which grow, move and change between steps.
#include "guest.h"

static char initialized[3 * PAGE] = {1, 2, 3};

static char *map_anonymous(size_t size, int protection, int flags) { return CHECK(mmap(0, size, protection, MAP_ANONYMOUS | flags, -1, 0)); }

static int use_stack(int depth) {
  volatile char frame[PAGE];
  frame[0] = depth;
  return depth ? use_stack(depth - 1) + frame[0] : 0;
}

static void print_flags(const char *name, void *address) {
  char line[512];
  unsigned long start, end;
  int is_inside = 0;
  FILE *file = fopen("/proc/self/smaps", "r");
  while (fgets(line, sizeof line, file)) {
    if (sscanf(line, "%lx-%lx ", &start, &end) == 2) is_inside = start <= (unsigned long)address && (unsigned long)address < end;
    if (!is_inside || strncmp(line, "VmFlags:", 8)) continue;
    const char *flags[] = {" rd", " wr", " ex", " sh", " gd", " hg", " dc", " wf", " nr"};
    printf("%s", name);
    for (int index = 0; index < COUNT(flags); index++) printf("%s", strstr(line, flags[index]) ? flags[index] : "");
    puts("");
  }
  fclose(file);
}

int main(void) {
  const size_t sparse_size = 1ul << 40;
  char *sparse = map_anonymous(sparse_size, READ_WRITE, MAP_PRIVATE | MAP_NORESERVE);
  char *huge = map_anonymous(4 << 20, READ_WRITE, MAP_PRIVATE), *wiped = map_anonymous(PAGE, READ_WRITE, MAP_PRIVATE);
  char *hidden = map_anonymous(PAGE, PROT_NONE, MAP_PRIVATE), *shared = map_anonymous(8 * PAGE, READ_WRITE, MAP_SHARED);
  char *growing = map_anonymous(PAGE, READ_WRITE, MAP_PRIVATE), *dropped = map_anonymous(16 * PAGE, READ_WRITE, MAP_PRIVATE);
  madvise(huge, 4 << 20, MADV_HUGEPAGE);
  CHECK(madvise(wiped, PAGE, MADV_WIPEONFORK));
  memset(dropped, 7, 16 * PAGE);

  // One memfd mapped twice, and longer than the file.
  int memfd = CHECK(memfd_create("ring", MFD_ALLOW_SEALING));
  CHECK(ftruncate(memfd, 2 * PAGE + 100));
  CHECK(fcntl(memfd, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK));
  char *first = CHECK(mmap(0, 64 * PAGE, READ_WRITE, MAP_SHARED, memfd, 0)), *second = CHECK(mmap(0, PAGE, PROT_READ, MAP_SHARED, memfd, PAGE));

  // An unlinked and closed file of /dev/shm, mapped shared and private.
  int file = CHECK(open("/dev/shm/segment", O_RDWR | O_CREAT, 0600));
  CHECK(write(file, dropped, 16 * PAGE));
  char *segment = CHECK(mmap(0, 16 * PAGE, READ_WRITE, MAP_SHARED, file, 0)), *copy = CHECK(mmap(0, 16 * PAGE, READ_WRITE, MAP_PRIVATE, file, 0));
  CHECK(unlink("/dev/shm/segment") | close(file));

  file = CHECK(open("/proc/self/exe", O_RDONLY));
  char *program = CHECK(mmap(0, 2 * PAGE, READ_WRITE, MAP_PRIVATE, file, 0));
  close(file);

  char *heap = sbrk(0);
  for (int step = 1; wait_for_step(); step++) {
    printf("sparse %d %d\n", sparse[(step - 1) * (sparse_size / 16)], sparse[sparse_size - 1]++);
    sparse[step * (sparse_size / 16)] = step;
    huge[step * 300000] = shared[step * PAGE] = first[PAGE + step] = segment[step * PAGE] = step;
    memset(copy + step % 3 * PAGE, 0, PAGE);  // A private page of zeros differs from the file.
    if (step % 2) memset(program, 0, PAGE); else CHECK(madvise(program, PAGE, MADV_DONTNEED));
    CHECK(madvise(dropped + step * PAGE, PAGE, MADV_DONTNEED));
    growing = CHECK(mremap(growing, step * PAGE, (step + 1) * PAGE, MREMAP_MAYMOVE));
    growing[step * PAGE] = initialized[step * 1000] = step;
    CHECK(mprotect(hidden, PAGE, READ_WRITE));
    printf("hidden %d stack %d\n", hidden[0]++, use_stack(step * 200));
    CHECK(mprotect(hidden, PAGE, PROT_NONE));
    char *block = CHECK(sbrk(100001));
    block[100000] = step;
    EXPECT(block >= heap && sbrk(0) == (void *)syscall(SYS_brk, 0));
    printf("%lx %lx %lx %lx %lx %lx %lx %lx %lx\n", hash_bytes(huge, 4 << 20), hash_bytes(shared, 8 * PAGE), hash_bytes(second, PAGE),
           hash_bytes(segment, 16 * PAGE), hash_bytes(copy, 16 * PAGE), hash_bytes(program, 2 * PAGE), hash_bytes(dropped, 16 * PAGE),
           hash_bytes(growing, (step + 1) * PAGE), hash_bytes(initialized, sizeof initialized));
    printf("seals %x\n", fcntl(memfd, F_GET_SEALS));
    print_flags("huge", huge), print_flags("wiped", wiped), print_flags("sparse", sparse), print_flags("stack", &step), print_flags("second", second);
    char path[256] = {0};
    CHECK(readlink("/proc/self/exe", path, sizeof path - 1));
    puts(path);
    print_lines("/proc/self/cmdline", ""), puts("");
    print_lines("/proc/self/maps", "00100000");
  }
}
