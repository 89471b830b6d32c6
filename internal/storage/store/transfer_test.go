package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store/vfs/vfstest"
)

// addPacer gives the host a pacer whose probes fail, so that it keeps to bytesPerSecond.
func (h *testHost) addPacer(t *testing.T, bytesPerSecond uint64) *testHost {
	h.config.Pacer = pacing.NewPacer(pacing.Config{MaxBytesPerSecond: bytesPerSecond,
		Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }})
	t.Cleanup(h.config.Pacer.Close)
	return h
}

// generateNoise returns data that no coder shortens.
func generateNoise(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// generateField returns a smooth field of single-precision accuracy.
func generateField(length int) (data []byte) {
	for index := range length / wordSize {
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(float64(float32(20+math.Sin(float64(index)/500)))))
	}
	return data
}

func TestOnlyUrgentReadsExceedTheCap(t *testing.T) {
	primary, replica := startHost(t).addPacer(t, 4*mebibyte), startHost(t)
	checkPaced := func(name string, operation func()) {
		start := time.Now()
		if operation(); time.Since(start) < 200*time.Millisecond {
			t.Errorf("%s of 1 MiB at 4 MiB/s took %v, expected at least 200ms", name, time.Since(start))
		}
	}
	var v version
	checkPaced("a stream", func() {
		v = primary.write(t, version{}, replica.address, change{data: generateNoise(mebibyte)})
	})
	checkPaced("a replication", func() { replicate(t, v.Image, startHost(t), 1) })
	checkPaced("a repair", func() {
		checkNoError(t, startHost(t).open(t, v.GetReference(), primary.address).Fetch(pacing.WithClass(t.Context(), pacing.Repair)))
	})

	stalled := startHost(t).addPacer(t, 1)
	v = stalled.writeDense(t, 8*mebibyte)
	checkContents(t, startHost(t).open(t, v.GetReference(), stalled.address), v.model)
}

// The rate for a deadline follows from the expected bytes. The replica demands them in batches, so a sender
// that learned only of each batch would be late.
func TestReplicationExpectsAllThatTheReplicaLacksBeforeItSends(t *testing.T) {
	const length = 64 * mebibyte
	v := startHost(t).addPacer(t, 1).writeDense(t, length)
	replica := startHost(t)
	ctx, cancel := context.WithTimeout(pacing.WithClass(t.Context(), pacing.Save), time.Minute)
	var replication sync.WaitGroup
	defer replication.Wait()
	defer cancel()
	replication.Go(func() { _, _ = v.Replicate(ctx, replica.address, Generation{1, 1}) })
	for transfer := pacing.GetTransfer(ctx, nil); transfer.GetExpectedBytes() < length; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("the transfer has %d expected bytes, expected at least %d", transfer.GetExpectedBytes(), length)
		}
	}
}

func TestSlowRepairDoesNotStartOver(t *testing.T) {
	t.Parallel()
	const length = 6 * mebibyte
	first, second := startHost(t).addPacer(t, mebibyte), startHost(t).addPacer(t, mebibyte)
	v := first.writeDense(t, length)
	checkNoError(t, second.open(t, v.GetReference(), first.address).Pin(t.Context(), Generation{1, 1}))
	servedBytes := first.servedBytes.Load()
	image := startHost(t).open(t, v.GetReference(), first.address, second.address)
	checkNoError(t, image.Fetch(pacing.WithClass(t.Context(), pacing.Repair)))
	if servedBytes = first.servedBytes.Load() + second.servedBytes.Load() - servedBytes; len(image.sources.failureTimes) > 0 || servedBytes > length+length/10 {
		t.Errorf("%d sources failed and %d bytes were sent, expected none and about %d", len(image.sources.failureTimes), servedBytes, length)
	}
	checkContents(t, image, v.model)
}

func TestStreamWaitsForASlowDisk(t *testing.T) {
	t.Parallel()
	primary, replica := startHost(t), startHost(t)
	stall := sync.OnceFunc(func() { time.Sleep(streamTimeout + time.Second) })
	replica.disk.SetHook(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.Write {
			stall()
		}
		return nil
	})
	v := primary.write(t, version{}, replica.address, change{data: generateData(newRandom(1), 16*mebibyte)})
	checkContents(t, replica.open(t, v.GetReference()), v.model)
	if primary.CountAnswers(replica.address) == 0 || primary.CountAnswers(primary.address) > 0 {
		t.Error("CountAnswers is 0 for the replica, or positive for another address")
	}
}

func TestFieldsAreCodedOnlyWhileTheLinkIsTheLimit(t *testing.T) {
	const length = 16 * mebibyte
	for name, test := range map[string]struct {
		data             []byte
		isPaced, isCoded bool
	}{
		"field on a slow link":       {generateField(length), true, true},
		"field on a fast link":       {generateField(length), false, false},
		"random data on a slow link": {generateNoise(length), true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary, replica := startHost(t), startHost(t)
			if test.isPaced {
				primary.addPacer(t, 4*mebibyte)
			}
			v := primary.write(t, version{}, replica.address, change{data: test.data})
			if byteCount := replica.servedBytes.Load(); byteCount < length*3/4 != test.isCoded {
				t.Errorf("%d of %d bytes were sent, expected coding to be %v", byteCount, length, test.isCoded)
			}
			checkContents(t, replica.open(t, v.GetReference()), v.model)
		})
	}
}

func FuzzCodedBatch(f *testing.F) {
	f.Add(bytes.Clone(new(batchCoder).encode(new(batchBuffer), generateField(pageSize))))
	f.Fuzz(func(t *testing.T, coded []byte) {
		data, err := decodeBatch(new(batchBuffer), coded)
		if err != nil {
			return
		}
		if coded = new(batchCoder).encode(new(batchBuffer), data); coded != nil {
			if again, err := decodeBatch(new(batchBuffer), coded); err != nil || !bytes.Equal(again, data) {
				t.Fatalf("a batch of %d bytes changed in a round trip (error %v)", len(data), err)
			}
		}
	})
}

func BenchmarkCoder(b *testing.B) {
	data, buffer := generateField(batchSize), new(batchBuffer)
	coded := bytes.Clone(new(batchCoder).encode(buffer, data))
	b.Run("encode", func(b *testing.B) {
		for b.SetBytes(batchSize); b.Loop(); {
			new(batchCoder).encode(buffer, data)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.SetBytes(batchSize); b.Loop(); {
			_, err := decodeBatch(buffer, coded)
			checkNoError(b, err)
		}
	})
}
