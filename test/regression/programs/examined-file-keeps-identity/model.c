// Passes host files to each form of stat, and never has them open while it waits. Their numbers must not change.
#include <dirent.h>
#include <sys/stat.h>
#include "gate.h"

enum { FILE_COUNT = 6 };

static void examine_files(const char *directory_path, struct stat *statuses) {
  int directory = open(directory_path, O_PATH), file = openat(directory, "opened", O_RDONLY);
  struct statx extended;
  REQUIRE(stat("link/followed", &statuses[0]) == 0);
  REQUIRE(lstat("link/symbolic", &statuses[1]) == 0);
  REQUIRE(fstat(file, &statuses[2]) == 0);
  REQUIRE(fstatat(directory, "relative", &statuses[3], 0) == 0);
  REQUIRE(fstatat(directory, getenv("LONG_NAME"), &statuses[4], 0) == 0);
  REQUIRE(statx(directory, "extended", 0, STATX_INO, &extended) == 0);
  statuses[5] = (struct stat){.st_ino = extended.stx_ino, .st_dev = extended.stx_dev_minor};
  REQUIRE(close(file) == 0 && close(directory) == 0);
}

static void examine_all_files(const char *directory_path) {
  DIR *directory = opendir(directory_path);
  REQUIRE(directory);
  struct stat status;
  for (struct dirent *entry; (entry = readdir(directory));) REQUIRE(fstatat(dirfd(directory), entry->d_name, &status, 0) == 0);
  REQUIRE(closedir(directory) == 0);
}

// A second argument is a directory whose files come first.
int main(int argument_count, char **arguments) {
  struct stat before[FILE_COUNT], after[FILE_COUNT];
  REQUIRE(symlink(arguments[1], "link") == 0);
  if (argument_count > 2) examine_all_files(arguments[2]);
  examine_files(arguments[1], before);
  print_line("ready");
  wait_for_gate("finish");
  examine_files(arguments[1], after);
  printf("result: changed files:");
  for (int index = 0; index < FILE_COUNT; index++) {
    if (before[index].st_ino != after[index].st_ino || before[index].st_dev != after[index].st_dev) printf(" %d", index);
  }
  print_line("");
  return unlink("link");
}
