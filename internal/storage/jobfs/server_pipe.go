package jobfs

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// pipePartnerTimeout is how long the other end of a named pipe may take to be opened in the same VM,
// once another VM has opened it. Outages, holds and the pauses of cuts and moves do not count.
const pipePartnerTimeout = 10 * time.Second

// ErrPipeBetweenVMs reports a named pipe with its ends in two VMs. Each kernel has its own buffer, so both would wait forever.
var ErrPipeBetweenVMs = errors.New("a named pipe cannot connect ranks of different VMs")

// pipeUse is how the VM of one rank has opened a named pipe.
type pipeUse struct{ hasReader, hasWriter, hasReadWriter bool }

// splitPipe is a named pipe whose ends are in different VMs so far.
type splitPipe struct {
	path string
	err  error
	// deadline is an unpaused time, or 0 until the next RecordUnpausedTime.
	deadline   time.Duration
	isReported bool
}

// lacksReader and lacksWriter report whether the VM's data can only be meant for, or expected from, another.
func (u pipeUse) lacksReader() bool { return !u.hasReader && u.hasWriter != u.hasReadWriter }
func (u pipeUse) lacksWriter() bool { return !u.hasWriter && u.hasReader != u.hasReadWriter }

func (s *Server) recordPipeOpen(node *Inode, rank, access uint32) {
	s.recordPipeUse(node, node.getPath(), rank, access)
}

func (s *Server) recordPipeUse(node *Inode, path string, rank, access uint32) {
	sharing := node.getSharing()
	if sharing.pipeUses == nil {
		sharing.pipeUses = map[uint32]pipeUse{}
	}
	use := sharing.pipeUses[rank]
	sharing.pipeUses[rank] = pipeUse{use.hasReader || access == unix.R_OK, use.hasWriter || access == unix.W_OK, use.hasReadWriter || access == unix.R_OK|unix.W_OK}
	if len(sharing.pipeUses) < 2 || sharing.pipeUses[rank] == use {
		return
	}
	delete(s.splitPipes, node)
	err := checkPipeUses(path, sharing.pipeUses)
	if err == nil {
		return
	}
	if s.splitPipes == nil {
		s.splitPipes = map[*Inode]*splitPipe{}
	}
	s.splitPipes[node] = &splitPipe{path: path, err: err}
}

// encodePipeUses lets a restart remember the opens before its checkpoint, which no rank repeats.
func (s *Server) encodePipeUses() (pipes []*jobfspb.UsedPipe) {
	for node, split := range s.splitPipes {
		pipes = append(pipes, encodePipeUse(node, split.path))
	}
	for _, node := range s.tree.Inodes {
		if node.sharing != nil && node.sharing.pipeUses != nil && s.splitPipes[node] == nil {
			pipes = append(pipes, encodePipeUse(node, ""))
		}
	}
	slices.SortFunc(pipes, func(a, b *jobfspb.UsedPipe) int { return cmp.Compare(a.Inode, b.Inode) })
	return pipes
}

func encodePipeUse(node *Inode, splitPath string) *jobfspb.UsedPipe {
	pipe := &jobfspb.UsedPipe{Inode: node.number, SplitPath: []byte(splitPath)}
	for _, rank := range slices.Sorted(maps.Keys(node.sharing.pipeUses)) {
		use := node.sharing.pipeUses[rank]
		for access, isUsed := range [...]bool{unix.R_OK: use.hasReader, unix.W_OK: use.hasWriter, unix.R_OK | unix.W_OK: use.hasReadWriter} {
			if isUsed {
				pipe.Opens = append(pipe.Opens, &jobfspb.PipeOpen{Rank: rank, Access: uint32(access)})
			}
		}
	}
	return pipe
}

func (s *Server) restorePipeUses(pipes []*jobfspb.UsedPipe) {
	for _, pipe := range pipes {
		node := cmp.Or(s.tree.Inodes[pipe.Inode], &Inode{number: pipe.Inode})
		for _, open := range pipe.Opens {
			s.recordPipeUse(node, string(pipe.SplitPath), open.Rank, open.Access)
		}
	}
}

// RecordUnpausedTime takes the total time for which the incarnation's ranks could run, and reports a named pipe whose
// partner is overdue. It does not block: while the server is busy, that is left to a later call.
func (s *Server) RecordUnpausedTime(unpausedTime time.Duration) {
	if !s.mu.TryLock() {
		return
	}
	defer s.mu.Unlock()
	for _, pipe := range s.splitPipes {
		if pipe.deadline == 0 {
			pipe.deadline = unpausedTime + pipePartnerTimeout
		}
		if unpausedTime >= pipe.deadline && !pipe.isReported && s.failure == nil && s.config.OnFatal != nil {
			pipe.isReported = true
			go s.config.OnFatal(pipe.err)
		}
	}
}

// CheckPipes returns an ErrPipeBetweenVMs without waiting for pipePartnerTimeout. It follows the exit of all ranks.
func (s *Server) CheckPipes() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, pipe := range s.splitPipes {
		return pipe.err
	}
	return nil
}

func checkPipeUses(path string, uses map[uint32]pipeUse) error {
	for writerRank, writer := range uses {
		for readerRank, reader := range uses {
			// With O_RDWR on both sides, each VM may use the pipe only for itself.
			if writer.lacksReader() && reader.lacksWriter() && (writer.hasWriter || reader.hasReader) {
				return fmt.Errorf("%w: rank %d opened %q for writing, and rank %d for reading: use a regular file, or --ranks-per-vm",
					ErrPipeBetweenVMs, writerRank, path, readerRank)
			}
		}
	}
	return nil
}
