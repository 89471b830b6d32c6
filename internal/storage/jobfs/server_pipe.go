package jobfs

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// pipePartnerTimeout is how long the other end of a named pipe may take to be opened in the same VM,
// once another VM has opened it.
const pipePartnerTimeout = 10 * time.Second

// ErrPipeBetweenVMs reports a named pipe with its ends in two VMs. Each kernel has its own buffer, so both would wait forever.
var ErrPipeBetweenVMs = errors.New("a named pipe cannot connect ranks of different VMs")

// pipeUse is how the VM of one rank has opened a named pipe.
type pipeUse struct{ hasReader, hasWriter, hasReadWriter bool }

// lacksReader and lacksWriter report whether the VM's data can only be meant for, or expected from, another.
func (u pipeUse) lacksReader() bool { return !u.hasReader && u.hasWriter != u.hasReadWriter }
func (u pipeUse) lacksWriter() bool { return !u.hasWriter && u.hasReader != u.hasReadWriter }

func (s *Server) recordPipeOpen(node *inode, rank, access uint32) {
	sharing := node.getSharing()
	if sharing.pipeUses == nil {
		sharing.pipeUses = map[uint32]pipeUse{}
	}
	use := sharing.pipeUses[rank]
	sharing.pipeUses[rank] = pipeUse{use.hasReader || access == unix.R_OK, use.hasWriter || access == unix.W_OK, use.hasReadWriter || access == unix.R_OK|unix.W_OK}
	if len(sharing.pipeUses) < 2 || sharing.pipeUses[rank] == use {
		return
	}
	if sharing.pipeTimer != nil {
		sharing.pipeTimer.Stop()
	}
	delete(s.pipeErrors, node)
	err := checkPipeUses(node.getPath(), sharing.pipeUses)
	if err == nil {
		return
	}
	if s.pipeErrors == nil {
		s.pipeErrors = map[*inode]error{}
	}
	s.pipeErrors[node] = err
	sharing.pipeTimer = time.AfterFunc(pipePartnerTimeout, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if err := s.pipeErrors[node]; err != nil && s.failure == nil && s.config.OnFatal != nil {
			go s.config.OnFatal(err)
		}
	})
}

// CheckPipes returns an ErrPipeBetweenVMs without waiting for pipePartnerTimeout. It follows the exit of all ranks.
func (s *Server) CheckPipes() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, err := range s.pipeErrors {
		return err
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
