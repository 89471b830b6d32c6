package jobspec

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/internal/base/config"
)

func TestEnvironmentOmitsOnlyWhatIsWrongInAVM(t *testing.T) {
	passed := []string{
		"BASH_FUNC_module%%=() { :\n}", "CASE=a=b", "FILE=x", "FI_PROVIDER_PATH=/opt", "LATIN=Troms\xf8", "MODEL_SEED=7", "OMPI_MCA_coll=basic",
		"OMP_NUM_THREADS=4", "PATH=/bin", "SLURM_ARRAY_TASK_ID=3", "TEMPERATURE=280",
	}
	omitted := []string{
		"DISPLAY=:0", "FI_PROVIDER=verbs", "GANG_CONFIG=/key", "HOSTNAME=login", "MPIR_CVAR_NOLOCAL=0", "OMPI_MCA_btl=openib", "OMPI_MCA_pml=ucx",
		"PMIX_RANK=1", "PMI_FD=9", "SLURM_PROCID=5", "SSH_AUTH_SOCK=/agent", "UCX_TLS=rc",
	}
	actual, err := buildEnvironment(slices.Concat(passed, omitted, []string{"Z=inherited"}), []string{"UCX_TLS", "Z="})
	if diff := cmp.Diff(append(passed, "UCX_TLS=rc", "Z="), actual.listEntries()); err != nil || diff != "" {
		t.Errorf("error %v, difference:\n%s", err, diff)
	}
}

func TestTemporaryDirectoriesStaySet(t *testing.T) {
	actual, err := buildEnvironment([]string{"TEMP=/scratch", "TMP=/scratch", "TMPDIR=/scratch"}, []string{"TMP"})
	if diff := cmp.Diff([]string{"TEMP=/tmp", "TMP=/scratch", "TMPDIR=/tmp"}, actual.listEntries()); err != nil || diff != "" {
		t.Errorf("error %v, difference:\n%s", err, diff)
	}
}

func TestEnvironmentErrorsNameTheVariableButNotItsValue(t *testing.T) {
	for entry, expected := range map[string]string{
		"UNSET":   "UNSET is not set",
		"=secret": "does not have the form",
		"LARGE=" + strings.Repeat("secret", maxEnvironmentBytes/6): "its largest variable is LARGE",
	} {
		_, err := buildEnvironment([]string{"A=1"}, []string{entry})
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("entry %.20q: error %v, expected %q and no value", entry, err, expected)
		}
	}
}

func TestSpecHasItsWorkingDirectoryAndPreloadedLibraries(t *testing.T) {
	directory, library := t.TempDir(), filepath.Join(t.TempDir(), "libprofile.so")
	if err := os.WriteFile(library, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	job := config.NewJob()
	job.InputDirectory, job.Programs = directory, []config.Program{{Command: []string{"/bin/true"}}}
	spec, err := Submitter{WorkingDirectory: t.TempDir(), Environment: []string{"PWD=/elsewhere", "LD_PRELOAD=" + library}}.BuildMPISpec(job)
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff([]string{"LD_PRELOAD=" + library, "PWD=" + directory, library}, append(spec.Environment, spec.UsedPaths...)); diff != "" {
		t.Error(diff)
	}
}
