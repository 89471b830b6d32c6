// Files in /tmp, the job directory, /proc, /dev and the system directories.
#include "guest.h"
#include <dirent.h>
#include <sys/file.h>

static void print_file(const char *name, int descriptor) {
  char buffer[200];
  struct stat status;
  CHECK(fstat(descriptor, &status));
  printf("%s: mode %o links %ld size %ld offset %ld uid %d %lx\n", name, status.st_mode, status.st_nlink, status.st_size,
         lseek(descriptor, 0, SEEK_CUR), status.st_uid, hash_bytes(buffer, CHECK(pread(descriptor, buffer, sizeof buffer, 0))));
}

int main(void) {
  int job = CHECK(open("output", O_RDWR | O_CREAT | O_APPEND, 0644)), duplicate = dup(job), separate = CHECK(open("output", O_RDONLY));
  CHECK(mkdir("/tmp/directory", 0750) | mkdir("/tmp/read-only", 0700) | chdir("/tmp/directory"));
  CHECK(close(creat("/tmp/read-only/entry", 0)) | chmod("/tmp/read-only", 0500));
  int named = CHECK(open("named", O_RDWR | O_CREAT, 0440)), unlinked = CHECK(open("scratch", O_RDWR | O_CREAT, 0600));
  int unnamed = CHECK(open("/tmp", O_TMPFILE | O_RDWR, 0600)), large = CHECK(open("/dev/shm/large", O_RDWR | O_CREAT, 0600));
  CHECK(unlink("scratch") | link("named", "/tmp/hard link\n\xff") | symlink("directory/named", "/tmp/symlink"));
  CHECK(utimensat(AT_FDCWD, "/tmp/symlink", (struct timespec[]){{1, 2}, {3, 4}}, AT_SYMLINK_NOFOLLOW));
  CHECK(pwrite(large, "end", 3, 1L << 36) | flock(named, LOCK_EX) | lockf(unlinked, F_LOCK, 10));
  int system = CHECK(open("/bin/sh", O_RDONLY | O_CLOEXEC)), zero = CHECK(open("/dev/zero", O_RDONLY)), proc = CHECK(open("/proc/self/comm", O_RDONLY));
  int directory = CHECK(open("/tmp", O_RDONLY | O_DIRECTORY)), path_only = CHECK(open("/tmp/symlink", O_PATH | O_NOFOLLOW));
  for (int step = 1; wait_for_step(); step++) {
    char text[64] = {0};
    CHECK(dprintf(step % 2 ? job : duplicate, "step %d\n", step) | dprintf(named, "%d", step) | dprintf(unlinked, "%d", -step) | dprintf(unnamed, "%x", step));
    CHECK(read(separate, text, 3) | read(system, text + 3, 5) | read(zero, text + 8, 4) | read(proc, text + 12, 1) | pread(large, text + 16, 3, 1L << 36));
    printf("%lx %s\n", hash_bytes(text, sizeof text), getcwd(0, 0));
    print_file("job", job), print_file("duplicate", duplicate), print_file("separate", separate), print_file("named", named);
    print_file("unlinked", unlinked), print_file("unnamed", unnamed), print_file("large", large);
    int other = CHECK(openat(directory, "hard link\n\xff", O_RDONLY));
    print_file("link", other);
    EXPECT(flock(other, LOCK_SH | LOCK_NB) == -1 && close(other) == 0);
    struct flock lock = {.l_type = F_WRLCK};
    struct stat link_status, directory_status;
    CHECK(fcntl(unlinked, F_OFD_GETLK, &lock) | fstat(path_only, &link_status) | stat("/tmp/read-only", &directory_status));
    printf("lock %d %ld %d, link %ld %ld, directory %o\n", lock.l_type, lock.l_len, lock.l_pid, link_status.st_mtim.tv_sec, link_status.st_size, directory_status.st_mode);
    sprintf(text, "file-%d", step), CHECK(close(creat(text, 0600)));
    sprintf(text, "file-%d", step - 2), unlink(text);
    struct dirent **entries;
    for (int count = CHECK(scandir(".", &entries, 0, alphasort)); count--;) puts(entries[count]->d_name);
    print_descriptors();
  }
}
