package vm

import (
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

const maxSocketCount = 512

// socketSet holds both ends of the external sockets of the guest echo.c.
type socketSet struct{ testEnds, guestEnds []*os.File }

func createSockets(t testing.TB, count int) (sockets socketSet) {
	for range count {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		check(t, err)
		check(t, unix.SetsockoptTimeval(pair[0], unix.SOL_SOCKET, unix.SO_RCVTIMEO, new(unix.NsecToTimeval(testTimeout.Nanoseconds()))))
		sockets.testEnds = append(sockets.testEnds, os.NewFile(uintptr(pair[0]), "test end"))
		sockets.guestEnds = append(sockets.guestEnds, os.NewFile(uintptr(pair[1]), "guest end"))
	}
	t.Cleanup(sockets.close)
	return sockets
}

func (s socketSet) close() {
	for index := range s.testEnds {
		s.testEnds[index].Close()
		s.guestEnds[index].Close()
	}
}

// mapTo returns the guest's ends of replacements, by the IDs of the sockets of s.
func (s socketSet) mapTo(t testing.TB, replacements socketSet) map[FileID]*os.File {
	files := map[FileID]*os.File{}
	for index, file := range s.guestEnds {
		files[getFileID(t, file)] = replacements.guestEnds[index]
	}
	return files
}

// exchangeBytes runs one step of the guest, and returns its output.
func (s socketSet) exchangeBytes(t *testing.T, r *rank) string {
	t.Helper()
	r.releaseStep()
	for index, file := range s.testEnds {
		buffer := []byte{byte(index)}
		_, err := file.Write(buffer)
		check(t, err)
		_, err = file.Read(buffer)
		check(t, err)
		if buffer[0] != byte(index) {
			t.Fatalf("socket %d echoed %d", index, buffer[0])
		}
	}
	return r.waitForStep()
}

// launchEchoRank returns a rank that is connected to count sockets, and its first output.
func launchEchoRank(t testing.TB, count int) (*rank, socketSet, string) {
	r := launchRank(t, newConfig(t), compileGuest(t, "echo.c"), strconv.Itoa(count))
	output := r.waitForStep()
	frozen, err := r.vm.Freeze(r.ctx)
	check(t, err)
	files, err := frozen.ListExternalFiles()
	check(t, err)
	if expected := count + len(r.files); len(files) != expected {
		t.Fatalf("listed %d external files, expected %d", len(files), expected)
	}
	sockets, replacements := createSockets(t, count), map[FileID]*os.File{}
	for _, file := range files {
		if file.PID != r.vm.GetPID() || file.IsSocket != (file.Descriptor > 2) || file.IsSocket != (r.files[file.ID] == nil) {
			t.Fatalf("unexpected external file %+v", file)
		}
		if file.IsSocket {
			replacements[file.ID] = sockets.guestEnds[file.Descriptor-3]
		}
	}
	check(t, frozen.ReplaceFiles(r.ctx, replacements))
	check(t, frozen.Resume())
	return r, sockets, output
}

func TestExternalSocketsKeepFlagsAndRegistrations(t *testing.T) {
	t.Parallel()
	r, original, expected := launchEchoRank(t, maxSocketCount)
	frozen, err := r.vm.Freeze(r.ctx)
	check(t, err)
	replaced := createSockets(t, maxSocketCount)
	check(t, frozen.ReplaceFiles(r.ctx, original.mapTo(t, replaced)))
	check(t, frozen.Resume())
	// The original sockets are still open, so a stale registration would report this byte.
	_, err = original.testEnds[0].Write([]byte{0})
	check(t, err)
	if actual := replaced.exchangeBytes(t, r); actual != expected {
		t.Errorf("descriptors after ReplaceFiles:\n%s\nexpected:\n%s", actual, expected)
	}

	restored := createSockets(t, maxSocketCount)
	for id, file := range replaced.mapTo(t, restored) {
		r.files[id] = file
	}
	r.restart()
	if actual := restored.exchangeBytes(t, r); actual != expected {
		t.Errorf("descriptors after a restore:\n%s\nexpected:\n%s", actual, expected)
	}
}
