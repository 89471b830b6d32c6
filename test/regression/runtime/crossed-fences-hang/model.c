#include <semaphore.h>
#include <stdint.h>

#include "gate.h"

// The declarations follow the ABI of the PMIx standard.
enum { TYPE_STRING = 3, SCOPE_GLOBAL = 3, VALUE_BYTES = 1500 };
struct process { char namespace[256]; uint32_t rank; };
struct value { uint16_t type; char *string; char padding[16]; };
int PMIx_Init(struct process *, void *, size_t), PMIx_Finalize(void *, size_t), PMIx_Commit(void);
int PMIx_Put(uint8_t, const char *, struct value *), PMIx_Get(struct process *, const char *, void *, size_t, struct value **);
int PMIx_Fence_nb(struct process *, size_t, void *, size_t, void (*)(int, void *), void *);

static struct process self;

static struct process name_rank(uint32_t rank) {
  struct process process = self;
  process.rank = rank;
  return process;
}

static char *format_value(uint32_t rank, int round) {
  static char text[VALUE_BYTES];
  snprintf(text, sizeof text, "%*u-%d", VALUE_BYTES - 10, rank, round);
  return text;
}

static void put_value(int round) {
  REQUIRE(PMIx_Put(SCOPE_GLOBAL, "key", &(struct value){.type = TYPE_STRING, .string = format_value(self.rank, round)}) == 0 && PMIx_Commit() == 0);
}

static void expect_value(uint32_t rank, int round) {
  struct process process = name_rank(rank);
  struct value *value;
  REQUIRE(PMIx_Get(&process, "key", NULL, 0, &value) == 0 && strcmp(value->string, format_value(rank, round)) == 0);
}

static void end_fence(int status, void *ended) {
  REQUIRE(status == 0 && sem_post(ended) == 0);
}

int main(void) {
  REQUIRE(PMIx_Init(&self, NULL, 0) == 0);
  struct process pair[] = {name_rank(0), name_rank(1)};
  sem_t pair_ended, all_ended;
  REQUIRE(sem_init(&pair_ended, 0, 0) == 0 && sem_init(&all_ended, 0, 0) == 0);
  put_value(1);
  if (self.rank == 0) {
    REQUIRE(PMIx_Fence_nb(NULL, 0, NULL, 0, end_fence, &all_ended) == 0);
    REQUIRE(PMIx_Fence_nb(pair, 2, NULL, 0, end_fence, &pair_ended) == 0);
  }
  print_line("waiting");
  wait_for_gate("fence");
  if (self.rank == 1) REQUIRE(PMIx_Fence_nb(pair, 2, NULL, 0, end_fence, &pair_ended) == 0);
  if (self.rank < 2) {
    REQUIRE(sem_wait(&pair_ended) == 0);
    expect_value(1 - self.rank, 1);
  }
  if (self.rank != 0) REQUIRE(PMIx_Fence_nb(NULL, 0, NULL, 0, end_fence, &all_ended) == 0);
  REQUIRE(sem_wait(&all_ended) == 0);
  for (uint32_t rank = 0; rank < 3; rank++) expect_value(rank, 1);
  printf("result: rank %u is right\n", self.rank);
  return PMIx_Finalize(NULL, 0);
}
