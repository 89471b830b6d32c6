package diskio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func checkError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error %v, expected %v", actual, expected)
	}
}

// abandonChange avoids disk, and leaves it with a change that hangs until release is called.
func abandonChange(t *testing.T, disk *Disk) (release func()) {
	t.Helper()
	released := make(chan struct{})
	disk.SetAvoided(true)
	checkError(t, disk.ApplyChange(func() error { <-released; return nil }), ErrAvoided)
	return func() { close(released) }
}

func TestCallIsAbandonedOnlyOnceTheDiskIsAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, released, startTime := NewDisk(0), make(chan struct{}), time.Now()
		defer close(released)
		time.AfterFunc(time.Hour, func() { disk.SetAvoided(true) })
		checkError(t, disk.ApplyChange(func() error { <-released; return nil }), ErrAvoided)
		if elapsed := time.Since(startTime); elapsed != time.Hour+abandonDelay {
			t.Errorf("the call returned after %v, expected %v", elapsed, time.Hour+abandonDelay)
		}
	})
}

func TestNoChangeOvertakesAnAbandonedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, result := NewDisk(0), make(chan error, 1)
		release := abandonChange(t, disk)
		checkError(t, disk.ApplyChange(func() error { return io.EOF }), ErrAvoided)
		_, err := RunRead(disk, func() (int, error) { return 0, io.EOF })
		checkError(t, err, io.EOF)
		disk.SetAvoided(false)
		go func() { result <- disk.ApplyChange(func() error { return io.EOF }) }()
		if time.Sleep(time.Hour); len(result) > 0 {
			t.Fatal("a change ran before the end of an abandoned one")
		}
		release()
		checkError(t, <-result, io.EOF)
	})
}

type hangingReader chan struct{}

func (r hangingReader) ReadAt(data []byte, _ int64) (int, error) {
	<-r
	return copy(data, "late"), nil
}

func TestAbandonedReadLeavesTheBufferAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, reader, data := NewDisk(0), make(hangingReader), []byte("mine")
		disk.SetAvoided(true)
		_, err := disk.ReadAt(reader, data, 0)
		checkError(t, err, ErrAvoided)
		close(reader)
		if synctest.Wait(); string(data) != "mine" {
			t.Errorf("the buffer has %q, expected %q", data, "mine")
		}
	})
}

func createFile(t *testing.T, disk *Disk) *File {
	path := filepath.Join(t.TempDir(), "file")
	file, err := disk.CreateFile(path, func() (*os.File, error) { return os.Create(path) })
	checkError(t, err, nil)
	return file
}

func TestFileMatchesAModelThroughStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes = 64 << 10
		disk, random, model := NewDisk(sizeBytes), rand.NewChaCha8([32]byte{}), make([]byte, sizeBytes)
		release := abandonChange(t, disk)
		file := createFile(t, disk)
		file.DefersSmallWrites = true
		_, err := file.WriteAt(model, 0)
		checkError(t, err, nil)
		for step := range 400 {
			if step%40 == 20 {
				release()
				disk.SetAvoided(false)
			} else if step%40 == 39 && step < 399 {
				release = abandonChange(t, disk)
			}
			offset := random.Uint64() % sizeBytes
			part := model[offset:][:1+random.Uint64()%(sizeBytes-offset)/8]
			if step%7 == 0 {
				file.FreeRange(int64(offset), int64(len(part)))
			}
			_, _ = random.Read(part)
			_, err := file.WriteAt(part, int64(offset))
			checkError(t, err, nil)
			actual := make([]byte, sizeBytes)
			if _, err := file.ReadAt(actual, 0); err != nil || !bytes.Equal(actual, model) {
				t.Fatalf("step %d: the file differs from the model, with error %v", step, err)
			}
		}
		_, err = file.WriteAt(model[:maxDeferredWriteBytes+1], 0)
		checkError(t, err, nil)
		if onDisk, _ := os.ReadFile(file.Name()); !bytes.Equal(onDisk, model) || disk.usedMemoryBytes.Load() != 0 {
			t.Errorf("the recovered disk differs from the model, or %d bytes of memory are in use", disk.usedMemoryBytes.Load())
		}
		checkError(t, file.Close(), nil)
	})
}

func TestWriteBeyondTheMemoryWaitsForTheDiskAndThenFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := NewDisk(4)
		file := createFile(t, disk)
		defer file.Close()
		time.AfterFunc(time.Minute, abandonChange(t, disk))
		_, err := file.WriteAt([]byte("too long"), 0)
		checkError(t, err, nil)
		defer abandonChange(t, disk)()
		_, err = file.WriteAt([]byte("too long"), 8)
		checkError(t, err, ErrAvoided)
	})
}

func TestFailedDiskIsReplacedByMemoryBeforeItIsAvoided(t *testing.T) {
	file, err := NewDisk(4).CreateFile("file", func() (*os.File, error) { return nil, unix.EIO })
	checkError(t, err, nil)
	defer file.Close()
	_, err = file.WriteAt([]byte("data"), 0)
	checkError(t, err, nil)
	_, err = file.WriteAt([]byte("more"), 4)
	checkError(t, err, unix.EIO)
}

func TestRecoveredDiskGetsTheFileWithoutAnotherWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := NewDisk(4)
		file := createFile(t, disk)
		defer file.Close()
		release := abandonChange(t, disk)
		_, err := file.WriteAt([]byte("data"), 0)
		checkError(t, err, nil)
		time.Sleep(time.Minute)
		release()
		time.Sleep(2 * flushRetryDelay)
		if onDisk, _ := os.ReadFile(file.Name()); string(onDisk) != "data" {
			t.Errorf("the disk has %q, expected %q", onDisk, "data")
		}
	})
}
