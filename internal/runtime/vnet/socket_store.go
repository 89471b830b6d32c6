package vnet

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	batchSize     = 32
	maxLooseCount = 48
	// parkingUID is a user ID that no account has.
	parkingUID = 1<<32 - 3
)

// socketStore holds the sockets that await a guest: those in a backlog, and those that replace
// captured ones. A rank can have hundreds and a host dozens of ranks, which would exceed
// RLIMIT_NOFILE. The store therefore parks them in batches as SCM_RIGHTS messages, at the cost of
// one descriptor for each batch.
//
// It is not safe for concurrent use.
type socketStore struct {
	loose  map[uint64]int // Descriptors by file ID.
	parked map[uint64]*batch
}

// batch is an AF_UNIX socket whose receive queue holds one message with the sockets of fileIDs.
type batch struct {
	descriptor int
	fileIDs    []uint64
}

func newSocketStore() socketStore {
	return socketStore{loose: map[uint64]int{}, parked: map[uint64]*batch{}}
}

// put takes ownership of descriptor.
func (s *socketStore) put(fileID uint64, descriptor int) {
	if len(s.loose) >= maxLooseCount {
		s.parkBatch()
	}
	s.loose[fileID] = descriptor
}

// parkBatch leaves the sockets loose if it fails, as it does when an unprivileged user has
// RLIMIT_NOFILE descriptors in flight.
func (s *socketStore) parkBatch() {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer closeDescriptors(pair[0])
	parked := &batch{descriptor: pair[1]}
	var descriptors []int
	for fileID, descriptor := range s.loose {
		parked.fileIDs, descriptors = append(parked.fileIDs, fileID), append(descriptors, descriptor)
		if len(descriptors) == batchSize {
			break
		}
	}
	if sendAsParkingUser(pair[0], descriptors) != nil {
		closeDescriptors(pair[1])
		return
	}
	closeDescriptors(descriptors...)
	for _, fileID := range parked.fileIDs {
		delete(s.loose, fileID)
		s.parked[fileID] = parked
	}
}

// sendAsParkingUser charges descriptors to parkingUID, if the agent may assume it. Linux counts the
// descriptors in flight for each real user. If that count exceeded RLIMIT_NOFILE for root, no sandbox
// of a job of root could start or be restored, because both pass descriptors without privileges.
func sendAsParkingUser(socket int, descriptors []int) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if uid := unix.Getuid(); unix.Geteuid() == 0 && setThreadRealUID(parkingUID) {
		defer setThreadRealUID(uintptr(uid))
	}
	return unix.Sendmsg(socket, []byte{0}, unix.UnixRights(descriptors...), nil, unix.MSG_DONTWAIT)
}

// setThreadRealUID reports whether it succeeded. unix.Setresuid would change every thread.
func setThreadRealUID(uid uintptr) bool {
	const unchanged = ^uintptr(0)
	_, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, uid, unchanged, unchanged)
	return errno == 0
}

// take removes a socket and passes its ownership to the caller.
func (s *socketStore) take(fileID uint64) (int, error) {
	if parked := s.parked[fileID]; parked != nil {
		if len(s.loose) >= maxLooseCount {
			s.parkBatch()
		}
		if err := s.unparkBatch(parked); err != nil {
			return -1, fmt.Errorf("retrieve socket %d: %w", fileID, err)
		}
	}
	descriptor, found := s.loose[fileID]
	if !found {
		return -1, fmt.Errorf("retrieve socket %d: the agent does not hold it", fileID)
	}
	delete(s.loose, fileID)
	return descriptor, nil
}

// unparkBatch peeks, so that the batch survives a lack of descriptors.
func (s *socketStore) unparkBatch(parked *batch) error {
	control := make([]byte, unix.CmsgSpace(4*batchSize))
	_, length, _, _, err := unix.Recvmsg(parked.descriptor, []byte{0}, control, unix.MSG_PEEK|unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return err
	}
	var descriptors []int
	if messages, _ := unix.ParseSocketControlMessage(control[:length]); len(messages) > 0 {
		descriptors, _ = unix.ParseUnixRights(&messages[0])
	}
	if len(descriptors) != len(parked.fileIDs) {
		closeDescriptors(descriptors...)
		return fmt.Errorf("received %d of %d descriptors: %w", len(descriptors), len(parked.fileIDs), unix.EMFILE)
	}
	closeDescriptors(parked.descriptor)
	for i, fileID := range parked.fileIDs {
		delete(s.parked, fileID)
		s.loose[fileID] = descriptors[i]
	}
	return nil
}

// duplicate returns a new descriptor of a socket that stays in the store.
func (s *socketStore) duplicate(fileID uint64) (int, error) {
	descriptor, err := s.take(fileID)
	if err != nil {
		return -1, err
	}
	s.loose[fileID] = descriptor
	return unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
}

// drop closes a socket if the store holds it.
func (s *socketStore) drop(fileID uint64) {
	if descriptor, err := s.take(fileID); err == nil {
		closeDescriptors(descriptor)
	}
}

func (s *socketStore) dropAll() {
	for _, descriptor := range s.loose {
		closeDescriptors(descriptor)
	}
	for fileID, parked := range s.parked {
		if fileID == parked.fileIDs[0] {
			closeDescriptors(parked.descriptor)
		}
	}
	clear(s.loose)
	clear(s.parked)
}
