// The fast path of package fileview (internal/runtime/vm/fileview), which keeps file identities across a restore.
//
// stat goes to the agent, and in a restored VM getdents too. That is slow, and a signal can interrupt the
// wait with EINTR. These functions translate stat in the process, and repeat an interrupted call.
// They replace the code of glibc's functions, because exported symbols would miss its internal calls,
// such as those of fopen, opendir and glob. If that fails, the agent still translates every call.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <gnu/lib-names.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "kernel_amd64.h"
#include "library.h"

enum { TABLE_SIZE = 4 << 20, PAGE_BYTES = 4096, NANOSECONDS_PER_SECOND = 1000000000 };

struct identity {
  uint64_t device, inode;
  int64_t change_time, birth_time;
};

// An entry with inode 0 has the guest device of a device's other files, and the offset of their inodes.
struct identity_entry {
  uint64_t device, inode;
  int64_t change_time;
  struct identity guest;
};

// Written by Table.Publish. A restore can replace it between any two instructions.
struct identity_table {
  uint64_t generation;  // Zero until the first restore.
  uint64_t entry_count, omitted_count;
  struct identity_entry entries[];  // Sorted by device and inode.
};

static const volatile struct identity_table *table;

uint64_t get_restore_generation(void) { return table && table != MAP_FAILED ? table->generation : 0; }

static const volatile struct identity_entry *find_entry(uint64_t device, uint64_t inode) {
  for (uint64_t low = 0, high = table->entry_count; low < high;) {
    uint64_t middle = (low + high) / 2;
    const volatile struct identity_entry *entry = &table->entries[middle];
    if (entry->device == device && entry->inode == inode) return entry;
    if (entry->device < device || (entry->device == device && entry->inode < inode)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return NULL;
}

// Mirrors Table.Translate. Returns false if the file may have an entry that the table omits.
static bool translate_identity(struct identity *file) {
  const volatile struct identity_entry *entry = file->inode ? find_entry(file->device, file->inode) : NULL;
  if (entry) {
    file->device = entry->guest.device, file->inode = entry->guest.inode;
    if (entry->guest.change_time && file->change_time == entry->change_time) file->change_time = entry->guest.change_time;
    if (entry->guest.birth_time) file->birth_time = entry->guest.birth_time;
    return true;
  }
  entry = find_entry(file->device, 0);
  if (entry) file->device = entry->guest.device, file->inode += entry->guest.inode;
  return table->omitted_count == 0;
}

#define JOIN_TIME(time) ((int64_t)((uint64_t)(time).tv_sec * NANOSECONDS_PER_SECOND + (time).tv_nsec))
#define UPDATE_TIME(time, nanoseconds) \
  if (JOIN_TIME(time) != (nanoseconds)) (time).tv_sec = (nanoseconds) / NANOSECONDS_PER_SECOND, (time).tv_nsec = (nanoseconds) % NANOSECONDS_PER_SECOND

static bool translate_stat(struct stat *status) {
  struct identity file = {status->st_dev, status->st_ino, JOIN_TIME(status->st_ctim), 0};
  bool is_translated = translate_identity(&file);
  status->st_dev = file.device, status->st_ino = file.inode;
  UPDATE_TIME(status->st_ctim, file.change_time);
  return is_translated;
}

static bool translate_statx(struct statx *status) {
  struct identity file = {makedev(status->stx_dev_major, status->stx_dev_minor), status->stx_ino, JOIN_TIME(status->stx_ctime), JOIN_TIME(status->stx_btime)};
  bool is_translated = translate_identity(&file);
  status->stx_dev_major = major(file.device), status->stx_dev_minor = minor(file.device), status->stx_ino = file.inode;
  UPDATE_TIME(status->stx_ctime, file.change_time);
  if (status->stx_mask & STATX_BTIME) UPDATE_TIME(status->stx_btime, file.birth_time);
  return is_translated;
}

static bool record_status(uint64_t generation, long number, const long arguments[5], const void *status) {
  const struct statx *extended = status;
  const struct stat *plain = status;
  if (number == SYS_statx) {
    return record_examined_file(generation, makedev(extended->stx_dev_major, extended->stx_dev_minor), extended->stx_ino, arguments[0], (char *)arguments[1], arguments[2]);
  }
  if (number == SYS_fstat) return record_examined_file(generation, plain->st_dev, plain->st_ino, arguments[0], NULL, 0);
  return record_examined_file(generation, plain->st_dev, plain->st_ino, arguments[0], (char *)arguments[1], arguments[3]);
}

bool can_read_status(long number) { return table && table != MAP_FAILED && (number == SYS_statx || number == SYS_fstat || number == SYS_newfstatat); }

int read_status(long number, const long arguments[5], void *status) {
  for (;;) {
    uint64_t generation = table->generation;
    long result = invoke_syscall(number, arguments, TRANSLATED_CALL_MARK);
    if (result != 0) return convert_to_errno(result);
    bool is_recorded = record_status(generation, number, arguments, status);
    bool is_translated = generation == 0 || (number == SYS_statx ? translate_statx(status) : translate_stat(status));
    if (!is_recorded || !is_translated) return convert_to_errno(invoke_syscall(number, arguments, 0));
    __asm__ volatile("" ::: "memory");
    if (table->generation == generation) return 0;
  }
}

static int replace_fstatat(int directory, const char *path, struct stat *status, int flags) {
  return read_status(SYS_newfstatat, (long[5]){directory, (long)path, (long)status, flags}, status);
}

static int replace_fstat(int descriptor, struct stat *status) { return read_status(SYS_fstat, (long[5]){descriptor, (long)status}, status); }
static int replace_stat(const char *path, struct stat *status) { return replace_fstatat(AT_FDCWD, path, status, 0); }
static int replace_lstat(const char *path, struct stat *status) { return replace_fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW); }

static int replace_statx(int directory, const char *path, int flags, unsigned mask, struct statx *status) {
  return read_status(SYS_statx, (long[5]){directory, (long)path, flags, mask, (long)status}, status);
}

static ssize_t replace_getdents64(int directory, void *buffer, size_t size) {
  return convert_to_errno(invoke_syscall(SYS_getdents64, (long[5]){directory, (long)buffer, size < INT32_MAX ? size : INT32_MAX}, 0));
}

// Programs built for glibc before 2.33 call these. All versions of struct stat are the same on x86-64.
#define VERSION int version __attribute__((unused))
static int replace_xstat(VERSION, const char *path, struct stat *status) { return replace_stat(path, status); }
static int replace_lxstat(VERSION, const char *path, struct stat *status) { return replace_lstat(path, status); }
static int replace_fxstat(VERSION, int descriptor, struct stat *status) { return replace_fstat(descriptor, status); }
static int replace_fxstatat(VERSION, int directory, const char *path, struct stat *status, int flags) {
  return replace_fstatat(directory, path, status, flags);
}

static const struct replacement {
  const char *name, *version;
  void *function;
} replacements[] = {
    {"stat", "GLIBC_2.33", replace_stat},        {"lstat", "GLIBC_2.33", replace_lstat},
    {"fstat", "GLIBC_2.33", replace_fstat},      {"fstatat", "GLIBC_2.33", replace_fstatat},
    {"statx", "GLIBC_2.28", replace_statx},      {"getdents64", "GLIBC_2.30", replace_getdents64},
    {"__xstat", "GLIBC_2.2.5", replace_xstat},   {"__lxstat", "GLIBC_2.2.5", replace_lxstat},
    {"__fxstat", "GLIBC_2.2.5", replace_fxstat}, {"__fxstatat", "GLIBC_2.4", replace_fxstatat},
    {"write", "GLIBC_2.2.5", replace_write},     {"writev", "GLIBC_2.2.5", replace_writev},
    {"clone", "GLIBC_2.2.5", replace_clone},     {"mremap", "GLIBC_2.2.5", replace_mremap},
};

// Functions are aligned to 16 bytes, so the jump fits into any of them, and into one page.
static void redirect_function(void *function, void *replacement) {
  void *page = (void *)((uintptr_t)function & -(uintptr_t)PAGE_BYTES);
  if (!function || (uintptr_t)function % 16 != 0 || mprotect(page, PAGE_BYTES, PROT_READ | PROT_WRITE | PROT_EXEC) != 0) return;
  // One store writes the jump, because an earlier constructor may have started threads.
  unsigned char code[16] = {0x48, 0xb8, [10] = 0xff, 0xe0};  // movabs $replacement, %rax; jmp *%rax
  memcpy(code + 2, &replacement, sizeof replacement);
  *(volatile __m128i *)function = _mm_loadu_si128((const __m128i *)code);
  mprotect(page, PAGE_BYTES, PROT_READ | PROT_EXEC);
}

__attribute__((constructor)) static void redirect_file_functions(void) {
  int saved_errno = errno;
  int descriptor = open("/.gang/lib/identities", O_RDONLY | O_CLOEXEC);  // IdentityTablePath in ../guest.go
  if (descriptor >= 0) {
    table = mmap(NULL, TABLE_SIZE, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
    void *libc = table == MAP_FAILED ? NULL : dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD);
    for (unsigned index = 0; libc && index < sizeof replacements / sizeof *replacements; index++) {
      const struct replacement *replacement = &replacements[index];
      redirect_function(dlvsym(libc, replacement->name, replacement->version), replacement->function);
    }
    if (libc) repeat_internal_calls(dlvsym(libc, "mmap", "GLIBC_2.2.5"));
  }
  errno = saved_errno;
}
