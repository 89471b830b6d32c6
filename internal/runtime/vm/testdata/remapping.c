// Replaces a mapping beyond the end of a file with anonymous memory and back, as the dynamic loader does once.
#include "guest.h"

static void *remap_forever(void *unused) {
  int file = CHECK(open("/proc/self/exe", O_RDONLY));
  char *pages = CHECK(mmap(0, 4 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  for (;;) {
    CHECK(mmap(pages, 4 * PAGE, READ_WRITE, MAP_PRIVATE | MAP_FIXED, file, 1L << 30));
    usleep(100);
    CHECK(mmap(pages, 4 * PAGE, READ_WRITE, MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS, -1, 0));
    memset(pages, 7, 4 * PAGE);
    usleep(100);
    EXPECT(pages[0] == 7 && pages[4 * PAGE - 1] == 7);
  }
}

int main(void) {
  pthread_t thread;
  EXPECT(pthread_create(&thread, 0, remap_forever, 0) == 0);
  wait_for_step();
  puts("done");
}
