#include <dlfcn.h>
#include <iconv.h>
#include <signal.h>

#include "gate.h"

static timer_t timer;
static struct itimerspec delay;
static volatile sig_atomic_t remaining_signal_count;

// A periodic timer would starve the loop on a machine where a signal takes longer than the period.
static void repeat_signal(int number) {
  (void)number;
  if (remaining_signal_count-- > 0) timer_settime(timer, 0, &delay, NULL);
}

// glibc loads a module for each of these by itself, and unloads it after a few others.
static const char *const encodings[] = {"ISO-8859-2", "ISO-8859-3", "ISO-8859-4", "ISO-8859-5", "ISO-8859-7", "ISO-8859-9"};

static const char *load_module(int index) {
  iconv_t converter = iconv_open(encodings[index % (sizeof encodings / sizeof *encodings)], "UTF-8");
  return converter == (iconv_t)-1 || iconv_close(converter) != 0 ? "iconv_open failed" : NULL;
}

static const char *load_library(void) {
  void *library = dlopen("libm.so.6", RTLD_NOW);
  return !library || dlclose(library) != 0 ? dlerror() : NULL;
}

int main(void) {
  print_line("ready");
  wait_for_gate("start");
  REQUIRE(sigaction(SIGNAL, &(struct sigaction){.sa_handler = repeat_signal}, NULL) == 0);
  REQUIRE(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGNAL}, &timer) == 0);
  const char *failure = NULL;
  for (int index = 0; index < 7000 && !failure; index++) {
    delay.it_value.tv_nsec = 1000 * (1 + index % 100), remaining_signal_count = index % 11 == 0 ? 2 : 0;
    REQUIRE(timer_settime(timer, 0, &delay, NULL) == 0);
    failure = index < 2000 ? load_module(index) : load_library();
  }
  printf("result: %s\n", failure ?: "success");
  return 0;
}
