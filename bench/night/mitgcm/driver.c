// Makes MITgcm spin up eddies in a periodic ocean, and print what night expects of shallow_water: the time of each
// step, checksums, and model.log. It takes --steps, and ignores the other arguments.
#include <endian.h>
#include <math.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { REPORT_STEP_COUNT = 10, CHECKED_WORD_COUNT = 8192 };

// The common block of the model's state, which begins with the surface height and the velocities.
extern uint64_t dynvars_r_[];
void __real_forward_step_(void *step, void *time, void *iteration, void *thread);

static long step_count;
static FILE *model_log, *standard_output;

static FILE *create_file(const char *name) {
  FILE *file = fopen(name, "w");
  if (!file) perror(name), exit(1);
  return file;
}

static void write_input(void) {
  FILE *file = create_file("data");
  fprintf(file,
          " &PARM01\n viscAh=200., viscAr=1.E-3, diffKhT=50., diffKrT=1.E-5, tempAdvScheme=33, staggerTimeStep=.TRUE.,\n"
          " f0=1.E-4, beta=0., eosType='LINEAR', sBeta=0., saltStepping=.FALSE., ivdc_kappa=1., implicitDiffusion=.TRUE., debugLevel=-1,\n &\n"
          " &PARM02\n cg2dMaxIters=200, cg2dTargetResidual=1.E-7,\n &\n"
          " &PARM03\n nTimeSteps=100000000, deltaT=300., monitorFreq=0., dumpInitAndLast=.FALSE.,\n &\n"
          " &PARM04\n usingCartesianGrid=.TRUE., dXspacing=1.E4, dYspacing=1.E4, delR=%d*50.,\n &\n"
          " &PARM05\n hydrogThetaFile='theta',\n &\n",
          LEVEL_COUNT);
  fclose(file);
  fputs(" &EEPARMS\n &\n", file = create_file("eedata")), fclose(file);
  fputs(" &PACKAGES\n &\n", file = create_file("data.pkg")), fclose(file);
  file = create_file("theta");
  for (int index = 0; index < LEVEL_COUNT * Y_COUNT * X_COUNT; index++) {
    double x = 2 * M_PI * index / X_COUNT, y = 2 * M_PI * (index / X_COUNT) / Y_COUNT, depth = (double)(index / X_COUNT / Y_COUNT) / LEVEL_COUNT;
    float temperature = (20 + sin(y) + 0.3 * sin(5 * x) * sin(4 * y)) * (1 - 0.8 * depth);
    uint32_t bits;
    memcpy(&bits, &temperature, sizeof bits);
    fwrite(&(uint32_t){htobe32(bits)}, sizeof bits, 1, file);
  }
  fclose(file);
}

// Each rank has a directory of its own, because plain MPI has no shared one here.
__attribute__((constructor)) static void prepare_run(int argument_count, char **arguments) {
  for (int index = 1; index + 1 < argument_count; index++) {
    if (strcmp(arguments[index], "--steps") == 0) step_count = atol(arguments[index + 1]);
  }
  const char *rank = getenv("PMI_RANK") ?: "0";
  if (strcmp(rank, "0") == 0) model_log = create_file("model.log"), standard_output = fdopen(dup(STDOUT_FILENO), "w");
  if (mkdir(rank, 0777) != 0 || chdir(rank) != 0 || !freopen("output", "w", stdout)) perror(rank), exit(1);
  write_input();
}

static void report_state(const char *label, long step) {
  uint64_t checksum = 0;
  for (int index = 0; index < CHECKED_WORD_COUNT; index++) checksum = checksum * 0x9e3779b97f4a7c15 + dynvars_r_[index];
  FILE *files[] = {model_log, standard_output};
  for (int index = 0; index < 2; index++) fprintf(files[index], "%s step %ld, checksum %016lx\n", label, step, checksum), fflush(files[index]);
}

void __wrap_forward_step_(void *model_step, void *time, void *iteration, void *thread) {
  static long step;
  if (model_log) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    fprintf(stderr, "step %ld time %ld.%06ld\n", step, now.tv_sec, now.tv_nsec / 1000);
    if (step % REPORT_STEP_COUNT == 0 || step == step_count) report_state("state:", step);
    if (step == step_count) report_state("done:", step);
  }
  if (step++ == step_count) exit(MPI_Finalize());
  __real_forward_step_(model_step, time, iteration, thread);
}
