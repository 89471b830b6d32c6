package guest

// readTicks returns the time stamp counter. It is the one clock that costs nanoseconds and reads
// the same inside and outside a time namespace.
func readTicks() uint64
