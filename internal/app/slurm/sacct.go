package slurm

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

var sacctCommand = &Command{
	Name: "sacct", printsTimes: true, Summary: "List jobs, with the results of those that have ended", run: (*Session).runSacct,
	variables: map[string]string{"SACCT_FORMAT": "format"},
	options: newOptionTable(optionApplied, `A|account|accounts= a|allusers b|brief delimiter= E|endtime= o|format|fields= h|help e|helpformat j|jobs= name=
		N|nodelist= n|noheader p|parsable P|parsable2 r|partition= S|starttime= s|state= u|user|uid= noconvert units=`).join(
		newOptionTable(optionIgnored, "L|allclusters X|allocations array M|clusters|cluster= D|duplicates federation local v|verbose"),
		newRefusedOptions("use `gang jobs --json`", "json? yaml?"),
	),
}

// accountField is a field of sacct. A negative width aligns it to the left.
type accountField struct {
	name   string
	width  int
	format func(*gangpb.JobSummary) string
}

// getAccountState shows a completing job as running, as Slurm's accounting does.
func getAccountState(job *gangpb.JobSummary) jobState {
	if job.GetIsCompleting() {
		return stateRunning
	}
	return getJobState(job)
}

func (s *Session) runSacct(ctx context.Context, line commandLine) error {
	unit := getMemoryUnit(line)
	if len(unit) > 1 || !strings.Contains(memoryUnits, unit) {
		return fmt.Errorf("--units: %q is not one of the letters %s", unit, memoryUnits)
	}
	fields := s.listAccountFields(unit)
	if line.has("helpformat") {
		for _, listed := range fields {
			fmt.Fprintln(s.Stdout, listed.name)
		}
		return nil
	}
	formats := line.listValues("format")
	if line.has("brief") {
		formats = append(formats, "jobid,state,exitcode")
	}
	columns, formatErr := parseAccountFormat(cmp.Or(strings.Join(formats, ","), "jobid,jobname,partition,account,alloccpus,state,exitcode"), fields)
	states, stateErr := parseStates(line, "state")
	references, referenceErr := parseJobReferences(line.listValues("jobs"))
	start, end, windowErr := s.parseTimeWindow(line)
	if err := cmp.Or(formatErr, stateErr, referenceErr, windowErr); err != nil {
		return err
	}
	// The job's own line stands for that of its script.
	if index := slices.IndexFunc(references, func(reference jobReference) bool { return reference.step != "" && reference.step != "batch" }); index >= 0 {
		return fmt.Errorf("%s is a step; steps are not recorded", references[index].text)
	}
	cluster, err := s.Connect()
	if err != nil {
		return err
	}
	jobs, err := fetchJobs(ctx, cluster, references, false)
	if err != nil {
		return err
	}
	if !line.has("allusers") && !line.has("user") && len(references) == 0 {
		line.settings = append(line.settings, setting{name: "me"})
	}
	// This machine's clock may be behind the managers', so a window that ends now has no end.
	jobs = slices.DeleteFunc(jobs, func(job *gangpb.JobSummary) bool {
		return end.Before(s.Now) && job.GetSubmitTime() > end.Unix() || hasEnded(job) && job.GetEndTime() < start.Unix()
	})
	jobs = slices.DeleteFunc(jobs, func(job *gangpb.JobSummary) bool {
		return states != nil && !slices.ContainsFunc(states, func(state jobState) bool { return s.hadState(job, state, start, end) })
	})
	// Unlike those of squeue, repeated filters add up.
	for _, name := range filterOptions {
		if line.has(name) {
			line.settings = append(line.settings, setting{name, strings.Join(line.listValues(name), ",")})
		}
	}
	if jobs, err = s.filterJobs(jobs, line, true, cluster); err != nil {
		return err
	}
	return s.writeAccounts(line, columns, jobs)
}

// hadState reports whether a job that existed between start and end had state then.
func (s *Session) hadState(job *gangpb.JobSummary, state jobState, start, end time.Time) bool {
	isPast, hasStarted := end.Before(s.Now), job.GetStartTime() != 0
	switch {
	case state == getAccountState(job) && (!isPast || hasEnded(job) && job.GetEndTime() <= end.Unix()):
		return true
	case !start.Before(s.Now):
		return false
	case state == statePending:
		return !hasStarted || job.GetStartTime() > max(start.Unix(), job.GetSubmitTime())
	}
	return state == stateRunning && hasStarted && (!isPast || job.GetStartTime() <= end.Unix())
}

func (s *Session) parseTimeWindow(line commandLine) (start, end time.Time, err error) {
	switch end = s.Now; {
	case line.has("jobs"):
	case line.has("state"):
		start = s.Now
	default:
		start = time.Date(s.Now.Year(), s.Now.Month(), s.Now.Day(), 0, 0, 0, 0, s.Now.Location())
	}
	parseTime := func(target *time.Time) func(string) error {
		return func(text string) (err error) {
			*target, err = config.ParseTime(text, s.Now, false)
			return err
		}
	}
	err = cmp.Or(line.parseOption("starttime", parseTime(&start)), line.parseOption("endtime", parseTime(&end)))
	return start, end, err
}

// parseAccountFormat parses a list of NAME[%WIDTH]. A name may be abbreviated, and then selects the first field that it begins.
func parseAccountFormat(format string, fields []accountField) (columns []accountField, err error) {
	for _, item := range splitItems([]string{format}) {
		name, width, _ := strings.Cut(strings.ToLower(strings.TrimSpace(item)), "%")
		index := slices.IndexFunc(fields, func(f accountField) bool { return strings.ToLower(f.name) == name })
		if index < 0 {
			index = slices.IndexFunc(fields, func(f accountField) bool { return name != "" && strings.HasPrefix(strings.ToLower(f.name), name) })
		}
		if index < 0 {
			return nil, fmt.Errorf("the field %q is unknown or not supported; --helpformat lists the fields", item)
		}
		selected := fields[index]
		selected.width = cmp.Or(parseWidth(width), selected.width)
		columns = append(columns, selected)
	}
	return columns, nil
}

func (s *Session) writeAccounts(line commandLine, columns []accountField, jobs []*gangpb.JobSummary) error {
	style, _ := line.findLast("parsable", "parsable2")
	delimiter, buffered := cmp.Or(line.getValue("delimiter"), "|"), bufio.NewWriter(s.Stdout)
	writeLine := func(getText func(accountField) string) {
		for index, c := range columns {
			text, width := replaceControlCharacters(getText(c)), max(c.width, -c.width)
			switch {
			case style == "" && len(text) > width:
				text = text[:width-1] + "+ "
			case style == "":
				text = padText(text, width, c.width > 0) + " "
			case style == "parsable" || index < len(columns)-1:
				text += delimiter
			}
			_, _ = buffered.WriteString(text) // Flush reports an error.
		}
		_ = buffered.WriteByte('\n')
	}
	if !line.has("noheader") {
		if writeLine(func(c accountField) string { return c.name }); style == "" {
			writeLine(func(c accountField) string { return strings.Repeat("-", max(c.width, -c.width)) })
		}
	}
	for _, job := range jobs {
		writeLine(func(c accountField) string { return c.format(job) })
	}
	return buffered.Flush()
}

func (s *Session) listAccountFields(memoryUnit string) []accountField {
	type summary = *gangpb.JobSummary
	countCPUs := func(j summary) string { return formatNumber(j.GetRankCount() * j.GetCpusPerRank()) }
	countNodes := func(j summary) string { return formatNumber(j.GetVmCount()) }
	getCPUSeconds := func(j summary) int64 { return j.GetRunSeconds() * int64(j.GetRankCount()*j.GetCpusPerRank()) }
	formatJobMemory := func(j summary) string {
		return formatMemoryIn(j.GetMemoryBytesPerRank()*uint64(j.GetRankCount()), memoryUnit)
	}
	formatResources := func(j summary) string {
		return fmt.Sprintf("cpu=%s,mem=%s,node=%d", countCPUs(j), formatJobMemory(j), j.GetVmCount())
	}
	formatIfStarted := func(format func(summary) string, otherwise string) func(summary) string {
		return func(j summary) string {
			if j.GetStartTime() == 0 {
				return otherwise
			}
			return format(j)
		}
	}
	fields := []accountField{
		{"Account", 10, func(j summary) string { return j.GetSlurm().GetAccount() }},
		{"AllocCPUS", 10, countCPUs}, {"AllocNodes", 10, formatIfStarted(countNodes, "0")}, {"AllocTRES", 10, formatIfStarted(formatResources, "")},
		{"Cluster", 10, func(summary) string { return clusterName }},
		{"Comment", 14, func(j summary) string { return j.GetSlurm().GetComment() }},
		{"CPUTime", 10, func(j summary) string { return formatClock(getCPUSeconds(j)) }},
		{"CPUTimeRAW", 10, func(j summary) string { return formatNumber(getCPUSeconds(j)) }},
		{"Elapsed", 10, func(j summary) string { return formatClock(j.GetRunSeconds()) }},
		{"ElapsedRaw", 10, func(j summary) string { return formatNumber(j.GetRunSeconds()) }},
		{"Eligible", 19, func(j summary) string { return s.formatTime(max(j.GetSubmitTime(), j.GetBeginTime()), "Unknown") }},
		{"End", 19, func(j summary) string {
			if !hasEnded(j) {
				return "Unknown"
			}
			return s.formatTime(j.GetEndTime(), "Unknown")
		}},
		{"ExitCode", 8, formatExitCode},
		{"GID", 6, func(j summary) string { return formatNumber(j.GetOwner().GetGid()) }},
		{"JobID", -12, formatJobID},
		{"JobIDRaw", -12, func(j summary) string { return formatNumber(j.GetNumber()) }},
		{"JobName", 10, summary.GetName},
		{"NCPUS", 10, countCPUs}, {"NNodes", 8, countNodes},
		{"NodeList", 15, func(j summary) string { return cmp.Or(formatHostSet(j.GetHosts()), "None assigned") }},
		{"NTasks", 8, func(j summary) string { return formatNumber(j.GetRankCount()) }},
		{"Partition", 10, getPartition},
		{"Priority", 10, func(j summary) string { return formatNumber(j.GetPriority()) }},
		{"QOS", 10, func(summary) string { return "normal" }},
		{"Reason", 22, getReasonCode},
		{"ReqCPUS", 8, countCPUs},
		{"ReqMem", 10, formatJobMemory},
		{"ReqNodes", 8, countNodes}, {"ReqTRES", 10, formatResources},
		{"Start", 19, func(j summary) string { return s.formatTime(j.GetStartTime(), "Unknown") }},
		{"State", 10, func(j summary) string { return getAccountState(j).name }},
		{"Submit", 19, func(j summary) string { return s.formatTime(j.GetSubmitTime(), "Unknown") }},
		{"Timelimit", 10, func(j summary) string { return formatLimited(j, j.GetTimeLimitSeconds(), formatClock) }},
		{"TimelimitRaw", 10, func(j summary) string { return formatLimited(j, j.GetTimeLimitSeconds()/60, formatNumber) }},
		{"UID", 6, func(j summary) string { return formatNumber(j.GetOwner().GetUid()) }},
		{"User", 9, s.getOwnerName},
		{"WorkDir", 20, summary.GetWorkingDirectory},
	}
	// Slurm has these only in the lines of steps.
	for name := range strings.FieldsSeq("AveCPU AveRSS AveVMSize MaxDiskRead MaxDiskWrite MaxRSS MaxVMSize") {
		fields = append(fields, accountField{name, max(len(name), 10), func(summary) string { return "" }})
	}
	return fields
}
