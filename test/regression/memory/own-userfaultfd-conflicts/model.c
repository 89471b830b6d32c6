// Writes one page of an array and write-protects it, with a userfaultfd of its own or with PAGEMAP_SCAN alone.
#include <linux/userfaultfd.h>
#include <stdint.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "gate.h"

enum { ARRAY_BYTES = 8 << 20, WRITTEN_OFFSET = ARRAY_BYTES / 2, FEATURE_WP_ASYNC = 1 << 15, SCAN_WP_MATCHING = 1, PAGE_IS_WRITTEN_CATEGORY = 2 };

static int create_userfaultfd(void) {
  int descriptor = syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY);
  return ioctl(descriptor, UFFDIO_API, &(struct uffdio_api){.api = UFFD_API, .features = FEATURE_WP_ASYNC}) == 0 ? descriptor : -1;
}

static int protect_by_registration(char *array) {
  struct uffdio_range range = {(uintptr_t)array, ARRAY_BYTES};
  int descriptor = create_userfaultfd();
  int has_failed = ioctl(descriptor, UFFDIO_REGISTER, &(struct uffdio_register){range, UFFDIO_REGISTER_MODE_WP}) ||
                   ioctl(descriptor, UFFDIO_WRITEPROTECT, &(struct uffdio_writeprotect){range, UFFDIO_WRITEPROTECT_MODE_WP});
  int error = has_failed ? errno : 0;
  close(descriptor);
  return error;
}

static int protect_by_scan(char *array) {
  // struct pm_scan_arg, which older headers lack.
  uint64_t arguments[12] = {sizeof arguments, SCAN_WP_MATCHING, (uintptr_t)array, (uintptr_t)array + ARRAY_BYTES, [9] = PAGE_IS_WRITTEN_CATEGORY};
  int descriptor = open("/proc/self/pagemap", O_RDONLY);
  int error = ioctl(descriptor, _IOWR('f', 16, arguments), arguments) < 0 ? errno : 0;
  close(descriptor);
  return error;
}

int main(int argument_count, char **arguments) {
  if (!strcmp(arguments[1], "probe")) return create_userfaultfd() < 0;
  char *array = mmap(NULL, ARRAY_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  REQUIRE(array != MAP_FAILED);
  memset(array, 1, ARRAY_BYTES);
  print_line("filled");
  wait_for_gate("write");
  array[WRITTEN_OFFSET] = 2;
  int error = strcmp(arguments[1], "scan") ? protect_by_registration(array) : protect_by_scan(array);
  print_line("written");
  wait_for_gate("finish");
  printf("result: error %d, value %d\n", error, array[WRITTEN_OFFSET]);
}
