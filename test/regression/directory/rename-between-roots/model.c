#include <sys/mman.h>
#include <sys/stat.h>

#include "gate.h"

#define REPORT(call) printf("%s: %s\n", #call, (call) == 0 ? "success" : strerrorname_np(errno))

static int create_file(const char *path) {
  int descriptor = open(path, O_RDWR | O_CREAT, 0644);
  REQUIRE(descriptor >= 0 && write(descriptor, "first\n", 6) == 6);
  return descriptor;
}

int main(void) {
  int mapped = create_file("data/mapped"), written = create_file("data/written"), data = open("data", O_PATH);
  char *mapping = mmap(NULL, 6, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0);
  REQUIRE(mapping != MAP_FAILED && close(mapped) == 0 && close(create_file("local")) == 0 && mkdir("data/work", 0755) == 0);
  int work = open("data/work", O_RDONLY | O_DIRECTORY);
  REPORT(rename("data/mapped", "mapped"));
  REPORT(renameat(data, "written", AT_FDCWD, "../extra/written"));
  REPORT(rename("data/work/", "work/"));
  REPORT(link("local", "data/linked"));
  REPORT(linkat(AT_FDCWD, "grid", data, "grid", AT_SYMLINK_FOLLOW));
  REPORT(link("grid", "data/grid-link"));
  REPORT(renameat2(AT_FDCWD, "local", data, "grid", RENAME_NOREPLACE));
  REPORT(rename("missing", "data/missing"));
  REPORT(rename("local", "data/closed/file"));
  REPORT(rename("local", "../private/../data/file"));
  REPORT(rename("local", "memory/file"));
  REPORT(link("local", "memory/file"));
  print_line("ready");
  wait_for_gate("finish");
  mapping[0] = 'F';
  REQUIRE(munmap(mapping, 6) == 0 && write(written, "second\n", 7) == 7);
  REPORT(mkdirat(work, "inner", 0755));
  REPORT(rename("local", "data/moved"));
  return 0;
}
