#include <semaphore.h>
#include <stdint.h>

#include "gate.h"

// The declarations follow the ABI of the PMIx standard.
enum { TYPE_STRING = 3, SCOPE_GLOBAL = 3, ERR_BAD_PARAM = -27, VALUE_BYTES = 1500 };
struct process { char namespace[256]; uint32_t rank; };
struct value { uint16_t type; char *string; char padding[16]; };
int PMIx_Init(struct process *, void *, size_t), PMIx_Finalize(void *, size_t), PMIx_Commit(void);
int PMIx_Put(uint8_t, const char *, struct value *), PMIx_Get(struct process *, const char *, void *, size_t, struct value **);
int PMIx_Fence(struct process *, size_t, void *, size_t);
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
  put_value(0);
  REQUIRE(PMIx_Fence(NULL, 0, NULL, 0) == 0);
  uint32_t partner = 2 - self.rank;
  struct process pair[] = {self, name_rank(partner)}, all = name_rank(UINT32_MAX - 1), other = name_rank(0);
  if (self.rank == 1) REQUIRE(PMIx_Fence(&other, 1, NULL, 0) == ERR_BAD_PARAM);
  for (int round = 1; round <= 2 && self.rank != 1; round++) {
    if (round == 2) print_line("waiting");
    if (round == 2 && self.rank == 2) wait_for_gate("fence");
    put_value(round);
    REQUIRE(PMIx_Fence(pair, 2, NULL, 0) == 0);
    expect_value(partner, round);
    REQUIRE(PMIx_Fence(pair, 2, NULL, 0) == 0);
  }
  put_value(3);
  sem_t ended;
  REQUIRE(sem_init(&ended, 0, 0) == 0 && PMIx_Fence_nb(self.rank == 0 ? NULL : &all, self.rank != 0, NULL, 0, end_fence, &ended) == 0 && sem_wait(&ended) == 0);
  for (uint32_t rank = 0; rank < 3; rank++) expect_value(rank, 3);
  printf("result: rank %u is right\n", self.rank);
  return PMIx_Finalize(NULL, 0);
}
