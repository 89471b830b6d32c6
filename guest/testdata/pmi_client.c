// Uses libpmi.so as Open MPI does, and prints what it reads from the next rank.
#include <stdio.h>

int PMI_Init(int *), PMI_Get_rank(int *), PMI_Get_size(int *), PMI_Get_appnum(int *), PMI_Barrier(void), PMI_Finalize(void);
int PMI_KVS_Put(const char *, const char *, const char *), PMI_KVS_Get(const char *, const char *, char *, int);

int main(void) {
  int spawned, rank, size, application;
  char key[64], value[64];
  if (PMI_Init(&spawned) || PMI_Get_rank(&rank) || PMI_Get_size(&size) || PMI_Get_appnum(&application)) return 1;
  sprintf(key, "key-%d", rank);
  sprintf(value, "value of %d", rank);
  if (PMI_KVS_Put("1", key, value) || PMI_Barrier()) return 2;
  sprintf(key, "key-%d", (rank + 1) % size);
  if (!PMI_KVS_Get("1", "missing", value, sizeof value) || !PMI_KVS_Get("1", key, value, 3)) return 3;
  if (PMI_KVS_Get("1", key, value, sizeof value)) return 4;
  if (rank == 0) printf("application %d: %s\n", application, value);
  return PMI_Finalize();
}
