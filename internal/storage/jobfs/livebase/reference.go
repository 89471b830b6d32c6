package livebase

import (
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

func IsSameFile(reference *jobfspb.BaseReference, status *Status) bool {
	return reference.Inode == status.Inode && reference.BirthTime == status.BirthTime
}
