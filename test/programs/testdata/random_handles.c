// Random operations on names and descriptors, checked against a model. The argument is the seed.
//
// Every rank draws the same operations and keeps the whole model. One rank, the actor, performs a burst of them, and a barrier
// follows. So files come to be cached for one rank, and another then uses them while they are open, locked or being written.
#include <dirent.h>
#include <sys/param.h>

#include "file_executor.h"

enum {
  MAX_RANK_COUNT = 4, NAME_COUNT = 8, SLOT_COUNT = 4, BURSTS_PER_STEP = 6, MAX_BURST_LENGTH = 40, MAX_BYTES = 1 << 19,
  // A name or a descriptor refers to each of these at most, and one more is being created.
  INODE_COUNT = NAME_COUNT + MAX_RANK_COUNT * SLOT_COUNT + 1,
  LOG_RECORDS_PER_STEP = 400,
};

enum operation {
  OPEN, CLOSE, DUPLICATE, WRITE, WRITE_AGAIN, WRITE_AT, READ, READ_AT, SEEK, TRUNCATE, STAT_DESCRIPTOR, STAT_NAME, READ_NAME, SET_MODE, SET_TIME,
  UNLINK, RENAME, LINK, LIST, LOAD, STORE, COPY, LOCK, TEST_LOCK, OPERATION_COUNT,
};

struct inode {
  int link_count, description_count;
  mode_t mode;
  long size;
  long set_time;  // The modification time of the latest SET_TIME, or 0 if a change has followed.
  struct description *flock_holder, *range_holder;
  char contents[MAX_BYTES];
};

struct description {
  struct inode *inode;
  int flags, descriptor_count;
  long offset;
};

struct slot {
  struct description *description;  // NULL if the slot is free.
  int descriptor;
};

static struct inode inodes[INODE_COUNT], *names[NAME_COUNT];
static struct description descriptions[MAX_RANK_COUNT * SLOT_COUNT];
static struct slot slots[MAX_RANK_COUNT][SLOT_COUNT];
static bool is_actor;

#define PERFORM(condition) \
  if (is_actor) CHECK(condition)
#define FAILS_WITH(call, expected_errno) ((call) == -1 && errno == (expected_errno))

// The names are spread over two directories.
static const char *format_name(int index) {
  static char paths[NAME_COUNT][32];
  sprintf(paths[index], "%s/file-%d", index % 2 ? "odd" : "even", index);
  return paths[index];
}

static bool is_readable(struct description *description) { return (description->flags & O_ACCMODE) != O_WRONLY; }
static bool is_writable(struct description *description) { return (description->flags & O_ACCMODE) != O_RDONLY; }

static void set_size(struct inode *inode, long size) {
  if (size > inode->size) memset(inode->contents + inode->size, 0, size - inode->size);
  inode->size = size, inode->set_time = 0;
}

static void set_name(int index, struct inode *inode) {
  if (inode) inode->link_count++;
  if (names[index]) names[index]->link_count--;
  names[index] = inode;
}

static void close_slot(struct slot *slot) {
  struct description *description = slot->description;
  if (!description) return;
  PERFORM(close(slot->descriptor) == 0);
  slot->description = NULL;
  if (--description->descriptor_count > 0) return;
  struct inode *inode = description->inode;
  inode->description_count--;
  if (inode->flock_holder == description) inode->flock_holder = NULL;
  if (inode->range_holder == description) inode->range_holder = NULL;
}

static void open_slot(struct slot *slot, int name) {
  const int flag_choices[] = {O_RDONLY, O_RDONLY, O_RDWR, O_RDWR | O_CREAT, O_RDWR | O_CREAT | O_EXCL, O_RDWR | O_CREAT | O_TRUNC,
                              O_WRONLY | O_CREAT | O_TRUNC, O_WRONLY | O_CREAT | O_APPEND, O_RDWR | O_CREAT | O_APPEND};
  int flags = flag_choices[draw_below(sizeof flag_choices / sizeof *flag_choices)];
  close_slot(slot);
  if (names[name] ? flags & O_EXCL : !(flags & O_CREAT)) {
    PERFORM(FAILS_WITH(open(format_name(name), flags, 0600), names[name] ? EEXIST : ENOENT));
    return;
  }
  PERFORM((slot->descriptor = open(format_name(name), flags, 0600)) >= 0);
  if (!names[name]) {
    struct inode *unused = inodes;
    while (unused->link_count + unused->description_count > 0) unused++;
    unused->mode = 0600, set_size(unused, 0), set_name(name, unused);
  }
  if (flags & O_TRUNC) set_size(names[name], 0);
  for (slot->description = descriptions; slot->description->descriptor_count > 0;) slot->description++;
  *slot->description = (struct description){names[name], flags, 1, 0};
  names[name]->description_count++;
}

// Fills a range of the model, and the data of the request.
static void draw_data(struct inode *inode, long offset, long length) {
  for (long index = 0, first_value = draw_below(251); index < length; index++) request->data[index] = 1 + (first_value + index) % 251;
  set_size(inode, MAX(inode->size, offset + length));
  memcpy(inode->contents + offset, request->data, length);
}

static void write_slot(struct slot *slot, bool uses_offset, long offset, long length) {
  struct description *description = slot->description;
  long start = description->flags & O_APPEND ? description->inode->size : uses_offset ? description->offset : offset;
  if (!is_writable(description) || (length = MIN(length, MAX_BYTES - start)) <= 0) return;
  draw_data(description->inode, start, length);
  if (uses_offset) description->offset = start + length;
  PERFORM(execute_request(uses_offset ? WRITE_TO_END : PWRITE, slot->descriptor, offset, length) == (uses_offset ? description->offset : length));
}

// Returns the number of bytes that a read at offset gets.
static long check_contents(struct inode *inode, int descriptor, enum request_kind kind, long offset, long length) {
  long expected_length = MAX(0, MIN(length, inode->size - offset));
  PERFORM(execute_request(kind, descriptor, offset, kind == LOAD_FROM_MAPPING ? expected_length : length) == expected_length);
  PERFORM(memcmp(request->data, inode->contents + offset, expected_length) == 0);
  return expected_length;
}

// The mapping ends before any other rank uses the file.
static void use_temporary_mapping(struct slot *slot, bool stores, long offset, long length) {
  struct inode *inode = slot->description->inode;
  if ((length = MIN(length, inode->size - offset)) <= 0 || !is_readable(slot->description) || (stores && !is_writable(slot->description))) return;
  char *mapping = NULL;
  request->mapping_flags = stores ? MAP_SHARED : MAP_PRIVATE;
  PERFORM((request->mapping = mapping = mmap(NULL, MAX_BYTES, PROT_READ | (stores ? PROT_WRITE : 0), request->mapping_flags, slot->descriptor, 0)) != MAP_FAILED);
  if (stores) {
    long set_time = inode->set_time;
    draw_data(inode, offset, length);
    inode->set_time = set_time ? -1 : 0;  // Whether a store changes the time depends on the state of its page.
    PERFORM(execute_request(STORE_TO_MAPPING, slot->descriptor, offset, length) == length && msync(mapping, MAX_BYTES, MS_SYNC) == 0);
  } else {
    check_contents(inode, slot->descriptor, LOAD_FROM_MAPPING, offset, length);
  }
  PERFORM(munmap(mapping, MAX_BYTES) == 0);
}

static bool has_status(struct inode *inode, struct stat *status) {
  const long max_set_time = 1 << 20;
  return status->st_size == inode->size && (long)status->st_nlink == inode->link_count && status->st_mode == (S_IFREG | inode->mode) &&
         (inode->set_time == -1 || (inode->set_time ? status->st_mtime == inode->set_time : status->st_mtime > max_set_time));
}

static void check_listing(int parity) {
  unsigned expected_mask = 0, mask = 0;
  for (int index = parity; index < NAME_COUNT; index += 2) expected_mask |= !!names[index] << index;
  DIR *directory = opendir(parity ? "odd" : "even");
  for (struct dirent *entry; (entry = readdir(directory));) mask |= entry->d_name[0] == '.' ? 0 : 1 << atoi(entry->d_name + strlen("file-"));
  CHECK(closedir(directory) == 0 && mask == expected_mask);
}

// Takes the flock or the OFD lock of a file, or releases it.
static void toggle_lock(struct slot *slot, bool is_flock) {
  struct description *description = slot->description, **holder = is_flock ? &description->inode->flock_holder : &description->inode->range_holder;
  bool is_own = *holder == description, is_refused = *holder && !is_own;
  if (!is_writable(description)) return;
  if (is_actor) {
    int result = is_flock ? flock(slot->descriptor, is_own ? LOCK_UN : LOCK_EX | LOCK_NB)
                          : fcntl(slot->descriptor, F_OFD_SETLK, &(struct flock){.l_type = is_own ? F_UNLCK : F_WRLCK});
    CHECK(is_refused ? FAILS_WITH(result, EAGAIN) : result == 0);
  }
  if (!is_refused) *holder = is_own ? NULL : description;
}

static void use_name(enum operation operation, int name, int other_name, long offset, long length) {
  struct inode *inode = names[name];
  struct stat status;
  int descriptor = -1;
  if (!inode) {
    PERFORM(FAILS_WITH(stat(format_name(name), &status), ENOENT));
    return;
  }
  switch (operation) {
    case STAT_NAME:
      PERFORM(stat(format_name(name), &status) == 0 && has_status(inode, &status));
      break;
    case READ_NAME:
      PERFORM((descriptor = open(format_name(name), O_RDONLY)) >= 0);
      check_contents(inode, descriptor, PREAD, offset, length);
      PERFORM(close(descriptor) == 0);
      break;
    case SET_MODE:
      inode->mode = 0600 | (length & 077);
      PERFORM(chmod(format_name(name), inode->mode) == 0);
      break;
    case SET_TIME:
      inode->set_time = length;
      PERFORM(utimensat(AT_FDCWD, format_name(name), (struct timespec[]){{length, 0}, {length, 0}}, 0) == 0);
      break;
    case UNLINK:
      PERFORM(unlink(format_name(name)) == 0);
      set_name(name, NULL);
      break;
    case RENAME:
      PERFORM(rename(format_name(name), format_name(other_name)) == 0);
      if (names[other_name] != inode) set_name(other_name, inode), set_name(name, NULL);
      break;
    default:
      PERFORM(names[other_name] ? FAILS_WITH(link(format_name(name), format_name(other_name)), EEXIST) : link(format_name(name), format_name(other_name)) == 0);
      if (!names[other_name]) set_name(other_name, inode);
  }
}

static void use_slot(enum operation operation, struct slot *slot, struct slot *other_slot, long offset, long length) {
  struct description *description = slot->description;
  struct inode *inode = description->inode;
  struct stat status;
  struct flock lock = {.l_type = F_WRLCK};
  switch (operation) {
    case CLOSE:
      close_slot(slot);
      break;
    case DUPLICATE:
      if (other_slot == slot) break;
      close_slot(other_slot);
      other_slot->description = description, description->descriptor_count++;
      PERFORM((other_slot->descriptor = dup(slot->descriptor)) >= 0);
      break;
    case WRITE: case WRITE_AGAIN: case WRITE_AT:
      write_slot(slot, operation != WRITE_AT, offset, length);
      break;
    case READ:
      if (is_readable(description)) description->offset += check_contents(inode, slot->descriptor, READ_AT_OFFSET, description->offset, length);
      break;
    case READ_AT: case COPY:
      if (is_readable(description)) check_contents(inode, slot->descriptor, operation == COPY ? SENDFILE : PREAD, offset, length);
      break;
    case SEEK:
      PERFORM(lseek(slot->descriptor, 0, SEEK_CUR) == description->offset);
      description->offset = length % 2 ? offset : inode->size;
      PERFORM((length % 2 ? lseek(slot->descriptor, offset, SEEK_SET) : execute_request(SEEK_TO_END, slot->descriptor, 0, 0)) == description->offset);
      break;
    case TRUNCATE:
      if (!is_writable(description)) break;
      set_size(inode, offset);
      PERFORM(execute_request(SET_SIZE, slot->descriptor, offset, 0) == 0);
      break;
    case STAT_DESCRIPTOR:
      PERFORM(fstat(slot->descriptor, &status) == 0 && has_status(inode, &status));
      PERFORM((fcntl(slot->descriptor, F_GETFL) & (O_ACCMODE | O_APPEND | O_DIRECT)) == (description->flags & (O_ACCMODE | O_APPEND)));
      break;
    case LOAD: case STORE:
      // A file that was mapped stays uncached until it is closed, so most of these operations are skipped.
      if (draw_below(4) == 0) use_temporary_mapping(slot, operation == STORE, offset, length);
      break;
    case LOCK:
      toggle_lock(slot, length % 2);
      break;
    default:
      PERFORM(fcntl(slot->descriptor, F_OFD_GETLK, &lock) == 0);
      PERFORM(lock.l_type == (inode->range_holder && inode->range_holder != description ? F_WRLCK : F_UNLCK));
  }
}

static void run_operation(int actor) {
  enum operation operation = draw_below(OPERATION_COUNT);
  struct slot *slot = &slots[actor][draw_below(SLOT_COUNT)], *other_slot = &slots[actor][draw_below(SLOT_COUNT)];
  // Each rank prefers two names, which it therefore often has to itself.
  int name = draw_below(3) ? 2 * actor + draw_below(2) : draw_below(NAME_COUNT), other_name = draw_below(NAME_COUNT);
  bool is_on_name = operation >= STAT_NAME && operation <= LINK;
  struct inode *inode = is_on_name ? names[name] : slot->description ? slot->description->inode : NULL;
  long offset = draw_below(MIN((inode ? inode->size : 0) + 5000, MAX_BYTES)), length = 1 + draw_below(MAX_BYTES / 2 >> draw_below(8) * 2);
  executor = draw_below(3) ? MAIN_THREAD : draw_below(EXECUTOR_COUNT);
  if (is_on_name) use_name(operation, name, other_name, offset, length);
  else if (operation == LIST && is_actor) check_listing(name % 2);
  else if (operation != LIST && (operation == OPEN || !slot->description)) open_slot(slot, name);
  else if (operation != LIST) use_slot(operation, slot, other_slot, offset, length);
}

// During each step, a thread of each rank writes a new log of increasing numbers, under a POSIX lock. The previous rank reads it meanwhile.
static void format_log_name(char *path, int writer) { sprintf(path, "log-%d", writer); }

static void *write_log(void *descriptor) {
  for (long number = 0; number < LOG_RECORDS_PER_STEP; number++) {
    CHECK(write(*(int *)descriptor, &number, sizeof number) == sizeof number);
    if (number % 16 == 0) usleep(100);
  }
  return NULL;
}

static void check_log(long min_record_count) {
  char path[32];
  long numbers[LOG_RECORDS_PER_STEP + 1];
  struct stat status;
  struct flock lock = {.l_type = F_RDLCK};
  format_log_name(path, (rank + 1) % rank_count);
  CHECK(stat(path, &status) == 0 && status.st_size >= min_record_count * (long)sizeof *numbers);
  int descriptor = open(path, O_RDONLY);
  long length = read(descriptor, numbers, sizeof numbers);
  CHECK(length >= status.st_size && fcntl(descriptor, F_GETLK, &lock) == 0 && lock.l_type == F_WRLCK && close(descriptor) == 0);
  for (long index = 0; index < length / (long)sizeof *numbers; index++) CHECK(numbers[index] == index);
}

// A log stays open until the next step, so that cuts find it open.
static void run_step(void) {
  static int log_descriptor = -1;
  char path[32];
  pthread_t writer;
  format_log_name(path, rank);
  CHECK(log_descriptor == -1 || (lseek(log_descriptor, 0, SEEK_CUR) == LOG_RECORDS_PER_STEP * sizeof(long) && close(log_descriptor) == 0));
  if (draw_below(2)) unlink(path);
  CHECK((log_descriptor = open(path, O_WRONLY | O_CREAT | O_TRUNC | (draw_below(2) ? O_APPEND : 0), 0600)) >= 0);
  CHECK(fcntl(log_descriptor, F_SETLK, &(struct flock){.l_type = F_WRLCK}) == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  CHECK(pthread_create(&writer, NULL, write_log, &log_descriptor) == 0);
  if (draw_below(2)) check_log(0);
  for (int burst = 0; burst < BURSTS_PER_STEP; burst++) {
    int actor = draw_below(rank_count);
    is_actor = actor == rank;
    for (int count = 1 + draw_below(MAX_BURST_LENGTH); count > 0; count--) run_operation(actor);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  CHECK(pthread_join(writer, NULL) == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  if (draw_below(2)) check_log(LOG_RECORDS_PER_STEP);
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argument_count, char **arguments) {
  initialize_mpi(MPI_THREAD_FUNNELED);
  CHECK(argument_count == 2 && rank_count > 1 && rank_count <= MAX_RANK_COUNT);
  initialize_executors(atoi(arguments[1]));
  if (rank == 0) CHECK(mkdir("even", 0755) == 0 && mkdir("odd", 0755) == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int step; read_step(&step); report_step(step, seed)) run_step();
  return MPI_Finalize();
}
