package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
	neighborArgument = "run-neighbor"
	mebibyte         = 1 << 20
	cacheLineBytes   = 64
	// inputBytes exceeds the last-level cache.
	inputBytes    = 256 * mebibyte
	maxDiskQueue  = 8
	minCacheShare = 0.4
)

// neighbor uses memory bandwidth or the disk from CPUs on which no rank runs, so that it slows a
// rank by contention alone.
type neighbor struct {
	Kind  string
	Level float64
	CPUs  []int
	// InputPath is the file that the neighbor reads.
	InputPath string
	End       time.Time
}

// run returns the time at which the load began.
func (n neighbor) run(ctx context.Context) (start time.Time, err error) {
	ctx, cancel := context.WithDeadline(ctx, n.End)
	defer cancel()
	work, threadCount := n.sweepInput, math.Ceil((minCacheShare+(1-minCacheShare)*n.Level)*float64(len(n.CPUs)))
	if n.Kind == harness.KindIO {
		work, threadCount = n.readInput, math.Floor(n.Level*maxDiskQueue)
	}
	start = time.Now()
	var threads errgroup.Group
	for index := range int(threadCount) {
		threads.Go(func() error {
			runtime.LockOSThread() // The thread ends with the goroutine, and its affinity with it.
			var cpus unix.CPUSet
			cpus.Set(n.CPUs[len(n.CPUs)-1-index%len(n.CPUs)])
			if err := unix.SchedSetaffinity(0, &cpus); err != nil {
				return fmt.Errorf("pin %s noise to one of CPUs %v: %w", n.Kind, n.CPUs, err)
			}
			return work(ctx)
		})
	}
	return start, threads.Wait()
}

// sweepInput reads the input from the page cache. New memory would delay the load by its page faults.
func (n neighbor) sweepInput(ctx context.Context) error {
	file, err := os.Open(n.InputPath)
	if err != nil {
		return err
	}
	defer file.Close()
	contents, err := unix.Mmap(int(file.Fd()), 0, inputBytes, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", n.InputPath, err)
	}
	var sum byte
	for offset := drawOffset(); ctx.Err() == nil; offset = (offset + mebibyte) % inputBytes {
		for index := offset; index < offset+mebibyte; index += cacheLineBytes {
			sum += contents[index]
		}
	}
	runtime.KeepAlive(sum)
	return unix.Munmap(contents)
}

func (n neighbor) readInput(ctx context.Context) error {
	file, err := os.OpenFile(n.InputPath, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	readBytes := int(min(1, 2.5*n.Level)*mebibyte) &^ (os.Getpagesize() - 1)
	buffer := make([]byte, mebibyte) // Go aligns an object of this size to a page.
	for err == nil && ctx.Err() == nil {
		_, err = file.ReadAt(buffer[:readBytes], drawOffset())
	}
	return err
}

func drawOffset() int64 { return mathrand.Int64N(inputBytes/mebibyte) * mebibyte }

// createInput writes the file that disk-bound ranks and their neighbors read, unless it exists.
// Either way, it is in the page cache afterwards.
func createInput(path string) error {
	if contents, _ := os.ReadFile(path); len(contents) == inputBytes {
		return nil
	}
	contents := make([]byte, inputBytes)
	rand.Read(contents)
	err := os.WriteFile(path, contents, 0o644)
	unix.Sync()
	return err
}

// runAsBatchJob runs the neighbor in the commodity zone of host.
func (n neighbor) runAsBatchJob(ctx context.Context, cluster harness.Cluster, host string) (start time.Time, err error) {
	program, err := os.Executable()
	if err != nil {
		return start, err
	}
	description, err := json.Marshal(n)
	if err != nil {
		return start, err
	}
	emptyDirectory, err := os.MkdirTemp("", "batch")
	if err != nil {
		return start, err
	}
	defer os.RemoveAll(emptyDirectory)
	output, err := cluster.Run(ctx, "batch", "--input", emptyDirectory, "--output", emptyDirectory, "--host", host, "--mount", n.InputPath, "--", program, neighborArgument, string(description))
	if err != nil {
		return start, err
	}
	return start, json.Unmarshal(output, &start)
}

// runNeighborJob is the program of the batch job that runAsBatchJob submits.
func runNeighborJob(ctx context.Context, description string) error {
	var n neighbor
	if err := json.Unmarshal([]byte(description), &n); err != nil {
		return err
	}
	start, err := n.run(ctx)
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(start))
}
