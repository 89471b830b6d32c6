package zone

import (
	"os"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

func TestAgentUsesOnlyHousekeepingAndLentCPUs(t *testing.T) {
	// The settings apply to the whole process, so the test runs in one of its own.
	const childVariable = "GANG_TEST_CONFINED_AGENT"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	cpus := getAffinity(t, 0)
	if len(cpus) < 2 {
		t.Skip("the test needs 2 CPUs")
	}
	getNice := func(pid int) int32 {
		attributes, err := unix.SchedGetAttr(pid, 0)
		if err != nil {
			t.Fatal(err)
		}
		return attributes.Nice
	}
	expectAffinity := func(expected []int) {
		t.Helper()
		for _, id := range proctree.ListThreads(os.Getpid()) {
			if actual := getAffinity(t, id); !slices.Equal(actual, expected) {
				t.Errorf("thread %d has CPUs %v, expected %v", id, actual, expected)
			}
		}
	}
	originalNice := getNice(0)
	z := mustOpen(t, Config{Name: "host", CPUs: cpus[:2], ReservedCPUCount: 1, ReservedMemoryBytes: 1 << 30, StateDirectory: t.TempDir()}, nil)
	if err := z.ConfineAgent(); err == nil && getNice(0) > agentNice {
		t.Errorf("the agent has nice value %d, expected %d", getNice(0), agentNice)
	}
	slot, err := z.Reserve(1, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	expectAffinity(cpus[1:2])
	slot.LendCPUs()
	expectAffinity(cpus[:2])
	slot.ReclaimCPUs()
	expectAffinity(cpus[1:2])

	if guest := startScript(t, "sleep 60", slot.Attach).Process.Pid; getNice(guest) != originalNice {
		t.Errorf("the guest has nice value %d, expected %d", getNice(guest), originalNice)
	}
	slot.LendCPUs()
	slot.Release()
	expectAffinity(cpus[1:2])

	if _, err := z.NewBatchGroup("job"); err != nil {
		t.Fatal(err)
	}
	expectAffinity(cpus[:2])
	child := startScript(t, "exec sleep 60", func(int) error { return nil }).Process.Pid
	if slot, err = z.Reserve(1, 1<<20); err != nil {
		t.Fatal(err)
	}
	if expectAffinity(cpus[1:2]); !slices.Equal(getAffinity(t, child), cpus[1:2]) {
		t.Errorf("beside a rank, the agent's child has CPUs %v, expected %v", getAffinity(t, child), cpus[1:2])
	}
	slot.Release()
}
