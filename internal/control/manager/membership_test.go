package manager_test

import (
	"context"
	"maps"
	"os"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// createNewManager returns a manager whose peers are itself and those of known.
func (c *testCluster) createNewManager(name string, known *managerProcess) (*managerProcess, *gangpb.AddManagerRequest) {
	peers := maps.Clone(known.config.Peers)
	peers[name] = allocateAddress()
	return c.createManager(name, peers), &gangpb.AddManagerRequest{Name: name, PeerAddress: peers[name]}
}

func (c *testCluster) addManager(name string, known *managerProcess) *managerProcess {
	c.t.Helper()
	process, request := c.createNewManager(name, known)
	process.start()
	_, err := c.admin.AddManager(c.ctx, request)
	check(c.t, err)
	c.managers = append(c.managers, process)
	return process
}

func (c *testCluster) removeManager(name string) error {
	_, err := c.admin.RemoveManager(c.ctx, &gangpb.RemoveManagerRequest{Name: name})
	return err
}

// waitForManagers waits for a list of names, each followed by its state unless it is the leader or a follower.
func (c *testCluster) waitForManagers(expected string) {
	c.t.Helper()
	c.waitUntil("the managers "+expected, func() bool {
		response, err := c.admin.ListManagers(c.ctx, &emptypb.Empty{})
		check(c.t, err)
		var words []string
		for _, manager := range response.GetManagers() {
			if words = append(words, manager.GetName()); manager.GetState() < gangpb.ManagerState_MANAGER_STATE_FOLLOWER {
				words = append(words, manager.GetState().FormatName())
			}
		}
		return strings.Join(words, " ") == expected
	})
}

func expectRefusal(t *testing.T, err error, code codes.Code, message string) {
	t.Helper()
	if status.Code(err) != code || !strings.Contains(err.Error(), message) {
		t.Fatalf("error is %v, expected code %v and %q", err, code, message)
	}
}

// setPeerAddress restarts a single manager with an address for other managers.
func (c *testCluster) setPeerAddress(process *managerProcess) {
	process.kill()
	process.config.Peers = map[string]string{process.config.Name: allocateAddress()}
	c.startManagers(process)
}

func TestSingleManagerIsReplacedWhileAJobRuns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startHosts(2)
	job, original := c.runJob(2), c.managers[0]
	_, err := c.admin.AddManager(c.ctx, &gangpb.AddManagerRequest{Name: "manager-1", PeerAddress: allocateAddress()})
	expectRefusal(t, err, codes.FailedPrecondition, "has no peer address")
	expectRefusal(t, c.removeManager("manager-0"), codes.FailedPrecondition, "no other manager votes")
	c.setPeerAddress(original)

	added := c.addManager("manager-1", original)
	// The client and the hosts know only the original manager, whose last answers name the other.
	check(t, c.removeManager("manager-0"))
	c.waitForManagers("manager-1")
	c.saveCheckpoint(job.GetId(), 2)

	// Its setting peers still has the other manager, which is gone.
	original.kill()
	added.kill()
	c.startManagers(added)
	c.saveCheckpoint(job.GetId(), 3)
	c.waitForIncarnation(job.GetId(), 1)
}

func TestManagerChangesKeepTheQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for address, code := range map[string]codes.Code{"host": codes.InvalidArgument, ":7401": codes.InvalidArgument, c.managers[0].config.Peers["manager-0"]: codes.AlreadyExists} {
		_, err := c.admin.AddManager(c.ctx, &gangpb.AddManagerRequest{Name: "other", PeerAddress: address})
		expectCode(t, err, code)
	}
	_, err := gangpb.NewClusterClient(c.dial(pki.RoleUser, "ada")).RemoveManager(c.ctx, &gangpb.RemoveManagerRequest{Name: "manager-2"})
	expectCode(t, err, codes.PermissionDenied)
	expectCode(t, c.removeManager("other"), codes.NotFound)

	// A manager that has not started counts toward no quorum.
	joining, request := c.createNewManager("manager-3", c.managers[0])
	ctx, cancel := context.WithCancel(c.ctx)
	go c.admin.AddManager(ctx, request) //nolint:errcheck // It is canceled.
	c.waitForManagers("manager-0 manager-1 manager-2 manager-3 joining")
	cancel()
	c.managers[2].kill()
	c.waitForManagers("manager-0 manager-1 manager-2 down manager-3 joining")
	expectRefusal(t, c.removeManager("manager-0"), codes.FailedPrecondition, "no quorum, with manager-2 down")
	check(t, c.removeManager("manager-2"))

	// The removed manager does not return, and one with an empty disk learns of the new one from the others.
	c.managers[2].start()
	c.startManagers(joining)
	c.waitForManagers("manager-0 manager-1 manager-3")
	c.managers[0].kill()
	check(t, os.RemoveAll(c.managers[0].config.DataDirectory))
	c.startManagers(c.managers[0])
	c.waitForManagers("manager-0 manager-1 manager-3")
	c.managers[1].kill()
	c.waitForManagers("manager-0 manager-1 down manager-3")
}

func TestDiskFromBeforeOtherManagersWereAddedIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	original := c.managers[0]
	c.setPeerAddress(original)
	c.startHosts(2)
	job := c.runJob(2)
	c.saveWitnessedCheckpoints(job.GetId(), original)
	original.kill()
	putOldDiskBack := original.copyDisk()
	c.startManagers(original)
	second := c.addManager("manager-1", original)
	third := c.addManager("manager-2", second)
	checkpointID := c.saveWitnessedCheckpoints(job.GetId(), original)

	// Neither its disk nor its setting peers knows the others, so only the hosts can tell it.
	for _, process := range c.managers {
		process.kill()
	}
	putOldDiskBack()
	original.start()
	defer context.AfterFunc(c.ctx, func() { _ = original.stdin.Close() })()
	if err := original.wait(); err == nil {
		t.Fatal("the manager with the old disk ran until the test's timeout")
	}
	c.startManagers(original, second, third)
	c.waitForManagers("manager-0 manager-1 manager-2")
	if actual := c.getJob(job.GetId()).GetCheckpoint().GetId(); actual != checkpointID {
		t.Errorf("the job has checkpoint %d, expected %d", actual, checkpointID)
	}
}
