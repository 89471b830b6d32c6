package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// steadyStateDelay lets the agent collapse huge pages before a measurement.
const steadyStateDelay = 4 * time.Second

// steadyState is a window without an operation, and the large rank's share of huge pages in it.
type steadyState struct {
	name string
	window
	hugePercent float64
}

// recordSteadyState does nothing unless the guest depends on huge pages.
func (r *memoryRun) recordSteadyState(ctx context.Context, name string) (err error) {
	if r.memoryCase.gatherCount == 0 || r.clusterDirectory != "" {
		return nil
	}
	time.Sleep(steadyStateDelay)
	state := steadyState{name: name}
	if state.window, err = r.runWindow(ctx, doNothing); err != nil {
		return err
	}
	status, err := r.cluster.GetStatus(ctx, jobName)
	if err == nil {
		state.hugePercent, err = readHugePercent(status.Ranks[0].PID, r.getBytes())
	}
	r.steadyStates = append(r.steadyStates, state)
	return err
}

func readHugePercent(pid int, totalBytes float64) (float64, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
	if err != nil {
		return 0, err
	}
	var kibibytes float64
	_, value, _ := strings.Cut(string(text), "AnonHugePages:")
	_, err = fmt.Sscan(value, &kibibytes)
	return math.Round(100 * kibibytes * kibibyte / totalBytes), err
}

func (r *memoryRun) printSteadyStates(ctx context.Context, steps timeline) error {
	if len(r.steadyStates) == 0 {
		return nil
	}
	for _, state := range r.steadyStates {
		r.printFigure("step "+state.name, "ms", []float64{steps.summarize(state.window).mean / 1e6}, "%.0f%% in huge pages", state.hugePercent)
	}
	program, err := r.compileGuest(ctx, "cc", "memory", "-DWITHOUT_MPI")
	for index, name := range []string{"step of a plain process", "the same, huge pages"} {
		if err == nil {
			err = r.printPlainStep(ctx, name, program, fmt.Sprintf("GLIBC_TUNABLES=glibc.malloc.hugetlb=%d", index))
		}
	}
	return err
}

func (r *memoryRun) printPlainStep(ctx context.Context, name, program, variable string) error {
	command := exec.CommandContext(ctx, program, r.listArguments()...)
	command.Env = append(os.Environ(), variable)
	guest, err := testcluster.StartProcess(command)
	if err != nil {
		return err
	}
	if err := guest.WaitForStdout(ctx, "ready"); err != nil {
		return err
	}
	measured, err := r.runWindow(ctx, doNothing)
	if err != nil {
		return err
	}
	if err := guest.Signal(syscall.SIGUSR1); err != nil {
		return err
	}
	result, err := guest.WaitForSuccess()
	if err != nil {
		return err
	}
	steps, err := parseTimeline(result.Stdout)
	if err == nil {
		r.printFigure(name, "ms", []float64{steps.summarize(measured).mean / 1e6}, "")
	}
	return err
}
