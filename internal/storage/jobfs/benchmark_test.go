package jobfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
)

// runWithRoundTrips runs benchmark on one host, without delay and with a round trip of 3 ms.
func runWithRoundTrips(b *testing.B, files map[string]string, benchmark func(*testing.B, *TestJob, TestMount)) {
	for _, roundTrip := range []time.Duration{0, 3 * time.Millisecond} {
		b.Run(fmt.Sprint("rtt=", roundTrip), func(b *testing.B) {
			job := StartJob(b, CreateFiles(b.TempDir(), files))
			job.roundTrip = roundTrip
			benchmark(b, job, job.Mount(0, 0))
		})
	}
}

// disableLeases makes the server treat every inode as contended.
func disableLeases(job *TestJob) {
	job.server.mu.Lock()
	defer job.server.mu.Unlock()
	for _, node := range job.server.tree.Inodes {
		node.getSharing().contendedUntil = time.Now().Add(time.Hour)
	}
}

func BenchmarkOperation(b *testing.B) {
	small, large := make([]byte, 100), make([]byte, 1<<20)
	for _, operation := range []struct {
		name string
		run  func(mount TestMount, descriptor, index int)
	}{
		{"stat", func(mount TestMount, _, _ int) { Check(unix.Stat(mount.GetPath("file"), &unix.Stat_t{})) }},
		{"open", func(mount TestMount, _, _ int) { Check(unix.Close(mount.open("file", unix.O_RDONLY))) }},
		{"create", func(mount TestMount, _, index int) { mount.WriteText(fmt.Sprint(index), "text") }},
		{"read100B", func(_ TestMount, descriptor, _ int) { Must(unix.Pread(descriptor, small, 0)) }},
		{"write100B", func(_ TestMount, descriptor, _ int) { Must(unix.Write(descriptor, small)) }},
		{"write1MiB", func(_ TestMount, descriptor, index int) { Must(unix.Pwrite(descriptor, large, int64(index%512)<<20)) }},
	} {
		for _, hasLeases := range []bool{true, false} {
			b.Run(fmt.Sprint(operation.name, "/leases=", hasLeases), func(b *testing.B) {
				runWithRoundTrips(b, map[string]string{"file": string(small)}, func(b *testing.B, job *TestJob, mount TestMount) {
					if !hasLeases {
						disableLeases(job)
					}
					descriptor := mount.open("file", unix.O_RDWR)
					defer unix.Close(descriptor)
					for index := 0; b.Loop(); index++ {
						operation.run(mount, descriptor, index)
					}
				})
			})
		}
	}
}

// discardWrites serves a directory in which every name is a file that stores nothing.
func discardWrites(request fusedev.Request, message []byte) {
	switch request.Opcode {
	case fusedev.OpLookup:
		fusedev.Reply(request, &fuse.EntryOut{NodeId: 2, Attr: fuse.Attr{Ino: 2, Mode: unix.S_IFREG | 0o666, Nlink: 1}})
	case fusedev.OpOpen:
		fusedev.Reply(request, &fuse.OpenOut{OpenFlags: fuse.FOPEN_DIRECT_IO})
	case fusedev.OpWrite:
		input, _ := fusedev.Decode[fuse.WriteIn](message)
		fusedev.Reply(request, &fuse.WriteOut{Size: input.Size})
	default:
		request.ReplyStatus(unix.ENOSYS)
	}
}

// BenchmarkDiscardedWrite is the roofline of a write: the cost of the FUSE request alone.
func BenchmarkDiscardedWrite(b *testing.B) {
	directory := b.TempDir()
	device, err := fusedev.Mount(directory, discardWrites, nil)
	if err != nil {
		b.Skip(err)
	}
	var server sync.WaitGroup
	server.Go(func() { Check(device.Serve()) })
	descriptor := Must(unix.Open(filepath.Join(directory, "file"), unix.O_WRONLY|unix.O_CLOEXEC, 0))
	for _, size := range []int{100, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			for data := createRandomBytes(1, size); b.Loop(); {
				Must(unix.Write(descriptor, data))
			}
		})
	}
	Check(errors.Join(unix.Close(descriptor), device.Close(), fusedev.Unmount(directory)))
	server.Wait()
}

func BenchmarkFirstSequentialRead(b *testing.B) {
	const size = 64 << 20
	runWithRoundTrips(b, map[string]string{"file": string(createRandomBytes(1, size))}, func(b *testing.B, job *TestJob, _ TestMount) {
		b.SetBytes(size)
		buffer := make([]byte, 128<<10)
		for b.Loop() {
			mount := job.Mount(1, 1) // The host's cache ends with its last mount.
			descriptor := mount.open("file", unix.O_RDONLY)
			for Must(unix.Read(descriptor, buffer)) > 0 {
			}
			Check(unix.Close(descriptor))
			Check(mount.Unmount())
		}
	})
}

// BenchmarkStart256Ranks mounts 64 ranks on each of 4 hosts, and runs a copy of bash on every mount.
func BenchmarkStart256Ranks(b *testing.B) {
	input := b.TempDir()
	Check(os.WriteFile(filepath.Join(input, "model"), Must(os.ReadFile(Must(exec.LookPath("bash")))), 0o755))
	job := StartJob(b, input)
	job.roundTrip = 3 * time.Millisecond
	for b.Loop() {
		memoryBefore := measureLiveMemory()
		var ranks sync.WaitGroup
		for rank := range 256 {
			ranks.Go(func() { Check(job.Mount(rank/64, rank).RunShell("exec ./model -c :").Run()) })
		}
		ranks.Wait()
		b.ReportMetric((measureLiveMemory()-memoryBefore)/256, "idle-B/mount")
		b.StopTimer()
		job.Restart()
		b.StartTimer()
	}
}

func measureLiveMemory() float64 {
	runtime.GC()
	runtime.GC() // Pools keep their buffers for one cycle.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}

func BenchmarkSnapshot20000Files(b *testing.B) {
	files := map[string]string{}
	for index := range 20_000 {
		files[fmt.Sprint(index)] = ""
	}
	job := StartJob(b, CreateFiles(b.TempDir(), files))
	for b.Loop() {
		Must(job.server.Snapshot()).Discard()
	}
}
