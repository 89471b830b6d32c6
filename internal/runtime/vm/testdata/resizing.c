// Resizes mappings with mremap, which fails across two of the kernel's mappings. While the guest waits,
// mprotect or madvise has split some of them, and others have just grown.
#include "guest.h"

enum { INITIAL_BYTES = 1 << 20, FILE_BYTES = 2 << 20, GROWTH_BYTES = 2 * PAGE };
enum split { NO_SPLIT, GUARD_PAGE, READ_ONLY_PAGE, ADVISED_PAGE, ALTERNATING, SPLIT_COUNT };
enum backing { ANONYMOUS, PRIVATE_FILE, UNMODIFIED_FILE, SHARED_FILE, BACKING_COUNT };

static struct region {
  char *start;
  size_t size;
} regions[BACKING_COUNT][SPLIT_COUNT];

// The unmapped pages after the result let it grow in place.
static char *map_region(enum backing backing, int file) {
  static char *space = (char *)(1L << 40);
  space += 2 * FILE_BYTES;
  int flags = backing == SHARED_FILE ? MAP_SHARED : backing == ANONYMOUS ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_PRIVATE;
  return CHECK(mmap(space, INITIAL_BYTES, READ_WRITE, flags | MAP_FIXED_NOREPLACE, backing == ANONYMOUS ? -1 : file, 0));
}

static void split_region(struct region *region, enum split split, int step) {
  char *middle = region->start + INITIAL_BYTES / 2;
  if (split == GUARD_PAGE) CHECK(mprotect(region->start + region->size - PAGE, PAGE, PROT_NONE));
  if (split == READ_ONLY_PAGE || (split == ALTERNATING && step % 2)) CHECK(mprotect(middle, PAGE, PROT_READ));
  if (split == ADVISED_PAGE) CHECK(madvise(middle, PAGE, MADV_DONTDUMP));
}

static void grow_region(struct region *region, enum backing backing, enum split split, int step) {
  CHECK(mprotect(region->start, region->size, READ_WRITE));
  CHECK(madvise(region->start, region->size, MADV_DODUMP));
  if (mremap(region->start, region->size, region->size + GROWTH_BYTES, 0) == MAP_FAILED) {
    printf("mremap of backing %d with split %d: %m FAILED\n", backing, split);
    exit(1);
  }
  region->size += GROWTH_BYTES;
  if (backing != UNMODIFIED_FILE) memset(region->start, step, region->size - PAGE);
}

static int create_file(const char *name) {
  int file = CHECK(open(name, O_RDWR | O_CREAT, 0600));
  CHECK(ftruncate(file, FILE_BYTES));
  return file;
}

int main(void) {
  int files[BACKING_COUNT] = {-1, create_file("private"), create_file("unmodified"), create_file("shared")}, step = 0;
  for (int split = 0; split < SPLIT_COUNT; split++)
    for (int backing = 0; backing < BACKING_COUNT; backing++) regions[backing][split] = (struct region){map_region(backing, files[backing]), INITIAL_BYTES};
  do {
    step++;
    for (int backing = 0; backing < BACKING_COUNT; backing++)
      for (int split = 0; split < SPLIT_COUNT; split++) {
        struct region *region = &regions[backing][split];
        printf("%lx ", hash_bytes(region->start, region->size - PAGE));
        grow_region(region, backing, split, step);
        split_region(region, split, step);
      }
    puts("");
  } while (wait_for_step());
}
