package vm

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var freezeDuration = flag.Duration("freeze-duration", 5*time.Second, "how long TestTransfersSurviveFreezes runs, up to 20s")

// guestStream is the socket pair through which the guest transfers.c sends to itself.
type guestStream struct {
	sendEnd, receiveEnd *os.File
}

func createGuestStream(t *testing.T, inFlight []byte) guestStream {
	const sendBufferBytes = 32 << 10 // smaller than most transfers, so that they block
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	_, err = unix.Write(pair[0], inFlight)
	check(t, errors.Join(err, unix.SetsockoptInt(pair[0], unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferBytes)))
	return guestStream{os.NewFile(uintptr(pair[0]), "send end"), os.NewFile(uintptr(pair[1]), "receive end")}
}

func (s guestStream) close() {
	s.sendEnd.Close()
	s.receiveEnd.Close()
}

// replace moves the bytes in flight to a new stream, and returns its ends by the IDs of the old ones.
func (s *guestStream) replace(t *testing.T) map[FileID]*os.File {
	inFlight := make([]byte, 256<<10)
	count, _, _ := unix.Recvfrom(int(s.receiveEnd.Fd()), inFlight, unix.MSG_DONTWAIT)
	old := *s
	defer old.close()
	*s = createGuestStream(t, inFlight[:max(count, 0)])
	return map[FileID]*os.File{getFileID(t, old.sendEnd): s.sendEnd, getFileID(t, old.receiveEnd): s.receiveEnd}
}

func launchTransfers(t *testing.T, arguments []string) (*rank, *guestStream) {
	const sendDescriptor, receiveDescriptor = 3, 4
	r := launchRank(t, newConfig(t), append([]string{compileGuest(t, "transfers.c")}, arguments...)...)
	r.waitForStep()
	frozen, err := r.vm.Freeze(r.ctx)
	check(t, err)
	files, err := frozen.ListExternalFiles()
	check(t, err)
	stream, replacements := createGuestStream(t, nil), map[FileID]*os.File{}
	t.Cleanup(func() { stream.close() })
	for _, file := range files {
		if file.IsSocket {
			replacements[file.ID] = map[int]*os.File{sendDescriptor: stream.sendEnd, receiveDescriptor: stream.receiveEnd}[file.Descriptor]
		}
	}
	check(t, errors.Join(frozen.ReplaceFiles(r.ctx, replacements), frozen.Resume()))
	r.releaseStep()
	r.waitForStep()
	return r, &stream
}

// Most freezes follow a resume at once, so they find threads on their way back into a system call.
func TestTransfersSurviveFreezes(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string][]string{"without signals": nil, "with signals": {"signals"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			freezeDuringTransfers(t, arguments)
		})
	}
}

func freezeDuringTransfers(t *testing.T, arguments []string) {
	r, stream := launchTransfers(t, arguments)
	random := rand.New(rand.NewPCG(1, 2))
	index := 0
	for start := time.Now(); time.Since(start) < *freezeDuration; index++ {
		if index%4 == 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(random.Int64N(int64(time.Millisecond)))), nil)
		}
		frozen, err := r.vm.Freeze(r.ctx)
		if err == nil && index%5 == 0 {
			err = frozen.ReplaceFiles(r.ctx, stream.replace(t))
		}
		if err == nil {
			err = frozen.Resume()
		}
		if err != nil {
			t.Errorf("freeze %d: %v", index, err)
			break
		}
	}
	t.Logf("%d freezes", index)
	if output := r.finish(); !strings.HasSuffix(output, "done\n") {
		t.Errorf("output is %q, expected \"done\"", output)
	}
}
