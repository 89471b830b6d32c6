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
	runOnBothHosts(t, func(t *testing.T, _ *TestJob, first, second TestMount) {
		var writers sync.WaitGroup
		for index, mount := range []TestMount{first, second} {
			writers.Go(func() {
				descriptor := mount.open("records", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
				defer unix.Close(descriptor)
				vectors := slices.Repeat([][]byte{bytes.Repeat([]byte{byte('a' + index)}, vectorBytes)}, vectorCount)
				for range recordCount {
					Must(unix.Writev(descriptor, vectors))
				}
			})
		}
		writers.Wait()
		contents := []byte(first.ReadText("records"))
		ExpectEqual(t, "size", len(contents), 2*recordCount*vectorCount*vectorBytes)
		for record := range slices.Chunk(contents, vectorCount*vectorBytes) {
			ExpectEqual(t, "bytes of a record's first writer", bytes.Count(record, record[:1]), len(record))
		}
	})
}

func TestAppendThatEndsEarlyDoesNotBlockOthers(t *testing.T) {
	job := StartJob(t, t.TempDir())
	first, second := job.Mount(0, 0), job.Mount(1, 1)
	data := Must(unix.Mmap(-1, 0, 2<<20, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	Check(unix.Mprotect(data[1<<20:], unix.PROT_NONE))
	flags := unix.O_WRONLY | unix.O_CREAT | unix.O_APPEND
	firstDescriptor, secondDescriptor := first.open("log", flags), second.open("log", flags)
	ExpectEqual(t, "bytes before the invalid address", Must(unix.Writev(firstDescriptor, [][]byte{data})), 1<<20)
	Must(unix.Write(secondDescriptor, []byte("next")))
	ExpectEqual(t, "end of the file", first.ReadText("log")[1<<20:], "next")
	Check(errors.Join(unix.Close(firstDescriptor), unix.Close(secondDescriptor), unix.Munmap(data)))
}

func TestListingShowsEachReplacedNameOnceAndNoNewName(t *testing.T) {
	const fileCount = 50
	mount := StartJob(t, t.TempDir()).Mount(0, 0)
	for index := range fileCount {
		mount.WriteText(fmt.Sprint(index), "")
	}
	directory, buffer := mount.open(".", unix.O_RDONLY), make([]byte, 100)
	defer unix.Close(directory)
	var names []string
	for length := 1; length > 0 && len(names) <= fileCount; {
		length = Must(unix.Getdents(directory, buffer))
		_, _, names = unix.ParseDirent(buffer[:length], -1, names)
		mount.WriteText(fmt.Sprint("new-", len(names)), "")
		mount.WriteText("temporary", "")
		Check(unix.Rename(mount.GetPath("temporary"), mount.GetPath(fmt.Sprint(len(names)*7%fileCount))))
	}
	ExpectEqual(t, "name count", len(names), fileCount)
	for index, name := range names {
		ExpectEqual(t, "name", name, fmt.Sprint(index))
	}
}

func TestLockCycleFailsWithEDEADLK(t *testing.T) {
	runOnBothHosts(t, func(t *testing.T, _ *TestJob, first, second TestMount) {
		descriptors := []int{first.open("shared", unix.O_RDWR), second.open("shared", unix.O_RDWR)}
		lockByte := func(descriptor, offset int) error {
			return unix.FcntlFlock(uintptr(descriptor), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK, Start: int64(offset), Len: 1})
		}
		Check(errors.Join(lockByte(descriptors[0], 0), lockByte(descriptors[1], 1)))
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
		ExpectEqual(t, fmt.Sprintf("refusal of %+v", uses), errors.Is(err, ErrPipeBetweenVMs), isRefused)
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
			ExpectEqual(t, fmt.Sprint("fatal errors at ", unpausedTime), len(fatalErrors), expectedCount)
		}
		completedPipe, splitPipe := &Inode{}, &Inode{}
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
