package fault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// cutPower discards what the nodes have not synced, and ends their processes.
func (i *injection) cutPower(nodes ...*node) {
	for _, n := range nodes {
		n.setFrozen(true)
	}
	for _, n := range nodes {
		requireSuccess(i.t, n.controlDisk(ioctlShutdown, shutdownWithoutFlush))
		n.kill()
	}
	for _, n := range nodes {
		n.setFrozen(false)
		requireSuccess(i.t, n.waitForExit())
		n.unmountDisk()
		n.mountDisk()
	}
}

func (i *injection) cutClusterPower() {
	i.allowRestartsOn(i.hosts...)
	i.cutPower(i.listNodes()...)
	i.waitForNodes()
}

// cutHostPower also silences the host, since a machine without power resets no connection.
func (i *injection) cutHostPower() {
	victim := i.pickVictim()
	defer i.isolateNode(victim)()
	i.cutPower(victim)
	i.waitForReplacement(victim)
}

func (i *injection) fillDisk() {
	victim := i.pickVictim()
	defer fillDisk(victim)()
	time.Sleep(time.Second)
	i.sleepUpTo(3 * time.Second)
}

// fillDisk allocates all free space, and keeps allocating what the node frees.
func fillDisk(victim *node) (release func()) {
	filler, err := os.Create(victim.getDiskPath("filler"))
	requireSuccess(victim.cluster.t, err)
	// This fails with ENOSPC, and keeps what it allocated until then.
	allocate := func() { _ = unix.Fallocate(int(filler.Fd()), 0, 0, victim.cluster.diskBytes) }
	allocate()
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for sleepUnlessStopped(victim.cluster.ctx, stop, 50*time.Millisecond) {
			allocate()
		}
	}()
	return func() {
		close(stop)
		<-stopped
		requireSuccess(victim.cluster.t, errors.Join(filler.Close(), os.Remove(filler.Name())))
	}
}

// separateScratchFromStores moves each idle host's job directories off its disk. A full disk then
// fails only saves; a failed write to the job directory would roll the job back.
func (c *cluster) separateScratchFromStores() {
	for _, host := range c.hosts {
		requireSuccess(c.t, os.Mkdir(host.getPath("scratch"), 0o700))
		requireSuccess(c.t, os.RemoveAll(host.getDiskPath("scratch")))
		requireSuccess(c.t, os.Symlink(host.getPath("scratch"), host.getDiskPath("scratch")))
	}
}

// stallDiskThenCrash blocks all writes of one host for longer than any interval, so that its jobs
// cannot commit, and then crashes it.
func (i *injection) stallDiskThenCrash() {
	victim := i.pickVictim()
	requireSuccess(i.t, victim.controlDisk(ioctlFreeze, 0))
	time.Sleep(4 * time.Second)
	victim.kill()
	requireSuccess(i.t, victim.controlDisk(ioctlThaw, 0))
}

// replaceDisk kills victim and gives it an empty disk.
func (i *injection) replaceDisk(victim *node) {
	i.record.Fault.DestroysCopies = true
	victim.kill()
	requireSuccess(i.t, victim.waitForExit())
	victim.unmountDisk()
	victim.formatDisk()
}

// destroyHolderAfterCommit tests P1: the job must resume from the confirmed checkpoint.
func (i *injection) destroyHolderAfterCommit() {
	number, job := i.pickRunningJob()
	if i.workload.RequestOperation(i.ctx, Operation{Job: number, Name: OperationCheckpoint}) != nil {
		i.record.Fault.IsMissed = true
		return
	}
	victim := i.getNode(job.Ranks[i.random.IntN(len(job.Ranks))].Host)
	i.record.Time = i.history.GetTime()
	i.allowRestartsOn(victim)
	i.replaceDisk(victim)
}

func (i *injection) wipeLiveStore() {
	i.record.Fault.DestroysCopies = true
	victim := i.pickVictim()
	requireSuccess(i.t, waitUntil("the removal of the store", func() bool { return os.RemoveAll(victim.getDiskPath("store")) == nil }))
	// The agent looks at its store once a second.
	time.Sleep(3 * time.Second)
}

// corruptStore damages all of a host's copies, and restarts a job so that they are read.
func (i *injection) corruptStore() {
	i.corruptSegments(i.pickVictim())
	i.record.Fault.IsLatent = true
	i.lastCorruptedJob = int(i.workload.lastJobNumber.Load())
	number, _ := i.pickRunningJob()
	_ = i.workload.RequestOperation(i.ctx, Operation{Job: number, Name: OperationRestart})
}

// corruptSegments inverts one byte in every 16th stored block.
func (i *injection) corruptSegments(victim *node) {
	const blockBytes = 4096
	i.record.Fault.DestroysCopies = true
	_ = filepath.WalkDir(victim.getDiskPath("store"), func(path string, _ fs.DirEntry, _ error) error {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			defer file.Close()
			for offset, value := int64(0), []byte{0}; filepath.Ext(path) == ".seg"; offset += 16 * blockBytes {
				if offset, err = file.Seek(offset, unix.SEEK_DATA); err != nil {
					break
				}
				position := offset + i.random.Int64N(blockBytes)
				_, _ = file.ReadAt(value, position)
				_, _ = file.WriteAt([]byte{^value[0]}, position)
			}
		}
		return nil
	})
}
