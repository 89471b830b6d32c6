// A large array whose every page is a function of its index and version, so that each read verifies it.
// A sweep rewrites its first part in order, as a model does. Single pages change anywhere, and ranges are
// dropped, replaced, remapped and written by the kernel.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { PAGE_BYTES = 4096, CHUNK_PAGES = 512, SWEEP_STEP_COUNT = 24, RANGE_CHANGE_INTERVAL = 5 };

static uint64_t (*large_pages)[PAGE_WORDS];
// A page of version 0 has only zeros.
static uint32_t *page_versions;
static size_t large_page_count, changing_page_count;

static uint64_t get_page_key(size_t page) {
  return page_versions[page] == 0 ? 0 : mix(mix(mix(seed, rank), page), page_versions[page]) | 1;
}

static void fill_page(uint64_t *words, uint64_t key) {
  uint64_t value = 0;
  for (int index = 0; index < PAGE_WORDS; index++) words[index] = value += key;
}

static void verify_pages(size_t first, size_t count) {
  for (size_t page = first; page < first + count; page++) {
    uint64_t key = get_page_key(page), value = 0, difference = 0;
    for (int index = 0; index < PAGE_WORDS; index++) difference |= large_pages[page][index] ^ (value += key);
    if (difference != 0) {
      fprintf(stderr, "stepper: page %zu of version %u begins with %" PRIx64 ", expected %" PRIx64 "\n", page, page_versions[page], large_pages[page][0], key);
      require(0, "check of the large memory");
    }
  }
}

static void rewrite_page(size_t page, uint32_t version) {
  verify_pages(page, 1);
  page_versions[page] = version;
  fill_page(large_pages[page], get_page_key(page));
}

static void *map_pages(void *address, size_t count, int flags) {
  void *mapping = mmap(address, count * PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
  require(mapping != MAP_FAILED, "mmap");
  return mapping;
}

// UCX replaces the C library's mremap by one that ignores the destination.
static void move_pages(void *source, void *destination, size_t count) {
  require(syscall(SYS_mremap, source, count * PAGE_BYTES, count * PAGE_BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, destination) == (long)destination, "mremap");
}

static void create_large_memory(size_t mebibytes, int changing_percent) {
  large_page_count = mebibytes * 256;
  changing_page_count = large_page_count * changing_percent / 100;
  large_pages = map_pages(NULL, large_page_count, 0);
  page_versions = calloc(large_page_count, sizeof *page_versions);
  for (size_t page = 0; page < large_page_count; page++) {
    page_versions[page] = 1;
    fill_page(large_pages[page], get_page_key(page));
  }
}

static void read_page_from_pipe(size_t page) {
  uint64_t words[PAGE_WORDS];
  int ends[2];
  page_versions[page]++;
  fill_page(words, get_page_key(page));
  require(pipe(ends) == 0 && write(ends[1], words, PAGE_BYTES) == PAGE_BYTES && read(ends[0], large_pages[page], PAGE_BYTES) == PAGE_BYTES, "read into a page");
  require(close(ends[0]) == 0 && close(ends[1]) == 0, "close");
}

// The child must not see the writes that its parent makes meanwhile.
static void verify_in_child(size_t first, size_t count) {
  int status;
  pid_t child = fork();
  if (child == 0) {
    usleep(20000);
    verify_pages(first, count);
    _exit(0);
  }
  for (size_t page = first; page < first + count; page++) rewrite_page(page, page_versions[page] + 1);
  require(child > 0 && waitpid(child, &status, 0) == child && status == 0, "check in a child");
}

static void change_range(uint64_t random) {
  size_t count = mix(random, 1) % (2 * CHUNK_PAGES) + 1, first = mix(random, 2) % (large_page_count - count);
  verify_pages(first, count);
  switch (random % 6) {
    case 0:
      require(madvise(large_pages[first], count * PAGE_BYTES, MADV_DONTNEED) == 0, "madvise");
      memset(&page_versions[first], 0, count * sizeof *page_versions);
      break;
    case 1:
      map_pages(large_pages[first], count, MAP_FIXED);
      memset(&page_versions[first], 0, count * sizeof *page_versions);
      break;
    case 2: {
      // One page is always within one mapping, as older kernels require.
      void *temporary = map_pages(NULL, 1, 0);
      move_pages(large_pages[first], temporary, 1);
      page_versions[first]++;
      fill_page(temporary, get_page_key(first));
      move_pages(temporary, large_pages[first], 1);
      break;
    }
    case 3:
      read_page_from_pipe(first);
      break;
    case 4:
      // These pages return to the contents that an earlier image has.
      for (size_t page = first; page < first + count; page++) rewrite_page(page, 1);
      break;
    default:
      if (rank == 0 && mix(random, 3) % 4 == 0) verify_in_child(first, count);
  }
}

static void update_large_memory(void) {
  size_t part = step % SWEEP_STEP_COUNT, stable_page_count = large_page_count - changing_page_count;
  for (size_t page = changing_page_count * part / SWEEP_STEP_COUNT; page < changing_page_count * (part + 1) / SWEEP_STEP_COUNT; page++) {
    rewrite_page(page, page_versions[page] + 1);
  }
  size_t first = stable_page_count * part / SWEEP_STEP_COUNT, end = stable_page_count * (part + 1) / SWEEP_STEP_COUNT;
  verify_pages(changing_page_count + first, end - first);
  size_t page = mix(digest, 7) % large_page_count;
  rewrite_page(page, page_versions[page] + 1);
  if (step % RANGE_CHANGE_INTERVAL == 0) change_range(mix(digest, 8));
}

static void digest_large_memory(void) {
  verify_pages(0, large_page_count);
  for (size_t page = 0; page < large_page_count; page++) digest = mix(digest, large_pages[page][0]);
}
