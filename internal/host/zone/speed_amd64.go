package zone

// flushCacheLines evicts buffer, which is not empty, from all caches.
//
//go:noescape
func flushCacheLines(buffer []byte)

// readCacheLines loads one byte of each cache line of buffer, which is not empty.
//
//go:noescape
func readCacheLines(buffer []byte)
