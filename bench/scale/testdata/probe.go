// soak.sh adds this file to cmd/gang. Each node then records its own resource use at SIGWINCH.
package main

import (
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"
)

func init() {
	if len(os.Args) > 1 && slices.Contains([]string{"agent", "manager"}, os.Args[1]) {
		requests := make(chan os.Signal, 1)
		signal.Notify(requests, syscall.SIGWINCH)
		go func() {
			for range requests {
				recordUsage(filepath.Join(os.Getenv("SOAK_DIRECTORY"), fmt.Sprintf("%s-%d", os.Args[1], os.Getpid())))
			}
		}()
	}
}

// recordUsage appends Unix seconds, resident KiB, live heap KiB, descriptors and goroutines to
// prefix.usage, and keeps the newest profiles beside it.
func recordUsage(prefix string) {
	var totalPages, residentPages int
	statm, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(statm), &totalPages, &residentPages)
	// The second collection empties the pools of buffers.
	runtime.GC()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	descriptors, _ := os.ReadDir("/proc/self/fd")
	if file, err := os.OpenFile(prefix+".usage", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err == nil {
		fmt.Fprintln(file, time.Now().Unix(), residentPages*4, memory.HeapAlloc>>10, len(descriptors), runtime.NumGoroutine())
		file.Close()
	}
	for _, name := range []string{"goroutine", "heap"} {
		if file, err := os.Create(prefix + "." + name); err == nil {
			_ = pprof.Lookup(name).WriteTo(file, 0)
			file.Close()
		}
	}
}
