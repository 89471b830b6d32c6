#pragma once
#include <stdbool.h>

// Set once the process has passed MADV_FREE to madvise.
extern _Atomic bool has_freed_pages;
