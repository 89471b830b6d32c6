package jobfs

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestAppendsOfManyVectorsDoNotInterleave(t *testing.T) {
	const vectorCount, vectorBytes, recordCount = 1000, 10, 30
	runOnBothHosts(t, func(t *testing.T, _ *testJob, first, second testMount) {
		var writers sync.WaitGroup
		for index, mount := range []testMount{first, second} {
			writers.Go(func() {
				descriptor := mount.open("records", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
				defer unix.Close(descriptor)
				vectors := slices.Repeat([][]byte{bytes.Repeat([]byte{byte('a' + index)}, vectorBytes)}, vectorCount)
				for range recordCount {
					must(unix.Writev(descriptor, vectors))
				}
			})
		}
		writers.Wait()
		contents := []byte(first.readText("records"))
		expectEqual(t, "size", len(contents), 2*recordCount*vectorCount*vectorBytes)
		for record := range slices.Chunk(contents, vectorCount*vectorBytes) {
			expectEqual(t, "bytes of a record's first writer", bytes.Count(record, record[:1]), len(record))
		}
	})
}

func TestAppendThatEndsEarlyDoesNotBlockOthers(t *testing.T) {
	job := startJob(t, t.TempDir())
	first, second := job.mount(0, 0), job.mount(1, 1)
	data := must(unix.Mmap(-1, 0, 2<<20, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	check(unix.Mprotect(data[1<<20:], unix.PROT_NONE))
	flags := unix.O_WRONLY | unix.O_CREAT | unix.O_APPEND
	firstDescriptor, secondDescriptor := first.open("log", flags), second.open("log", flags)
	expectEqual(t, "bytes before the invalid address", must(unix.Writev(firstDescriptor, [][]byte{data})), 1<<20)
	must(unix.Write(secondDescriptor, []byte("next")))
	expectEqual(t, "end of the file", first.readText("log")[1<<20:], "next")
	check(errors.Join(unix.Close(firstDescriptor), unix.Close(secondDescriptor), unix.Munmap(data)))
}

func TestListingShowsEachReplacedNameOnceAndNoNewName(t *testing.T) {
	const fileCount = 50
	mount := startJob(t, t.TempDir()).mount(0, 0)
	for index := range fileCount {
		mount.writeText(fmt.Sprint(index), "")
	}
	directory, buffer := mount.open(".", unix.O_RDONLY), make([]byte, 100)
	defer unix.Close(directory)
	var names []string
	for length := 1; length > 0 && len(names) <= fileCount; {
		length = must(unix.Getdents(directory, buffer))
		_, _, names = unix.ParseDirent(buffer[:length], -1, names)
		mount.writeText(fmt.Sprint("new-", len(names)), "")
		mount.writeText("temporary", "")
		check(unix.Rename(mount.getPath("temporary"), mount.getPath(fmt.Sprint(len(names)*7%fileCount))))
	}
	expectEqual(t, "name count", len(names), fileCount)
	for index, name := range names {
		expectEqual(t, "name", name, fmt.Sprint(index))
	}
}

func TestLockCycleFailsWithEDEADLK(t *testing.T) {
	runOnBothHosts(t, func(t *testing.T, _ *testJob, first, second testMount) {
		descriptors := []int{first.open("shared", unix.O_RDWR), second.open("shared", unix.O_RDWR)}
		lockByte := func(descriptor, offset int) error {
			return unix.FcntlFlock(uintptr(descriptor), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK, Start: int64(offset), Len: 1})
		}
		check(errors.Join(lockByte(descriptors[0], 0), lockByte(descriptors[1], 1)))
		results := make(chan error)
		for index, descriptor := range descriptors {
			go func() { results <- errors.Join(lockByte(descriptor, 1-index), unix.Close(descriptor)) }()
		}
		failures := slices.DeleteFunc([]error{<-results, <-results}, func(err error) bool { return err == nil })
		if len(failures) != 1 || !errors.Is(failures[0], unix.EDEADLK) {
			t.Fatalf("errors: %v, expected one EDEADLK", failures)
		}
	})
}

func TestOnlyAPipeBetweenVMsIsRefused(t *testing.T) {
	reader, writer, readWriter, bothEnds := pipeUse{hasReader: true}, pipeUse{hasWriter: true}, pipeUse{hasReadWriter: true}, pipeUse{hasReader: true, hasWriter: true}
	for uses, isRefused := range map[[2]pipeUse]bool{
		{reader, writer}: true, {readWriter, writer}: true, {reader, readWriter}: true,
		{reader, reader}: false, {readWriter, readWriter}: false, {bothEnds, bothEnds}: false, {bothEnds, writer}: false,
	} {
		err := checkPipeUses("pipe", map[uint32]pipeUse{0: uses[0], 1: uses[1]})
		expectEqual(t, fmt.Sprintf("refusal of %+v", uses), errors.Is(err, ErrPipeBetweenVMs), isRefused)
	}
}

func TestWaitForPipePartnerCountsOnlyUnpausedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fatalErrors []error
		server := &Server{config: ServerConfig{OnFatal: func(err error) { fatalErrors = append(fatalErrors, err) }}}
		expectErrorCount := func(unpausedTime time.Duration, expectedCount int) {
			t.Helper()
			server.RecordUnpausedTime(unpausedTime)
			synctest.Wait()
			expectEqual(t, fmt.Sprint("fatal errors at ", unpausedTime), len(fatalErrors), expectedCount)
		}
		completedPipe, splitPipe := &inode{}, &inode{}
		server.recordPipeOpen(completedPipe, 0, unix.R_OK)
		server.recordPipeOpen(completedPipe, 1, unix.W_OK)
		expectErrorCount(time.Minute, 0)
		time.Sleep(time.Hour)
		expectErrorCount(time.Minute+pipePartnerTimeout-1, 0)
		server.recordPipeOpen(completedPipe, 0, unix.W_OK)
		server.recordPipeOpen(splitPipe, 0, unix.R_OK)
		server.recordPipeOpen(splitPipe, 1, unix.W_OK)
		expectErrorCount(time.Hour, 0)
		expectErrorCount(time.Hour+pipePartnerTimeout, 1)
		expectErrorCount(2*time.Hour, 1)
	})
}

func TestBlockCacheDoesNotServeDamagedBytes(t *testing.T) {
	cache, buffer := newBlockCache(t.TempDir()), make([]byte, 3)
	defer cache.close()
	block, _ := cache.pinBlock(blockKey{})
	cache.fillBlock(block, []byte("depth 25"))
	expectEqual(t, "intact block is read", cache.readBlock(t.Context(), block, buffer, 5), true)
	must(must(cache.openFile()).WriteAt([]byte("9"), 6))
	expectEqual(t, "damaged block is read", cache.readBlock(t.Context(), block, buffer, 5), false)
}
