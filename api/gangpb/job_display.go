package gangpb

import (
	"cmp"
	"fmt"
	"strconv"
)

// IsAwaitingRelease reports whether the job was suspended before it first started, as by `sbatch --hold`.
func (x *Job) IsAwaitingRelease() bool {
	return x.GetState() == JobState_JOB_STATE_SUSPENDED && x.GetStartTime() == nil && x.GetPreemptedBy() == ""
}

// DescribeReason returns the job's reason, or else what its state makes it wait for.
func (x *Job) DescribeReason() string {
	switch {
	case x.GetState() == JobState_JOB_STATE_UPLOADING:
		return cmp.Or(x.GetReason(), "the input is being uploaded")
	case x.IsAwaitingRelease():
		return cmp.Or(x.GetReason(), "held before its start; `scontrol release` or `gang resume` queues it")
	}
	return x.GetReason()
}

// ListCommandWords returns the command of program as its user gave it, without the wrapper of a Slurm job.
func (x *JobSpec) ListCommandWords(program *Program) []string {
	if x.GetSlurm() != nil {
		return []string{cmp.Or(x.GetSlurm().GetCommand(), "sbatch")}
	}
	return append([]string{program.GetPath()}, program.GetArguments()[min(1, len(program.GetArguments())):]...)
}

// FormatJobID returns what squeue calls the job with these settings and this number: NUMBER, or ARRAY_INDEX.
func (x *SlurmJob) FormatJobID(number uint64) string {
	if array := x.GetArray(); array != nil {
		return fmt.Sprintf("%d_%d", array.GetJobNumber(), array.GetIndex())
	}
	return strconv.FormatUint(number, 10)
}
