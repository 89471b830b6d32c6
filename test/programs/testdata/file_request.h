// One file operation of random_files.c and random_handles.c. A thread, a child process or the static program file_helper.c can perform it,
// because the request is in shared memory and descriptors are inherited.
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <string.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { MAX_FILE_BYTES = 4 << 20, MAX_CALL_BYTES = 3 << 19, FAILED = -1 };

enum request_kind {
  PWRITE, WRITE_TO_END, PWRITEV2_TO_END, STORE_TO_MAPPING, READ_TO_MAPPING, SET_SIZE,
  READ_AT_OFFSET, PREAD, LOAD_FROM_MAPPING, SENDFILE, STAT_SIZE, SEEK_TO_END, COUNT_UNREAD, LOCK_AT_END, INCREMENT_UNDER_FCNTL, INCREMENT_UNDER_FLOCK,
};

struct request {
  enum request_kind kind;
  int descriptor, source_descriptor;
  // For the kinds with a mapping. If it is NULL, the file is mapped with mapping_flags.
  char *mapping;
  int mapping_flags;
  long offset, source_offset, length;
  long result;  // A count of bytes, an offset or a size, or FAILED.
  char data[MAX_CALL_BYTES];
};

static long use_mapping(struct request *request) {
  int protection = request->mapping_flags == MAP_SHARED ? PROT_READ | PROT_WRITE : PROT_READ;
  char *mapping = request->mapping ?: mmap(NULL, MAX_FILE_BYTES, protection, request->mapping_flags, request->descriptor, 0);
  if (mapping == MAP_FAILED) return FAILED;
  if (request->kind == READ_TO_MAPPING) return pread(request->source_descriptor, mapping + request->offset, request->length, request->source_offset);
  if (request->kind == STORE_TO_MAPPING) memcpy(mapping + request->offset, request->data, request->length);
  if (request->kind == LOAD_FROM_MAPPING) memcpy(request->data, mapping + request->offset, request->length);
  return request->length;
}

static long copy_by_sendfile(struct request *request) {
  int copy = memfd_create("copy", 0);
  long count = 1;
  for (long position = request->offset; count > 0;) count = sendfile(copy, request->descriptor, &position, request->offset + request->length - position);
  long length = count < 0 ? FAILED : pread(copy, request->data, request->length, 0);
  return close(copy) == 0 ? length : FAILED;
}

static bool set_lock(struct request *request, bool is_locked) {
  if (request->kind == INCREMENT_UNDER_FLOCK) return flock(request->descriptor, is_locked ? LOCK_EX : LOCK_UN) == 0;
  return fcntl(request->descriptor, F_SETLKW, &(struct flock){.l_type = is_locked ? F_WRLCK : F_UNLCK, .l_start = request->offset, .l_len = 1}) == 0;
}

static long increment_byte(struct request *request) {
  char value;
  if (!set_lock(request, true) || pread(request->descriptor, &value, 1, request->offset) != 1) return FAILED;
  return pwrite(request->descriptor, &(char){value + 1}, 1, request->offset) == 1 && set_lock(request, false) ? 1 : FAILED;
}

static long perform_request(struct request *request) {
  int descriptor = request->descriptor, unread_bytes;
  long offset = request->offset, length = request->length;
  struct stat status;
  switch (request->kind) {
    case PWRITE: return pwrite(descriptor, request->data, length, offset);
    case WRITE_TO_END: return write(descriptor, request->data, length) == length ? lseek(descriptor, 0, SEEK_CUR) : FAILED;
    case PWRITEV2_TO_END: return pwritev2(descriptor, &(struct iovec){request->data, length}, 1, -1, RWF_APPEND) == length ? lseek(descriptor, 0, SEEK_CUR) : FAILED;
    case STORE_TO_MAPPING: case READ_TO_MAPPING: case LOAD_FROM_MAPPING: return use_mapping(request);
    case SET_SIZE: return ftruncate(descriptor, offset);
    case READ_AT_OFFSET: return read(descriptor, request->data, length);
    case PREAD: return pread(descriptor, request->data, length, offset);
    case SENDFILE: return copy_by_sendfile(request);
    case STAT_SIZE: return fstat(descriptor, &status) == 0 ? status.st_size : FAILED;
    case SEEK_TO_END: return lseek(descriptor, 0, SEEK_END);
    case COUNT_UNREAD: return lseek(descriptor, 0, SEEK_SET) == 0 && ioctl(descriptor, FIONREAD, &unread_bytes) == 0 ? unread_bytes : FAILED;
    case LOCK_AT_END: return fcntl(descriptor, F_OFD_SETLK, &(struct flock){.l_type = F_WRLCK, .l_whence = SEEK_END, .l_len = 1});
    default: return increment_byte(request);
  }
}
