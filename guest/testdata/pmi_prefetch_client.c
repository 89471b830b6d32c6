// Gets keys as MPICH does, through the prefetch. It prints each reply, and then how many gets went to the server singly.
#include "../src/pmi_prefetch.c"

__thread struct thread_state this_thread;

static int forwarded_count;

// The small reads split the longer replies.
static void exchange(int descriptor, const char *request) {
  if (!accept_pmi_request(descriptor, request, strlen(request))) {
    forwarded_count += strncmp(request, get_command, strlen(get_command)) == 0;
    if (write(descriptor, request, strlen(request)) < 0) exit(1);
  }
  char part[90];
  ssize_t count;
  do {
    if ((count = read_pmi_reply(descriptor, part, sizeof part, read)) <= 0) exit(1);
    fwrite(part, 1, count, stdout);
  } while (part[count - 1] != '\n');
}

int main(void) {
  begin_pmi_prefetch();
  for (char request[256]; fgets(request, sizeof request, stdin);) exchange(atoi(getenv("PMI_FD")), request);
  printf("%d forwarded\n", forwarded_count);
}
