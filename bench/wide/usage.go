package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/gang-cluster/gang/bench/internal/nodes"
	"github.com/gang-cluster/gang/internal/base/config"
)

// readBusySeconds returns the time for which cpus have not been idle.
func readBusySeconds(cpus []int) (userSeconds, kernelSeconds float64) {
	proc, _ := procfs.NewDefaultFS() // Without /proc, no cluster starts.
	stat, _ := proc.Stat()
	for _, index := range cpus {
		cpu := stat.CPU[int64(index)]
		userSeconds, kernelSeconds = userSeconds+cpu.User+cpu.Nice, kernelSeconds+cpu.System+cpu.IRQ+cpu.SoftIRQ
	}
	return userSeconds, kernelSeconds
}

// readLines returns none if the file cannot be read, as that of a process that has exited.
func readLines(path string) []string {
	contents, _ := os.ReadFile(path)
	return strings.Split(string(contents), "\n")
}

// readOverheadMebibytes returns the anonymous memory of a local cluster's agents and of their descendants other than the model.
func (b *benchmark) readOverheadMebibytes(ctx context.Context) (mebibytes float64) {
	if b.controlAddress != "" {
		return 0
	}
	hosts, _ := b.client.ListHosts(ctx) // The next command reports the error.
	var pids []string
	for _, host := range hosts {
		pids = append(pids, strconv.Itoa(host.AgentPID))
	}
	for index := 0; index < len(pids); index++ {
		paths, _ := filepath.Glob("/proc/" + pids[index] + "/task/*/children") // The pattern is valid.
		for _, path := range paths {
			pids = append(pids, strings.Fields(readLines(path)[0])...)
		}
		status := readLines("/proc/" + pids[index] + "/status")
		for _, line := range status {
			var kibibytes float64
			if _, err := fmt.Sscanf(line, "RssAnon: %f", &kibibytes); err == nil && status[0] != "Name:\t"+filepath.Base(b.model) {
				mebibytes += kibibytes / 1024
			}
		}
	}
	return mebibytes
}

func (b *benchmark) startProfiler(phaseName string) (stop func(), err error) {
	if !b.recordsProfiles {
		return func() {}, nil
	}
	const startupTime = time.Second
	command := nodes.NewChildCommand(context.Background(), "perf", "record", "-q", "-g", "-F", "499",
		"-C", config.CPUList(b.cpus).String(), "-o", filepath.Join(b.results, phaseName+".data"))
	profiler, err := nodes.StartDaemon(command, filepath.Join(b.results, "perf.log"))
	time.Sleep(startupTime)
	return func() { profiler.Stop(syscall.SIGINT) }, err
}
