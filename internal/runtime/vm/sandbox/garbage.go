package sandbox

import (
	"runtime"
	"runtime/metrics"
)

// maxGarbageBytes is how much the init allocates between two collections. One costs as much as several reads of the mount table.
const maxGarbageBytes = 512 << 10

// collectGarbageIfDue stands in for automatic collection, which the init lacks.
func collectGarbageIfDue() {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64() > samples[1].Value.Uint64()+maxGarbageBytes {
		runtime.GC()
	}
}
