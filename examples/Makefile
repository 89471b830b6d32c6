# Builds the example MPI programs: make [MPICC=mpicc] [MPIFC=mpif90] [OUTPUT_DIRECTORY=DIR]
# Where Debian has several MPI implementations installed, plain mpicc is the one of Open MPI.
MPICC ?= $(if $(shell command -v mpicc.mpich),mpicc.mpich,mpicc)
MPIFC ?= $(if $(shell command -v mpif90.mpich),mpif90.mpich,mpif90)
OUTPUT_DIRECTORY ?= ../build/examples

CFLAGS ?= -O2 -Wall -Wextra
FFLAGS ?= -O2 -Wall

# In the order of their module dependencies.
MODEL_SOURCES := $(addprefix shallow_water/,posix.f90 options.f90 domain.f90 dynamics.f90 physics.f90 output.f90 main.f90)

all: $(OUTPUT_DIRECTORY)/shallow_water $(OUTPUT_DIRECTORY)/message_check $(OUTPUT_DIRECTORY)/file_speed

$(OUTPUT_DIRECTORY)/shallow_water: $(MODEL_SOURCES)
	mkdir -p $@.modules
	$(MPIFC) $(FFLAGS) -fopenmp -ffp-contract=off -J $@.modules $(LDFLAGS) -o $@ $^
	rm -r $@.modules

$(OUTPUT_DIRECTORY)/message_check: message_check/message_check.c
	mkdir -p $(@D)
	$(MPICC) $(CFLAGS) -pthread $(LDFLAGS) -o $@ $^

$(OUTPUT_DIRECTORY)/file_speed: file_speed/file_speed.c
	mkdir -p $(@D)
	$(MPICC) $(CFLAGS) $(LDFLAGS) -o $@ $^

clean:
	rm -f $(OUTPUT_DIRECTORY)/shallow_water $(OUTPUT_DIRECTORY)/message_check $(OUTPUT_DIRECTORY)/file_speed

.PHONY: all clean
