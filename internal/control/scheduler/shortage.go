package scheduler

import (
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
)

// diskShortage is an error of Place for which the free slots alone may not be the reason.
type diskShortage struct{ error }

var errNoRoomForCopies = diskShortage{errors.New("too little disk space for the second copies of its images; " + unmeasuredAdvice)}

const unmeasuredAdvice = "a lower --memory-per-rank needs less, and `gang remove` frees the checkpoint of an ended job"

// explainShortage names what keeps the request from fitting in best, its most promising class.
func (c *Cluster) explainShortage(request Request, disks *diskSlots, best *class) error {
	var diskHostCount, cpuHostCount, memoryHostCount, storageHostCount, otherClassHostCount, unmatchedHostCount int
	for index := range c.hosts {
		host := &c.hosts[index]
		// What remains once the host is filled with this job's ranks shows which resource ran out.
		freeSlots := host.CountFreeSlots(request.Demand)
		free := host.Capacity.Add(host.Used, -1).Add(request.Demand, -freeSlots)
		switch {
		case !request.permits(host):
			unmatchedHostCount++
		case best.hostCount == 0 || host.CPUClass != best.name:
			otherClassHostCount++
		case freeSlots > 0 && disks.count(host) < freeSlots:
			diskHostCount++
		case free.CPUs < request.Demand.CPUs:
			cpuHostCount++
		case free.MemoryBytes < request.Demand.MemoryBytes:
			memoryHostCount++
		default:
			storageHostCount++
		}
	}
	clauses := []string{fmt.Sprintf("placeable ranks: %d of %d", best.countUsableSlots(), request.RankCount)}
	if size := request.RanksPerVM; size > 1 {
		clauses[0] = fmt.Sprintf("placeable ranks: %d of %d, in VMs that each need %d CPUs on one host (--ranks-per-vm)",
			best.countUsableSlots()*size, request.RankCount*size, request.Demand.CPUs)
	}
	for _, cause := range []struct {
		format string
		count  int
		noun   string
	}{
		{"reserved CPUs exhausted on %s", cpuHostCount, "host"},
		{"reserved memory exhausted on %s", memoryHostCount, "host"},
		{"storage cannot sustain the checkpoint interval on %s", storageHostCount, "host"},
		{"too little disk space for its images on %s", diskHostCount, "host"},
		{"another CPU class on %s", otherClassHostCount, "host"},
		{"its constraint is not met by %s", unmatchedHostCount, "host"},
		{"%s kept spare for recovery", min(best.spareSlots, best.freeSlots), "slot"},
	} {
		if cause.count > 0 {
			clauses = append(clauses, fmt.Sprintf(cause.format, english.Plural(cause.count, cause.noun, "")))
		}
	}
	if diskHostCount > 0 && request.Disk.IsUnmeasured {
		clauses = append(clauses, unmeasuredAdvice)
	}
	err := errors.New(strings.Join(clauses, "; "))
	if diskHostCount > 0 {
		return diskShortage{err}
	}
	return err
}
