package launcher

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/host/step/slots"
)

// The expected values are what Slurm 22.05 did in a job of 4 tasks on 2 nodes.

// parseSrunLine takes leading NAME=VALUE words as the environment, and programs as the contents of every file.
func parseSrunLine(line, programs string) (*Step, error) {
	environment, arguments, _ := strings.Cut(line, "srun ")
	return Parse(Slurm, strings.Fields(arguments), Caller{
		Layout: slots.Layout{SlotCount: 4, SlotsPerNode: 2, CPUsPerSlot: 1}, Directory: "/run", Environment: strings.Fields(environment),
		ReadFile: func(string) ([]byte, error) { return []byte(programs), nil },
	})
}

func TestSrunOpensTheFilesThatSlurmDoes(t *testing.T) {
	for line, expected := range map[string]string{
		"srun -D d -o out -i in model":          "/run/in /run/out /run/out",
		"srun -D d -o out%t -e %j.%s model":     " /run/d/out1 /run/7.%s",
		"srun -D d -o %N -e %%t model":          " /run/d/node /run/%t",
		`srun -o a\%t -e %12t.%-3t model`:       " /run/a%t /run/0000000001.%-3t",
		"srun -o ALL -e NONE -i NONE model":     "  /dev/null",
		"SLURM_STDOUTMODE=none srun -e e model": " /dev/null /run/e",
		"SLURM_WORKING_DIR=/usr srun -o %t a":   " /usr/1 /usr/1",
	} {
		step, err := parseSrunLine(line, "")
		if err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		values := map[string]string{"t": "1", "j": "7", "N": "node"}
		if actual := step.InputPath + " " + ExpandPattern(step.Streams[0].Path, values) + " " + ExpandPattern(step.Streams[1].Path, values); actual != expected {
			t.Errorf("%s opens %q, expected %q", line, actual, expected)
		}
	}
}

func TestSrunReadsTheVariablesThatSlurmDoes(t *testing.T) {
	for line, expected := range map[string]string{
		"SLURM_NPROCS=2 srun model": "2 tasks", "SLURM_NTASKS=4 srun -N1 -O model": "4 tasks", "SLURM_NTASKS=6 srun model": "6 tasks do not fit",
		"SLURM_LABELIO=no srun model": "label false", "SLURM_LABELIO= srun model": "label true", "SLURM_TIMELIMIT=5 srun model": "5m0s",
		"SLURM_TASK_PROLOG=prepare srun model": "--task-prolog: it is not supported", "srun -N2-1 model": "is empty", "srun -t UNLIMITED model": " 0s",
		"srun -J step model": "SLURM_JOB_NAME=step", `srun --export=ALL,A="x,y",B=2 model`: `[A="x,y" B=2]`, `srun --export=ALL,"A=x,y" model`: "[A=x,y]",
	} {
		step, err := parseSrunLine(line, "")
		actual := fmt.Sprint(err)
		if err == nil {
			actual = fmt.Sprintf("%d tasks, label %t, %v, %s", step.Request.TaskCount, step.Streams[0].Label != "", step.Timeout, step.Programs[0].Environment)
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("%s gives %q, expected %q in it", line, actual, expected)
		}
	}
}

func TestMultiProgramLinesHaveSlurmsSyntax(t *testing.T) {
	step, err := parseSrunLine("srun --multi-prog file x", "0 echo a\\ b %t%t\n2-3 echo %o \"q r\" '%t'\n1 echo c\\\n d # e\n")
	if err != nil {
		t.Fatal(err)
	}
	for task, expected := range []string{"echo|a b|00|x", "echo|c|d|#|e|x", `echo|0|"q|r"|%t|x`, `echo|1|"q|r"|%t|x`} {
		if actual := strings.Join(step.Programs[task].Arguments, "|"); actual != expected {
			t.Errorf("task %d has the arguments %s, expected %s", task, actual, expected)
		}
	}
}
