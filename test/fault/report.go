package fault

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Report is the verdict on a history, with its measurements.
type Report struct {
	Violations []Violation
	// JobCount counts the jobs that succeeded, and RefusedJobCount the submissions that failed.
	JobCount, RefusedJobCount int
	// StoppedJobCount counts the jobs that ended by a cancellation or at their time limit, as they had to.
	StoppedJobCount int
	RollbackCount   int
	// OperationCounts counts the successful operations by name.
	OperationCounts      map[string]int
	FailedOperationCount int
	// ProductCounts counts the verified products of job scripts by their source.
	ProductCounts map[string]int
	// MaxLostIntervals is the most running time that a rollback lost, as a share of the interval.
	MaxLostIntervals float64
	PeakStoreBytes   int64
	// GapTime is for how long some observer took no sample.
	GapTime time.Duration
	// Faults is indexed by kind.
	Faults map[string]*FaultStatistics
}

// FaultStatistics describes the faults of one kind.
type FaultStatistics struct {
	Count int
	// Details counts the faults by their detail, such as the step of a protocol.
	Details map[string]int
	// RecoveryTimes has, for each job that a fault restarted, the time from the fault to its next step.
	// It omits the WaitingJobCount jobs that had to wait for slots, or for the only intact copy of an image.
	RecoveryTimes   []time.Duration
	WaitingJobCount int
	// Stalls has, for each other running job, the longest time without a step during the fault.
	Stalls []time.Duration
}

func (r *Report) getStatistics(kind string) *FaultStatistics {
	if r.Faults[kind] == nil {
		r.Faults[kind] = &FaultStatistics{Details: map[string]int{}}
	}
	return r.Faults[kind]
}

func (c *checker) measureFaults() {
	for _, fault := range c.faults {
		if fault.Fault.IsMissed {
			continue
		}
		statistics := c.getStatistics(fault.Fault.Kind)
		statistics.Count++
		statistics.Details[fault.Fault.Detail]++
		for _, job := range c.jobs {
			stall, stallEnd := job.findLongestStall(fault.Time, fault.Fault.EndTime)
			switch {
			case stall == 0 || job.steps[0].Time > fault.Time:
			case job.hasWaitedForHosts(fault.Time, stallEnd):
				statistics.WaitingJobCount++
			case job.getStatus(fault.Time).Incarnation != job.getStatus(stallEnd).Incarnation:
				statistics.RecoveryTimes = append(statistics.RecoveryTimes, stallEnd-fault.Time)
			default:
				statistics.Stalls = append(statistics.Stalls, stall)
			}
		}
	}
}

var waitPattern = regexp.MustCompile("placeable ranks|waiting for slots|waiting for a host that holds")

func (j *jobHistory) hasWaitedForHosts(startTime, endTime time.Duration) bool {
	return slices.ContainsFunc(j.statuses, func(record Record) bool {
		return startTime <= record.Time && record.Time <= endTime && waitPattern.MatchString(record.Status.Reason)
	})
}

// findLongestStall returns the longest time between two steps that overlaps the given period.
func (j *jobHistory) findLongestStall(startTime, endTime time.Duration) (stall, stallEnd time.Duration) {
	for index := 1; index < len(j.steps); index++ {
		previous, next := j.steps[index-1].Time, j.steps[index].Time
		if next >= startTime && previous <= endTime && next-previous > stall {
			stall, stallEnd = next-previous, next
		}
	}
	return stall, stallEnd
}

// RequireCounts adds a violation unless each kind of fault has taken place, and each operation has succeeded, as often as it is listed.
func (r *Report) RequireCounts(faultKinds, operations []string) {
	require := func(names []string, getCount func(string) int) {
		minCounts := map[string]int{}
		for _, name := range names {
			minCounts[name]++
		}
		for _, name := range slices.Sorted(maps.Keys(minCounts)) {
			if count := getCount(name); count < minCounts[name] {
				r.Violations = append(r.Violations, Violation{PromiseCoverage, fmt.Sprintf("%q took place %d times, expected at least %d", name, count, minCounts[name])})
			}
		}
	}
	require(faultKinds, func(kind string) int { return r.getStatistics(kind).Count })
	require(operations, func(name string) int { return r.OperationCounts[name] })
}

// Add merges other into the report.
func (r *Report) Add(other *Report) {
	r.Violations = append(r.Violations, other.Violations...)
	r.JobCount += other.JobCount
	r.RefusedJobCount += other.RefusedJobCount
	r.FailedOperationCount += other.FailedOperationCount
	r.RollbackCount += other.RollbackCount
	r.StoppedJobCount += other.StoppedJobCount
	r.GapTime += other.GapTime
	r.MaxLostIntervals = max(r.MaxLostIntervals, other.MaxLostIntervals)
	r.PeakStoreBytes = max(r.PeakStoreBytes, other.PeakStoreBytes)
	for name, count := range other.OperationCounts {
		r.OperationCounts[name] += count
	}
	for source, count := range other.ProductCounts {
		r.ProductCounts[source] += count
	}
	for kind, added := range other.Faults {
		statistics := r.getStatistics(kind)
		statistics.Count += added.Count
		statistics.WaitingJobCount += added.WaitingJobCount
		for detail, count := range added.Details {
			statistics.Details[detail] += count
		}
		statistics.RecoveryTimes = append(statistics.RecoveryTimes, added.RecoveryTimes...)
		statistics.Stalls = append(statistics.Stalls, added.Stalls...)
	}
}

func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault\tcount\tvariants\trestarted jobs\trecovery: median, 90%, max\tother jobs' stall: median, 90%, max\twaiting jobs")
	faultCount := 0
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		s := r.Faults[kind]
		faultCount += s.Count
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%d\n", kind, s.Count, len(s.Details), len(s.RecoveryTimes), formatQuantiles(s.RecoveryTimes), formatQuantiles(s.Stalls), s.WaitingJobCount)
	}
	table.Flush()
	fmt.Fprintf(&text, "%d faults, %d violations; %d jobs succeeded, %d submissions failed; %d rollbacks lost at most %.2f intervals; operations %v, and %d that failed; largest store %d MiB; observer gaps %.1f s",
		faultCount, len(r.Violations), r.JobCount, r.RefusedJobCount, r.RollbackCount, r.MaxLostIntervals, r.OperationCounts, r.FailedOperationCount, r.PeakStoreBytes>>20, r.GapTime.Seconds())
	if r.StoppedJobCount > 0 {
		fmt.Fprintf(&text, "; %d jobs were stopped", r.StoppedJobCount)
	}
	if len(r.ProductCounts) > 0 {
		fmt.Fprintf(&text, "; products %v", r.ProductCounts)
	}
	return text.String()
}

func formatQuantiles(durations []time.Duration) string {
	if len(durations) == 0 {
		return "-"
	}
	sorted := slices.Sorted(slices.Values(durations))
	return fmt.Sprintf("%.2f, %.2f, %.2f s", sorted[len(sorted)/2].Seconds(), sorted[len(sorted)*9/10].Seconds(), sorted[len(sorted)-1].Seconds())
}
