package zone

// flushCacheLine removes line from every cache.
//
//go:noescape
func flushCacheLine(line *cacheLine)
