package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/hostlist"
)

const scontrolOperands = "show hostnames|hostlist|hostlistsorted|config|job ..., hold|release|suspend|resume|requeue JOB..., update JobId=JOB TimeLimit=TIME, or ping"

var scontrolCommand = &Command{
	Name: "scontrol", printsTimes: true, Summary: "Show and control jobs, and expand host lists", operands: scontrolOperands, run: (*Session).runScontrol,
	options: newOptionTable(optionApplied, "h|help o|oneliner").join(
		newOptionTable(optionIgnored, "a|all M|clusters|cluster= d|details federation hide local Q|quiet v|verbose"),
		newRefusedOptions("use `gang status --json`", "json? yaml?"),
	),
}

func (s *Session) runScontrol(ctx context.Context, line commandLine) error {
	words := line.operands
	takeWord := func() (word string) {
		if len(words) > 0 {
			word, words = strings.ToLower(words[0]), words[1:]
		}
		return word
	}
	command := takeWord()
	if command == "show" {
		command += " " + takeWord()
	}
	switch command {
	case "show hostname", "show hostnames", "show hostlist", "show hostlistsorted":
		return s.showHostList(command, words)
	case "show config":
		return s.showConfig()
	case "show job", "show jobs", "show jobid":
		return s.showJobs(ctx, words, line.has("oneliner"))
	case "hold", "uhold", "release", "suspend", "resume":
		return s.changeJobs(ctx, command, words)
	case "update":
		return s.updateJobs(ctx, words)
	case "ping":
		return s.pingCluster(ctx)
	case "requeue":
		return s.requeueJobs(ctx, words)
	}
	return fmt.Errorf("%q is unknown or not supported; the commands are %s", command, scontrolOperands)
}

func (s *Session) showHostList(command string, lists []string) error {
	if len(lists) == 0 {
		list, isSet := s.getVariable("SLURM_JOB_NODELIST")
		if !isSet {
			return errors.New("no host list is given, and SLURM_JOB_NODELIST is not set")
		}
		lists = []string{list}
	}
	if command != "show hostnames" && command != "show hostname" && strings.HasPrefix(lists[0], "/") {
		contents, err := os.ReadFile(lists[0])
		if err != nil {
			return err
		}
		lists = strings.Fields(string(contents))
	}
	names, err := expandHostLists(lists)
	if err != nil || len(names) == 0 {
		return err
	}
	text := strings.Join(names, "\n")
	switch command {
	case "show hostlist":
		text = hostlist.Compress(names)
	case "show hostlistsorted":
		text = formatHostSet(names)
	}
	_, err = fmt.Fprintln(s.Stdout, text)
	return err
}

func (s *Session) showConfig() error {
	const format = "Configuration data as of %s\nAccountingStorageType   = accounting_storage/slurmdbd\nClusterName             = %s\n" +
		"MaxArraySize            = %d\nMinJobAge               = 300 sec\nSLURM_VERSION           = %s\n"
	// Clients take MaxArraySize as the number of tasks that an array may have.
	_, err := fmt.Fprintf(s.Stdout, format, s.formatTime(s.Now.Unix(), ""), clusterName, maxArrayTaskCount, compatibleVersion)
	return err
}

func (s *Session) pingCluster(ctx context.Context) error {
	cluster, err := s.Connect()
	if err == nil {
		_, err = fetchJobs(ctx, cluster, []jobReference{{}}, true)
	}
	if err == nil {
		_, err = fmt.Fprintf(s.Stdout, "Slurmctld(primary) at %s is UP\n", clusterName)
	}
	return err
}

// findJobs returns the jobs that lists select, or all if it is empty. Each reference must select one.
func (s *Session) findJobs(ctx context.Context, lists []string) (Cluster, []*gangpb.JobSummary, error) {
	references, err := parseJobReferences(lists)
	if err != nil {
		return nil, nil, err
	}
	cluster, err := s.Connect()
	if err != nil {
		return nil, nil, err
	}
	jobs, err := fetchJobs(ctx, cluster, references, len(references) == 0)
	for _, reference := range references {
		if err == nil && !slices.ContainsFunc(jobs, reference.matches) {
			err = fmt.Errorf("%w: %s", errInvalidJobID, reference.text)
		}
	}
	return cluster, jobs, err
}

// findSpecifiedJobs is findJobs, except that lists must not be empty.
func (s *Session) findSpecifiedJobs(ctx context.Context, lists []string) (Cluster, []*gangpb.JobSummary, error) {
	if len(strings.Fields(strings.Join(splitItems(lists), " "))) == 0 {
		return nil, nil, errors.New("no job is specified")
	}
	return s.findJobs(ctx, lists)
}

// requeueJobs leaves the jobs that have not started as they are.
func (s *Session) requeueJobs(ctx context.Context, lists []string) error {
	cluster, jobs, err := s.findSpecifiedJobs(ctx, lists)
	if err != nil {
		return err
	}
	for _, job := range jobs {
		if job.GetStartTime() == 0 && !job.GetState().IsFinal() {
			continue
		}
		if err := cluster.RequeueJob(ctx, job.GetId()); err != nil {
			return err
		}
	}
	return nil
}

// findUnfinishedJobs is findSpecifiedJobs without the jobs that have ended.
func (s *Session) findUnfinishedJobs(ctx context.Context, lists []string) (Cluster, []*gangpb.JobSummary, error) {
	cluster, jobs, err := s.findSpecifiedJobs(ctx, lists)
	if jobs = slices.DeleteFunc(jobs, func(job *gangpb.JobSummary) bool { return job.GetState().IsFinal() }); err == nil && len(jobs) == 0 {
		err = errors.New("the job has already ended")
	}
	return cluster, jobs, err
}

// changeJobs applies hold, uhold, release, suspend or resume. A hold does not stop a running job, and the last two need one that has started.
func (s *Session) changeJobs(ctx context.Context, command string, lists []string) error {
	cluster, jobs, err := s.findUnfinishedJobs(ctx, lists)
	if err != nil {
		return err
	}
	change := cluster.SuspendJob
	if command == "release" || command == "resume" {
		change = cluster.ResumeJob
	}
	switch firstID := formatJobID(jobs[0]); command {
	case "hold", "uhold":
		jobs = filterStates(jobs, []jobState{statePending}, getJobState)
	case "suspend", "resume":
		if jobs = slices.DeleteFunc(jobs, func(job *gangpb.JobSummary) bool { return job.GetStartTime() == 0 }); len(jobs) == 0 {
			return fmt.Errorf("job %s has not started; use hold and release", firstID)
		}
	}
	for _, job := range jobs {
		if _, err := change(ctx, &gangpb.JobRequest{Job: job.GetId()}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) updateJobs(ctx context.Context, assignments []string) error {
	var lists []string
	var limit *durationpb.Duration
	for _, assignment := range assignments {
		switch key, value, _ := strings.Cut(assignment, "="); strings.ToLower(key) {
		case "job", "jobid":
			lists = append(lists, value)
		case "timelimit":
			// Here -1 would not mean that there is no limit.
			if strings.HasPrefix(value, "+") || strings.HasPrefix(value, "-") {
				return fmt.Errorf("the relative TimeLimit %s is not supported; give the whole limit, or UNLIMITED", value)
			}
			parsed, err := parseTimeLimit(value)
			if err != nil {
				return err
			}
			limit = durationpb.New(parsed)
		default:
			return fmt.Errorf("update of %s is not supported; only TimeLimit can change, and `gang update` changes the priority and memory", key)
		}
	}
	if limit == nil {
		return errors.New("no change is specified")
	}
	cluster, jobs, err := s.findUnfinishedJobs(ctx, lists)
	for index := 0; index < len(jobs) && err == nil; index++ {
		_, err = cluster.UpdateJob(ctx, &gangpb.UpdateJobRequest{Job: jobs[index].GetId(), TimeLimit: limit})
	}
	return err
}

func (s *Session) showJobs(ctx context.Context, lists []string, isOneLine bool) error {
	_, jobs, err := s.findJobs(ctx, lists)
	if err != nil {
		return err
	}
	var text strings.Builder
	separator, terminator := "\n   ", "\n\n"
	if isOneLine {
		separator, terminator = " ", "\n"
	}
	for _, job := range jobs {
		lines := s.describeJob(job)
		for index, line := range lines {
			lines[index] = replaceControlCharacters(line)
		}
		text.WriteString(strings.Join(lines, separator) + terminator)
	}
	_, err = fmt.Fprint(s.Stdout, cmp.Or(text.String(), "No jobs in the system\n"))
	return err
}

func (s *Session) describeJob(job *gangpb.JobSummary) []string {
	const null = "(null)"
	slurm, identity := job.GetSlurm(), fmt.Sprint("JobId=", job.GetNumber())
	if array := slurm.GetArray(); array != nil {
		identity += fmt.Sprintf(" ArrayJobId=%d ArrayTaskId=%d", array.GetJobNumber(), array.GetIndex())
	}
	lines := []string{
		identity + " JobName=" + job.GetName(),
		fmt.Sprintf("UserId=%s(%d) Priority=%d Account=%s", s.getOwnerName(job), job.GetOwner().GetUid(), job.GetPriority(), cmp.Or(slurm.GetAccount(), null)),
		fmt.Sprintf("JobState=%s Reason=%s ExitCode=%s", getJobState(job).name, getReasonCode(job), formatExitCode(job)),
		fmt.Sprintf("Requeue=%s Restarts=%d", map[bool]string{false: "1", true: "0"}[slurm.GetNoRequeue()], slurm.GetRestartCount()),
		fmt.Sprintf("RunTime=%s TimeLimit=%s", formatClock(job.GetRunSeconds()), formatLimited(job, job.GetTimeLimitSeconds(), formatClock)),
		fmt.Sprintf("SubmitTime=%s EligibleTime=%s", s.formatTime(job.GetSubmitTime(), "Unknown"), s.formatTime(max(job.GetSubmitTime(), job.GetBeginTime()), "Unknown")),
		fmt.Sprintf("StartTime=%s EndTime=%s", s.formatTime(job.GetStartTime(), "Unknown"), s.formatTime(s.predictEndTime(job), "Unknown")),
		fmt.Sprintf("Partition=%s NodeList=%s", getPartition(job), cmp.Or(formatHostSet(job.GetHosts()), null)),
		fmt.Sprintf("NumNodes=%d NumCPUs=%d NumTasks=%d CPUs/Task=%d MinMemoryNode=%s",
			job.GetVmCount(), job.GetRankCount()*job.GetCpusPerRank(), job.GetRankCount(), job.GetCpusPerRank(), formatMemory(getNodeMemory(job))),
		"Command=" + cmp.Or(slurm.GetCommand(), null),
		"WorkDir=" + job.GetWorkingDirectory(),
	}
	if slurm.GetComment() != "" {
		lines = append(lines, "Comment="+slurm.GetComment())
	}
	if job.GetReason() != "" {
		lines = append(lines, "SystemComment="+job.GetReason())
	}
	return lines
}
