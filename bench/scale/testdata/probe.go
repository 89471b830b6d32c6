// soak.sh adds this file to cmd/gang. Each node then records its own resource use.
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"time"
)

func init() {
	if len(os.Args) > 1 && slices.Contains([]string{"agent", "manager"}, os.Args[1]) {
		go recordUsage(filepath.Join(os.Getenv("SOAK_DIRECTORY"), fmt.Sprintf("%s-%d", os.Args[1], os.Getpid())))
	}
}

// recordUsage appends Unix seconds, resident KiB, live heap KiB, descriptors and goroutines to
// prefix.usage, and keeps the newest profiles beside it.
func recordUsage(prefix string) {
	var lines strings.Builder
	for now := range time.Tick(15 * time.Second) {
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		var totalPages, residentPages int
		statm, _ := os.ReadFile("/proc/self/statm")
		_, _ = fmt.Sscan(string(statm), &totalPages, &residentPages)
		descriptors, _ := os.ReadDir("/proc/self/fd")
		fmt.Fprintln(&lines, now.Unix(), residentPages*4, memory.HeapAlloc>>10, len(descriptors), runtime.NumGoroutine())
		_ = os.WriteFile(prefix+".usage", []byte(lines.String()), 0o644)
		for _, name := range []string{"goroutine", "heap"} {
			if file, err := os.Create(prefix + "." + name); err == nil {
				_ = pprof.Lookup(name).WriteTo(file, 0)
				file.Close()
			}
		}
	}
}
