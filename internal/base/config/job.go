package config

import (
	"time"

	"github.com/spf13/pflag"
)

// Values of Job.Mitigation.
const (
	MitigationAuto = "auto"
	MitigationOff  = "off"
)

// Program is one executable of a job.
type Program struct {
	RankCount Count
	// Command is the program's name, followed by its arguments.
	Command []string
	// MemoryPerRank, if not 0, replaces the job's.
	MemoryPerRank Size
	// WorkingDirectory, if not empty, replaces the job's.
	WorkingDirectory string
}

// AddFlags declares the settings in which the programs of a job can differ.
func (p *Program) AddFlags(flags *pflag.FlagSet) {
	flags.VarP(&p.RankCount, "ranks", "n", "")
	flags.Var(&p.MemoryPerRank, "memory-per-rank", "")
	flags.StringVar(&p.WorkingDirectory, "wdir", "", "")
}

// Job is a job as the user wrote it, with paths and variables not yet resolved.
type Job struct {
	Name     string
	Programs []Program
	// RankCount applies to the programs that have none of their own.
	RankCount          Count
	RanksPerVM         Count
	CPUsPerRank        Count
	MemoryPerRank      Size
	CheckpointInterval Duration
	TimeLimit          Duration
	StallTimeout       Duration
	WarningSignal      WarningSignal
	Priority           int32
	// Environment has entries NAME=VALUE, or NAME for the submitter's value.
	Environment     []string
	Mounts          []string
	InputDirectory  string
	OutputDirectory string
	Mitigation      string
	NoQueue         bool
	// Constraint selects hosts by their labels.
	Constraint string
	// RunsOnce makes the ranks slots for the steps that the program starts.
	RunsOnce bool
	// After has the names or IDs of the jobs and ensembles that must succeed first.
	After []string
	// AfterAny is After for those that must only have ended.
	AfterAny            []string
	BeginTime, Deadline Time
	// PublishedPaths has the directories and files that are written after each checkpoint. A relative one starts at InputDirectory.
	PublishedPaths []string
	// WorkingDirectory applies to the programs that have none of their own. A relative one starts at InputDirectory.
	WorkingDirectory string
	// WrittenPaths has the directories and files that the job may change besides its input directory.
	WrittenPaths []string
	// OutboundDestinations has entries of the form ADDRESS[/BITS][:PORT].
	OutboundDestinations []string
	// OutputOnly has the directories of the input whose contents are not uploaded.
	OutputOnly []string
	// BatchCPUCount and BatchMemory are 0 for a batch job that does not declare them.
	BatchCPUCount Count
	BatchMemory   Size
	Requeues      bool
	// The next three are set only by job files.
	IsBatch      bool
	EnsembleName string
	EnsembleSize Count
	// Line is the job's position in its file, or 0.
	Line int
}

// NewJob returns a job with the default settings.
func NewJob() *Job {
	return &Job{
		RankCount:          1,
		RanksPerVM:         1,
		CPUsPerRank:        1,
		MemoryPerRank:      512 << 20,
		CheckpointInterval: Duration(10 * time.Minute),
		InputDirectory:     ".",
		OutputDirectory:    ".",
		Mitigation:         MitigationAuto,
	}
}

// AddCommonFlags declares the settings that MPI jobs and batch jobs share.
func (j *Job) AddCommonFlags(flags *pflag.FlagSet) {
	flags.StringVarP(&j.Name, "name", "J", j.Name, "name of the job (default: the program's name)")
	flags.StringArrayVarP(&j.Environment, "env", "x", nil, "set `VAR`=VALUE, or pass a VAR that is left out by default (repeatable)")
	flags.StringVar(&j.InputDirectory, "input", j.InputDirectory, "`directory` that becomes the job directory")
	flags.StringVar(&j.OutputDirectory, "output", j.OutputDirectory, "`directory` that receives the files that the job changed")
	flags.StringVar(&j.WorkingDirectory, "wdir", j.WorkingDirectory, "`directory` in which the program starts, relative to the input directory (also -wdir, --chdir)")
	flags.StringArrayVar(&j.OutputOnly, "output-only", nil, "`path` in the input of a directory, or a link to one, that the job sees empty (repeatable)")
	flags.StringArrayVar(&j.WrittenPaths, "write", nil, "let the job change this `path` too, and write its changes back (repeatable)")
	flags.StringArrayVar(&j.PublishedPaths, "publish", nil, "write the closed files in this `directory` after each checkpoint, relative to the input directory (repeatable)")
	flags.StringSliceVar(&j.After, "after", nil, "start once this `job` or ensemble has succeeded, with its output laid over the input (repeatable)")
	flags.StringSliceVar(&j.OutboundDestinations, "connect", nil, "let the job connect to this `address`[/BITS][:PORT] outside it; for administrators (repeatable)")
	flags.StringSliceVar(&j.AfterAny, "after-any", nil, "like --after, but start however this `job` or ensemble has ended (repeatable)")
	flags.Var(&j.BeginTime, "begin", "do not start before this time, such as 22:00, 2027-01-31T22:00 or now+1h")
	flags.Var(&j.Deadline, "deadline", "record the event deadline_at_risk as soon as the job is likely to end after this time")
	flags.StringArrayVar(&j.Mounts, "mount", nil, "host `path` that every host must have, visible even in /tmp or ~/.ssh (repeatable)")
	flags.StringVarP(&j.Constraint, "constraint", "C", j.Constraint, "run only on hosts with these `labels`, as in nvme or 'nvme&(genoa|turin)'")
	flags.VarP(&j.TimeLimit, "time-limit", "t", "end the job after this much running time")
	flags.Var(NewDecimalValue(&j.Priority), "priority", "jobs with higher values start first, and preempt your MPI jobs with lower ones; other users' only if an administrator allows it")
}

// AddBatchFlags declares the settings that only batch jobs have.
func (j *Job) AddBatchFlags(flags *pflag.FlagSet) {
	flags.Var(&j.BatchCPUCount, "cpus", "wait until a host has this many CPUs free for batch jobs (default: share them)")
	flags.Var(&j.BatchMemory, "memory", "wait until a host has this much memory free for batch jobs, and limit the job to it (default: share it)")
	flags.BoolVar(&j.Requeues, "requeue", false, "start again on another host if the job's host fails")
}

// AddFlags declares all settings of an MPI job.
func (j *Job) AddFlags(flags *pflag.FlagSet) {
	flags.VarP(&j.RankCount, "ranks", "n", "number of ranks (also -np)")
	flags.Var(&j.RanksPerVM, "ranks-per-vm", "consecutive ranks that share a VM and its memory, and move together (also -ppn, --ntasks-per-node)")
	flags.VarP(&j.CPUsPerRank, "cpus-per-rank", "c", "reserved CPUs of each rank")
	flags.Var(&j.MemoryPerRank, "memory-per-rank", "memory limit of each rank")
	flags.Var(&j.CheckpointInterval, "checkpoint-interval", "most work that a host failure may cost")
	flags.Var(Choice{&j.Mitigation, []string{MitigationAuto, MitigationOff}}, "mitigation", "throttle noisy neighbors and migrate stragglers")
	flags.Var(&j.StallTimeout, "stall-timeout", "after a stall this long, restart the job once if its checkpoint precedes the stall, and otherwise fail it")
	flags.Var(&j.WarningSignal, "signal", "send this signal to all ranks before the time limit, as in USR1@5m (default time: 60s)")
	flags.BoolVar(&j.RunsOnce, "once", j.RunsOnce, "run the program once, as a job script whose mpirun, mpiexec and srun start ranks on the slots of -n")
	flags.BoolVar(&j.NoQueue, "no-queue", j.NoQueue, "exit with 3 if the job cannot start now")
	j.AddCommonFlags(flags)
}
