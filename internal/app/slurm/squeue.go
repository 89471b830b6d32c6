package slurm

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/hostlist"
)

var squeueCommand = &Command{
	Name: "squeue", printsTimes: true, Summary: "List the jobs in the queue", operands: "[JOB,...]", variables: squeueVariables, run: (*Session).runSqueue,
	options: newOptionTable(optionApplied, `A|account= r|array o|format= O|Format= j|jobs? l|long me n|name= w|nodelist= h|noheader
		p|partition= noconvert S|sort= start t|states= u|user|users=`).join(
		newOptionTable(optionIgnored, "a|all M|clusters|cluster= federation hide local only-job-state P|priority sibling v|verbose"),
		newRefusedOptions("steps are not listed", "s|steps?"), newRefusedOptions("use watch(1), or `gang top`", "i|iterate="),
		newRefusedOptions("use `gang jobs --json`", "json? yaml?"),
	),
}

var squeueVariables = map[string]string{
	"SQUEUE_ACCOUNT": "account", "SQUEUE_ARRAY": "array", "SQUEUE_FORMAT": "format", "SQUEUE_FORMAT2": "Format", "SQUEUE_NAMES": "name",
	"SQUEUE_PARTITION": "partition", "SQUEUE_SORT": "sort", "SQUEUE_STATES": "states", "SQUEUE_USERS": "user",
}

// queueRow is a job, or the pending tasks of an array.
type queueRow struct {
	*gangpb.JobSummary
	// indexes has those of the tasks, if there are several.
	indexes []int
}

func (s *Session) runSqueue(ctx context.Context, line commandLine) error {
	format, fields := "%.18i %.9P %.8j %.8u %.2t %.10M %.6D %R", s.listQueueFields(line)
	if line.has("start") {
		if format = "%.18i %.9P %.8j %.8u %.2t %.19S %.6D %20Y %R"; !line.has("states") {
			line.settings = append(line.settings, setting{"states", statePending.name})
		}
	} else if line.has("long") {
		format = "%.18i %.9P %.8j %.8u %.8T %.10M %.9l %.6D %R"
	}
	columns, formatErr := parseColumns(line, format, fields)
	states, stateErr := parseStates(line, "states")
	references, referenceErr := parseJobReferences(append(line.listValues("jobs"), line.operands...))
	if err := cmp.Or(formatErr, stateErr, referenceErr); err != nil {
		return err
	}
	cluster, err := s.Connect()
	if err != nil {
		return err
	}
	jobs, err := fetchJobs(ctx, cluster, references, len(references) == 0 && !line.has("states"))
	if err != nil {
		return err
	}
	if len(references) == 1 && len(jobs) == 0 {
		// An array that lacks the index is no error.
		if tasks, err := fetchJobs(ctx, cluster, []jobReference{{number: references[0].number}}, false); len(tasks) == 0 {
			return cmp.Or(err, errInvalidJobID)
		}
	}
	// An empty list, as from an unset shell variable, selects no job.
	if len(references) == 0 && len(line.operands) > 0 {
		jobs = nil
	}
	if !line.has("states") {
		jobs = slices.DeleteFunc(jobs, hasEnded)
	}
	if jobs, err = s.filterJobs(filterStates(jobs, states, getJobState), line, true, cluster); err != nil {
		return err
	}
	rows := buildQueueRows(jobs, !line.has("array"))
	if err := sortRows(rows, line.listItems("sort"), fields); err != nil {
		return err
	}
	s.printLongHeader(line)
	return writeColumns(s.Stdout, columns, rows, !line.has("noheader"))
}

func buildQueueRows(jobs []*gangpb.JobSummary, combinesTasks bool) []*queueRow {
	rows, pendingRows := make([]*queueRow, 0, len(jobs)), map[uint64]*queueRow{}
	for _, job := range jobs {
		row, array := &queueRow{JobSummary: job}, job.GetSlurm().GetArray()
		if array != nil && combinesTasks && getJobState(job) == statePending && job.GetStartTime() == 0 {
			if first := pendingRows[array.GetJobNumber()]; first != nil {
				first.indexes = append(first.indexes, int(array.GetIndex()))
				continue
			}
			row.indexes, pendingRows[array.GetJobNumber()] = []int{int(array.GetIndex())}, row
		}
		rows = append(rows, row)
	}
	return rows
}

// queueOrders has the fields whose text does not have the order of their values.
var queueOrders = map[byte]func(first, second *queueRow) int{
	'i': func(first, second *queueRow) int {
		return cmp.Or(cmp.Compare(first.getArrayNumber(), second.getArrayNumber()), cmp.Compare(first.GetSlurm().GetArray().GetIndex(), second.GetSlurm().GetArray().GetIndex()))
	},
	'm': func(first, second *queueRow) int {
		return cmp.Compare(getNodeMemory(first.JobSummary), getNodeMemory(second.JobSummary))
	},
	'l': func(first, second *queueRow) int { return cmp.Compare(first.getTimeLimit(), second.getTimeLimit()) },
	'L': func(first, second *queueRow) int {
		return cmp.Compare(first.getTimeLimit()-first.GetRunSeconds(), second.getTimeLimit()-second.GetRunSeconds())
	},
}

// getArrayNumber returns the job's own number outside an array.
func (r *queueRow) getArrayNumber() uint64 {
	return cmp.Or(r.GetSlurm().GetArray().GetJobNumber(), r.GetNumber())
}

func (r *queueRow) getTimeLimit() int64 { return cmp.Or(r.GetTimeLimitSeconds(), math.MaxInt64) }

// sortRows applies keys of the form [+|-]LETTER. Rows are otherwise in the order of submission.
func sortRows(rows []*queueRow, keys []string, fields []field[*queueRow]) error {
	for _, key := range slices.Backward(keys) {
		letter := strings.TrimLeft(key, "+-")
		index := slices.IndexFunc(fields, func(f field[*queueRow]) bool { return string(f.letter) == letter })
		if index < 0 {
			return fmt.Errorf("--sort: the field %q is unknown or not supported", key)
		}
		compare := queueOrders[letter[0]]
		if compare == nil {
			values := make(map[*queueRow]string, len(rows))
			for _, row := range rows {
				values[row] = fields[index].format(row)
			}
			// These are numbers and durations, of which the longer is the greater.
			isNumeric := strings.Contains("ACDFGKMQU", letter)
			compare = func(first, second *queueRow) int {
				if order := cmp.Compare(len(values[first]), len(values[second])); isNumeric && order != 0 {
					return order
				}
				return strings.Compare(values[first], values[second])
			}
		}
		slices.SortStableFunc(rows, func(first, second *queueRow) int {
			if key[0] == '-' {
				return compare(second, first)
			}
			return compare(first, second)
		})
	}
	return nil
}

func (r *queueRow) formatIndexes() string {
	array := r.GetSlurm().GetArray()
	switch {
	case array == nil:
		return "N/A"
	case len(r.indexes) < 2:
		return formatNumber(array.GetIndex())
	}
	ranges := strings.Trim(hostlist.Format("", slices.Sorted(slices.Values(r.indexes))), "[]")
	if limit := array.GetMaxRunningCount(); limit > 0 {
		return ranges + "%" + formatNumber(limit)
	}
	return ranges
}

func (r *queueRow) formatID() string {
	if len(r.indexes) < 2 {
		return formatJobID(r.JobSummary)
	}
	return formatNumber(r.GetSlurm().GetArray().GetJobNumber()) + "_[" + r.formatIndexes() + "]"
}

func (r *queueRow) formatHostsOrReason() string {
	if state := getJobState(r.JobSummary); state == statePending || state == stateFailed || state == stateTimeout || state == stateOutOfMemory || len(r.GetHosts()) == 0 {
		return "(" + getReasonCode(r.JobSummary) + ")"
	}
	return formatHostSet(r.GetHosts())
}

func formatLimited(job *gangpb.JobSummary, seconds int64, format func(int64) string) string {
	if job.GetTimeLimitSeconds() == 0 {
		return "UNLIMITED"
	}
	return format(max(seconds, 0))
}

// predictEndTime returns the Unix time at which the job has ended or reaches its limit, or 0.
func (s *Session) predictEndTime(job *gangpb.JobSummary) int64 {
	if getJobState(job) == stateRunning && job.GetTimeLimitSeconds() > 0 {
		return s.Now.Unix() + job.GetTimeLimitSeconds() - job.GetRunSeconds()
	}
	return job.GetEndTime()
}

func getNodeMemory(job *gangpb.JobSummary) uint64 {
	vmCount := max(job.GetVmCount(), 1)
	return job.GetMemoryBytesPerRank() * uint64((job.GetRankCount()+vmCount-1)/vmCount)
}

func (s *Session) listQueueFields(line commandLine) []field[*queueRow] {
	const null = "(null)"
	constant := func(text string) func(*queueRow) string { return func(*queueRow) string { return text } }
	return []field[*queueRow]{
		{'i', "JobArrayID", "JOBID", (*queueRow).formatID},
		{'A', "JobID", "JOBID", func(r *queueRow) string { return formatNumber(r.GetNumber()) }},
		{'F', "ArrayJobID", "ARRAY_JOB_ID", func(r *queueRow) string { return formatNumber(r.getArrayNumber()) }},
		{'K', "ArrayTaskID", "ARRAY_TASK_ID", (*queueRow).formatIndexes},
		{'j', "Name", "NAME", (*queueRow).GetName},
		{'P', "Partition", "PARTITION", func(r *queueRow) string { return getPartition(r.JobSummary) }},
		{'a', "Account", "ACCOUNT", func(r *queueRow) string { return cmp.Or(r.GetSlurm().GetAccount(), null) }},
		{'k', "Comment", "COMMENT", func(r *queueRow) string { return cmp.Or(r.GetSlurm().GetComment(), null) }},
		{'o', "Command", "COMMAND", func(r *queueRow) string { return cmp.Or(r.GetSlurm().GetCommand(), null) }},
		{'Z', "WorkDir", "WORK_DIR", (*queueRow).GetWorkingDirectory},
		{'u', "UserName", "USER", func(r *queueRow) string { return s.getOwnerName(r.JobSummary) }},
		{'U', "UserID", "UID", func(r *queueRow) string { return formatNumber(r.GetOwner().GetUid()) }},
		{'G', "GroupID", "GROUP", func(r *queueRow) string { return formatNumber(r.GetOwner().GetGid()) }},
		{'T', "State", "STATE", func(r *queueRow) string { return getJobState(r.JobSummary).name }},
		{'t', "StateCompact", "ST", func(r *queueRow) string { return getJobState(r.JobSummary).code }},
		{'r', "Reason", "REASON", func(r *queueRow) string { return getReasonCode(r.JobSummary) }},
		{'R', "ReasonList", "NODELIST(REASON)", (*queueRow).formatHostsOrReason},
		{'N', "NodeList", "NODELIST", func(r *queueRow) string { return formatHostSet(r.GetHosts()) }},
		{'D', "NumNodes", "NODES", func(r *queueRow) string { return formatNumber(r.GetVmCount()) }},
		{'C', "NumCPUs", "CPUS", func(r *queueRow) string { return formatNumber(r.GetRankCount() * r.GetCpusPerRank()) }},
		{0, "NumTasks", "TASKS", func(r *queueRow) string { return formatNumber(r.GetRankCount()) }},
		{0, "cpus-per-task", "CPUS_PER_TASK", func(r *queueRow) string { return formatNumber(r.GetCpusPerRank()) }},
		{'m', "MinMemory", "MIN_MEMORY", func(r *queueRow) string { return formatMemoryIn(getNodeMemory(r.JobSummary), getMemoryUnit(line)) }},
		{'M', "TimeUsed", "TIME", func(r *queueRow) string { return formatShortClock(r.GetRunSeconds()) }},
		{'l', "TimeLimit", "TIME_LIMIT", func(r *queueRow) string {
			return formatLimited(r.JobSummary, r.GetTimeLimitSeconds(), formatShortClock)
		}},
		{'L', "TimeLeft", "TIME_LEFT", func(r *queueRow) string {
			return formatLimited(r.JobSummary, r.GetTimeLimitSeconds()-r.GetRunSeconds(), formatShortClock)
		}},
		{'V', "SubmitTime", "SUBMIT_TIME", func(r *queueRow) string { return s.formatTime(r.GetSubmitTime(), "N/A") }},
		{'S', "StartTime", "START_TIME", func(r *queueRow) string { return s.formatTime(cmp.Or(r.GetStartTime(), r.GetBeginTime()), "N/A") }},
		{'e', "EndTime", "END_TIME", func(r *queueRow) string { return s.formatTime(s.predictEndTime(r.JobSummary), "N/A") }},
		{'Q', "PriorityLong", "PRIORITY", func(r *queueRow) string { return formatNumber(r.GetPriority()) }},
		{'p', "Priority", "PRIORITY", func(r *queueRow) string { return fmt.Sprintf("%.14f", float64(max(r.GetPriority(), 0))/(1<<32)) }},
		{0, "exit_code", "EXIT_CODE", func(r *queueRow) string { return formatExitCode(r.JobSummary) }},
		{'q', "QOS", "QOS", constant("normal")},
		{'f', "Feature", "FEATURES", constant(null)},
		{'v', "Reservation", "RESERVATION", constant(null)},
		{'Y', "SchedNodes", "SCHEDNODES", constant(null)},
		{'b', "tres-per-node", "TRES_PER_NODE", constant("N/A")},
		{0, "Cluster", "CLUSTER", constant(clusterName)},
	}
}
