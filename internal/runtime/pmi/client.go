package pmi

import (
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

// receiveAndRecordSenderLocked reads from a socket with SO_PASSCRED. The control buffer has no room for descriptors.
func (s *Session) receiveAndRecordSenderLocked(descriptor int, buffer []byte) (int, error) {
	control := s.controlBuffer[:]
	count, controlLength, _, _, err := unix.Recvmsg(descriptor, buffer, control, 0)
	if err != nil {
		return 0, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlLength])
	for _, message := range messages {
		if credentials, err := unix.ParseUnixCredentials(&message); err == nil && count > 0 && credentials.Pid != s.senderPID {
			s.senderPID, s.state.ClientPid = credentials.Pid, int32(proctree.ReadInnermostPID(int(credentials.Pid)))
		}
	}
	return count, nil
}

// GetUnfinalizedPID returns the guest PID of the process that has sent init and not finalize, or 0.
func (s *Session) GetUnfinalizedPID() int32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.state.Initialized || s.state.Finalized {
		return 0
	}
	return s.state.ClientPid
}
