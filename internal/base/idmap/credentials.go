package idmap

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxStatusBytes holds the status of a thread with 4,096 groups.
const maxStatusBytes = 64 << 10

// Credentials are the IDs with which a thread accesses files.
type Credentials struct {
	UID, GID int
	Groups   []int
}

// ReadCredentials returns those of a thread. It registers no descriptor with the Go runtime, so a thread
// with a private descriptor table may call it.
func ReadCredentials(threadID int) (credentials Credentials, err error) {
	descriptor, err := unix.Open(fmt.Sprintf("/proc/%d/status", threadID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return credentials, err
	}
	defer unix.Close(descriptor)
	status := make([]byte, maxStatusBytes)
	length, err := unix.Read(descriptor, status)
	if err != nil {
		return credentials, err
	}
	listIDs := func(field string) (ids []int) {
		_, rest, _ := bytes.Cut(status[:length], []byte("\n"+field+":"))
		line, _, _ := bytes.Cut(rest, []byte("\n"))
		for word := range strings.FieldsSeq(string(line)) {
			if id, err := strconv.Atoi(word); err == nil {
				ids = append(ids, id)
			}
		}
		return ids
	}
	uids, gids := listIDs("Uid"), listIDs("Gid")
	if len(uids) != 4 || len(gids) != 4 {
		return credentials, fmt.Errorf("thread %d has the user IDs %v and the group IDs %v, expected four of each", threadID, uids, gids)
	}
	return Credentials{UID: uids[3], GID: gids[3], Groups: listIDs("Groups")}, nil
}
