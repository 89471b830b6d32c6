package leader

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// subjectKey is a gangpb.LimitSubject as a map key. The zero value is the default.
type subjectKey struct {
	user    string
	isGroup bool
	gid     uint32
}

func getUserKey(owner *gangpb.Owner) subjectKey { return subjectKey{user: owner.GetName()} }

func getGroupKey(owner *gangpb.Owner) subjectKey {
	return subjectKey{isGroup: true, gid: owner.GetGid()}
}

func getSubjectKey(subject *gangpb.LimitSubject) subjectKey {
	_, isGroup := subject.GetKind().(*gangpb.LimitSubject_Gid)
	return subjectKey{user: subject.GetUser(), isGroup: isGroup, gid: subject.GetGid()}
}

// compareSubjectKeys puts the default first, then groups, then users.
func compareSubjectKeys(a, b subjectKey) int {
	return cmp.Or(cmp.Compare(a.user, b.user), scheduler.CompareTrueFirst(!a.isGroup, !b.isGroup), cmp.Compare(a.gid, b.gid))
}

// limitTable has the stored limits. Its values are shared and never modified.
type limitTable map[subjectKey]*gangpb.Limits

func newLimitTable(stored []*gangpb.Limits) limitTable {
	table := limitTable{}
	for _, limits := range stored {
		table[getSubjectKey(limits.GetSubject())] = limits
	}
	return table
}

// limitField selects one value of gangpb.Limits, which is nil if it is unset.
type limitField func(*gangpb.Limits) *int32

func selectReservedCPUs(limits *gangpb.Limits) *int32 { return limits.MaxReservedCpus }
func selectBatchJobs(limits *gangpb.Limits) *int32    { return limits.MaxBatchJobs }
func selectPriority(limits *gangpb.Limits) *int32     { return limits.MaxPriority }

// findValue returns the field of the first of keys that sets it, or fallback.
func (t limitTable) findValue(field limitField, fallback int32, keys ...subjectKey) int32 {
	for _, key := range keys {
		if limits := t[key]; limits != nil && field(limits) != nil {
			return *field(limits)
		}
	}
	return fallback
}

// getMaxCount returns the limit in force on a subject's reserved CPUs or batch jobs.
func (t limitTable) getMaxCount(field limitField, key subjectKey) int32 {
	if key.isGroup {
		return t.findValue(field, gangpb.Unlimited, key)
	}
	return t.findValue(field, gangpb.Unlimited, key, subjectKey{})
}

func (c *Core) getMaxPriority(owner *gangpb.Owner) int32 {
	fallback := c.limits.findValue(selectPriority, 0, subjectKey{})
	if slices.Contains(c.preemptingUsers, owner.GetName()) {
		fallback = gangpb.Unlimited
	}
	return c.limits.findValue(selectPriority, fallback, getUserKey(owner), getGroupKey(owner))
}

// getPrecedence applies the owner's limit to the job's priority, unless an administrator has set that.
func (c *Core) getPrecedence(j *job) scheduler.Precedence {
	requested := j.GetSpec().GetPriority()
	effective := requested
	if !j.record.GetHasAdminPriority() {
		effective = min(requested, c.getMaxPriority(j.GetOwner()))
	}
	return scheduler.Precedence{Owner: j.GetOwner().GetName(), Priority: effective, ExcessPriority: int64(requested) - int64(effective)}
}

// comparePriorities sorts the higher priority first.
func (c *Core) comparePriorities(a, b *job) int {
	return c.getPrecedence(a).CompareDescending(c.getPrecedence(b))
}

func validateSubject(subject *gangpb.LimitSubject) error {
	key := getSubjectKey(subject)
	if key.isGroup || subject.GetIsDefault() {
		return nil
	}
	if err := ValidateName("the user's name", key.user); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}

// SetLimits implements gangpb.ClusterServer.SetLimits.
func (c *Core) SetLimits(request *gangpb.Limits, administrator string) error {
	if err := validateSubject(request.GetSubject()); err != nil {
		return err
	}
	describe := func(name string, value *int32) string {
		if value == nil {
			return ""
		}
		return name + " " + gangpb.FormatLimit(*value)
	}
	values := joinClauses(", ", describe("max_reserved_cpus", request.MaxReservedCpus), describe("max_batch_jobs", request.MaxBatchJobs), describe("max_priority", request.MaxPriority))
	if values == "" {
		return status.Error(codes.InvalidArgument, "the request sets no limit")
	}
	if request.GetMaxReservedCpus() < 0 || request.GetMaxBatchJobs() < 0 {
		return status.Errorf(codes.InvalidArgument, "a limit on reserved CPUs or batch jobs cannot be negative: %s", values)
	}
	key, limits := getSubjectKey(request.GetSubject()), &gangpb.Limits{}
	proto.Merge(limits, c.limits[key])
	proto.Merge(limits, request)
	if !proto.Equal(limits, c.limits[key]) {
		c.limits[key] = limits
		c.recordLimitChange(&statepb.Change{Limits: limits}, fmt.Sprintf("%s set limits for %s: %s", administrator, request.GetSubject().Format(), values))
	}
	return nil
}

// RemoveLimits implements gangpb.ClusterServer.RemoveLimits. A subject without limits is no error, because the call may be repeated.
func (c *Core) RemoveLimits(subject *gangpb.LimitSubject, administrator string) error {
	if err := validateSubject(subject); err != nil {
		return err
	}
	if key := getSubjectKey(subject); c.limits[key] != nil {
		delete(c.limits, key)
		c.recordLimitChange(&statepb.Change{RemovedLimits: subject}, fmt.Sprintf("%s removed the limits for %s", administrator, subject.Format()))
	}
	return nil
}

func (c *Core) recordLimitChange(change *statepb.Change, message string) {
	c.record(change, &gangpb.Event{Type: gangpb.EventLimitsChanged, Message: message})
	c.requestReconcile()
}

// ListLimits implements gangpb.ClusterServer.ListLimits.
func (c *Core) ListLimits() []*gangpb.LimitStatus {
	statuses := map[subjectKey]*gangpb.LimitStatus{{}: {Limits: &gangpb.Limits{Subject: gangpb.NewDefaultSubject()}}}
	for key, limits := range c.limits {
		statuses[key] = &gangpb.LimitStatus{Limits: proto.CloneOf(limits)}
	}
	// Only jobs tell a user's group. The newest counts.
	owners := map[string]*gangpb.Owner{}
	for _, j := range c.jobs {
		owner := j.GetOwner()
		if owners[owner.GetName()] = owner; j.GetState().IsFinal() {
			continue
		}
		if statuses[getUserKey(owner)] == nil {
			statuses[getUserKey(owner)] = &gangpb.LimitStatus{Limits: &gangpb.Limits{Subject: gangpb.NewUserSubject(owner.GetName())}}
		}
		for _, key := range []subjectKey{getUserKey(owner), getGroupKey(owner)} {
			if statuses[key] != nil {
				j.addToLimitStatus(statuses[key])
			}
		}
	}
	var list []*gangpb.LimitStatus
	for _, key := range slices.SortedFunc(maps.Keys(statuses), compareSubjectKeys) {
		limits := statuses[key].GetLimits()
		limits.MaxReservedCpus, limits.MaxBatchJobs = new(c.limits.getMaxCount(selectReservedCPUs, key)), new(c.limits.getMaxCount(selectBatchJobs, key))
		if !key.isGroup {
			limits.MaxPriority = new(c.getMaxPriority(cmp.Or(owners[key.user], &gangpb.Owner{Name: key.user, Gid: unknownGID})))
		}
		list = append(list, statuses[key])
	}
	return list
}

// unknownGID is (gid_t) -1, which no process can have.
const unknownGID = 1<<32 - 1

func (j *job) addToLimitStatus(total *gangpb.LimitStatus) {
	switch {
	case isActive(j.Job) && j.isBatch():
		total.BatchJobs++
	case isActive(j.Job):
		total.ReservedCpus += countCPUs(j.GetSpec())
	case j.waitsForLimit():
		total.WaitingJobs++
	}
}
