package slurm

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
)

// The expected values are what Slurm 22.05 printed or did for equivalent jobs.

func TestFiltersSelectTheJobsThatSlurmDoes(t *testing.T) {
	for line, expected := range map[string]string{
		"scancel --me -n ''": "", "scancel --me -p ''": "", "scancel --me -t ''": "", "scancel -u '' -p night": "", "scancel --me -w ''": "",
		"scancel -n storms,atlantic-forecast": "", "scancel -n storms -n other": "", "scancel -n STORMS": "", "scancel -n a,b -A ACC": "cancel j3",
		"squeue -ho %i -j ''": "", "squeue -ho %i -n ''": "", "squeue -ho %i -u ''": "", "squeue -ho %i -t ''": "", "squeue -ho %i -j 5_3": "",
		"squeue -ho %i -n MAPS,other": "4", "squeue -ho %i -n maps -n other": "", "squeue -ho %i -A acc": "3", "sacct -nPo jobid --name ''": "",
		"sacct -nPo jobid --name maps --name spinup": "2 4", "squeue -ho %i -S i": "3 4 5_[0-2,7%2] 9", "squeue -ho %i -S -l,-i": "9 5_[0-2,7%2] 4 3",
	} {
		cluster := newExampleCluster()
		cluster.jobs[2].Name, cluster.jobs[2].Slurm = "a,b", &gangpb.SlurmJob{Account: "Acc"}
		output, err := runCommand(t, cluster, "/", line, "")
		if actual := strings.Join(append(strings.Fields(output), cluster.calls...), " "); err != nil || actual != expected {
			t.Errorf("%s gives %q and the error %v, expected %q", line, actual, err, expected)
		}
	}
}

func TestCommandsPrintWhatSlurmDoes(t *testing.T) {
	hostFile := t.TempDir() + "/hosts"
	if err := os.WriteFile(hostFile, []byte("a1\na2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for line, expected := range map[string]string{
		"sacct -nP -j 2 -o reqmem --units=G": "0.59G", "sacct -nP -j 2 -o reqmem --units=K": "614400K", "sacct -nP -j 3 -o reqmem --noconvert": "2048M",
		"sacct -nP -j 5_0 -o allocnodes,alloctres": "0|", "sacct -bnP -j 2 -o jobname": "spinup|2|FAILED|3:0", "squeue -h -j 3 -o %m --noconvert": "1024M",
		"squeue -l -j 3 -o %i": "Wed Mar 10 14:30:00 2027\nJOBID\n3", "scontrol show hostlist " + hostFile: "a[1-2]", "sinfo -t alloc -h -o %D": "2",
		"sinfo -N -n host-8":  "NODELIST   NODES PARTITION STATE \nhost-8         1     gang* idle  ",
		"sinfo -lh -n host-8": "gang*        up   infinite 1-infinite   no       NO        all      1        idle host-8",
	} {
		cluster := newExampleCluster()
		cluster.jobs[1].MemoryBytesPerRank, cluster.jobs[2].MemoryBytesPerRank = 150<<20, 512<<20
		if output, err := runCommand(t, cluster, "/", line, ""); err != nil || output != expected+"\n" {
			t.Errorf("%s prints %q and the error %v, expected %q", line, output, err, expected)
		}
	}
}

func TestRequestsWithAnotherMeaningAreRefused(t *testing.T) {
	for line, cause := range map[string]string{
		"scontrol update jobid=3 timelimit=-1": "relative", "scontrol update jobid=3": "no change", "scontrol resume 5": "not started", "scontrol suspend 5": "not started",
		"scancel -s USR1 2": "exit code 1", "scancel -Q -s USR1 77": "exit code 1", "sacct -j 2.0": "step", "sacct --units=X": "--units", "sbatch": "#BSUB",
	} {
		cluster := newExampleCluster()
		if _, err := runCommand(t, cluster, t.TempDir(), line, "#!/bin/sh\n#BSUB -n 2\n"); err == nil || !strings.Contains(err.Error(), cause) || len(cluster.specs)+len(cluster.calls) > 0 {
			t.Errorf("%s: error %v, expected %q and no call", line, err, cause)
		}
	}
}

func TestJobGetsTheTasksAndVariablesThatSlurmGives(t *testing.T) {
	for options, expected := range map[string]string{
		"-N1 --sockets-per-node=2": "TASKS=2", "-N2 -B 2": "TASKS=4", "-n3 -B 2:4": "TASKS=3", "--threads-per-core=1": "TASKS=1",
		"--export=NIL": "SLURM_EXPORT_ENV=NIL", "--export=B": "SLURM_EXPORT_ENV=B", "--mem=200000KB": "SLURM_MEM_PER_NODE=196", "-a 1-7:3,10": "SLURM_ARRAY_TASK_STEP=3",
		"-d afterany:3": "SLURM_JOB_DEPENDENCY=afterany:3", "-q night": "SLURM_JOB_QOS=night", "-n1": "ENVIRONMENT=BATCH", "-n2": fmt.Sprint("SLURM_JOB_GID=", os.Getgid()),
	} {
		spec := submitScript(t, t.TempDir(), "sbatch "+options, "#!/bin/sh\n").specs[0]
		if actual := fmt.Sprintf(" TASKS=%d %s ", spec.CountRanks(), strings.Join(spec.GetEnvironment(), " ")); !strings.Contains(actual, " "+expected+" ") {
			t.Errorf("%s gives%s, expected %s in it", options, actual, expected)
		}
	}
}

func TestScriptWithCarriageReturnsAsLineEndsIsRefused(t *testing.T) {
	if err := checkScript("#!/bin/sh\r#SBATCH -n 2\rtrue\r"); err == nil || !strings.Contains(err.Error(), "CR") {
		t.Errorf("the error is %v, expected one that names the line ends", err)
	}
}
