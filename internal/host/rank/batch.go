package rank

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/host/guestenv/guestprogram"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// A batch job is one rank whose processes are in the commodity zone, and that has none of MPI's settings.

const (
	batchStdinName     = "stdin"
	mountCheckInterval = 2 * time.Second
)

// maxBatchStatCount observed calls cost about a second. A job that scans more files keeps its speed instead of its mobility.
const maxBatchStatCount = 4096

// resourceGroup is the processes of one rank: a *zone.Slot or a *zone.BatchGroup.
type resourceGroup interface {
	Attach(pid int) error
	ListProcesses() []int
	GetCPUTime() time.Duration
	WasOOMKilled() bool
	Release()
}

func (r *Rank) addBatchMember() (err error) {
	job := r.group.config.Job
	batch, err := r.group.host.Zones.NewBatchGroup(job.Id)
	if err != nil {
		return err
	}
	batch.SetDemand(int(job.Spec.BatchCpuCount), job.Spec.BatchMemoryBytes)
	r.group.batch.Store(batch)
	m := &member{processes: batch, stopObserving: func() {}, exited: make(chan struct{}), aborted: make(chan struct{})}
	r.members = append(r.members, m)
	m.timing, err = guest.CreateTimingPage(r.getTimingPath(m), false)
	return err
}

func (r *Rank) configureBatchSandbox(config *sandbox.Config) {
	config.Hostname, config.OrphanTimeout = r.group.host.Name, 0
	config.TemporaryBytes = cmp.Or(r.getSpec().BatchMemoryBytes, config.TemporaryBytes)
}

func (r *Rank) buildBatchCommand(m *member) sandbox.Command {
	spec := r.getSpec()
	// The setting that makes Open MPI depend on the agent would keep its own launcher from working.
	defaults := slices.DeleteFunc(guest.BuildEnvironment(0), func(entry string) bool { return strings.HasPrefix(entry, "PMIX_") })
	files := m.channels.listGuestFiles()[:pmiDescriptor]
	command := guestenv.BuildCommand(spec, spec.Programs[0], guestprogram.MergeEnvironment(defaults, spec.Environment), files)
	command.StdinPath = os.DevNull
	if _, err := os.Stat(r.getBatchStdinPath()); err == nil {
		command.StdinPath = path.Join(guest.LibraryDirectory, batchStdinName)
	}
	return command
}

func (r *Rank) getBatchStdinPath() string {
	return filepath.Join(r.getLibraryDirectory(), batchStdinName)
}

// installBatchStdin writes the job's standard input, unless it is empty, to a file, in which the command can seek.
func (r *Rank) installBatchStdin(ctx context.Context) error {
	data, err := r.group.shared.readStdin(ctx, 0, nil)
	if err != nil || len(data) == 0 {
		return err
	}
	file, err := os.Create(r.getBatchStdinPath())
	if err != nil {
		return err
	}
	for offset := uint64(0); err == nil && len(data) > 0; {
		if _, err = file.Write(data); err == nil {
			offset += uint64(len(data))
			data, err = r.group.shared.readStdin(ctx, offset, nil)
		}
	}
	return errors.Join(err, file.Chmod(0o444), file.Close())
}

// watchMounts finds a lost mount early, because the job has no cut that would.
func (r *Rank) watchMounts(machine *vm.VM) {
	for {
		select {
		case <-cadence.After(mountCheckInterval):
		case <-r.exited:
			return
		}
		if r.checkLostMount(machine.FindLostMount()) != nil {
			return
		}
	}
}

// describeBatchExit completes exit, which has the status of the main process.
func (r *Rank) describeBatchExit(m *member, exit *workerpb.RankExit, leftovers sandbox.Leftovers) {
	exit.Description += fmt.Sprintf(" after %v of CPU time", m.processes.GetCPUTime().Round(time.Millisecond))
	switch limit := r.getSpec().BatchMemoryBytes; {
	case leftovers.Failure != "":
		exit.Code, exit.Description = 1, leftovers.Failure
	case m.wasOOMKilledLocked() && limit > 0:
		exit.Code = cmp.Or(exit.Code, 1)
		exit.Description += fmt.Sprintf(": the kernel killed a process of it for lack of memory; its limit is %s (--memory)", humanize.IBytes(limit))
	case m.wasOOMKilledLocked():
		exit.Code = cmp.Or(exit.Code, 1)
		exit.Description += fmt.Sprintf(": the kernel killed a process of it, because host %s had no more memory for batch jobs", r.group.host.Name)
	}
	exit.Abnormal = exit.Code != 0
}

// AdmitIO implements worker.IOPacer.
func (g *group) AdmitIO(byteCount int) {
	if batch := g.batch.Load(); batch != nil {
		batch.AdmitIO(context.Background(), byteCount) // The throttle has a floor, and ends with the job.
	}
}

// dialDirectory charges a batch job with what it reads from the job directory's server.
func (g *group) dialDirectory(ctx context.Context) (net.Conn, error) {
	conn, err := g.shared.dialDirectory(ctx)
	if err != nil || !g.config.Job.Spec.IsBatch() {
		return conn, err
	}
	return pacedConn{conn, g}, nil
}

type pacedConn struct {
	net.Conn
	group *group
}

func (c pacedConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.group.AdmitIO(length)
	return length, err
}
