package zone

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const cpuDirectory = "/sys/devices/system/cpu"

// topology is the cores and NUMA nodes of a host's CPUs. In the zero value, each CPU is a core of node 0.
type topology struct {
	// threads has the host's CPUs on the core of each CPU, as a sorted set.
	threads map[int][]int
	// hasForeignSibling marks the CPUs whose core also has a CPU that is not the host's.
	hasForeignSibling map[int]bool
	nodes             map[int]int
	// machineNodes lists the nodes of all the machine's CPUs.
	machineNodes []int
}

// readTopology reads directory, which has the layout of cpuDirectory.
func readTopology(directory string, cpus []int) topology {
	t := topology{threads: map[int][]int{}, hasForeignSibling: map[int]bool{}, nodes: map[int]int{}}
	cores := map[string][]int{}
	for _, cpu := range toSet(cpus) {
		if siblings := readSetting(fmt.Sprintf("%s/cpu%d/topology/thread_siblings_list", directory, cpu)); siblings != "" {
			cores[siblings] = append(cores[siblings], cpu)
		}
	}
	for siblings, threads := range cores {
		for _, cpu := range threads {
			t.threads[cpu], t.hasForeignSibling[cpu] = threads, formatCPUs(threads) != siblings
		}
	}
	links, _ := filepath.Glob(directory + "/cpu[0-9]*/node[0-9]*") // The pattern is valid.
	for _, link := range links {
		cpu, _ := strconv.Atoi(strings.TrimPrefix(filepath.Base(filepath.Dir(link)), "cpu"))
		node, _ := strconv.Atoi(strings.TrimPrefix(filepath.Base(link), "node"))
		t.nodes[cpu], t.machineNodes = node, append(t.machineNodes, node)
	}
	t.machineNodes = toSet(t.machineNodes)
	return t
}

// listThreads returns cpu and those of its SMT siblings that belong to the host.
func (t topology) listThreads(cpu int) []int {
	if threads := t.threads[cpu]; threads != nil {
		return threads
	}
	return []int{cpu}
}

// groupByCore returns the distinct cpus with each one's siblings right after it.
func (t topology) groupByCore(cpus []int) (grouped []int) {
	for _, cpu := range cpus {
		if !slices.Contains(grouped, cpu) {
			grouped = append(grouped, t.listThreads(cpu)...)
		}
	}
	return grouped
}

// sharesCore reports whether cpu is on the core of any of others.
func (t topology) sharesCore(cpu int, others []int) bool {
	return slices.ContainsFunc(t.listThreads(cpu), func(thread int) bool { return slices.Contains(others, thread) })
}

func (t topology) listNodes(cpus []int) (nodes []int) {
	for _, cpu := range cpus {
		nodes = append(nodes, t.nodes[cpu])
	}
	return toSet(nodes)
}

// getCoreNoise returns the highest noise on the core of cpu.
func (t topology) getCoreNoise(noiseByCPU map[int]float64, cpu int) (noise float64) {
	for _, thread := range t.listThreads(cpu) {
		noise = max(noise, noiseByCPU[thread])
	}
	return min(noise, 1)
}
