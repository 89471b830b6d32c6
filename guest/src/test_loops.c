#include "test_loops.h"

#include <string.h>
#include <sys/auxv.h>

enum {
  STACK_WORD_COUNT = 128,
  // Another stack than the initial one may end right above the caller.
  MAX_STACK_DEPTH_BYTES = 1 << 27,
};

__thread bool has_read_clock;

// The state of the caller at an earlier test.
static struct {
  struct saved_registers registers;
  long stack[STACK_WORD_COUNT];
  size_t stack_bytes;
  // It is null while there is no state to compare with.
  const long *stack_pointer;
} reference;

void record_test_state(const struct saved_registers *registers, const long *stack_pointer) {
  reference.stack_pointer = NULL;
  // The kernel's random bytes lie at the end of the initial stack.
  size_t depth_bytes = getauxval(AT_RANDOM) - (size_t)stack_pointer;
  if (depth_bytes > MAX_STACK_DEPTH_BYTES) return;
  reference.stack_bytes = depth_bytes < sizeof reference.stack ? depth_bytes : sizeof reference.stack;
  reference.registers = *registers;
  memcpy(reference.stack, stack_pointer, reference.stack_bytes);
  reference.stack_pointer = stack_pointer;
  has_read_clock = false;
}

bool has_test_state_recurred(const struct saved_registers *registers, const long *stack_pointer) {
  // A loop that reads the clock may end by itself.
  if (stack_pointer != reference.stack_pointer || has_read_clock ||
      memcmp(&reference.registers, registers, sizeof reference.registers) != 0 ||
      memcmp(reference.stack, stack_pointer, reference.stack_bytes) != 0) {
    return false;
  }
  reference.stack_pointer = NULL;
  return true;
}
