package memory

import (
	"encoding/binary"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// storeWithoutFault is a write that leaves the protection of its page as it is, like that of a device.
func (f *fixture) storeWithoutFault(address, value uint64) {
	if f.tracker.userfaultfd == nil {
		f.fill(address, pageSize, value)
		return
	}
	space, err := openAddressSpace(f.process.Pid, os.O_RDONLY)
	check(f.t, err)
	defer space.close()
	protected, err := space.listPages(sparse.Extent{Offset: address, Length: pageSize}, protectedPages)
	check(f.t, err)
	f.fill(address, pageSize, value)
	_, err = space.protectWrittenPages(protected)
	check(f.t, err)
}

// beginAsynchronousRead models a read into a writable page through a Linux AIO context, which lasts until complete is called.
func (f *fixture) beginAsynchronousRead(address uint64) (complete func(value uint64)) {
	f.fill(address, pageSize, 0)
	f.runSyscall(unix.SYS_IO_SETUP, 1, address) // This write stands for the pin.
	context := binary.NativeEndian.Uint64(f.readMemory(Mapping{Start: address, End: address + pageSize}))
	return func(value uint64) {
		f.storeWithoutFault(address, value)
		f.runSyscall(unix.SYS_IO_DESTROY, context)
	}
}

func TestCopiesMadeDuringAnAsynchronousReadAreRepeated(t *testing.T) {
	// Each copies the memory of the running process, and returns the function that verifies it in a freeze.
	for name, copyMemory := range map[string]func(f *fixture) (verify func() uint64){
		"live capture": func(f *fixture) func() uint64 {
			f.startTracking()
			return f.checkpoint
		},
		"presave": func(f *fixture) func() uint64 {
			f.presave(func() {})
			return f.checkpoint
		},
		"prestaging": func(f *fixture) func() uint64 {
			f.prestage()
			f.prestage()
			return f.checkpoint
		},
		"feed": func(f *fixture) func() uint64 {
			d := f.beginMigration()
			d.runRound(false, nil)
			return d.finish
		},
		"follower": func(f *fixture) func() uint64 {
			f.tracker.policy.chunks[arenaStart] = chunk{mode: chunkIsSampled, rewriteTime: time.Now().Add(time.Hour)}
			d := f.beginMigration()
			snapshot := d.receiveImage(Options{Live: true, Freeze: f.visitMappings})
			snapshot.FollowWrites(0)
			follower := snapshot.feed.follower
			follower.backlog = []pageSet{follower.unswept[0].pages}
			batch, err := follower.takeBatch(f.t.Context(), chunkSize)
			check(f.t, err)
			d.readPages(snapshot, batch)
			return d.finish
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, withTracking, 4*blockSize)
			f.mapAnonymous(arenaStart, chunkSize)
			f.fill(arenaStart, chunkSize, 1)
			f.checkpoint()
			complete := f.beginAsynchronousRead(arenaStart)
			verify := copyMemory(f)
			complete(2)
			verify()
		})
	}
}
