// Stops a program whose MPI library has not joined the job. Such a library makes each rank a job of
// one rank, and all of them would compute the whole problem into the same files. So would
// a launcher such as mpirun that every rank starts. In a job whose script runs once, a launcher starts a step instead.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <poll.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include "library.h"

// MPI_COMM_WORLD in the ABI of MPICH, whose libraries all export MPIR_Dup_fn.
enum { MPICH_WORLD = 0x44000000 };

// Returns 0 for a library whose ABI is neither that of Open MPI nor that of MPICH.
static int get_world_size(void *library) {
  int size = 0;
  int (*get_size)(long communicator, int *size) = dlsym(library, "PMPI_Comm_size");
  // A program has its own copy of Open MPI's variable, which the library uses too.
  void *world = dlsym(RTLD_DEFAULT, "ompi_mpi_comm_world");
  if (!world) world = dlsym(library, "ompi_mpi_comm_world");
  if (get_size && (world || dlsym(library, "MPIR_Dup_fn"))) get_size(world ? (long)world : MPICH_WORLD, &size);
  return size;
}

// Mirrored in internal/host/step.
static const char allocation_path[] = "/.gang/lib/allocation", command_path[] = "/.gang/bin/gang", pmi_address_variable[] = "GANG_PMI_ADDRESS";

bool is_in_allocation(void) { return syscall(SYS_access, allocation_path, F_OK) == 0; }

static char rank_count_entry[32];

char *get_rank_count_entry(void) { return *rank_count_entry ? rank_count_entry : NULL; }

void fail_rank(const char *reason, ...) {
  bool is_in_task = is_in_allocation(), is_in_rank = is_rank_process() && !is_in_task;
  if (is_in_task) dprintf(STDERR_FILENO, "gang: a task ");
  int descriptor = is_in_rank ? open(FAILURE_PATH, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600) : -1;
  va_list arguments;
  va_start(arguments, reason);
  vdprintf(descriptor < 0 ? STDERR_FILENO : descriptor, reason, arguments);
  va_end(arguments);
  if (descriptor >= 0) kill(get_main_pid(), SIGKILL);
  if (is_in_task) dprintf(STDERR_FILENO, "\n"), kill(-getsid(0), SIGKILL);
  _exit(EXIT_FAILURE);
}

// Accepts suffixes such as those of mpirun.openmpi and mpiexec.hydra.
static bool is_launcher(const char *name) {
  static const char *const launchers[] = {"mpirun", "mpiexec", "orterun", "prterun", "oshrun", "srun", "aprun", "jsrun"};
  for (size_t index = 0; index < sizeof launchers / sizeof *launchers; index++) {
    size_t length = strlen(launchers[index]);
    if (strncmp(name, launchers[index], length) == 0 && (name[length] == '\0' || name[length] == '.')) return true;
  }
  return false;
}

// MPICH's launcher works in a job of one rank, where it starts all processes in that VM.
static bool is_hydra(void) {
  char path[PATH_MAX] = "";
  return readlink("/proc/self/exe", path, sizeof path - 1) > 0 && strstr(basename(path), "hydra");
}

// The path of the executable tells which library's launcher this is.
static void start_step(int argument_count, char **arguments) {
  char executable[PATH_MAX] = "", *step_arguments[argument_count + 3];
  step_arguments[0] = "gang-launcher", step_arguments[1] = executable;
  memcpy(step_arguments + 2, arguments, (argument_count + 1) * sizeof *arguments);
  if (readlink("/proc/self/exe", executable, sizeof executable - 1) > 0) syscall(SYS_execve, command_path, step_arguments, environ);
  dprintf(STDERR_FILENO, "gang: %s cannot start a step: %m\n", program_invocation_short_name);
  _exit(EXIT_FAILURE);
}

__attribute__((constructor)) static void intercept_launcher(int argument_count, char **arguments) {
  const char *rank_count = getenv("GANG_RANK_COUNT") ?: "0";
  if (atoi(rank_count) > 1) snprintf(rank_count_entry, sizeof rank_count_entry, "GANG_RANK_COUNT=%d", atoi(rank_count));
  bool is_query = argument_count < 2 || (argument_count == 2 && arguments[1][0] == '-' && !strchr(arguments[1], '='));  // Such as --version.
  if (is_query || !is_launcher(program_invocation_short_name)) return;
  if (is_in_allocation()) start_step(argument_count, arguments);
  if (atoi(rank_count) < 1) return;
  if (atoi(rank_count) > 1) {
    fail_rank("started %s, which would run a copy of the model for each of the %s ranks: the script already runs once for each rank. "
              "Add --once to `gang run`, or give it the model itself",
              program_invocation_short_name, rank_count);
  } else if (!is_hydra()) {
    fail_rank("started %s, which cannot run inside a job without --once: add that to `gang run`, and give the number of ranks with -n",
              program_invocation_short_name);
  }
}

// A rank that has joined the job may start what it likes, such as a serial tool that calls MPI_Init.
static void allow_other_worlds(void) {
  char *rank_count = getenv("GANG_RANK_COUNT");
  if (rank_count) memset(rank_count, '0', strlen(rank_count));
  *rank_count_entry = '\0';
}

// Returns -1 if no process of the VM has the socket. The address is that of vnet.Endpoint.SetSocketResolver.
static int fetch_pmi_socket(int rank) {
  enum { MAX_ATTEMPT_COUNT = 3000, RETRY_MICROSECONDS = 10000 };
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  socklen_t length = sizeof address.sun_family + 1 + sprintf(address.sun_path + 1, "gang/pmi/%d", rank);
  int descriptor = socket(AF_UNIX, SOCK_STREAM, 0);
  for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    if (connect(descriptor, &address, length) == 0) return descriptor;
    if (errno != EAGAIN && errno != EINTR) break;
    usleep(RETRY_MICROSECONDS);
  }
  close(descriptor);
  return -1;
}

// The server of a step's task confirms a new connection with one byte.
static int connect_task_server(const char *name) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  socklen_t length = sizeof address.sun_family + 1 + sprintf(address.sun_path + 1, "%.100s", name);
  int descriptor = socket(AF_UNIX, SOCK_STREAM, 0);
  char confirmation;
  if (TEMP_FAILURE_RETRY(connect(descriptor, &address, length)) == 0 && TEMP_FAILURE_RETRY(recv(descriptor, &confirmation, 1, 0)) == 1) return descriptor;
  close(descriptor);
  return -1;
}

void recover_pmi_socket(void) {
  const char *number = getenv("PMI_FD"), *rank = getenv("PMI_RANK");
  if (!number || !rank || !is_rank_process()) return;
  struct stat status;
  bool is_open = fstat(atoi(number), &status) == 0;
  if (is_open && S_ISSOCK(status.st_mode)) return;
  const char *task_address = getenv(pmi_address_variable);
  int descriptor = task_address ? connect_task_server(task_address) : fetch_pmi_socket(atoi(rank));
  if (descriptor < 0) {
    fprintf(stderr, "gang: %s cannot join the job: descriptor %s (PMI_FD) is closed in all processes of the rank, or another MPI program uses it\n",
            program_invocation_short_name, number);
  } else if (!is_open && descriptor != atoi(number) && dup2(descriptor, atoi(number)) >= 0) {
    close(descriptor);
  } else {
    char text[16];
    snprintf(text, sizeof text, "%d", descriptor);
    setenv("PMI_FD", text, true);
  }
}

void refuse_second_program(void) {
  const char *descriptor = getenv("PMI_FD");
  if (!descriptor || !is_rank_process()) return;
  struct pollfd server = {.fd = atoi(descriptor)};
  if (poll(&server, 1, 0) == 1 && server.revents & POLLHUP) {
    fail_rank("started a second MPI program, %s, and a job can run only one for each launcher: start each with mpirun in a script under `gang run --once`",
              program_invocation_short_name);
  }
}

void verify_world_size(void *initializer) {
  bool has_server = getenv("PMI_FD");
  const char *expected = get_rank_count_entry() ? strchr(rank_count_entry, '=') + 1 : has_server ? getenv("PMI_SIZE") : NULL;
  Dl_info object;
  if (!expected || atoi(expected) <= 1 || !dladdr(initializer, &object)) return;
  void *library = dlopen(object.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
  if (!library) return;
  bool is_alone = get_world_size(library) == 1;
  dlclose(library);
  if (is_alone && has_server) {
    fail_rank("did not join the job: MPI_COMM_WORLD has 1 rank, expected %s: %s does not use the PMI-1 server in PMI_FD. Use another build of MPI",
              expected, object.dli_fname);
  } else if (is_alone) {
    fail_rank("did not join the job: MPI_COMM_WORLD has 1 rank, expected %s, because a wrapper removed PMI_FD from the environment of %s", expected,
              program_invocation_short_name);
  }
  allow_other_worlds();
}
