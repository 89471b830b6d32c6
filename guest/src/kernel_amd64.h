#pragma once

#include <errno.h>

// Makes a system call, and returns its result or a negated errno.
static inline long call_kernel(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
  register long r10 __asm__("r10") = fourth, r8 __asm__("r8") = fifth, r9 __asm__("r9") = sixth;
  __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
  return number;
}

// Converts a result of call_kernel to the convention of the C library.
static inline long convert_to_errno(long result) {
  if ((unsigned long)result < -4095ul) return result;
  errno = -result;
  return -1;
}
