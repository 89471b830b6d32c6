package leader

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	// restoreNumberGap is skipped by a restore, because the jobs that were created after the backup have used further numbers.
	restoreNumberGap = 1_000_000
	// A restore skips one more for each minSubmissionPeriod of the backup's age. So a second restore of it also skips those that were used since the first.
	minSubmissionPeriod = 10 * time.Millisecond
)

func countSkippedNumbers(backupAge time.Duration) uint64 {
	return restoreNumberGap + uint64(max(backupAge, 0)/minSubmissionPeriod)
}

// releaseNumber takes the number of j, which a host has returned, from an earlier run of the same job.
func (c *Core) releaseNumber(j *job) {
	earlier := c.jobsByNumber[j.GetNumber()]
	if earlier != nil && earlier.GetOwner().GetName() == j.GetOwner().GetName() && earlier.GetSpec().GetSlurm() != nil &&
		earlier.GetSpec().GetSlurm().GetRestartCount() < j.GetSpec().GetSlurm().GetRestartCount() {
		delete(c.jobsByNumber, earlier.GetNumber())
		c.assignNumber(earlier)
		c.publishJob(earlier, c.staleHosts)
		c.record(&statepb.Change{Job: earlier.saved})
	}
}

// takeReportedNumber precedes the replacement of the job's record by reported. The job keeps its number, unless a requeue has given it another that is free.
func (c *Core) takeReportedNumber(j *job, reported *gangpb.Job) {
	if reported.GetSpec().GetSlurm().GetNextRunId() == "" || c.jobsByNumber[reported.GetNumber()] != nil {
		reported.Number = j.GetNumber()
		return
	}
	delete(c.jobsByNumber, j.GetNumber())
	j.Number = reported.GetNumber()
	c.indexNumber(j)
}

// assignNumber gives the job the next number. The caller stores the job, after the change that this records.
func (c *Core) assignNumber(j *job) {
	c.lastJobNumber++
	j.Number, c.jobsByNumber[c.lastJobNumber] = c.lastJobNumber, j
	c.record(&statepb.Change{LastJobNumber: c.lastJobNumber})
}

// indexNumber makes the number of a job that was loaded or returned by a host known. It assigns one if
// the record has none, or one that another job has, and then reports true.
func (c *Core) indexNumber(j *job) (isChanged bool) {
	other := c.jobsByNumber[j.GetNumber()]
	if isSharedInput(j.Job) {
		return false
	}
	if j.GetNumber() == 0 || other != nil && other != j {
		c.assignNumber(j)
		return true
	}
	c.jobsByNumber[j.GetNumber()] = j
	if j.GetNumber() > c.lastJobNumber {
		c.lastJobNumber = j.GetNumber()
		c.record(&statepb.Change{LastJobNumber: c.lastJobNumber})
	}
	return false
}

// indexStoredNumbers calls indexNumber for the jobs of a new term, and stores those that it changes.
func (c *Core) indexStoredNumbers() {
	for _, j := range c.jobs {
		c.lastJobNumber = max(c.lastJobNumber, j.GetNumber())
	}
	for _, j := range c.jobs {
		if c.indexNumber(j) {
			c.publishJob(j, c.staleHosts)
			c.record(&statepb.Change{Job: j.saved})
		}
	}
}

// addSlurmNumbers completes the spec of a new job that sbatch submitted.
func (j *job) addSlurmNumbers() {
	slurm := j.GetSpec().GetSlurm()
	if slurm == nil || slurm.GetPreviousRunId() != "" {
		return // A next run has the values of its previous one.
	}
	setVariable := func(name string, number uint64) {
		j.Spec.Environment = slices.DeleteFunc(j.Spec.Environment, func(entry string) bool { return strings.HasPrefix(entry, name+"=") })
		j.Spec.Environment = append(j.Spec.Environment, fmt.Sprintf("%s=%d", name, number))
	}
	setVariable("SLURM_JOB_ID", j.GetNumber())
	setVariable("SLURM_JOBID", j.GetNumber())
	if array := slurm.GetArray(); array != nil {
		if array.GetJobNumber() == 0 {
			array.JobNumber = j.GetNumber()
		}
		setVariable("SLURM_ARRAY_JOB_ID", array.GetJobNumber())
	}
	for index, pattern := range j.GetSpec().GetPublishedLogs() {
		j.Spec.PublishedLogs[index] = gangpb.ExpandJobNumbers(pattern, j.GetNumber(), slurm.GetArray().GetJobNumber())
	}
	for _, program := range j.GetSpec().GetPrograms() {
		for index, pattern := range program.GetArguments() {
			program.Arguments[index] = gangpb.ExpandJobNumbers(pattern, j.GetNumber(), slurm.GetArray().GetJobNumber())
		}
	}
}

// findJobByNumber resolves NUMBER, or NUMBER_INDEX for a member of an array. It returns nil if no job matches.
func (s *jobSet) findJobByNumber(reference string) *job {
	numberText, indexText, hasIndex := strings.Cut(reference, "_")
	number, err := strconv.ParseUint(numberText, 10, 64)
	if err != nil {
		return nil
	}
	if !hasIndex {
		return s.jobsByNumber[number]
	}
	index, err := strconv.ParseUint(indexText, 10, 32)
	for _, j := range s.jobs {
		if array := j.GetSpec().GetSlurm().GetArray(); err == nil && array != nil && array.GetJobNumber() == number && uint64(array.GetIndex()) == index && s.isCurrentRun(j) {
			return j
		}
	}
	return nil
}
