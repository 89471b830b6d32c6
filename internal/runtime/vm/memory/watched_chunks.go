package memory

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	// edgeSampleBytes of a chunk's first and last page show when a sweep passes it. Reading them costs the process no fault.
	edgeSampleBytes = 256
	// maxSampleGroupLength chunks have the most samples that one system call can read.
	maxSampleGroupLength = 512
)

type watchedChunk struct {
	pages      pageSet
	hashes     [2]uint64
	isSampled  bool
	hasChanged [2]bool
	// changeTime is when a sample last changed for the first time, and rewriteTime when one last changed again.
	changeTime, rewriteTime time.Time
}

func newWatchedChunks(pages pageSet) (chunks []watchedChunk) {
	for _, chunkPages := range pages.splitIntoChunks() {
		chunks = append(chunks, watchedChunk{pages: chunkPages})
	}
	return chunks
}

// sampleChunks compares the samples of each chunk of process pid with those of the previous call.
func sampleChunks(pid int, watched []watchedChunk, now time.Time) {
	for chunks := range slices.Chunk(watched, maxSampleGroupLength) {
		hashes := hashEdgeSamples(pid, chunks)
		for index := range chunks {
			chunks[index].recordHashes([2]uint64(hashes[2*index:]), now)
		}
	}
}

func (c *watchedChunk) recordHashes(hashes [2]uint64, now time.Time) {
	for side, hash := range hashes {
		switch {
		case !c.isSampled || hash == c.hashes[side]:
		case c.hasChanged[side]:
			c.rewriteTime = now
		default:
			c.hasChanged[side], c.changeTime = true, now
		}
	}
	c.hashes, c.isSampled = hashes, true
}

// hashEdgeSamples returns two hashes for each chunk. Memory that is gone reads as zeros.
func hashEdgeSamples(pid int, chunks []watchedChunk) (hashes []uint64) {
	var remote []unix.RemoteIovec
	for _, c := range chunks {
		bounds := c.pages.getBounds()
		remote = append(remote, unix.RemoteIovec{Base: uintptr(bounds.Offset), Len: edgeSampleBytes},
			unix.RemoteIovec{Base: uintptr(bounds.End() - pageSize), Len: edgeSampleBytes})
	}
	buffer := make([]byte, len(remote)*edgeSampleBytes)
	for index := 0; index < len(remote); index++ {
		rest := buffer[index*edgeSampleBytes:]
		length, _ := unix.ProcessVMReadv(pid, []unix.Iovec{{Base: &rest[0], Len: uint64(len(rest))}}, remote[index:], 0)
		index += max(length, 0) / edgeSampleBytes
	}
	for sample := range slices.Chunk(buffer, edgeSampleBytes) {
		hashes = append(hashes, xxh3.Hash(sample))
	}
	return hashes
}
