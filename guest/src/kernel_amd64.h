#pragma once

#include <errno.h>

// Makes a system call, and returns its result or a negated errno.
static inline long call_kernel(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
  register long r10 __asm__("r10") = fourth, r8 __asm__("r8") = fifth, r9 __asm__("r9") = sixth;
  __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
  return number;
}

// Like call_kernel, but repeats an interrupted call. mark is the sixth argument, and does not stay
// in its register, where another call would inherit it.
static inline long invoke_syscall(long number, const long arguments[5], long mark) {
  long result;
  do {
    register long fourth __asm__("r10") = arguments[3], fifth __asm__("r8") = arguments[4], sixth __asm__("r9") = mark;
    __asm__ volatile("syscall; xor %%r9d, %%r9d"
                     : "=a"(result), "+r"(sixth)
                     : "a"(number), "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(fourth), "r"(fifth)
                     : "rcx", "r11", "cc", "memory");
  } while (result == -EINTR);
  return result;
}

// Converts a result of call_kernel to the convention of the C library.
static inline long convert_to_errno(long result) {
  if ((unsigned long)result < -4095ul) return result;
  errno = -result;
  return -1;
}
