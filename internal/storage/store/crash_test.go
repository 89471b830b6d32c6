package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/store/vfs/vfstest"
)

// crashState is a disk after a power loss, and what its store had promised by then.
type crashState struct {
	disk    *vfstest.FS
	label   string
	storeID string
	held    []version
	floor   Generation
}

// crashRecorder clones a disk before each of its modifications.
type crashRecorder struct {
	mu       sync.Mutex
	promises crashState
	states   []crashState
}

func recordCrashes(disk *vfstest.FS, seed uint64) *crashRecorder {
	recorder, random := &crashRecorder{}, newRandom(seed)
	disk.SetHook(func(operation vfstest.Operation, path string) error {
		if operation == vfstest.Open || operation == vfstest.OpenForReading || operation == vfstest.Read {
			return nil
		}
		recorder.mu.Lock()
		defer recorder.mu.Unlock()
		probabilities := []float64{0, 0.8}
		if operation == vfstest.SyncDirectory {
			// Few entries are unsynced, so these clones cover most of their combinations.
			probabilities = append(probabilities, slices.Repeat([]float64{0.5}, 4)...)
		}
		for _, probability := range probabilities {
			state := recorder.promises
			state.disk = disk.CloneAfterCrash(random, probability)
			state.label = fmt.Sprintf("%s %s, survival probability %v", operation, path, probability)
			recorder.states = append(recorder.states, state)
		}
		return nil
	})
	return recorder
}

func (r *crashRecorder) promise(update func(*crashState)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	update(&r.promises)
}

// TestPowerLoss crashes the writing host and the replica before each operation of five checkpoints.
func TestPowerLoss(t *testing.T) {
	for seed := range uint64(2) {
		disks := []*vfstest.FS{vfstest.New(), vfstest.New()}
		recorders := []*crashRecorder{recordCrashes(disks[0], seed), recordCrashes(disks[1], seed)}
		hosts := []*testHost{startHostOn(t, disks[0], testDirectory), startHostOn(t, disks[1], testDirectory)}
		versions := runCheckpoints(t, seed, hosts, recorders)
		for index, recorder := range recorders {
			hosts[index].Close()
			for _, state := range recorder.states {
				t.Run(fmt.Sprintf("seed=%d/host=%d/%s", seed, index, state.label), func(t *testing.T) {
					t.Parallel()
					checkCrashState(t, state, versions)
				})
			}
		}
	}
}

func runCheckpoints(t *testing.T, seed uint64, hosts []*testHost, recorders []*crashRecorder) (versions []version) {
	random := newRandom(seed)
	var current version
	for operation := uint64(1); operation <= 5; operation++ {
		generation := Generation{1, operation}
		// Generation 2 is inherited by later ones but never pinned, like an aborted checkpoint.
		next := hosts[0].write(t, current, []string{"", hosts[1].address}[(operation+seed)%2],
			change{offset: (50 + random.Uint64N(8)) * pageSize, data: generateData(random, 12*pageSize)},
			change{offset: operation << 40, data: generateData(random, pageSize)})
		if current.Image != nil {
			current.Close()
		}
		current, versions = next, append(versions, next)
		if operation == 2 {
			continue
		}
		checkNoError(t, current.Pin(t.Context(), generation))
		recorders[0].promise(func(s *crashState) { s.storeID, s.held = hosts[0].id, append(slices.Clip(s.held), current) })
		replicate(t, current.Image, hosts[1], operation)
		recorders[1].promise(func(s *crashState) { s.storeID, s.held = hosts[1].id, append(slices.Clip(s.held), current) })
		for index, host := range hosts {
			recorders[index].promise(func(s *crashState) { s.held = []version{current} })
			checkNoError(t, host.Release(testJob, generation))
			recorders[index].promise(func(s *crashState) { s.floor = generation })
			host.sweep()
		}
	}
	return versions
}

func checkCrashState(t *testing.T, state crashState, versions []version) {
	host := startHostOn(t, state.disk, testDirectory)
	if state.storeID != "" && host.GetID() != state.storeID {
		t.Fatalf("store ID %q, expected %q", host.GetID(), state.storeID)
	}
	if state.floor != (Generation{}) {
		checkError(t, host.open(t, state.held[0].GetReference()).Pin(t.Context(), Generation{1, state.floor.Operation - 1}), ErrStale)
	}
	// Whatever else survived may be pinned only if all of it is intact, and then it is durable.
	held := slices.Clone(state.held)
	for _, v := range versions {
		image, err := host.OpenImage(t.Context(), testJob, v.GetReference(), nil)
		if err == nil {
			err = image.Pin(t.Context(), Generation{2, 1})
			image.Close()
		}
		if err == nil {
			held = append(held, v)
		} else {
			checkError(t, err, ErrLost)
		}
	}
	host.collect()
	host.checkNoDamageFound(t) // No recorded pin refers to a missing block.
	host = host.cutPower(t)
	host.collect()
	for _, v := range held {
		host.checkHeld(t, v)
	}
}

func TestPinSyncsWhatAKilledProcessWrote(t *testing.T) {
	source, replica := startHost(t), startHost(t)
	v := source.write(t, version{}, replica.address, change{data: generateData(newRandom(1), mebibyte)})
	replica.Close()
	// The collector would remove the unpinned blocks.
	replica.disk.SetHook(func(operation vfstest.Operation, path string) error {
		if operation == vfstest.Remove && strings.HasSuffix(path, ".seg") {
			return syscall.EBUSY
		}
		return nil
	})
	replica = startHostOn(t, replica.disk, testDirectory)
	checkNoError(t, replica.open(t, v.GetReference()).Pin(t.Context(), Generation{1, 1}))
	replica.cutPower(t).checkHeld(t, v)
}

func TestFailedSyncIsNotRepeatedBlindly(t *testing.T) {
	source, replica := startHost(t), startHost(t)
	v := source.writeDense(t, 2*mebibyte)
	replica.disk.SetHook(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.Sync {
			return syscall.EIO
		}
		return nil
	})
	if _, err := v.Replicate(t.Context(), replica.address, Generation{1, 1}); err == nil {
		t.Fatal("Replicate succeeded although the sync failed")
	}
	replica.disk.SetHook(nil)
	replicate(t, v.Image, replica, 1)
	replica.cutPower(t).checkHeld(t, v)
}

// TestFailureOfEachOperation fails one file system call of a checkpoint, and then repeats the checkpoint.
func TestFailureOfEachOperation(t *testing.T) {
	data := generateData(newRandom(1), 70*pageSize)
	for failedIndex, hasFailed := 0, true; hasFailed; failedIndex++ {
		host := startHost(t)
		var mu sync.Mutex
		callCount := 0
		host.disk.SetHook(func(vfstest.Operation, string) error {
			mu.Lock()
			defer mu.Unlock()
			if callCount++; callCount == failedIndex+1 {
				return syscall.ENOMEM
			}
			return nil
		})
		checkpoint := func() (version, error) {
			v, err := host.tryWrite(t.Context(), version{}, "", change{data: data})
			if err != nil {
				return v, err
			}
			return v, v.Pin(t.Context(), Generation{1, 1})
		}
		v, err := checkpoint()
		host.disk.SetHook(nil)
		if errors.Is(err, syscall.ENOMEM) {
			v, err = checkpoint()
		}
		checkNoError(t, err)
		host.cutPower(t).checkHeld(t, v)
		hasFailed = callCount > failedIndex
	}
}
