// The functions of pmi.c that pmix.c uses. All return 0 on success.
#pragma once

enum { PMI_MAX_VALUE_BYTES = 1024 };

int PMI_Init(int *spawned);
int PMI_Finalize(void);
int PMI_Abort(int exit_code, const char *message);
// Makes the process's puts visible to the ranks that complete a barrier later.
int publish_puts(int own_rank);
// Enters the barrier of ranks, such as "0-3,8", and waits for a moment. entry_count becomes -1 while the barrier is pending, and
// otherwise the number of values that the job has published.
int poll_group_barrier(const char *ranks, long *entry_count);
int PMI_Get_clique_size(int *size);
int PMI_Get_clique_ranks(int *ranks, int capacity);
// Returns the number of ranks in each VM but the last.
int get_vm_size(void);
int PMI_KVS_Put(const char *name, const char *key, const char *value);
int PMI_KVS_Get(const char *name, const char *key, char *value, int capacity);
int PMI_Get_appnum(int *index);
int PMI_Get_rank(int *rank);
int PMI_Get_size(int *rank_count);
