// Checks that every message between two ranks arrives exactly once, intact and in send order.
//
// The traffic is a pure function of the seed, so each receiver knows the size and the bytes of
// every message from each sender. Stdout is the same in every run. A violation is reported on
// stderr and ends the job with exit code 1.
#include <errno.h>
#include <getopt.h>
#include <inttypes.h>
#include <limits.h>
#include <mpi.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MAX_THREADS = 16, HEADER_WORDS = 2, BURST_MESSAGE_WORDS = 512, BURST_INTERVAL = 4 };

static const char usage[] =
    "Usage: message_check [OPTION]...\n"
    "  --rounds N           rounds of traffic (100)\n"
    "  --seed N             selects the traffic (1)\n"
    "  --pause-ms N         one rank stops receiving for this long in each round (10)\n"
    "  --burst-kib N        small messages sent to that rank in every fourth round (8192)\n"
    "  --max-message-kib N  size of the largest message (1024)\n"
    "  --report-interval N  rounds between lines on stdout (10)\n"
    "  --threads N          threads with their own traffic, under MPI_THREAD_MULTIPLE (1)\n"
    "  --child              each rank also checks a pair of pipes to a child process\n"
    "  --inject FAULT       test the checker: drop, duplicate, reorder or corrupt one message\n";

enum fault { FAULT_NONE, FAULT_DROP, FAULT_DUPLICATE, FAULT_REORDER, FAULT_CORRUPT };

static struct {
  int round_count, seed, pause_milliseconds, burst_kibibytes, max_message_kibibytes, report_interval, thread_count;
  bool has_child;
  enum fault fault;
} options = {100, 1, 10, 8192, 1024, 10, 1, false, FAULT_NONE};

static int rank, rank_count;

enum { TOTAL_MESSAGES, TOTAL_BYTES, TOTAL_CHECKSUM, TOTAL_COUNT };

// The traffic of one thread. The arrays are indexed by peer.
struct channel {
  int index;
  MPI_Comm communicator;
  uint64_t *sent_counts, *received_counts, *due_counts;
  uint64_t *receive_buffer;
  uint64_t totals[TOTAL_COUNT];
};

__attribute__((format(printf, 1, 2), noreturn)) static void fail(const char *format, ...) {
  char text[256];
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(text, sizeof text, format, arguments);
  va_end(arguments);
  fprintf(stderr, "message_check: rank %d: %s\n", rank, text);
  // Unlike MPI_Abort, exit leaves the launcher time to forward the message.
  _exit(1);
}

static void *allocate_zeros(size_t count, size_t size) {
  void *memory = calloc(count + 1, size);
  if (!memory) fail("cannot allocate %zu elements of %zu bytes", count, size);
  return memory;
}

// The finalizer of SplitMix64.
static uint64_t hash_pair(uint64_t first, uint64_t second) {
  uint64_t value = first * 0x9e3779b97f4a7c15 + second + 1;
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

// Traffic.

static uint64_t hash_stream(const struct channel *channel, int source, int destination) {
  return hash_pair(hash_pair(hash_pair(options.seed, channel->index), source), destination);
}

static int get_paused_rank(int round) { return hash_pair(options.seed, round) % rank_count; }

// Returns the number of messages with which source fills the socket buffers of the paused rank.
static int count_burst_messages(int round, int source, int destination) {
  bool is_burst = round % BURST_INTERVAL == 0 && destination == get_paused_rank(round) &&
                  source == (destination + 1) % rank_count;
  return is_burst ? options.burst_kibibytes / (BURST_MESSAGE_WORDS * 8 / 1024) : 0;
}

// The pair 0 and 1 is far busier than the ring, rank 0 hears from many ranks, and others are rare.
static int count_messages(const struct channel *channel, int round, int source, int destination) {
  uint64_t random = hash_pair(hash_stream(channel, source, destination), ~round);
  int count = count_burst_messages(round, source, destination);
  if (source + destination == 1) return count + 16 + random % 48;
  if (destination == (source + 1) % rank_count) return count + 2 + random % 6;
  if (destination == 0) return count + random % 3;
  return count + (random % rank_count == 0);
}

static int get_max_word_count(void) { return HEADER_WORDS + BURST_MESSAGE_WORDS + options.max_message_kibibytes * 128; }

// Messages in a burst are small enough for the eager protocol, so MPI writes them to the socket
// without waiting for the receiver.
static int get_word_count(uint64_t key, bool is_burst) {
  if (is_burst) return BURST_MESSAGE_WORDS;
  int limit = key % 64 == 0 ? get_max_word_count() - HEADER_WORDS : key % 8 == 0 ? BURST_MESSAGE_WORDS : 32;
  return HEADER_WORDS + (key >> 8) % limit;
}

// A message is its sequence number, its round, and then words that depend on its key.
static uint64_t get_payload_word(uint64_t key, int index) { return (key | 1) * (index + 1); }

// Sending.

// Returns the sequence number to send in place of sequence. The fault is in the ring stream of rank 0.
static uint64_t inject_sequence_fault(int destination, uint64_t sequence) {
  if (rank != 0 || destination != 1 % rank_count) return sequence;
  if (options.fault == FAULT_DROP && sequence >= 1) return sequence + 1;
  if (options.fault == FAULT_DUPLICATE && sequence >= 1) return sequence - 1;
  if (options.fault == FAULT_REORDER && sequence <= 1) return 1 - sequence;
  return sequence;
}

// Starts the next message to destination, and returns its buffer.
static uint64_t *start_send(struct channel *channel, int round, int destination, MPI_Request *request) {
  uint64_t sequence = inject_sequence_fault(destination, channel->sent_counts[destination]++);
  uint64_t key = hash_pair(hash_stream(channel, rank, destination), sequence);
  int word_count = get_word_count(key, count_burst_messages(round, rank, destination) > 0);
  uint64_t *words = allocate_zeros(word_count, sizeof *words);
  words[0] = sequence;
  words[1] = round;
  for (int index = HEADER_WORDS; index < word_count; index++) words[index] = get_payload_word(key, index);
  if (options.fault == FAULT_CORRUPT && rank == 0 && word_count > HEADER_WORDS) words[word_count - 1] ^= 1;
  MPI_Isend(words, word_count, MPI_UINT64_T, destination, key % 1000, channel->communicator, request);
  return words;
}

// Receiving.

static void check_message(struct channel *channel, const MPI_Status *status) {
  const uint64_t *words = channel->receive_buffer;
  int source = status->MPI_SOURCE, word_count;
  MPI_Get_count(status, MPI_UINT64_T, &word_count);
  uint64_t sequence = channel->received_counts[source]++;
  if (word_count < HEADER_WORDS) fail("message %" PRIu64 " from rank %d has no header", sequence, source);
  if (words[0] != sequence) {
    fail("message from rank %d has sequence number %" PRIu64 ", expected %" PRIu64, source, words[0], sequence);
  }
  uint64_t key = hash_pair(hash_stream(channel, source, rank), sequence);
  int expected_count = get_word_count(key, count_burst_messages(words[1], source, rank) > 0);
  if (word_count != expected_count || status->MPI_TAG != (int)(key % 1000)) {
    fail("message %" PRIu64 " from rank %d has %d words and tag %d, expected %d and %d", sequence, source,
         word_count, status->MPI_TAG, expected_count, (int)(key % 1000));
  }
  for (int index = HEADER_WORDS; index < word_count; index++) {
    if (words[index] != get_payload_word(key, index)) {
      fail("message %" PRIu64 " from rank %d is corrupt at word %d", sequence, source, index);
    }
  }
  channel->totals[TOTAL_MESSAGES]++;
  channel->totals[TOTAL_BYTES] += word_count * sizeof *words;
  channel->totals[TOTAL_CHECKSUM] += (uint32_t)hash_pair(key, words[1]);
}

// Receives with wildcards until nothing of this round is due. Messages of later rounds may come too.
static void receive_round(struct channel *channel, int round) {
  for (int source = 0; source < rank_count; source++) {
    channel->due_counts[source] += count_messages(channel, round, source, rank);
    while (channel->received_counts[source] < channel->due_counts[source]) {
      MPI_Status status;
      MPI_Recv(channel->receive_buffer, get_max_word_count(), MPI_UINT64_T, MPI_ANY_SOURCE, MPI_ANY_TAG,
               channel->communicator, &status);
      check_message(channel, &status);
    }
  }
}

static void run_round(struct channel *channel, int round) {
  int send_count = 0;
  for (int peer = 0; peer < rank_count; peer++) send_count += count_messages(channel, round, rank, peer);
  MPI_Request *requests = allocate_zeros(send_count, sizeof *requests);
  uint64_t **buffers = allocate_zeros(send_count, sizeof *buffers);
  for (int peer = 0, index = 0; peer < rank_count; peer++) {
    for (int left = count_messages(channel, round, rank, peer); left > 0; left--, index++) {
      buffers[index] = start_send(channel, round, peer, &requests[index]);
    }
  }
  if (rank == get_paused_rank(round)) usleep(options.pause_milliseconds * 1000);
  receive_round(channel, round);
  for (int index = 0; index < send_count; index++) {
    MPI_Wait(&requests[index], MPI_STATUS_IGNORE);
    free(buffers[index]);
  }
  free(buffers);
  free(requests);
}

// The child process answers each value with a hash of all values so far.

static struct {
  pid_t pid;
  int request_descriptor, reply_descriptor;
  uint64_t expected_reply;
} child;

static void start_child(void) {
  int requests[2], replies[2];
  if (pipe(requests) || pipe(replies) || (child.pid = fork()) < 0) fail("cannot start a child: errno %d", errno);
  close(requests[child.pid ? 0 : 1]);
  close(replies[child.pid ? 1 : 0]);
  if (child.pid == 0) {
    for (uint64_t value, state = 0; read(requests[0], &value, sizeof value) == sizeof value;) {
      state = hash_pair(state, value);
      if (write(replies[1], &state, sizeof state) != sizeof state) _exit(1);
    }
    _exit(0);
  }
  child.request_descriptor = requests[1];
  child.reply_descriptor = replies[0];
}

// The reply is read after the round, so a pipe nearly always holds data.
static void send_child_request(uint64_t value) {
  child.expected_reply = hash_pair(child.expected_reply, value);
  if (write(child.request_descriptor, &value, sizeof value) != sizeof value) fail("write to child: errno %d", errno);
}

static void check_child_reply(void) {
  uint64_t reply = 0;
  if (read(child.reply_descriptor, &reply, sizeof reply) != sizeof reply || reply != child.expected_reply) {
    fail("child replied %" PRIx64 ", expected %" PRIx64, reply, child.expected_reply);
  }
}

static void stop_child(void) {
  int status = -1;
  close(child.request_descriptor);
  if (waitpid(child.pid, &status, 0) != child.pid || status != 0) fail("child has wait status %d, expected 0", status);
}

// Main program.

// No rank passes the Allreduce before all have entered it, so the totals cover whole rounds.
static void report_totals(const char *label, int round, const uint64_t *totals, MPI_Comm communicator) {
  uint64_t sums[TOTAL_COUNT];
  MPI_Allreduce(totals, sums, TOTAL_COUNT, MPI_UINT64_T, MPI_SUM, communicator);
  if (rank != 0) return;
  printf("%s %d: %" PRIu64 " messages, %" PRIu64 " bytes, checksum %016" PRIx64 "\n", label, round,
         sums[TOTAL_MESSAGES], sums[TOTAL_BYTES], sums[TOTAL_CHECKSUM]);
  fflush(stdout);
}

static void check_no_extra_message(const struct channel *channel) {
  int is_pending;
  MPI_Status status;
  MPI_Barrier(channel->communicator);
  MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, channel->communicator, &is_pending, &status);
  if (is_pending) fail("a message from rank %d arrived after the last round", status.MPI_SOURCE);
}

static void *run_channel(void *argument) {
  struct channel *channel = argument;
  bool is_main = channel->index == 0;
  for (int round = 1; round <= options.round_count; round++) {
    if (is_main && options.has_child) send_child_request(round);
    run_round(channel, round);
    if (is_main && options.has_child) check_child_reply();
    if (is_main && round % options.report_interval == 0) {
      report_totals("round", round, channel->totals, channel->communicator);
    }
  }
  check_no_extra_message(channel);
  return NULL;
}

static void open_channel(struct channel *channel, int index) {
  *channel = (struct channel){
      .index = index,
      .sent_counts = allocate_zeros(rank_count, sizeof(uint64_t)),
      .received_counts = allocate_zeros(rank_count, sizeof(uint64_t)),
      .due_counts = allocate_zeros(rank_count, sizeof(uint64_t)),
      .receive_buffer = allocate_zeros(get_max_word_count(), sizeof(uint64_t)),
  };
  MPI_Comm_dup(MPI_COMM_WORLD, &channel->communicator);
}

static void run_channels(void) {
  static struct channel channels[MAX_THREADS];
  pthread_t threads[MAX_THREADS];
  for (int index = 0; index < options.thread_count; index++) open_channel(&channels[index], index);
  for (int index = 1; index < options.thread_count; index++) {
    if (pthread_create(&threads[index], NULL, run_channel, &channels[index])) fail("cannot start thread %d", index);
  }
  run_channel(&channels[0]);
  for (int index = 1; index < options.thread_count; index++) {
    pthread_join(threads[index], NULL);
    for (int total = 0; total < TOTAL_COUNT; total++) channels[0].totals[total] += channels[index].totals[total];
  }
  report_totals("passed after round", options.round_count, channels[0].totals, MPI_COMM_WORLD);
}

static int parse_number(const char *name, int minimum, int maximum) {
  char *end;
  long number = strtol(optarg, &end, 10);
  if (end != optarg && !*end && number >= minimum && number <= maximum) return number;
  fprintf(stderr, "message_check: --%s is \"%s\", expected an integer from %d to %d\n", name, optarg, minimum, maximum);
  exit(2);
}

static enum fault parse_fault(void) {
  char *const names[] = {"none", "drop", "duplicate", "reorder", "corrupt", NULL}, *text = optarg, *value;
  int index = getsubopt(&text, names, &value);
  if (index >= 0) return index;
  fprintf(stderr, "message_check: --inject is \"%s\", expected drop, duplicate, reorder or corrupt\n", optarg);
  exit(2);
}

static void parse_options(int argument_count, char **arguments) {
  static const struct option known[] = {
      {"rounds", required_argument, NULL, 'r'},          {"seed", required_argument, NULL, 's'},
      {"pause-ms", required_argument, NULL, 'p'},        {"burst-kib", required_argument, NULL, 'b'},
      {"max-message-kib", required_argument, NULL, 'm'}, {"report-interval", required_argument, NULL, 'i'},
      {"threads", required_argument, NULL, 't'},         {"child", no_argument, NULL, 'c'},
      {"inject", required_argument, NULL, 'f'},          {"help", no_argument, NULL, 'h'},
      {NULL, 0, NULL, 0},
  };
  for (int code, index = 0; (code = getopt_long(argument_count, arguments, "", known, &index)) != -1;) {
    const char *name = known[index].name;
    switch (code) {
      case 'r': options.round_count = parse_number(name, 1, INT_MAX - 1); break;
      case 's': options.seed = parse_number(name, 0, INT_MAX); break;
      case 'p': options.pause_milliseconds = parse_number(name, 0, 1000000); break;
      case 'b': options.burst_kibibytes = parse_number(name, 0, 1 << 18); break;
      case 'm': options.max_message_kibibytes = parse_number(name, 0, 1 << 20); break;
      case 'i': options.report_interval = parse_number(name, 1, INT_MAX); break;
      case 't': options.thread_count = parse_number(name, 1, MAX_THREADS); break;
      case 'c': options.has_child = true; break;
      case 'f': options.fault = parse_fault(); break;
      case 'h': fputs(usage, stdout); exit(0);
      default: fputs(usage, stderr); exit(2);
    }
  }
  if (optind < argument_count) {
    fprintf(stderr, "message_check: unexpected argument \"%s\"\n", arguments[optind]);
    exit(2);
  }
}

int main(int argument_count, char **arguments) {
  parse_options(argument_count, arguments);
  if (options.has_child) start_child();
  int required_level = options.thread_count > 1 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, level;
  MPI_Init_thread(NULL, NULL, required_level, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  if (level < required_level) fail("MPI provides thread level %d, expected %d", level, required_level);
  run_channels();
  if (options.has_child) stop_child();
  MPI_Finalize();
  return 0;
}
