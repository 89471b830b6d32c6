package launcher

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/host/step/slots"
)

var files = map[string]string{
	"/run/hosts":    "\ufeffrank-0 slots=2 # first\r\n\r\nrank-4:1\r\n",
	"/run/programs": "# comment\r\n0,2 ocean -i %t.%o\r\n* 'the server'\r\n",
	"/run/partial":  "0 ocean\n",
	"/run/app":      "-n 2 ocean\n-n 1 -wdir io server\n",
}

func parseLine(dialect Dialect, line string) (*Step, error) {
	return Parse(dialect, strings.Fields(line), Caller{
		Layout: slots.Layout{SlotCount: 8, SlotsPerNode: 4, CPUsPerSlot: 1}, Directory: "/run", Environment: []string{"A=1", "SLURM_NTASKS=8"},
		ReadFile: func(path string) ([]byte, error) {
			if contents, found := files[path]; found {
				return []byte(contents), nil
			}
			return nil, fs.ErrNotExist
		},
	})
}

// describePrograms omits the directory and the variables that are the caller's.
func describePrograms(step *Step) string {
	var descriptions []string
	for _, program := range step.Programs {
		description := fmt.Sprint(program.TaskCount, " ", strings.Join(program.Arguments, " "))
		if program.Directory != "/run" {
			description += " in " + program.Directory
		}
		if variables := strings.Join(program.Environment, " "); variables != "A=1 SLURM_NTASKS=8" {
			description += " with " + strings.TrimPrefix(variables, "A=1 SLURM_NTASKS=8 ")
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, "; ")
}

func TestPrograms(t *testing.T) {
	for _, testCase := range []struct {
		dialect        Dialect
		line, expected string
	}{
		{Hydra, "model -n 2", "8 model -n 2"},
		{Hydra, "-n 6 -ppn 3 --cpu-bind core model", "6 model"},
		{Hydra, "-ppn 1 model", "2 model"},
		{Hydra, "-genv B=2 -wdir /a -n 2 ocean : -env C 3 server", "2 ocean in /a with B=2; 1 server with B=2 C=3"},
		{Hydra, "-genvlist A -f hosts model", "3 model with A=1"},
		{Hydra, "-configfile app", "2 ocean; 1 server in /run/io"},
		{Hydra, "-hosts localhost -np 8 model", "8 model"},
		{OpenMPI4, "-x B=2 -np 1 ocean : -np 1 server", "1 ocean with B=2; 1 server"},
		{OpenMPI5, "-x B=2 -np 1 ocean : -np 1 server", "1 ocean with B=2; 1 server with B=2"},
		{OpenMPI5, "--mca coll ^hcoll --map-by ppr:2:node:OVERSUBSCRIBE --allow-run-as-root model", "4 model with OMPI_MCA_coll=^hcoll"},
		{Slurm, "model -n 2", "8 model -n 2"},
		{Slurm, "-l --export=ALL -n 3 --cpus-per-task=2 --hint=nomultithread --distribution=block:block --mpi=pmi2 --mem=0 model", "3 model"},
		{Slurm, "-lun1 --cpu-bind=q --chd sub --exclusive model", "1 model in /run/sub"},
		{Slurm, "-N1 model", "4 model"},
		{Slurm, "-N 1-4 --ntasks-per-node 1 model", "2 model with SLURM_NTASKS_PER_NODE=1"},
		{Slurm, "--export=NONE -n 1 model", "1 model with SLURM_NTASKS=8"},
		{Slurm, "--export=ALL,B=2 -n 1 model", "1 model with B=2"},
		{Slurm, "--het-group=0 -n 2 ocean : --het-group=1 -n 1 server", "2 ocean; 1 server"},
		{Slurm, "-n 3 --multi-prog programs last", "1 ocean -i 0.0 last; 1 the server last; 1 ocean -i 2.1 last"},
	} {
		if step, err := parseLine(testCase.dialect, testCase.line); err != nil {
			t.Errorf("%s: %v", testCase.line, err)
		} else if actual := describePrograms(step); actual != testCase.expected {
			t.Errorf("%s gave %q, expected %q", testCase.line, actual, testCase.expected)
		}
	}
}

func TestRefusalsNameTheirCause(t *testing.T) {
	for _, testCase := range []struct {
		dialect        Dialect
		line, expected string
	}{
		{Hydra, "-n 9 model", "9 tasks do not fit"},
		{Hydra, "-n x model", `option -n: "x" is not a number`},
		{Hydra, "-n", "option -n: its value is missing"},
		{Hydra, "-n 2", "no program"},
		{Hydra, "-gpus-per-proc 1 model", "option -gpus-per-proc: it is not supported"},
		{Hydra, "-hosts rank-1 model", `"rank-1" is not a node of the job, which has rank-[0,4]`},
		{OpenMPI4, "--rankfile ranks model", "option --rankfile"},
		{OpenMPI4, "--map-by ppr:1:socket model", `"ppr:1:socket" is not supported`},
		{OpenMPI4, "-n 1 ocean : server", "needs -n for each"},
		{Slurm, "--gres=gpu:1 model", "option --gres: it is not supported"},
		{Slurm, "-G1 model", "option -G"},
		{Slurm, "--task-prolog=prepare model", "option --task-prolog"},
		{Slurm, "-N 3 model", "on 3 nodes do not fit"},
		{Slurm, "-n 2 --multi-prog partial", "no program for task 1"},
		{Slurm, "-n 2 --multi-prog programs", "task 2"},
		{Slurm, "-o 0 model", "option -o"},
	} {
		if _, err := parseLine(testCase.dialect, testCase.line); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s gave the error %v, expected %q", testCase.line, err, testCase.expected)
		}
	}
}

func TestSrunTimes(t *testing.T) {
	for text, expected := range map[string]time.Duration{"5": 5 * time.Minute, "1:30": 90 * time.Second, "1:00:01": time.Hour + time.Second, "1-2": 26 * time.Hour} {
		if step, err := parseLine(Slurm, "-t "+text+" model"); err != nil || step.Timeout != expected {
			t.Errorf("-t %s gave %+v, %v, expected %v", text, step, err, expected)
		}
	}
}

func TestExpandPattern(t *testing.T) {
	const pattern, expected = "%j.%3t.%-2t.%4x.%%t.%q", "17.005. 5.name.%t.%q"
	if actual := ExpandPattern(pattern, map[string]string{"j": "17", "t": "5", "x": "name"}); actual != expected {
		t.Errorf("%s gave %s, expected %s", pattern, actual, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(uint8(Slurm), "-N1 -n 3 -w rank-[0] --multi-prog programs : -n 1 -t 1-2 model")
	f.Add(uint8(OpenMPI5), "--map-by ppr:2:node:pe=2 -f hosts -genv A=1 model : -n 1 -configfile app")
	f.Fuzz(func(t *testing.T, dialect uint8, line string) {
		step, err := parseLine(Dialect(dialect%4), line)
		if err != nil {
			return
		}
		taskCount := 0
		for _, program := range step.Programs {
			taskCount += program.TaskCount
		}
		if step.Reply == "" && taskCount != step.Request.TaskCount {
			t.Errorf("the programs have %d tasks, and the request %d", taskCount, step.Request.TaskCount)
		}
	})
}
