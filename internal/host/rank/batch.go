package rank

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/host/zone"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// A batch job is one rank whose processes are in the commodity zone, and that has none of MPI's settings.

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
	return guestenv.BuildCommand(spec, spec.Programs[0], guestenv.MergeEnvironment(guest.BuildEnvironment(0), spec.Environment), m.channels.listGuestFiles())
}

// describeBatchExit completes exit, which has the status of the main process.
func (r *Rank) describeBatchExit(m *member, exit *workerpb.RankExit, leftovers sandbox.Leftovers) {
	exit.Description += fmt.Sprintf(" after %v of CPU time", m.processes.GetCPUTime().Round(time.Millisecond))
	switch limit := r.getSpec().BatchMemoryBytes; {
	case leftovers.LostMount != "":
		exit.Code, exit.Description = 1, fmt.Sprintf("may have read other files than its own, because %s was renamed, replaced or removed on the host", leftovers.LostMount)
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

var _ resourceGroup = (*zone.BatchGroup)(nil)
