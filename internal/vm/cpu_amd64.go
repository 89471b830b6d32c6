package vm

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/vm/ptrace"
)

// GetCPUClass returns a name that is equal on hosts between which a VM can move. Such hosts have
// the same CPU vendor and features, by which libraries have selected their code, and the same
// vDSO, into which the guest holds pointers. A host that cannot tell is in a class of its own.
func GetCPUClass() string { return computeCPUClassOnce() }

var computeCPUClassOnce = sync.OnceValue(func() string {
	vendor, features, cpuError := readCPUFeatures()
	vdso, vdsoError := ptrace.ReadVDSOImage()
	if cpuError != nil || vdsoError != nil {
		hostname, _ := os.Hostname()
		return "amd64-unknown-" + hostname
	}
	return fmt.Sprintf("amd64-%s-%08x-%08x", vendor, uint32(xxh3.HashString(features)), uint32(xxh3.Hash(vdso)))
})

// readCPUFeatures reads only the first CPU's entry, because the kernel queries each CPU that it lists.
func readCPUFeatures() (vendor, features string, err error) {
	file, err := os.Open("/proc/cpuinfo")
	if err != nil {
		return "", "", err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	for scanner.Scan() && features == "" {
		switch key, value, _ := strings.Cut(scanner.Text(), ":"); strings.TrimSpace(key) {
		case "vendor_id":
			vendor = strings.TrimSpace(value)
		case "flags":
			features = value
		}
	}
	return vendor, features, scanner.Err()
}
