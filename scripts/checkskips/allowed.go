package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// allowedSkip covers the tests whose package and name, separated by a space, match testPattern, and
// whose output contains reason. No condition uses the product's code, which could be what is broken.
type allowedSkip struct {
	testPattern, reason string
	appliesToMachine    func() bool
}

var allowedSkips = []allowedSkip{
	// A flag selects these. .ci/run passes those of the broken builds in steps of their own.
	{`^test/fault TestBrokenBuilds$`, "select with -broken", isAnyMachine},
	{`^test/simulation TestBrokenBuildsAreCaught/`, "needs -broken-builds", isAnyMachine},
	{`^test/fault TestExport$`, "select with -export", isAnyMachine},
	{`^test/fault TestAudit$`, "select with -audit", isAnyMachine},
	{`^test/fault TestOutageCosts$`, "select with -outage-costs", isAnyMachine},
	{`^test/programs Test`, "needs -full", isAnyMachine},
	{`^test/e2e Test`, "needs -large-ranks", isAnyMachine},
	// They need free huge pages. `make test-qemu-huge-pages` runs them on a guest that has some.
	{`^internal/runtime/vm/memory Test.*(HugePages|Collapse)`, "", isAnyMachine},
	{`^internal/runtime/vm TestCollapse`, "needs free huge pages", isAnyMachine},
	// A defect of that MPI, with or without gang.
	{`^guest TestThreadsOfOneRankDoNotBlockEachOther/mpich5-ucx$`, "hangs", isAnyMachine},

	{``, "_PREFIX is not set", lacksMicromamba},
	{`^guest TestCommittedLibrariesMatchTheirSources$`, "cc is not", lacksReferenceCompiler},
	{`^internal/base/transport `, "TCP_RTO_MAX_MS", isKernelOlderThan(6, 15)},
	{`^internal/runtime/vm/memory `, "", isKernelOlderThan(6, 7)},
	{`^internal/runtime/vnet `, "no IPv6", lacksIPv6},
	// Other work can leave so few CPUs no time for a process with idle priority.
	{`^test/e2e TestBatchJobThatSlowsARank`, "idle priority", func() bool { return runtime.NumCPU() < 4 }},
	{`^test/e2e TestNoiseOnOneCore`, "need four CPUs", func() bool { return runtime.NumCPU() < 4 }},
}

func isAllowed(allowed []allowedSkip, name, output string) bool {
	return slices.ContainsFunc(allowed, func(skip allowedSkip) bool {
		return regexp.MustCompile(skip.testPattern).MatchString(name) && strings.Contains(output, skip.reason) && skip.appliesToMachine()
	})
}

func isAnyMachine() bool { return true }

func lacksMicromamba() bool {
	_, err := exec.LookPath("micromamba")
	return err != nil
}

func lacksReferenceCompiler() bool {
	version, err := exec.Command("cc", "--version").Output()
	return err == nil && !strings.Contains(string(version), "Debian 12.2.0")
}

func lacksIPv6() bool {
	_, err := os.Stat("/proc/net/if_inet6")
	return err != nil
}

func isKernelOlderThan(major, minor int) func() bool {
	return func() bool {
		var name unix.Utsname
		if unix.Uname(&name) != nil {
			return false
		}
		version := make([]int, 2)
		_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &version[0], &version[1])
		return err == nil && slices.Compare(version, []int{major, minor}) < 0
	}
}
