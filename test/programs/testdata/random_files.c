// Random operations of all ranks on shared files, checked against a model. The argument is the seed.
//
// Every rank draws the same operations and keeps the whole model. One rank, the actor, performs each, or all ranks do at
// once, and a barrier follows. Files stay open and mapped, and no operation refreshes the kernel's caches for the next.
#include <sys/param.h>

#include "file_executor.h"

// One rank maps each of the first two files for writing. All ranks map the third privately, and none maps the others.
enum { FILE_COUNT = 5, SHARED_MAPPING_COUNT = 2, PRIVATELY_MAPPED_INDEX = 2, OPERATIONS_PER_STEP = 30, ALL_RANKS = -1 };

enum operation {
  WRITE, APPEND, APPEND_BY_FLAG, STORE, READ_INTO_MAPPING, TRUNCATE, REPLACE, REOPEN, READ, LOAD, COPY, GET_SIZE, LOCK, MOVE_DIRECTORY,
  WRITE_TOGETHER, APPEND_TOGETHER, INCREMENT_TOGETHER, OPERATION_COUNT,
};

struct file {
  char name[16];
  int descriptor, append_descriptor;
  int mapping_flags, mapping_rank;  // mapping_flags is 0 if no rank maps the file.
  char *mapping;
  bool has_stores;
  long size;
  char contents[MAX_FILE_BYTES];
};

static struct file files[FILE_COUNT];
static int root_directory, parent_index;

static long execute(enum request_kind kind, struct file *file, long offset, long length) {
  request->mapping = file->mapping, request->mapping_flags = file->mapping_flags;
  return execute_request(kind, kind == WRITE_TO_END || kind == LOCK_AT_END ? file->append_descriptor : file->descriptor, offset, length);
}

static bool maps_file(struct file *file) { return file->mapping_flags == MAP_PRIVATE || (file->mapping_flags && rank == file->mapping_rank); }

static void open_file(struct file *file) {
  CHECK((file->descriptor = openat(root_directory, file->name, O_RDWR | O_CREAT, 0644)) >= 0);
  CHECK((file->append_descriptor = openat(root_directory, file->name, O_WRONLY | O_APPEND)) >= 0);
  int protection = file->mapping_flags == MAP_SHARED ? PROT_READ | PROT_WRITE : PROT_READ;
  if (maps_file(file)) CHECK((file->mapping = mmap(NULL, MAX_FILE_BYTES, protection, file->mapping_flags, file->descriptor, 0)) != MAP_FAILED);
}

static void close_file(struct file *file) {
  CHECK(close(file->descriptor) == 0 && close(file->append_descriptor) == 0);
  if (maps_file(file)) CHECK(munmap(file->mapping, MAX_FILE_BYTES) == 0);
}

// Another rank's change of a page that has stores is a conflict.
static void prepare_change(struct file *file, int actor) {
  if (!file->has_stores || actor == file->mapping_rank) return;
  if (rank == file->mapping_rank) CHECK(msync(file->mapping, MAX_FILE_BYTES, MS_SYNC) == 0);
  file->has_stores = false;
  MPI_Barrier(MPI_COMM_WORLD);
}

// Fills a range of the model, and the data of the request.
static void draw_data(struct file *file, long offset, long length) {
  for (long index = 0, first_value = draw_below(251); index < length; index++) request->data[index] = 1 + (first_value + index) % 251;
  memcpy(file->contents + offset, request->data, length);
  file->size = MAX(file->size, offset + length);
}

static void write_file(struct file *file, enum operation operation, int actor, long offset, long length) {
  if (operation == APPEND || operation == APPEND_BY_FLAG) offset = file->size;
  length = MIN(length, (operation == STORE ? file->size : MAX_FILE_BYTES) - offset);
  if (length <= 0) return;
  prepare_change(file, actor);
  draw_data(file, offset, length);
  file->has_stores |= operation == STORE;
  if (rank != actor) return;
  if (operation == WRITE) CHECK(execute(PWRITE, file, offset, length) == length);
  if (operation == APPEND) CHECK(execute(WRITE_TO_END, file, 0, length) == file->size);
  if (operation == APPEND_BY_FLAG) CHECK(execute(PWRITEV2_TO_END, file, 0, length) == file->size);
  if (operation == STORE) CHECK(execute(STORE_TO_MAPPING, file, offset, length) == length);
}

static void read_into_mapping(struct file *file, long offset, long length) {
  struct file *source = &files[draw_below(FILE_COUNT)];
  request->source_descriptor = source->descriptor, request->source_offset = draw_below(source->size + 1);
  length = MIN(length, MIN(file->size - offset, source->size - request->source_offset));
  if (source == file || length <= 0) return;
  memcpy(file->contents + offset, source->contents + request->source_offset, length);
  file->has_stores = true;
  if (rank == file->mapping_rank) CHECK(execute(READ_TO_MAPPING, file, offset, length) == length);
}

// The ranks write interleaved stripes.
static void write_together(struct file *file, long offset, long length) {
  enum { STRIPES_PER_RANK = 3 };
  length = MIN(1 + length / STRIPES_PER_RANK / rank_count, (MAX_FILE_BYTES - offset) / STRIPES_PER_RANK / rank_count);
  prepare_change(file, ALL_RANKS);
  for (int stripe = 0; length > 0 && stripe < STRIPES_PER_RANK * rank_count; stripe++, offset += length) {
    draw_data(file, offset, length);
    if (stripe % rank_count == rank) CHECK(execute(PWRITE, file, offset, length) == length);
  }
}

// The ranks append equal records, and each must get the offset of another one's end.
static void append_together(struct file *file, long length) {
  long start = file->size, end_mask, own_bit;
  if ((length = MIN(length, (MAX_FILE_BYTES - start) / rank_count)) == 0) return;
  prepare_change(file, ALL_RANKS);
  draw_data(file, start, length);
  for (int index = 1; index < rank_count; index++, file->size += length) memcpy(file->contents + file->size, request->data, length);
  long end = execute(WRITE_TO_END, file, 0, length);
  CHECK(end > start && end <= file->size && (end - start) % length == 0);
  own_bit = 1 << ((end - start) / length - 1);
  MPI_Allreduce(&own_bit, &end_mask, 1, MPI_LONG, MPI_BOR, MPI_COMM_WORLD);
  CHECK(end_mask == (1 << rank_count) - 1);
}

static void increment_together(struct file *file, long offset) {
  enum request_kind kind = draw_below(2) ? INCREMENT_UNDER_FCNTL : INCREMENT_UNDER_FLOCK;
  if (offset >= file->size) return;
  prepare_change(file, ALL_RANKS);
  file->contents[offset] += rank_count;
  CHECK(execute(kind, file, offset, 1) == 1);
}

static void check_contents(struct file *file, enum request_kind kind, long offset, long length) {
  long expected_length = MAX(0, MIN(length, file->size - offset));
  CHECK(execute(kind, file, offset, kind == LOAD_FROM_MAPPING ? expected_length : length) == expected_length);
  CHECK(memcmp(request->data, file->contents + offset, expected_length) == 0);
}

static void replace_file(struct file *file, int actor, long offset) {
  if (rank == actor) CHECK(close(creat("new", 0644)) == 0 && renameat(AT_FDCWD, "new", root_directory, file->name) == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  check_contents(file, PREAD, offset, 100);
  close_file(file);
  memset(file->contents, 0, file->size);
  file->size = 0, file->has_stores = false;
  open_file(file);
}

// The actor locks the byte after the end. All ranks see that lock until its description is closed.
static void check_lock(struct file *file, int actor) {
  struct flock held = {.l_type = F_WRLCK}, released = held;
  if (rank == actor) CHECK(execute(LOCK_AT_END, file, 0, 0) == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  CHECK(fcntl(file->descriptor, F_OFD_GETLK, &held) == 0 && held.l_type == F_WRLCK && held.l_start == file->size);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == actor) CHECK(close(file->append_descriptor) == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  CHECK(fcntl(file->descriptor, F_OFD_GETLK, &released) == 0 && released.l_type == F_UNLCK);
  if (rank == actor) CHECK((file->append_descriptor = openat(root_directory, file->name, O_WRONLY | O_APPEND)) >= 0);
}

// Moves the working directory of all ranks to the other parent.
static void move_directory(int actor) {
  const char *paths[] = {"first/work", "second/work"};
  char path[PATH_MAX];
  parent_index = !parent_index;
  if (rank == actor) CHECK(renameat(root_directory, paths[!parent_index], root_directory, paths[parent_index]) == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  CHECK(getcwd(path, sizeof path) && strstr(path, paths[parent_index]) && access("../work", F_OK) == 0);
}

static void run_operation(void) {
  struct file *file = &files[draw_below(FILE_COUNT)];
  enum operation operation = draw_below(OPERATION_COUNT);
  int actor = draw_below(rank_count);
  long offset = draw_below(MIN(file->size + 5000, MAX_FILE_BYTES)), length = 1 + draw_below(MAX_CALL_BYTES >> draw_below(8) * 2);
  executor = draw_below(EXECUTOR_COUNT);
  bool is_store = operation == STORE || operation == READ_INTO_MAPPING;
  if ((is_store && file->mapping_flags != MAP_SHARED) || (operation == LOAD && !file->mapping_flags)) return;
  if ((is_store || operation == LOAD) && file->mapping_flags == MAP_SHARED) actor = file->mapping_rank;
  switch (operation) {
    case WRITE: case APPEND: case APPEND_BY_FLAG: case STORE:
      write_file(file, operation, actor, offset, length);
      break;
    case READ_INTO_MAPPING:
      read_into_mapping(file, offset, length);
      break;
    case TRUNCATE:
      prepare_change(file, actor);
      if (offset < file->size) memset(file->contents + offset, 0, file->size - offset);
      file->size = offset;
      if (rank == actor) CHECK(execute(SET_SIZE, file, offset, 0) == 0);
      break;
    case REPLACE:
      replace_file(file, actor, offset);
      break;
    case REOPEN:
      if (rank == actor) close_file(file), open_file(file);
      break;
    case READ: case LOAD: case COPY:
      if (rank == actor) check_contents(file, operation == READ ? PREAD : operation == LOAD ? LOAD_FROM_MAPPING : SENDFILE, offset, length);
      break;
    case GET_SIZE:
      if (rank == actor) CHECK(execute(STAT_SIZE + length % 3, file, 0, 0) == file->size);
      break;
    case LOCK:
      check_lock(file, actor);
      break;
    case MOVE_DIRECTORY:
      move_directory(actor);
      break;
    case WRITE_TOGETHER:
      write_together(file, offset, length);
      break;
    case APPEND_TOGETHER:
      append_together(file, length);
      break;
    default:
      increment_together(file, offset);
  }
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argument_count, char **arguments) {
  initialize_mpi(MPI_THREAD_FUNNELED);
  CHECK(argument_count == 2 && (root_directory = open(".", O_RDONLY | O_DIRECTORY)) >= 0);
  initialize_executors(atoi(arguments[1]));
  if (rank == 0) CHECK(mkdir("first", 0755) == 0 && mkdir("second", 0755) == 0 && mkdir("first/work", 0755) == 0);
  for (int index = 0; index < FILE_COUNT; index++) {
    sprintf(files[index].name, "file-%d", index);
    files[index].mapping_flags = index < SHARED_MAPPING_COUNT ? MAP_SHARED : index == PRIVATELY_MAPPED_INDEX ? MAP_PRIVATE : 0;
    files[index].mapping_rank = index < SHARED_MAPPING_COUNT ? index * (rank_count - 1) : rank_count;
    open_file(&files[index]);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  CHECK(chdir("first/work") == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int step; read_step(&step); report_step(step, seed)) {
    for (int count = 0; count < OPERATIONS_PER_STEP; count++) run_operation();
  }
  return MPI_Finalize();
}
