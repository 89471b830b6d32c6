package state

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const memberDirectoryVariable = "GANG_TEST_MEMBER_DIRECTORY"

// The member runs in a child process, because Raft panics on a goroutine of its own.
func TestOutdatedLogIsNotUsedAgain(t *testing.T) {
	if directory := os.Getenv(memberDirectoryVariable); directory != "" {
		commitBeyondLog(t, directory)
		return
	}
	config := newConfig(t)
	openStore(t, config).Close()
	if !hasMemberData(config.Directory) {
		t.Fatal("hasMemberData is false for a member that has run")
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), memberDirectoryVariable+"="+config.Directory, "TMPDIR="+t.TempDir())
	if output, err := child.CombinedOutput(); err == nil || hasMemberData(config.Directory) {
		t.Errorf("the member ended with %v, expected a panic and no member data afterward:\n%s", err, output)
	}
}

// commitBeyondLog sends the member the heartbeat of a leader that remembers entries that it has lost.
func commitBeyondLog(t *testing.T, directory string) {
	config := newConfig(t)
	config.Directory = directory
	server := openStore(t, config).backend.(*embedded).server
	id := uint64(server.MemberID())
	check(t, server.Process(t.Context(), &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(id + 1), To: &id, Term: new(server.Term() + 1), Commit: new(server.CommittedIndex() + 1000),
	}))
	time.Sleep(requestTimeout)
}
