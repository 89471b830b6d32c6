package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	usageDay = 24 * time.Hour
	// usageRecordDays keeps a statepb.UsageRecord near 1 KiB, and the removal of a job that ran for years within one transaction.
	usageRecordDays = 32
	// usageSaveInterval is the longest time for which an active job is not stored.
	usageSaveInterval = time.Hour
	// maxUnsavedUsageTime bounds what a new leader charges for the time since a job was stored. Its clock may be
	// wrong, or the whole cluster may have been off.
	maxUnsavedUsageTime = usageSaveInterval + 10*time.Minute
)

type usageKey struct {
	owner    string
	firstDay int64
}

func compareUsageKeys(a, b usageKey) int {
	return cmp.Or(cmp.Compare(a.owner, b.owner), cmp.Compare(a.firstDay, b.firstDay))
}

// usageArchive has the usage of removed jobs. Its values are shared and never modified.
type usageArchive map[usageKey]*statepb.UsageRecord

func newUsageArchive(records []*statepb.UsageRecord) usageArchive {
	archive := usageArchive{}
	for _, record := range records {
		archive[usageKey{record.GetOwner(), record.GetFirstDay()}] = record
	}
	return archive
}

// addJob returns the records that have changed.
func (a usageArchive) addJob(record *statepb.JobRecord) (changed []*statepb.UsageRecord) {
	for _, entry := range record.GetUsage() {
		key := usageKey{record.GetJob().GetOwner().GetName(), entry.GetDay() / usageRecordDays * usageRecordDays}
		if !slices.Contains(changed, a[key]) {
			a[key] = &statepb.UsageRecord{Owner: key.owner, FirstDay: key.firstDay, Days: a[key].GetDays()}
			changed = append(changed, a[key])
		}
		a[key].Days = addDailyUsage(a[key].GetDays(), entry.GetDay(), entry.GetUsage())
	}
	return changed
}

// addDailyUsage returns days with usage added to day. It does not modify days.
func addDailyUsage(days []*statepb.DailyUsage, day int64, usage *gangpb.Usage) []*statepb.DailyUsage {
	if proto.Size(usage) == 0 {
		return days
	}
	days = slices.Clone(days)
	index, exists := slices.BinarySearchFunc(days, day, func(entry *statepb.DailyUsage, day int64) int { return cmp.Compare(entry.GetDay(), day) })
	if !exists {
		return slices.Insert(days, index, &statepb.DailyUsage{Day: day, Usage: usage})
	}
	days[index] = &statepb.DailyUsage{Day: day, Usage: days[index].GetUsage().Add(usage)}
	return days
}

func getDayNumber(moment time.Time) int64 { return moment.Unix() / int64(usageDay/time.Second) }

// getStoredAccount returns the part of the job's time account that its record has.
func getStoredAccount(record *gangpb.Job) *gangpb.TimeAccount {
	return record.GetTimeAccount().Add(record.GetCheckpoint().GetTimeAccount())
}

// computeUsage returns the job's usage up to now, if its time account is now account. Losses count on the day on which they are reported.
func (c *Core) computeUsage(j *job, account *gangpb.TimeAccount) []*statepb.DailyUsage {
	saved, days, cpuCount := j.saved.GetJob(), j.record.GetUsage(), float64(countCPUs(j.GetSpec()))
	buildUsage := func(duration time.Duration) *gangpb.Usage {
		if j.isBatch() {
			return &gangpb.Usage{BatchCpuSeconds: cpuCount * duration.Seconds()}
		}
		return &gangpb.Usage{ReservedCpuSeconds: cpuCount * duration.Seconds()}
	}
	var elapsed time.Duration
	if isActive(saved) {
		elapsed = max(c.now.Sub(j.usageTime), 0)
	}
	elapsedToday := min(elapsed, c.now.Sub(c.now.Truncate(usageDay)))
	today := buildUsage(elapsedToday)
	if !j.isBatch() {
		today.LostCpuSeconds = cpuCount * (account.SumLostSeconds() - getStoredAccount(saved).SumLostSeconds())
	}
	if saved.GetStartTime() == nil && j.GetStartTime() != nil {
		today.JobCount = 1
	}
	days = addDailyUsage(days, getDayNumber(c.now)-1, buildUsage(elapsed-elapsedToday))
	return addDailyUsage(days, getDayNumber(c.now), today)
}

// chargeUsage adds the usage since the saved record to the working copy.
func (c *Core) chargeUsage(j *job) {
	if j.GetStartTime() != nil {
		j.record.Usage = c.computeUsage(j, getStoredAccount(j.Job))
	}
	j.usageTime = c.now
}

// saveUsage stores the active jobs that nothing else has stored for usageSaveInterval.
func (c *Core) saveUsage() {
	for _, j := range c.jobs {
		if isActive(j.Job) && c.now.Sub(j.usageTime) >= usageSaveInterval {
			j.record.Version = c.getValueAfter(j.record.GetVersion()) // Its holders copy the record, for a restore.
			c.saveJob(j)
		}
	}
}

// GetUsage implements gangpb.ClusterServer.GetUsage.
func (c *Core) GetUsage(request *gangpb.GetUsageRequest) *gangpb.GetUsageResponse {
	response, totals := &gangpb.GetUsageResponse{}, map[string]*gangpb.Usage{}
	if request.GetStartTime() != nil {
		response.StartTime = timestamppb.New(request.GetStartTime().AsTime().Truncate(usageDay))
	}
	firstDay := getDayNumber(response.GetStartTime().AsTime())
	addDays := func(owner string, days []*statepb.DailyUsage) {
		for _, entry := range days {
			if entry.GetDay() >= firstDay {
				totals[owner] = totals[owner].Add(entry.GetUsage())
			}
		}
	}
	for _, record := range listSortedValues(c.removedUsage, compareUsageKeys) {
		addDays(record.GetOwner(), record.GetDays())
	}
	for _, j := range c.jobs {
		if isActive(j.Job) {
			addDays(j.GetOwner().GetName(), c.computeUsage(j, c.buildTimeAccount(j)))
		} else {
			addDays(j.GetOwner().GetName(), j.record.GetUsage())
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(totals)) {
		usage := totals[owner]
		// A loss from before firstDay may have been reported, or revised, since.
		usage.LostCpuSeconds = min(max(usage.GetLostCpuSeconds(), 0), usage.GetReservedCpuSeconds())
		response.Owners = append(response.Owners, &gangpb.OwnerUsage{Owner: owner, Usage: usage})
	}
	return response
}

// listSortedValues returns the values of table in the order of their keys.
func listSortedValues[Key comparable, Value any](table map[Key]Value, compare func(a, b Key) int) (values []Value) {
	for _, key := range slices.SortedFunc(maps.Keys(table), compare) {
		values = append(values, table[key])
	}
	return values
}
