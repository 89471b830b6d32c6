// Verifies at each step that files keep their identities, directories their offsets, and locks their
// owners. The argument is a host directory with the entries "entry0" to "entry199".
//
// Each probe runs through glibc and as a raw system call, which is what a static program makes.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/time.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "steps.h"

enum { ENTRY_COUNT = 200, MAX_FILE_COUNT = 32, PATH_SIZE = 512 };

static long invoke_syscall(long number, long first, long second, long third, long fourth, long fifth) {
  register long r10 __asm__("r10") = fourth, r8 __asm__("r8") = fifth;
  __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8) : "rcx", "r11", "memory");
  return number;
}

static struct file {
  char path[PATH_SIZE];  // Empty for a file without a name.
  int descriptor;
  bool is_temporary;
  struct stat status;
  struct statx_timestamp birth_time;
} files[MAX_FILE_COUNT];
static int file_count;
static bool has_attribute;

static void add_file(const char *path, int descriptor, bool is_temporary) {
  struct file *file = &files[file_count++];
  *file = (struct file){.descriptor = descriptor, .is_temporary = is_temporary};
  strcpy(file->path, path);
  struct statx extended;
  CHECK(fstatat(*path ? AT_FDCWD : descriptor, path, &file->status, AT_EMPTY_PATH) == 0);
  CHECK(statx(*path ? AT_FDCWD : descriptor, path, AT_EMPTY_PATH, STATX_BTIME, &extended) == 0);
  file->birth_time = extended.stx_btime;
}

static bool is_same_file(const struct stat *a, const struct stat *b) { return a->st_dev == b->st_dev && a->st_ino == b->st_ino; }

static void verify_status(const struct file *file, long result, const struct stat *status) {
  const struct stat *expected = &file->status;
  if (result != 0 || !is_same_file(status, expected)) fprintf(stderr, "file %td, \"%s\":\n", file - files, file->path);
  CHECK(result == 0 && is_same_file(status, expected));
  if (!file->is_temporary) return;
  CHECK(status->st_mode == expected->st_mode && status->st_nlink == expected->st_nlink);
  CHECK(memcmp(&status->st_atim, &expected->st_atim, sizeof status->st_atim) == 0);
  CHECK(memcmp(&status->st_mtim, &expected->st_mtim, sizeof status->st_mtim) == 0);
  CHECK(memcmp(&status->st_ctim, &expected->st_ctim, sizeof status->st_ctim) == 0);
}

static void verify_extended_status(const struct file *file, long result, const struct statx *status) {
  CHECK(result == 0 && makedev(status->stx_dev_major, status->stx_dev_minor) == file->status.st_dev && status->stx_ino == file->status.st_ino);
  CHECK(!file->is_temporary || (status->stx_btime.tv_sec == file->birth_time.tv_sec && status->stx_btime.tv_nsec == file->birth_time.tv_nsec));
}

static void verify_file(const struct file *file) {
  struct stat status;
  struct statx extended;
  long path = (long)file->path, buffer = (long)&status, mask = STATX_INO | STATX_BTIME;
  if (file->descriptor >= 0) {
    verify_status(file, fstat(file->descriptor, &status), &status);
    verify_status(file, invoke_syscall(SYS_fstat, file->descriptor, buffer, 0, 0, 0), &status);
  }
  if (!*file->path) return;
  verify_status(file, stat(file->path, &status), &status);
  verify_status(file, lstat(file->path, &status), &status);
  verify_status(file, invoke_syscall(SYS_stat, path, buffer, 0, 0, 0), &status);
  verify_status(file, invoke_syscall(SYS_lstat, path, buffer, 0, 0, 0), &status);
  verify_status(file, invoke_syscall(SYS_newfstatat, AT_FDCWD, path, buffer, 0, 0), &status);
  verify_extended_status(file, statx(AT_FDCWD, file->path, 0, mask, &extended), &extended);
  verify_extended_status(file, invoke_syscall(SYS_statx, AT_FDCWD, path, 0, mask, (long)&extended), &extended);
}

static void verify_new_file_is_distinct(int descriptor) {
  struct stat status;
  CHECK(fstat(descriptor, &status) == 0 && close(descriptor) == 0);
  for (int index = 0; index < file_count; index++) CHECK(!is_same_file(&status, &files[index].status));
}

static struct directory {
  const char *path;
  bool is_writable;
  DIR *stream;
  long offsets[ENTRY_COUNT + 2];
  struct dirent entries[ENTRY_COUNT + 2];
  int cursor;  // A description that reads one entry at each step.
  int visit_counts[ENTRY_COUNT];
} directories[3];

static void create_entries(const char *directory) {
  CHECK(mkdir(directory, 0700) == 0);
  for (int index = 0; index < ENTRY_COUNT; index++) {
    char path[PATH_SIZE];
    sprintf(path, "%s/entry%d", directory, index * 77 % ENTRY_COUNT);
    CHECK(close(creat(path, 0600)) == 0);
  }
}

static void open_directory(struct directory *directory, const char *path, bool is_writable) {
  if (is_writable) create_entries(path);
  directory->path = path, directory->is_writable = is_writable;
  directory->stream = opendir(path), directory->cursor = open(path, O_RDONLY);
  for (int index = 0; index < ENTRY_COUNT + 2; index++) {
    directory->offsets[index] = telldir(directory->stream);
    struct dirent *entry = readdir(directory->stream);
    CHECK(entry);
    memcpy(&directory->entries[index], entry, entry->d_reclen);
  }
}

// Returns false at the end. In a writable directory it removes every other entry that it has read.
static bool advance_cursor(struct directory *directory) {
  struct dirent entry;
  long size = invoke_syscall(SYS_getdents64, directory->cursor, (long)&entry, 32, 0, 0);
  CHECK(size >= 0);
  int index;
  if (size > 0 && sscanf(entry.d_name, "entry%d", &index) == 1) {
    directory->visit_counts[index]++;
    CHECK(!directory->is_writable || index % 2 == 0 || unlinkat(directory->cursor, entry.d_name, 0) == 0);
  }
  return size > 0;
}

static void verify_offsets(struct directory *directory) {
  for (int index = ENTRY_COUNT + 1; index >= 0; index -= 7) {
    const struct dirent *expected = &directory->entries[index];
    struct stat status;
    bool is_replaced = !directory->is_writable && (strcmp(expected->d_name, "entry1") == 0 || strcmp(expected->d_name, "entry2") == 0);
    if (is_replaced || *expected->d_name == '.' || fstatat(directory->cursor, expected->d_name, &status, 0) != 0) continue;
    seekdir(directory->stream, directory->offsets[index]);
    struct dirent *entry = readdir(directory->stream);
    CHECK(entry && strcmp(entry->d_name, expected->d_name) == 0);
    CHECK(entry->d_ino == status.st_ino && entry->d_ino == expected->d_ino);
  }
}

// Returns a hash of the order in which a new description lists path.
static uint64_t hash_listing(const char *path) {
  uint64_t hash = 0;
  DIR *stream = opendir(path);
  for (struct dirent *entry; (entry = readdir(stream));) hash = mix_hash(hash, entry->d_ino);
  CHECK(closedir(stream) == 0);
  return hash;
}

static int open_lock_file(const char *kind) {
  char path[PATH_SIZE];
  sprintf(path, "%s%d.lock", kind, rank);
  return open(path, O_RDWR | O_CREAT, 0600);
}

static bool acquire_range(int descriptor, int command) { return fcntl(descriptor, command, &(struct flock){.l_type = F_WRLCK}) == 0; }

// Tests the lock through a new description, whose closing must release nothing.
static bool is_locked(const char *kind) {
  int descriptor = open_lock_file(kind);
  bool is_acquired = strcmp(kind, "flock") == 0 ? flock(descriptor, LOCK_EX | LOCK_NB) == 0 : acquire_range(descriptor, F_OFD_SETLK);
  CHECK(close(descriptor) == 0);
  return !is_acquired;
}

static void ignore_signal(int number) {}

static void verify_calls_are_not_interrupted(void) {
  CHECK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, NULL) == 0);
  CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, NULL) == 0);
  for (int index = 0; index < 10; index++) {
    glob_t matches;
    CHECK(glob("/tmp/entries/entry*0", GLOB_ERR | GLOB_MARK, NULL, &matches) == 0 && matches.gl_pathc == ENTRY_COUNT / 10);
    globfree(&matches);
  }
  CHECK(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL) == 0);
}

// Makes freezes and restores fall inside the calls.
static void *verify_continuously(void *argument) {
  for (int index = 0;; index++) {
    verify_file(&files[index % file_count]);
    usleep(500);
  }
}

static void add_files(const char *host_directory) {
  char path[PATH_SIZE];
  for (int index = 0; index < 50; index++) close(open("/tmp", O_TMPFILE | O_RDWR, 0600));
  int descriptor = creat("/tmp/open", 0640);
  CHECK(write(descriptor, "data", 4) == 4);
  has_attribute = fsetxattr(descriptor, "user.origin", "model", 5, 0) == 0;  // It needs Linux 6.6.
  add_file("/tmp/open", descriptor, true);
  CHECK(close(creat("/tmp/closed", 0400)) == 0 && link("/tmp/closed", "/tmp/link") == 0);
  add_file("/tmp/closed", -1, true);
  add_file("/tmp/link", -1, true);
  add_file("/dev/shm/segment", creat("/dev/shm/segment", 0600), true);
  add_file("", open("/tmp", O_TMPFILE | O_RDWR, 0600), false);
  add_file("", memfd_create("buffer", 0), false);
  int ends[4];
  CHECK(pipe(ends) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, ends + 2) == 0);
  add_file("", ends[0], false);
  add_file("", ends[2], false);
  add_file("", STDOUT_FILENO, false);
  sprintf(path, "history%d", rank);
  add_file(path, creat(path, 0600), false);
  sprintf(path, "%s/entry0", host_directory);
  add_file(path, open(path, O_RDONLY), false);
  // The test changes these two, which have equal contents, so the rank gets substitutes.
  for (int index = 1; index <= 2; index++) {
    sprintf(path, "%s/entry%d", host_directory, index);
    add_file("", open(path, O_RDONLY), false);
  }
  const char *paths[] = {".", "/", "/tmp", "/proc", "/dev/null", "/etc/hosts", host_directory};
  for (size_t index = 0; index < sizeof paths / sizeof *paths; index++) add_file(paths[index], -1, false);
}

int main(int argument_count, char **arguments) {
  // Only the main thread gets SIGALRM: a handler without SA_RESTART can interrupt a raw call.
  sigset_t alarm_set;
  sigemptyset(&alarm_set), sigaddset(&alarm_set, SIGALRM);
  pthread_sigmask(SIG_BLOCK, &alarm_set, NULL);
  initialize_mpi(MPI_THREAD_FUNNELED);
  add_files(arguments[1]);
  open_directory(&directories[0], "/tmp/entries", true);
  open_directory(&directories[1], "/dev/shm/entries", true);
  open_directory(&directories[2], arguments[1], false);
  create_entries("/tmp/unopened");
  uint64_t listing_hash = hash_listing("/tmp/unopened");
  int flock_holder = open_lock_file("flock"), range_holder = open_lock_file("range");
  int process_holder = open_lock_file("process"), other_description = open_lock_file("process");
  int flock_bystander = open_lock_file("flock"), range_bystander = open_lock_file("range");
  CHECK(flock(flock_holder, LOCK_EX) == 0 && acquire_range(range_holder, F_OFD_SETLK) && acquire_range(process_holder, F_SETLK));
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, verify_continuously, NULL) == 0);
  pthread_sigmask(SIG_UNBLOCK, &alarm_set, NULL);

  for (int step; read_step(&step); report_step(step, 0)) {
    for (int index = 0; index < file_count; index++) verify_file(&files[index]);
    for (int index = 0; index < 20; index++) verify_new_file_is_distinct(open("/tmp", O_TMPFILE | O_RDWR, 0600));
    verify_new_file_is_distinct(memfd_create("new", 0));
    for (int index = 0; index < 3; index++) advance_cursor(&directories[index]), verify_offsets(&directories[index]);
    CHECK(hash_listing("/tmp/unopened") == listing_hash && (!has_attribute || getxattr("/tmp/open", "user.origin", NULL, 0) == 5));
    CHECK(is_locked("flock") && is_locked("range") && !acquire_range(range_bystander, F_SETLK));
    CHECK(!acquire_range(other_description, F_OFD_SETLK));
    verify_calls_are_not_interrupted();
  }

  for (int index = 0; index < 3; index++) {
    while (advance_cursor(&directories[index])) continue;
    for (int entry = 0; entry < ENTRY_COUNT; entry++) CHECK(directories[index].visit_counts[entry] == 1);
  }
  CHECK(acquire_range(other_description, F_SETLK));
  CHECK(close(flock_holder) == 0 && close(range_holder) == 0 && close(process_holder) == 0);
  CHECK(flock(flock_bystander, LOCK_EX) == 0 && fcntl(range_bystander, F_OFD_SETLKW, &(struct flock){.l_type = F_WRLCK}) == 0 && !is_locked("process"));
  MPI_Finalize();
}
