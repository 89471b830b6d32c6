package manager_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestLosingTheLeaderRestartsNoJob(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startHosts(4)
	job := c.runJob(4)

	killed := c.findLeader()
	killed.kill()
	c.saveCheckpoint(job.GetId(), 2)
	c.startManagers(killed)

	paused := c.findLeader()
	paused.signal(syscall.SIGSTOP)
	c.saveCheckpoint(job.GetId(), 3)
	c.waitForHosts(4)
	paused.signal(syscall.SIGCONT)
	c.saveCheckpoint(job.GetId(), 4)

	stopped := c.findLeader()
	stopped.stop()
	c.saveCheckpoint(job.GetId(), 5)
	c.waitForIncarnation(job.GetId(), 1)
	c.expectEventCount(gangpb.EventHostFailed, 0)
}

func TestLeaderThatHearsNoHostTransfersTheLeadership(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startHosts(4)
	job := c.runJob(4)
	setPaused := func(isPaused bool) {
		for index := range 4 {
			c.getAgent(fmt.Sprintf("host-%d", index)).isPaused.Store(isPaused)
		}
	}
	setPaused(true)
	var resignations []*gangpb.Event
	c.waitUntil("a leader has resigned", func() bool {
		resignations = c.listEvents(gangpb.EventLeaderResigned)
		return len(resignations) > 0
	})
	setPaused(false)
	c.waitUntil("another manager leads", func() bool { return c.findLeader().config.Name != resignations[0].GetLabels()["manager"] })
	c.saveCheckpoint(job.GetId(), 2)
	c.waitForIncarnation(job.GetId(), 1)
	c.expectEventCount(gangpb.EventHostFailed, 0)
}

func TestStalledLeaderFailsNoHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startHosts(4)
	job := c.runJob(4)
	c.managers[0].signal(syscall.SIGSTOP)
	time.Sleep(5 * time.Second)
	c.managers[0].signal(syscall.SIGCONT)
	c.saveCheckpoint(job.GetId(), 2)
	c.expectEventCount(gangpb.EventHostFailed, 0)
}

func TestManagerCatchesUpAfterLosingItsDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startHosts(2)
	job := c.runJob(2)
	checkpointID := uint64(1)
	// In the end no manager has the disk that it began with, and the job must still be there.
	for index, process := range c.managers {
		directory := process.config.DataDirectory
		process.kill()
		if index == 0 {
			check(t, os.CopyFS(directory+"-old", os.DirFS(directory)))
			c.startManagers(process)
			checkpointID++
			c.saveCheckpoint(job.GetId(), checkpointID)
			process.kill()
		}
		check(t, os.RemoveAll(directory))
		if index == 0 {
			check(t, os.Rename(directory+"-old", directory))
		}
		c.startManagers(process)
		checkpointID++
		c.saveCheckpoint(job.GetId(), checkpointID)
	}
	c.waitForIncarnation(job.GetId(), 1)
}

func TestManagersWithEmptyDisksFormNoNewCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for _, process := range c.managers {
		process.kill()
	}
	for _, process := range c.managers[:2] {
		check(t, os.RemoveAll(process.config.DataDirectory))
		process.start()
	}
	if c.managers[0].waitUntilReady(2 * time.Second) {
		t.Fatal("two empty managers formed a cluster while the third was away")
	}
	c.managers[2].start()
	if c.managers[0].waitUntilReady(3 * time.Second) {
		t.Fatal("two empty managers formed a cluster beside the one that has data")
	}
}

func TestWholeClusterResumesAfterPowerLoss(t *testing.T) {
	t.Parallel()
	for _, managerCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("%d managers", managerCount), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, managerCount)
			c.startHosts(4)
			before := c.runJob(4)
			for _, process := range c.managers {
				process.kill()
			}
			for index := range 4 {
				c.getAgent(fmt.Sprintf("host-%d", index)).crash()
			}

			c.startManagers(c.managers...)
			for index := range 4 {
				name := fmt.Sprintf("host-%d", 3-index)
				c.startAgent(name, "store-of-"+name)
				c.waitForHosts(1 + index)
			}
			after := c.waitForIncarnation(before.GetId(), 2)
			if !proto.Equal(after.GetCheckpoint(), before.GetCheckpoint()) || after.GetRanks()[0].GetHost() != before.GetRanks()[0].GetHost() {
				t.Errorf("job is %v, and was %v", after, before)
			}
			c.expectEventCount(gangpb.EventJobRestarted, 1)
		})
	}
}
