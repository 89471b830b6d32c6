package manager_test

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// getSeenRevision returns the revision of the manager's disk that every host has heard of.
func (c *testCluster) getSeenRevision(process *managerProcess) uint64 {
	lowest := ^uint64(0)
	for _, agent := range c.agents.Range {
		lowest = min(lowest, agent.(*scriptedAgent).witness.GetRevisions().GetByManager()[process.config.Name])
	}
	return lowest
}

// saveWitnessedCheckpoints returns the job's checkpoint once the hosts have seen the manager's disk
// advance twice. The second advance is certain to follow the call.
func (c *testCluster) saveWitnessedCheckpoints(jobID string, process *managerProcess) (checkpointID uint64) {
	for range 2 {
		before := c.getSeenRevision(process)
		c.waitUntil("a newer revision of "+process.config.Name, func() bool {
			checkpointID = c.saveCheckpoint(jobID, 1).GetCheckpoint().GetId()
			time.Sleep(100 * time.Millisecond)
			return c.getSeenRevision(process) > before
		})
	}
	return checkpointID
}

// copyDisk returns a function that replaces the stopped manager's disk with its present contents.
func (p *managerProcess) copyDisk() (putBack func()) {
	directory, copied := p.config.DataDirectory, p.t.TempDir()
	check(p.t, os.CopyFS(copied, os.DirFS(directory)))
	return func() {
		check(p.t, os.RemoveAll(directory))
		check(p.t, os.CopyFS(directory, os.DirFS(copied)))
	}
}

func TestOldDiskDoesNotVoteWithLaggingManager(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startHosts(2)
	job := c.runJob(2)
	old, lagging, current := c.managers[0], c.managers[1], c.managers[2]
	c.saveWitnessedCheckpoints(job.GetId(), old)
	for _, process := range c.managers {
		process.kill()
	}
	putOldDiskBack := old.copyDisk()

	// The hosts confirm both disks, so two managers suffice.
	c.startManagers(old, current)
	checkpointID := c.saveWitnessedCheckpoints(job.GetId(), old)
	old.kill()
	current.kill()
	putOldDiskBack()

	old.start()
	lagging.start()
	if lagging.waitUntilReady(5 * time.Second) {
		t.Fatal("the old disk and the lagging manager formed a quorum")
	}
	c.startManagers(current)
	if !old.waitUntilReady(testTimeout / 2) {
		t.Fatal("the manager with the old disk did not rejoin")
	}
	if actual := c.getJob(job.GetId()).GetCheckpoint().GetId(); actual != checkpointID {
		t.Errorf("the job has checkpoint %d, expected %d", actual, checkpointID)
	}
}

func TestSingleManagerWithOldDiskOnlyExportsRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startHosts(2)
	job, process := c.runJob(2), c.managers[0]
	c.saveWitnessedCheckpoints(job.GetId(), process)
	process.kill()
	putOldDiskBack := process.copyDisk()
	c.startManagers(process)
	checkpointID := c.saveWitnessedCheckpoints(job.GetId(), process)
	process.kill()
	putCurrentDiskBack := process.copyDisk()

	putOldDiskBack()
	c.startManagers(process)
	c.waitUntil("a refusal", func() bool {
		_, err := c.admin.GetJob(c.ctx, &gangpb.JobRequest{Job: job.GetId()})
		return status.Code(err) == codes.FailedPrecondition && strings.Contains(err.Error(), "older than its last run")
	})
	export, err := c.admin.ExportRecords(c.ctx, &emptypb.Empty{})
	check(t, err)
	_, err = export.Recv()
	check(t, err)

	process.kill()
	putCurrentDiskBack()
	c.startManagers(process)
	c.saveCheckpoint(job.GetId(), checkpointID+1)
	c.waitForIncarnation(job.GetId(), 1)
}

func TestOldDisksAnswerNoClientBeforeAMajorityOfTheHostsHasReported(t *testing.T) {
	for _, managerCount := range []int{1, 3} {
		t.Run(strconv.Itoa(managerCount), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, managerCount)
			c.startHosts(3)
			job := c.runJob(2)
			c.saveWitnessedCheckpoints(job.GetId(), c.managers[0])
			pauseAgents := func(isPaused bool, names ...string) {
				for _, name := range names {
					c.getAgent(name).isPaused.Store(isPaused)
				}
			}
			var putOldDisksBack []func()
			for _, process := range c.managers {
				process.kill()
			}
			for _, process := range c.managers {
				putOldDisksBack = append(putOldDisksBack, process.copyDisk())
			}
			c.startManagers(c.managers...)
			c.saveWitnessedCheckpoints(job.GetId(), c.managers[0])
			for _, process := range c.managers {
				process.kill()
			}
			pauseAgents(true, "host-0", "host-1")
			// Like a host that stopped at the state of the old disks, it knows no later revision.
			c.getAgent("host-2").crash()
			c.startAgent("host-2", "store-of-host-2")
			for _, putBack := range putOldDisksBack {
				putBack()
			}
			c.startManagers(c.managers...)
			conn := c.dial(pki.RoleAdmin, "admin")
			conn.SetRetryTimeout(100 * time.Millisecond)
			waitForRefusal := func(text string) {
				c.waitUntil("the refusal "+text, func() bool {
					_, err := gangpb.NewClusterClient(conn).GetJob(c.ctx, &gangpb.JobRequest{Job: job.GetId()})
					if err == nil {
						t.Fatalf("GetJob succeeded, expected the refusal %q", text)
					}
					return strings.Contains(err.Error(), text)
				})
			}
			waitForRefusal("start 1 more of the agents")
			pauseAgents(false, "host-0")
			waitForRefusal("older than its last run")
		})
	}
}
