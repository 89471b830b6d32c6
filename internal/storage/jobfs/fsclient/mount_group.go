package fsclient

import (
	"slices"
	"sync"

	"github.com/gang-cluster/gang/internal/base/idmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// ListGroupRanges returns the group IDs that a mount can report. It is empty in a user namespace with one
// group, where every file shows the owner's group and keeps its own.
var ListGroupRanges = sync.OnceValue(func() idmap.Ranges {
	ranges, _ := idmap.ReadGroupRanges() // Without them, files show the owner's group.
	if len(ranges) == 1 && ranges[0].Count == 1 {
		return nil
	}
	return ranges
})

// getGroupID returns no ID that is not mapped, because the kernel would refuse every change of that file.
func (m *Mount) getGroupID(attributes *jobfspb.Attributes) uint32 {
	if attributes == nil || attributes.GroupId == nil || !ListGroupRanges().Contains(*attributes.GroupId) {
		return m.config.GID
	}
	return *attributes.GroupId
}

// isGroupMember reports whether the thread may give a file the group. A request has only its primary group.
func (m *Mount) isGroupMember(threadID, groupID uint32) bool {
	if m.isSuperuser() || groupID == m.config.GID {
		return true
	}
	caller, err := idmap.ReadCredentials(int(threadID))
	return err == nil && slices.Contains(caller.Groups, int(groupID))
}
