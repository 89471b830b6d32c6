// Finds loops of MPI tests that only a message can end. See journal/stalled-jobs.md.
//
// A program that computes between two tests changes its registers or its stack, if only by a loop
// index. A loop that only waits returns to the same ones again and again.
#pragma once

#include <stdbool.h>

// The callee-saved registers at an intercepted call, as trampolines_amd64.S stores them.
struct saved_registers {
  long words[6];
};

// Set when the thread reads a clock outside MPI.
extern __thread bool has_read_clock;

// Only the timed thread calls these two. stack_pointer is the address of the test's return address.
void record_test_state(const struct saved_registers *registers, const long *stack_pointer);
// Reports, once for each record_test_state, that the caller of a test is in the recorded state again.
bool has_test_state_recurred(const struct saved_registers *registers, const long *stack_pointer);
