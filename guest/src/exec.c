// Keeps this library in LD_PRELOAD, and the rank count that it checks, when a wrapper script replaces
// or removes these variables.
//
// The wrappers may run in a child of vfork, so they neither allocate nor look up symbols.
#include <dlfcn.h>
#include <errno.h>
#include <spawn.h>
#include <string.h>
#include <unistd.h>

#include "library.h"

static const char preload_prefix[] = "LD_PRELOAD=", pmi_prefix[] = "PMI_FD=", rank_count_prefix[] = "GANG_RANK_COUNT=";
static const char *own_path;
// In an allocation, any program may be a launcher that this library must replace.
static bool is_always_needed;

static void *_Atomic next_execve, *_Atomic next_execvpe, *_Atomic next_posix_spawn, *_Atomic next_posix_spawnp;

#define RESOLVE(function) ((__typeof__(function) *)resolve_symbol(&next_##function, #function))

__attribute__((constructor)) static void resolve_exec(void) {
  Dl_info own;
  if (dladdr(&own_path, &own)) own_path = own.dli_fname;
  int saved_errno = errno;
  is_always_needed = is_in_allocation();
  errno = saved_errno;
  (void)RESOLVE(execve), (void)RESOLVE(execvpe), (void)RESOLVE(posix_spawn), (void)RESOLVE(posix_spawnp);
}

// What a new program's environment needs.
struct preload_repair {
  bool is_needed;  // The program may be the rank's MPI program, and would not load this library.
  size_t entry_count;
  char *rank_count_entry;  // NULL unless it is missing.
  const char *libraries;  // The value of LD_PRELOAD.
};

static bool has_prefix(const char *entry, const char *prefix) { return strncmp(entry, prefix, strlen(prefix)) == 0; }

static struct preload_repair inspect_environment(char *const *environment) {
  struct preload_repair repair = {.libraries = "", .rank_count_entry = get_rank_count_entry()};
  repair.is_needed = is_always_needed || repair.rank_count_entry;
  for (; environment && environment[repair.entry_count]; repair.entry_count++) {
    const char *entry = environment[repair.entry_count];
    if (has_prefix(entry, preload_prefix)) repair.libraries = entry + strlen(preload_prefix);
    repair.is_needed |= has_prefix(entry, pmi_prefix);
    if (has_prefix(entry, rank_count_prefix)) repair.rank_count_entry = NULL;
  }
  repair.is_needed = repair.is_needed && own_path && (repair.rank_count_entry || !strstr(repair.libraries, own_path));
  return repair;
}

// Fills entries with environment, in which preload replaces LD_PRELOAD.
static void repair_environment(char *const *environment, const struct preload_repair *repair, char **entries, char *preload) {
  char *end = stpcpy(stpcpy(preload, preload_prefix), repair->libraries);
  if (!strstr(repair->libraries, own_path)) stpcpy(stpcpy(end, *repair->libraries ? ":" : ""), own_path);
  for (; environment && *environment; environment++) {
    if (!has_prefix(*environment, preload_prefix)) *entries++ = *environment;
  }
  entries[0] = preload, entries[1] = repair->rank_count_entry, entries[2] = NULL;
}

// Returns the result of call, in which the variable environment names this library.
#define RETURN_WITH_PRELOAD(call)                                                       \
  struct preload_repair repair = inspect_environment(environment);                      \
  if (!repair.is_needed) return call;                                                   \
  char *entries[repair.entry_count + 3];                                                \
  char preload[sizeof preload_prefix + strlen(repair.libraries) + 1 + strlen(own_path)]; \
  repair_environment(environment, &repair, entries, preload);                           \
  environment = entries;                                                                \
  return call

EXPORT int execve(const char *path, char *const arguments[], char *const environment[]) {
  RETURN_WITH_PRELOAD(RESOLVE(execve)(path, arguments, environment));
}

EXPORT int execvpe(const char *file, char *const arguments[], char *const environment[]) {
  RETURN_WITH_PRELOAD(RESOLVE(execvpe)(file, arguments, environment));
}

EXPORT int execv(const char *path, char *const arguments[]) { return execve(path, arguments, environ); }

EXPORT int execvp(const char *file, char *const arguments[]) { return execvpe(file, arguments, environ); }

EXPORT int posix_spawn(pid_t *pid, const char *path, const posix_spawn_file_actions_t *actions, const posix_spawnattr_t *attributes,
                       char *const arguments[], char *const environment[]) {
  RETURN_WITH_PRELOAD(RESOLVE(posix_spawn)(pid, path, actions, attributes, arguments, environment));
}

EXPORT int posix_spawnp(pid_t *pid, const char *file, const posix_spawn_file_actions_t *actions, const posix_spawnattr_t *attributes,
                        char *const arguments[], char *const environment[]) {
  RETURN_WITH_PRELOAD(RESOLVE(posix_spawnp)(pid, file, actions, attributes, arguments, environment));
}
