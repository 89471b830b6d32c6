package gangpb

import (
	"fmt"
	"math"
	"strconv"
)

// Unlimited is the value in Limits that bounds nothing.
const Unlimited = math.MaxInt32

// FormatLimit returns a value of Limits as the commands accept it.
func FormatLimit(limit int32) string {
	if limit == Unlimited {
		return "unlimited"
	}
	return strconv.Itoa(int(limit))
}

// NewUserSubject returns the subject for the user with this name.
func NewUserSubject(name string) *LimitSubject {
	return &LimitSubject{Kind: &LimitSubject_User{User: name}}
}

// NewGroupSubject returns the subject for the users whose credentials have this group ID.
func NewGroupSubject(gid uint32) *LimitSubject {
	return &LimitSubject{Kind: &LimitSubject_Gid{Gid: gid}}
}

// NewDefaultSubject returns the subject for the values that users' own limits leave unset.
func NewDefaultSubject() *LimitSubject {
	return &LimitSubject{Kind: &LimitSubject_IsDefault{IsDefault: true}}
}

// Format returns "user NAME", "group GID" or "default". It is also the key under which the subject's limits are stored.
func (x *LimitSubject) Format() string {
	switch x.GetKind().(type) {
	case *LimitSubject_User:
		return "user " + x.GetUser()
	case *LimitSubject_Gid:
		return fmt.Sprint("group ", x.GetGid())
	}
	return "default"
}

// Add returns the sum of both, either of which may be nil.
func (x *Usage) Add(other *Usage) *Usage {
	return &Usage{
		JobCount:           x.GetJobCount() + other.GetJobCount(),
		ReservedCpuSeconds: x.GetReservedCpuSeconds() + other.GetReservedCpuSeconds(),
		BatchCpuSeconds:    x.GetBatchCpuSeconds() + other.GetBatchCpuSeconds(),
		LostCpuSeconds:     x.GetLostCpuSeconds() + other.GetLostCpuSeconds(),
	}
}
