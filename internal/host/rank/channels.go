package rank

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pidfd"
	"github.com/gang-cluster/gang/internal/host/mpienv"
	"github.com/gang-cluster/gang/internal/host/rank/rankpb"
	"github.com/gang-cluster/gang/internal/runtime/pmi"
	"github.com/gang-cluster/gang/internal/runtime/vm"
)

// The files with which a guest starts. The PMI socket has the number mpienv.PMIDescriptor.
const (
	stdinDescriptor = iota
	stdoutDescriptor
	stderrDescriptor
	pmiDescriptor
	descriptorCount
)

// channels connects a guest's standard streams and PMI socket to the agent.
type channels struct {
	stdin   *inputPipe
	outputs []*outputPipe
	session *pmi.Session
	// guestFiles and fileIDs are indexed by descriptor. guestFiles is set until the guest has them.
	guestFiles []*os.File
	fileIDs    []vm.FileID
}

// openChannels continues from state, which is nil for a new rank. Even after an error, the caller
// closes the result.
func (r *Rank) openChannels(ctx context.Context, m *member, state *rankpb.State) (*channels, error) {
	c := &channels{}
	offsets := make([]uint64, pmiDescriptor)
	copy(offsets, state.GetStreamOffsets())
	for descriptor, offset := range offsets {
		agentEnd, guestEnd, err := openPipe(descriptor == stdinDescriptor)
		if err != nil {
			return c, err
		}
		c.guestFiles = append(c.guestFiles, guestEnd)
		if descriptor == stdinDescriptor {
			c.stdin = &inputPipe{pipe: agentEnd, guestEnd: guestEnd, shared: r.group.shared, writtenSize: offset}
		} else {
			c.outputs = append(c.outputs, &outputPipe{
				pipe: agentEnd, shared: r.group.shared, lock: semaphore.NewWeighted(1),
				rank: uint32(m.rank), stream: gangpb.LogStream(descriptor - stdoutDescriptor), offset: offset,
			})
		}
	}
	session, guestEnd, err := r.group.pmi.OpenSession(pmi.SessionConfig{
		Rank: m.rank, ApplicationIndex: r.getSpec().FindProgramIndex(m.rank), State: state.GetPmi(),
		OnAbort: func(exitCode int) { r.abort(m, exitCode) },
	})
	if err != nil {
		return c, err
	}
	c.session, c.guestFiles = session, append(c.guestFiles, guestEnd)
	for _, file := range c.guestFiles {
		var status unix.Stat_t
		if err := controlFile(file, func(descriptor int) error { return unix.Fstat(descriptor, &status) }); err != nil {
			return c, err
		}
		c.fileIDs = append(c.fileIDs, status.Ino)
	}
	return c, r.startInput(ctx, m.rank, c, state.GetStdinWasReadable())
}

// listGuestFiles returns guestFiles indexed by the guest's descriptor numbers.
func (c *channels) listGuestFiles() []*os.File {
	files := make([]*os.File, mpienv.PMIDescriptor)
	copy(files, c.guestFiles[:pmiDescriptor])
	return append(files, c.guestFiles[pmiDescriptor])
}

// findPMISocket resolves the name "pmi/RANK" for a program whose wrapper has not passed the socket on. It returns 0
// while another program uses the session.
func (r *Rank) findPMISocket(name string) vm.FileID {
	for _, m := range r.members {
		if initialized, finalized := m.channels.session.GetPhase(); name == fmt.Sprint("pmi/", m.rank) && initialized == finalized {
			return m.channels.fileIDs[pmiDescriptor]
		}
	}
	return 0
}

// startInput feeds rank 0's standard input, and ends that of any other rank.
func (r *Rank) startInput(ctx context.Context, rank int, c *channels, wasReadable bool) error {
	stdin := c.stdin
	if rank != 0 || !r.getSpec().ForwardStdin || r.getSpec().IsBatch() {
		return stdin.end()
	}
	// The log is saved after the ranks, so it has whatever made the pipe readable.
	if wasReadable {
		if err := stdin.refill(ctx); err != nil {
			return fmt.Errorf("restore standard input: %w", err)
		}
	}
	r.tasks.Go(func() {
		if err := stdin.feed(r.ctx, r.newStdinWaitCheck(c.fileIDs[stdinDescriptor])); err != nil && r.ctx.Err() == nil {
			r.group.reportBroken(fmt.Errorf("standard input: %w", err))
		}
	})
	return nil
}

// startForwarding drops the agent's copies of the guest's ends, so that their end can be seen. It
// calls onEnd when standard output and error are no longer forwarded.
func (c *channels) startForwarding(r *Rank, onEnd func()) {
	c.closeGuestFiles()
	var forwarders sync.WaitGroup
	for _, output := range c.outputs {
		forwarders.Go(func() { output.forward(r.ctx) })
	}
	r.tasks.Go(func() {
		forwarders.Wait()
		onEnd()
	})
}

func (c *channels) closeGuestFiles() {
	for descriptor, file := range c.guestFiles {
		if descriptor != stdinDescriptor {
			_ = file.Close()
		}
	}
	c.guestFiles = nil
}

// flushOutput returns the offsets of standard output and error, once the log has all before them.
func (c *channels) flushOutput(ctx, rankCtx context.Context) ([]uint64, error) {
	var offsets []uint64
	for _, output := range c.outputs {
		offset, err := output.flush(ctx, rankCtx)
		if err != nil {
			return nil, fmt.Errorf("flush %s: %w", output.stream, err)
		}
		offsets = append(offsets, offset)
	}
	return offsets, nil
}

// appendWarnings adds text to the standard error of a guest that has ended, after flushOutput.
func (c *channels) appendWarnings(ctx context.Context, text string) error {
	if text == "" {
		return nil
	}
	return c.outputs[stderrDescriptor-stdoutDescriptor].appendText(ctx, text)
}

// capture fills in state for a frozen guest that has files.
func (c *channels) capture(ctx, rankCtx context.Context, files []vm.ExternalFile, state *rankpb.State) error {
	stdinOffset, isStdinReadable, err := c.stdin.capture()
	if err != nil {
		return fmt.Errorf("standard input: %w", err)
	}
	outputOffsets, err := c.flushOutput(ctx, rankCtx)
	if err != nil {
		return err
	}
	state.StreamOffsets, state.FileIds = append([]uint64{stdinOffset}, outputOffsets...), c.fileIDs
	state.StdinWasReadable = isStdinReadable
	var guestEnd *os.File
	if index := slices.IndexFunc(files, func(file vm.ExternalFile) bool { return file.ID == c.fileIDs[pmiDescriptor] }); index >= 0 {
		if guestEnd, err = duplicateGuestFile(files[index]); err != nil {
			return fmt.Errorf("PMI socket: %w", err)
		}
		defer guestEnd.Close()
	}
	state.Pmi, err = c.session.Freeze(guestEnd)
	return err
}

func duplicateGuestFile(file vm.ExternalFile) (*os.File, error) {
	descriptor, err := pidfd.FetchDescriptor(file.PID, file.Descriptor)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "guest file"), nil
}

func (c *channels) close() {
	c.closeGuestFiles()
	if c.stdin != nil {
		_, _ = c.stdin.pipe.Close(), c.stdin.guestEnd.Close()
	}
	for _, output := range c.outputs {
		_ = output.pipe.Close()
	}
	if c.session != nil {
		c.session.Close()
	}
}
