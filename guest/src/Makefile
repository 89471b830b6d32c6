# Builds the guest libraries. The same compiler and C library give the same bytes.
OUTPUT_DIRECTORY ?= ../lib

override CFLAGS += -std=gnu11 -D_GNU_SOURCE -U_FORTIFY_SOURCE -O2 -Wall -Wextra -Werror \
	-fPIC -fvisibility=hidden -ftls-model=initial-exec -fno-ident -fcf-protection=none
override LDFLAGS += -shared -s -Wl,--build-id=none,-z,defs,-z,now,-z,noexecstack,-z,noseparate-code

PRELOAD_SOURCES := affinity.c appends.c background.c calls.c cpu_time.c crash.c direct_opens.c directory_locks.c exec.c file_calls.c files.c finalize.c imports_amd64.c loader_calls_amd64.S loader_patch_amd64.c mpi_symbols.c notified_calls.c pmi.c pmi_prefetch.c pmix.c polling.c probe.c scratch_files.c signal_handlers.c spawn.c stat_log.c symbols.c test_loops.c thread_count.c timing_page.c trampolines_amd64.S vfork.c vfork_amd64.S unmapping.c world.c

all: $(OUTPUT_DIRECTORY)/libgang.so $(OUTPUT_DIRECTORY)/libpmi.so

$(OUTPUT_DIRECTORY)/libgang.so: $(PRELOAD_SOURCES) affinity.h kernel_amd64.h library.h call_kinds.h pmi.h test_loops.h vfork.h libgang.map Makefile
	$(CC) $(CFLAGS) $(LDFLAGS) -Wl,-Bsymbolic-functions,--version-script=libgang.map -o $@ $(PRELOAD_SOURCES)

$(OUTPUT_DIRECTORY)/libpmi.so: pmi.c pmi.h Makefile
	$(CC) $(CFLAGS) -fvisibility=default $(LDFLAGS) -o $@ pmi.c

.PHONY: all
