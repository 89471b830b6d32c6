package noise

import (
	"context"
	"crypto/rand"
	"os"
	"runtime"
	"sync/atomic"
)

const (
	iterationsPerUnit = 1_000_000

	mebibyte       = 1 << 20
	cacheLineBytes = 64
	// cacheBufferBytes exceeds the share of the last-level cache that one core can use.
	cacheBufferBytes = 64 * mebibyte
	diskFileBytes    = 64 * mebibyte
)

func advanceGenerator(state uint64, iterationCount int) uint64 {
	for range iterationCount {
		state ^= state << 13
		state ^= state >> 7
		state ^= state << 17
	}
	return state
}

// loadCPU computes in registers only.
func loadCPU(ctx context.Context, work *atomic.Uint64) error {
	state := uint64(1)
	for ctx.Err() == nil {
		state = advanceGenerator(state, iterationsPerUnit)
		work.Add(1)
	}
	runtime.KeepAlive(state)
	return nil
}

// loadCache dirties every line of a large buffer, which evicts other data and uses memory bandwidth
// in both directions.
func loadCache(ctx context.Context, work *atomic.Uint64) error {
	buffer := make([]byte, cacheBufferBytes)
	for offset := 0; ctx.Err() == nil; offset = (offset + mebibyte) % cacheBufferBytes {
		for index := offset; index < offset+mebibyte; index += cacheLineBytes {
			buffer[index]++
		}
		work.Add(1)
	}
	return nil
}

// loadDisk overwrites and syncs an unlinked file of bounded size.
func loadDisk(ctx context.Context, directory string, work *atomic.Uint64) error {
	file, err := os.CreateTemp(directory, "gang-noise-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	block := make([]byte, mebibyte)
	rand.Read(block)
	for offset := int64(0); ctx.Err() == nil; offset = (offset + mebibyte) % diskFileBytes {
		if _, err := file.WriteAt(block, offset); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		work.Add(1)
	}
	return nil
}
