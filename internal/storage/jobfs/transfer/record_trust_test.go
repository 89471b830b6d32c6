package transfer

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

const otherUserID = 4711

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func acquireTestLease(t *testing.T, directory string, mode fs.FileMode) *Lease {
	t.Helper()
	requireNoError(t, os.Chmod(directory, mode))
	lease, err := AcquireLease(t.Context(), directory, "key", nil)
	requireNoError(t, err)
	t.Cleanup(lease.Release)
	return lease
}

func encodeMarks(t *testing.T, jobKey string, localPaths ...string) []byte {
	saved := &jobfspb.OutputRecord{JobKey: jobKey}
	for _, localPath := range localPaths {
		saved.Marks = append(saved.Marks, &jobfspb.OutputRecord_Mark{Version: &jobfspb.Entry{Path: []byte(localPath)}, Origin: uint32(originCreated)})
	}
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte(recordHeader), saved)
	requireNoError(t, err)
	return encoded
}

func expectMarkedPaths(t *testing.T, lease *Lease, expected string) *outputRecord {
	t.Helper()
	record, err := lease.loadRecord()
	requireNoError(t, err)
	if actual := fmt.Sprint(slices.Sorted(maps.Keys(record.marks))); actual != expected {
		t.Fatalf("the record marks %s, expected %s", actual, expected)
	}
	return record
}

func TestRecordFileOfAnotherUserOrJobIsIgnored(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing an owner needs root")
	}
	for name, test := range map[string]struct {
		userID           int
		mode             fs.FileMode
		jobKey, expected string
	}{
		"own":                   {0, 0o600, "key", "[victim]"},
		"of an earlier release": {0, 0o600, "", "[victim]"},
		"of another user":       {otherUserID, 0o600, "key", "[]"},
		"writable by others":    {0, 0o660, "key", "[]"},
		"of another job":        {0, 0o600, "other", "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			recordPath := filepath.Join(directory, recordFilePrefix+"key")
			requireNoError(t, os.WriteFile(recordPath, encodeMarks(t, test.jobKey, "victim"), 0))
			requireNoError(t, os.Chmod(recordPath, test.mode))
			requireNoError(t, os.Chown(recordPath, test.userID, 0))
			lease := acquireTestLease(t, directory, 0o777)
			record := expectMarkedPaths(t, lease, test.expected)
			clear(record.marks)
			record.marks["/saved"] = []*jobfspb.OutputRecord_Mark{{Version: &jobfspb.Entry{Path: []byte("/saved")}}}
			requireNoError(t, lease.saveRecord(record))
			requireNoError(t, lease.deleteRecord(expectMarkedPaths(t, lease, "[/saved]")))
			expectMarkedPaths(t, lease, "[]")
		})
	}
}

func TestSharedAttributeMarksOnlyWhatItsWritersCanReplace(t *testing.T) {
	const allPaths = "[/home/victim private/file shared/file top]"
	for mode, expected := range map[fs.FileMode]string{0o755: allPaths, 0o777 | fs.ModeSticky: allPaths, 0o775: "[shared/file top]"} {
		directory := t.TempDir()
		for name, mode := range map[string]fs.FileMode{"private": 0o755, "shared": 0o775} {
			requireNoError(t, os.Mkdir(filepath.Join(directory, name), 0))
			requireNoError(t, os.Chmod(filepath.Join(directory, name), mode))
		}
		if err := unix.Setxattr(directory, recordAttributePrefix+"key", encodeMarks(t, "", "top", "shared/file", "private/file", "/home/victim"), 0); err != nil {
			t.Skipf("set an extended attribute: %v", err)
		}
		expectMarkedPaths(t, acquireTestLease(t, directory, mode), expected)
	}
}

func TestLeaseOfAnotherUserIsNeitherAwaitedNorRevoked(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing an owner needs root")
	}
	directory := t.TempDir()
	leasePath := filepath.Join(directory, TemporaryPrefix+"lease-key-0-other")
	requireNoError(t, os.WriteFile(leasePath, nil, 0o644))
	requireNoError(t, os.Chown(leasePath, otherUserID, 0))
	acquireTestLease(t, directory, 0o777|fs.ModeSticky)
	_, err := os.Stat(leasePath)
	requireNoError(t, err)
}
