package slurm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/kballard/go-shellquote"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/jobspec"
	"github.com/gang-cluster/gang/internal/host/step/launcher"
)

var exampleNow = time.Date(2027, 3, 10, 14, 30, 0, 0, time.UTC)

// fakeCluster lists fixed jobs and hosts, and records the calls that change jobs.
type fakeCluster struct {
	Cluster
	jobs  []*gangpb.JobSummary
	hosts []*gangpb.Host
	// specLimit, if not 0, is the number of submissions that succeed.
	specLimit int

	mu      sync.Mutex
	specs   []*gangpb.JobSpec
	scripts []string
	calls   []string
}

func (c *fakeCluster) GetUserName() string { return "ada" }

func (c *fakeCluster) ListJobSummaries(context.Context, *gangpb.ListJobSummariesRequest, ...grpc.CallOption) (*gangpb.ListJobSummariesResponse, error) {
	return &gangpb.ListJobSummariesResponse{Jobs: slices.Clone(c.jobs)}, nil
}

func (c *fakeCluster) ListHosts(context.Context, *emptypb.Empty, ...grpc.CallOption) (*gangpb.ListHostsResponse, error) {
	return &gangpb.ListHostsResponse{Hosts: slices.Clone(c.hosts)}, nil
}

func (c *fakeCluster) SubmitJob(_ context.Context, spec *gangpb.JobSpec, options client.SubmitOptions) (*gangpb.Job, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if options.DryRun {
		return nil, nil
	}
	if c.specLimit > 0 && len(c.specs) == c.specLimit {
		return nil, errors.New("too many jobs")
	}
	script, err := io.ReadAll(options.Stdin)
	c.specs, c.scripts = append(c.specs, spec), append(c.scripts, string(script))
	return &gangpb.Job{Id: fmt.Sprint("j", 99+len(c.specs)), Number: uint64(99 + len(c.specs))}, err
}

func (c *fakeCluster) recordCall(values ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls = append(c.calls, strings.TrimSpace(fmt.Sprintln(values...)))
}

func (c *fakeCluster) GetJob(context.Context, *gangpb.JobRequest, ...grpc.CallOption) (*gangpb.Job, error) {
	return &gangpb.Job{}, nil
}

func (c *fakeCluster) CancelJob(_ context.Context, request *gangpb.JobRequest, _ ...grpc.CallOption) (*gangpb.Job, error) {
	c.recordCall("cancel", request.GetJob())
	return nil, nil
}

func (c *fakeCluster) RequeueJob(_ context.Context, jobID string) error {
	c.recordCall("requeue", jobID)
	return nil
}

func (c *fakeCluster) KillJob(_ context.Context, request *gangpb.JobRequest, _ ...grpc.CallOption) (*gangpb.Job, error) {
	c.recordCall("kill", request.GetJob())
	return nil, nil
}

func (c *fakeCluster) SignalJob(_ context.Context, request *gangpb.SignalJobRequest, _ ...grpc.CallOption) (*emptypb.Empty, error) {
	c.recordCall("signal", request.GetJob(), request.GetSignal(), request.GetTarget())
	return nil, nil
}

func newExampleCluster() *fakeCluster {
	c, submitTime := &fakeCluster{}, exampleNow.Unix()-7200
	add := func(job *gangpb.JobSummary) {
		job.Number, job.SubmitTime, job.RankCount, job.VmCount, job.CpusPerRank = uint64(len(c.jobs)+1), submitTime, 4, 2, 2
		if job.Id = fmt.Sprint("j", job.Number); job.Owner == nil {
			job.Owner = &gangpb.Owner{Name: "ada", Uid: 4_000_001}
		}
		c.jobs = append(c.jobs, job)
	}
	add(&gangpb.JobSummary{Name: "yesterday", State: gangpb.JobState_JOB_STATE_SUCCEEDED, StartTime: 1, EndTime: exampleNow.Unix() - 86400})
	add(&gangpb.JobSummary{Name: "spinup", State: gangpb.JobState_JOB_STATE_FAILED, Cause: gangpb.CauseRankFailed, ExitCode: 3, StartTime: submitTime, EndTime: submitTime + 60, RunSeconds: 60})
	add(&gangpb.JobSummary{Name: "atlantic-forecast", State: gangpb.JobState_JOB_STATE_RECOVERING, StartTime: submitTime, RunSeconds: 3725, TimeLimitSeconds: 90000, Hosts: []string{"host-10", "host-9"}})
	add(&gangpb.JobSummary{Name: "maps", State: gangpb.JobState_JOB_STATE_SUCCEEDED, IsCompleting: true, StartTime: submitTime, EndTime: submitTime + 5, RunSeconds: 5})
	for _, index := range []uint32{0, 1, 2, 7} {
		add(&gangpb.JobSummary{Name: "storms", State: gangpb.JobState_JOB_STATE_QUEUED, WaitCause: gangpb.WaitCause_WAIT_CAUSE_DEPENDENCY,
			Slurm: &gangpb.SlurmJob{Partition: "night", Comment: "a\nb", Array: &gangpb.ArrayTask{JobNumber: 5, Index: index, MaxRunningCount: 2}}})
	}
	add(&gangpb.JobSummary{Name: "preempted", Owner: &gangpb.Owner{Name: "bob", Uid: 4_000_002}, State: gangpb.JobState_JOB_STATE_SUSPENDED, WaitCause: gangpb.WaitCause_WAIT_CAUSE_RESOURCES, StartTime: submitTime})
	add(&gangpb.JobSummary{Name: "conflict", State: gangpb.JobState_JOB_STATE_SUCCEEDED, HasUnwrittenOutput: true, StartTime: submitTime, EndTime: submitTime})
	for index, usedCount := range []uint32{0, 4, 0, 1} {
		c.hosts = append(c.hosts, &gangpb.Host{State: gangpb.HostState_HOST_STATE_READY, ReservedCpusUsed: usedCount,
			Description: &gangpb.HostDescription{Name: fmt.Sprint("host-", index+8), ReservedCpuCount: 4}})
	}
	return c
}

// runCommand runs a shell-quoted line in directory. Leading NAME=VALUE words are added to the environment.
func runCommand(t *testing.T, cluster *fakeCluster, directory, line, stdin string) (string, error) {
	t.Helper()
	words, err := shellquote.Split(line)
	if err != nil {
		t.Fatal(err)
	}
	start := slices.IndexFunc(words, func(word string) bool { return !strings.Contains(word, "=") })
	var output bytes.Buffer
	session := &Session{
		Stdin: strings.NewReader(stdin), Stdout: &output, Stderr: &output, Now: exampleNow, FormatError: error.Error,
		Submitter: jobspec.Submitter{WorkingDirectory: directory, Environment: append([]string{"PATH=/usr/bin:/bin"}, words[:start]...)},
		Connect:   func() (Cluster, error) { return cluster, nil },
	}
	index := slices.IndexFunc(Commands, func(command *Command) bool { return command.Name == words[start] })
	err = Commands[index].Run(t.Context(), session, words[start+1:])
	return output.String(), err
}

func TestListingsHaveSlurmsFormats(t *testing.T) {
	for line, expected := range map[string]string{
		"squeue": `
             JOBID PARTITION     NAME     USER ST       TIME  NODES NODELIST(REASON)
                 3      gang atlantic      ada  R    1:02:05      2 host-[9-10]
                 4      gang     maps      ada CG       0:05      2 (None)
       5_[0-2,7%2]     night   storms      ada PD       0:00      2 (Dependency)
                 9      gang preempte      bob PD       0:00      2 (Resources)`,
		"squeue -h -j 2,3,77 -o %i":                                             "\n3",
		"squeue -h -o %T -j 2":                                                  "",
		"squeue --noheader -o '%i %t' -t all -u bob":                            "\n9 PD",
		"squeue --noheader '--format=%i|%T|%l|%L' --job 3":                      "\n3|RUNNING|1-01:00:00|23:57:55",
		"squeue --me -o %i -h -r -t pd -S -i":                                   "\n5_7\n5_2\n5_1\n5_0",
		"SQUEUE_FORMAT='<%A %k>' squeue -hj5_7":                                 "\n<8 a b>",
		"squeue --jobs=2 --federation -t all -O jobid:6,exit_code:10,state:.8|": "\nJOBID EXIT_CODE    STATE|\n2     3:0         FAILED|",
		"squeue -O JobArrayID,StateCompact -h --name maps":                      "\n4                   CG                  ",
		"sacct -j 2,3": `
JobID           JobName  Partition    Account  AllocCPUS      State ExitCode ` + `
------------ ---------- ---------- ---------- ---------- ---------- -------- ` + `
2                spinup       gang                     8     FAILED      3:0 ` + `
3            atlantic-+       gang                     8    RUNNING      0:0 `,
		"sacct -o JobID,State,NodeList --parsable2 -j 1 -j 5_[1,7]": "\nJobID|State|NodeList\n1|COMPLETED|None assigned\n5_1|PENDING|None assigned\n5_7|PENDING|None assigned",
		"sacct -nPo jobidraw": "\n2\n3\n4\n5\n6\n7\n8\n10",
		"sacct -X --noheader --format=jobid%-3,state%9,end --job 4,10":                "\n4     RUNNING             Unknown \n10     FAILED 2027-03-10T12:30:00 ",
		"sacct -s R -S now-7170 -E now-7150 -np -o jobid -j 2,4,5":                    "\n2|\n4|",
		"sacct -s F -S now-7170 -E now-7150 -np -o jobid -j 2":                        "",
		"sacct -S 030927 -E now-3hours -a -np -o jobid":                               "",
		"sacct -S 030927 -L -np -o jobid,elapsed,exitcode -s cd,f --name yesterday,x": "\n1|00:00:00|0:0|",
		"sinfo -o %P": "\nPARTITION\ngang*",
		"sinfo": `
PARTITION AVAIL  TIMELIMIT  NODES  STATE NODELIST
gang*        up   infinite      2   idle host-[8,10]
gang*        up   infinite      1  alloc host-9
gang*        up   infinite      1    mix host-11`,
		"sinfo -h -o '%C %F'": "\n5/11/0/16 2/2/0/4",
		"SLURM_JOB_NODELIST=rank-[0,4-5] scontrol show hostnames": "\nrank-0\nrank-4\nrank-5",
		"scontrol show hostlistsorted b,a2,a10,a1":                "\na[1-2,10],b",
		"sacctmgr -n -s list user ada format=account%256":         "",
	} {
		output, err := runCommand(t, newExampleCluster(), "/", line, "")
		if diff := cmp.Diff(expected+"\n", "\n"+output); err != nil || diff != "" {
			t.Errorf("%s: error %v, difference:\n%s", line, err, diff)
		}
	}
}

func TestScancelSelectsJobs(t *testing.T) {
	for line, expected := range map[string][]string{
		"scancel 2 3 77":           {"cancel j3"},
		"scancel 5_[0-1]":          {"cancel j5", "cancel j6"},
		"scancel -t PENDING 3":     nil,
		"scontrol requeue 2,3,5":   {"requeue j2", "requeue j3"},
		"scancel --name preempted": nil,
		"scancel -u bob -s KILL":   {"kill j9"},
		"scancel 3 -f -s 12":       {"signal j3 12 SIGNAL_TARGET_ALL"},
		"scancel -b -sUSR1 3":      {"signal j3 10 SIGNAL_TARGET_SCRIPT"},
		"scancel --signal=USR1 3":  {"signal j3 10 SIGNAL_TARGET_STEPS"},
	} {
		cluster := newExampleCluster()
		_, err := runCommand(t, cluster, "/", line, "")
		if slices.Sort(cluster.calls); err != nil || !slices.Equal(cluster.calls, expected) {
			t.Errorf("%s: calls %q, error %v, expected %q", line, cluster.calls, err, expected)
		}
	}
	cluster := newExampleCluster()
	if _, err := runCommand(t, cluster, "/", "scancel --me", ""); err != nil || len(cluster.calls) != 5 || cluster.calls[4] != "cancel j3" {
		t.Errorf("calls %q, error %v, expected the running job after the four pending ones", cluster.calls, err)
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	for _, test := range []struct{ line, stdin, cause string }{
		{"sbatch --gpus-per-node 4 --wrap true", "", "--gpus-per-node is not supported"},
		{"sbatch", "#!/bin/sh\n\n#SBATCH --gres=gpu:1\n", "--gres"},
		{"SBATCH_GPUS=1 sbatch --wrap true", "", "SBATCH_GPUS: option --gpus"},
		{"sbatch", "#!/bin/sh\n#SBATCH -n 1\n#SBATCH hetjob\n", "line 3 of the script: heterogeneous"},
		{"sbatch -n 1 : -n 2 script", "", "heterogeneous"},
		{"sbatch", "#!/bin/sh\n#SBATCH --frobnicate\n", "--frobnicate is unknown"},
		{"sbatch", "#!/bin/sh\n#SBATCH -J 'a\n", "quote"},
		{"sbatch", "#!/bin/sh\r\ntrue\r\n", "CRLF"},
		{"sbatch", "\ufeff#!/bin/sh\n", "byte-order mark"},
		{"sbatch", "true\n", "first line"},
		{"sbatch", "#!/bin/sh\n#PBS -l select=4\n", "#PBS"},
		{"sbatch --n 2 --wrap true", "", "ambiguous"},
		{"sbatch --mem=0 --wrap true", "", "--mem: 0"},
		{"sbatch -t 1h --wrap true", "", "--time"},
		{"sbatch -N 30 -n 256 --wrap true", "", "use --nodes 29 or 32"},
		{"sbatch --export=A=1,NONE --wrap true", "", "takes no variables"},
		{"sbatch -N 1 -n 4 --ntasks-per-node 2 --wrap true", "", "exceeds"},
		{"sbatch -a 0-1000 --wrap true", "", "more than 1000"},
		{"sbatch -d afterok:1?afterok:2 --wrap true", "", "alternatives"},
		{"sbatch -d afterok:77 --wrap true", "", "Job dependency problem"},
		{"squeue -j 77", "", "Invalid job id specified"},
		{"squeue -o %y", "", "%y"},
		{"sacct -o Energy", "", "Energy"},
		{"sacct -o DerivedExitCode", "", "DerivedExitCode"},
		{"scancel", "", "no job"},
		{"scancel -u ''", "", "no job"},
		{"scancel 3.0", "", "step"},
		{"scontrol hold", "", "no job"},
		{"scontrol requeue", "", "no job"},
		{"scontrol requeuehold 3", "", "not supported"},
	} {
		cluster := newExampleCluster()
		if _, err := runCommand(t, cluster, t.TempDir(), test.line, test.stdin); err == nil || !strings.Contains(err.Error(), test.cause) || len(cluster.specs)+len(cluster.calls) > 0 {
			t.Errorf("%s with %q: error %v, expected %q and no call", test.line, test.stdin, err, test.cause)
		}
	}
}

func submitScript(t *testing.T, directory, line, script string) *fakeCluster {
	t.Helper()
	cluster := newExampleCluster()
	if output, err := runCommand(t, cluster, directory, line, script); err != nil || output != "Submitted batch job 100\n" {
		t.Fatalf("%s: output %q, error %v", line, output, err)
	}
	return cluster
}

func TestOptionsSelectResources(t *testing.T) {
	for options, expected := range map[string]string{
		"":              "1 tasks, 1 a node, 1 CPUs, 512 MiB, 0s",
		"-n8 -c2 -t 90": "8 tasks, 1 a node, 2 CPUs, 1024 MiB, 1h30m0s",
		"--nodes=2-2 --tasks-per-node=4 --mem 16GB -t 1:01": "8 tasks, 4 a node, 1 CPUs, 4096 MiB, 2m0s",
		"-N 2 -n 5 --mem 4g --mem-per-cpu=100 -t 2-12":      "5 tasks, 3 a node, 1 CPUs, 100 MiB, 60h0m0s",
		"-N 4 -n 2 -t 1:2:0 --exclusive --qos=x":            "2 tasks, 1 a node, 1 CPUs, 512 MiB, 1h2m0s",
		"-N 1-32 -n 256":                                    "256 tasks, 8 a node, 1 CPUs, 512 MiB, 0s",
		"-N 4-6 -n 6 --ntasks-per-node 2":                   "6 tasks, 1 a node, 1 CPUs, 512 MiB, 0s",
		"-n 6 --ntasks-per-node 4 -t UNLIMITED":             "6 tasks, 4 a node, 1 CPUs, 512 MiB, 0s",
	} {
		spec := submitScript(t, t.TempDir(), "sbatch "+options, "#!/bin/sh\n").specs[0]
		actual := fmt.Sprintf("%d tasks, %d a node, %d CPUs, %d MiB, %v", spec.CountRanks(), spec.GetVMSize(), spec.GetCpusPerRank(), spec.GetMemoryBytesPerRank()>>20, spec.GetTimeLimit().AsDuration())
		if actual != expected || !spec.GetRunsOnce() {
			t.Errorf("%q selects %s, expected %s", options, actual, expected)
		}
	}
}

func TestCommandLineOverridesVariablesAndDirectives(t *testing.T) {
	const script = "#!/bin/sh\n# comment\n#SBATCH --job-name=\"a b\" -A one # -A two\n\n#SBATCH -p first --comment=x\\ y --signal=USR2@90 -t 1\n##SBATCH -n 2\ntrue\n#SBATCH -n 3\n"
	spec := submitScript(t, t.TempDir(), "SLURM_ARRAY_TASK_ID=4 SBATCH_PARTITION=second SBATCH_TIMELIMIT=5 sbatch -t1", script).specs[0]
	slurm, warning := spec.GetSlurm(), spec.GetWarningSignal()
	actual := fmt.Sprintf("%s|%s|%s|%s|%d|%v|%v|%v", spec.GetName(), slurm.GetAccount(), slurm.GetPartition(), slurm.GetComment(), spec.CountRanks(),
		spec.GetTimeLimit().AsDuration(), warning.GetLeadTime().AsDuration(), warning.GetTarget())
	if expected := "a b|one|second|x y|1|1m0s|30s|SIGNAL_TARGET_STEPS"; actual != expected {
		t.Errorf("the settings are %s, expected %s", actual, expected)
	}
	if slices.Contains(spec.GetEnvironment(), "SLURM_ARRAY_TASK_ID=4") {
		t.Error("the job inherits a variable of the job that submitted it")
	}
}

func TestExportSelectsVariables(t *testing.T) {
	for export, expected := range map[string]string{"ALL": "A=1 B=2", "NONE": "", "NIL": "", `A,\"C=x,y\",D`: "A=1 C=x,y",
		`C=\"x,y\"`: `C="x,y"`, `C=it\'s`: "C=it's", "": "", "ALL,B=3": "A=1 B=3"} {
		spec := submitScript(t, t.TempDir(), "A=1 B=2 sbatch --export="+export, "#!/bin/sh\n").specs[0]
		if actual := strings.Join(slices.DeleteFunc(spec.GetEnvironment(), func(entry string) bool { return entry[1] != '=' }), " "); actual != expected {
			t.Errorf("--export=%s gives %q, expected %q", export, actual, expected)
		}
	}
}

func TestArrayTasksGetTheirIndexesAndDependencies(t *testing.T) {
	cluster := submitScript(t, t.TempDir(), "sbatch --array=1-7:6%1 -d aftercorr:5,3,singleton", "#!/bin/sh\n")
	var actual []string
	for _, spec := range cluster.specs {
		array := spec.GetSlurm().GetArray()
		text := fmt.Sprint(array.GetJobNumber(), " ", filepath.Base(spec.GetPublishedLogs()[0]), " ", slices.Contains(spec.GetEnvironment(), fmt.Sprint("SLURM_ARRAY_TASK_ID=", array.GetIndex())))
		for _, earlier := range spec.GetAfter() {
			text += fmt.Sprint(" ", earlier.GetJob(), ":", int(earlier.GetCondition()))
		}
		actual = append(actual, text)
	}
	if diff := cmp.Diff([]string{"0 slurm-%A_1.out true j6:0 j3:1", "100 slurm-%A_7.out true j8:0 j3:1"}, actual); diff != "" {
		t.Error(diff)
	}
}

func TestSharedLogIsCreatedOnceAndAppendedTo(t *testing.T) {
	for options, expected := range map[string]string{"-a 0-1": `atw ""`, "-a 0-1 --open-mode=append": `aaw "old"`, "": `ttw "old"`} {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, "all"), []byte("old"), 0o600); err != nil {
			t.Fatal(err)
		}
		arguments := submitScript(t, directory, "sbatch -o all -e %a.err "+options, "#!/bin/sh\n").specs[0].GetPrograms()[0].GetArguments()
		contents, _ := os.ReadFile(filepath.Join(directory, "all"))
		entries, _ := os.ReadDir(directory)
		if actual := fmt.Sprintf("%s %q", arguments[5], contents); actual != expected || len(entries) != 1 {
			t.Errorf("%q gives the modes and log %s and the files %v, expected %s and no other file", options, actual, entries, expected)
		}
	}
}

func TestLogDirectoriesExistWhenSbatchReturns(t *testing.T) {
	directory := t.TempDir()
	submitScript(t, directory, "sbatch -a 4-5%1 -o jobs/%A_%a/out -e errors/%j/err", "#!/bin/sh\n")
	for _, name := range []string{"jobs/100_4", "jobs/100_5", "errors/100", "errors/101"} {
		if _, err := os.ReadDir(filepath.Join(directory, name)); err != nil {
			t.Error(err)
		}
	}
}

func TestLauncherWaitsForTheLogDirectory(t *testing.T) {
	directory := t.TempDir()
	cluster := submitScript(t, directory, "sbatch -o %j/out", "#!/bin/sh\nexec cat 100/input\n")
	program := cluster.specs[0].GetPrograms()[0]
	command := &exec.Cmd{Path: program.GetPath(), Dir: directory, Stdin: strings.NewReader(cluster.scripts[0])}
	for _, argument := range program.GetArguments() {
		command.Args = append(command.Args, gangpb.ExpandJobNumbers(argument, 100, 0))
	}
	path, laterPath := filepath.Join(directory, "100"), filepath.Join(directory, "later")
	if err := errors.Join(os.WriteFile(filepath.Join(path, "input"), nil, 0o600), os.Rename(path, laterPath), command.Start()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(300 * time.Millisecond)
	if err := errors.Join(os.Rename(laterPath, path), command.Wait()); err != nil {
		t.Error(err)
	}
}

func TestRefusedArrayLeavesNoTask(t *testing.T) {
	cluster := &fakeCluster{specLimit: 2}
	output, err := runCommand(t, cluster, t.TempDir(), "sbatch -a 0-9 --wrap true", "")
	if err == nil || output != "" || !slices.Equal(cluster.calls, []string{"kill j101", "kill j100"}) && !slices.Equal(cluster.calls, []string{"kill j100", "kill j101"}) {
		t.Errorf("output %q, error %v, calls %q", output, err, cluster.calls)
	}
}

func TestLauncherRunsTheScriptWithItsStreamsAndArguments(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "100%j")
	const script = "#!/bin/bash\nrm -r \"${0%/*}\"\necho \"$# $1 $(cat) $(greet)\"; echo error >&2; exit 7\n"
	for _, name := range []string{"job", "input", "errors"} {
		if err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, name), []byte(map[string]string{"job": script, "input": "in"}[name]+"\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	cluster := submitScript(t, directory, "'BASH_FUNC_greet%%=() { echo hello; }' sbatch -i input -o 'logs/%j/%x-%4J-%%j' -e errors --open-mode=append job '%j -n' ''", "")
	spec := cluster.specs[0]
	command := &exec.Cmd{Path: spec.GetPrograms()[0].GetPath(), Dir: directory, Env: spec.GetEnvironment(), Stdin: strings.NewReader(cluster.scripts[0])}
	for _, argument := range spec.GetPrograms()[0].GetArguments() {
		command.Args = append(command.Args, gangpb.ExpandJobNumbers(argument, 100, 0))
	}
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 7 || len(output) > 0 {
		t.Fatalf("the launcher ended with %v and printed %q", command.ProcessState, output)
	}
	for index, expected := range []struct{ name, contents string }{{"logs/100/job-0100-%j", "2 %j -n in hello\n"}, {"errors", "\nerror\n"}} {
		path := gangpb.ExpandJobNumbers(spec.GetPublishedLogs()[index], 100, 0)
		if contents, err := os.ReadFile(path); path != filepath.Join(directory, expected.name) || string(contents) != expected.contents {
			t.Errorf("log %s has %q, error %v, expected %v", path, contents, err, expected)
		}
	}
}

func FuzzDirectives(f *testing.F) {
	f.Add("#!/bin/sh\n#SBATCH -N2-3 -n 7 --mem=1g -t 1-2 -J 'a b' # c\n#SBATCH -a 1-9:2%3 --signal=B:USR1@5 -d afterok:1_[2,3]\n")
	f.Fuzz(func(t *testing.T, script string) {
		line, err := parseDirectives(sbatchOptions, script)
		if err != nil {
			return
		}
		if r, err := newBatchRequest(line, exampleNow); err == nil && (r.job.RanksPerVM < 1 || r.job.RanksPerVM > r.job.RankCount || r.job.MemoryPerRank == 0 || r.job.TimeLimit < 0) {
			t.Errorf("%q selects %+v", script, r.job)
		}
	})
}

func FuzzOptions(f *testing.F) {
	f.Add("-hj5 --job=3 -t all -- x")
	f.Fuzz(func(t *testing.T, text string) {
		for _, command := range Commands {
			line, _ := command.options.parse(strings.Split(text, " "), command.endsAtOperand)
			for _, entry := range line.settings {
				if found, err := command.options.findLong(entry.name); err != nil || found.effect == optionRefused {
					t.Errorf("%s %s sets %q", command.Name, text, entry.name)
				}
			}
		}
	})
}

func FuzzValues(f *testing.F) {
	for _, text := range []string{"1-2:3:4", "0-15:4%2", "12_[1,2].0,7", "afterok:1:2,singleton", `A,"b,c"`, "%x-%3j%%%", "16GB"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if limit, err := parseTimeLimit(text); err == nil && (limit < 0 || limit%time.Minute != 0) {
			t.Errorf("time limit %q is %v", text, limit)
		}
		if array, err := parseArray(text); err == nil && (len(array.indexes) == 0 || len(array.indexes) > maxArrayTaskCount) {
			t.Errorf("array %q has %d tasks", text, len(array.indexes))
		}
		if expanded := gangpb.ExpandJobNumbers(expandFilename("%x", patternValues{jobName: text}), 1, 2); expanded != text {
			t.Errorf("the job name %q becomes %q in a path", text, expanded)
		}
		_, _ = parseMemory(text)
		_, _ = parseJobReferences([]string{text})
		_, _, _ = parseDependencies(text)
		_, _ = launcher.SplitExport(text), expandFilename(text, patternValues{})
	})
}

func FuzzFormats(f *testing.F) {
	for _, text := range []string{"%.18i %9P|%j", "jobid:.40|,state", "jobid,user%-30"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, format string) {
		for _, line := range []string{"squeue -o", "squeue -O", "sinfo -o", "sacct -o"} {
			_, _ = runCommand(t, newExampleCluster(), "/", line+" "+shellquote.Join(format), "")
		}
	})
}
