#pragma once

#include <sched.h>

// These two replace the system calls, and return what the kernel would: a result or a negated errno.
long get_affinity(pid_t id, size_t size, cpu_set_t *result);
long set_affinity(pid_t id, size_t size, const cpu_set_t *request);
