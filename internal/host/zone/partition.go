package zone

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/config"
)

const (
	exclusiveFileName   = "cpuset.cpus.exclusive"
	partitionRetryDelay = time.Minute
)

// partition takes the reserved CPUs away from every process outside the reserved zone, whatever its
// priority or affinity. It is a remote cpuset partition of cgroup v2.
//
// It excludes the agent too, so it exists only while ranks run and none lends its CPUs.
type partition struct {
	// directory is the reserved zone's cgroup, or "" if the host cannot have a partition.
	directory string

	mu sync.Mutex
	// cpus is nil while there is no partition.
	cpus []int
	// failureTime delays the next attempt, for example while another cgroup claims the CPUs.
	failureTime time.Time
}

// probe tries a partition of cpus, and enables later ones if that works.
func (p *partition) probe(reserved cgroup, cpus []int) error {
	path, isUnified := reserved.getPath(controllerCPUSet, "", exclusiveFileName)
	if _, err := os.Stat(path); err != nil || !isUnified {
		return errors.New("it needs the cpuset controller of cgroup v2 in Linux 6.7 or later")
	}
	p.directory = filepath.Dir(path)
	err := errors.Join(p.createLocked(cpus), p.dissolveLocked())
	if err != nil {
		p.directory = ""
	}
	return err
}

func (p *partition) createLocked(cpus []int) error {
	p.cpus = cpus
	err := p.updateOwnExclusiveCPUs(func(current []int) []int { return toSet(slices.Concat(current, cpus)) })
	for _, s := range []setting{{"cpuset.cpus", formatCPUs(cpus)}, {exclusiveFileName, formatCPUs(cpus)}, {"cpuset.cpus.partition", "root"}} {
		if err == nil {
			err = s.writeAndVerify(p.directory)
		}
	}
	if err != nil {
		return fmt.Errorf("create a partition of CPUs %s: %w", formatCPUs(cpus), errors.Join(err, p.dissolveLocked()))
	}
	return nil
}

func (p *partition) dissolveLocked() (err error) {
	cpus := p.cpus
	if cpus == nil {
		return nil
	}
	p.cpus = nil
	// A populated cgroup refuses an empty cpuset.cpus, so that file keeps its value.
	for _, s := range []setting{{"cpuset.cpus.partition", "member"}, {exclusiveFileName, "\n"}} {
		err = errors.Join(err, writeSetting(filepath.Join(p.directory, s.file), s.value))
	}
	return errors.Join(err, p.updateOwnExclusiveCPUs(func(current []int) []int { return subtractSet(current, cpus) }))
}

// updateOwnExclusiveCPUs changes the CPUs that the agent's own cgroup passes on to partitions. The
// agents of a local cluster share that cgroup.
func (p *partition) updateOwnExclusiveCPUs(update func(current []int) []int) error {
	path := filepath.Join(filepath.Dir(p.directory), exclusiveFileName)
	lock, err := os.Open(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", path, err)
	}
	var current config.CPUList
	if text := readSetting(path); text != "" {
		if err := current.Set(text); err != nil {
			return fmt.Errorf("parse %s: %w", path, err)
		}
	}
	return writeSetting(path, formatCPUs(update(toSet(current)))+"\n")
}

// updatePartition creates or dissolves the partition, as the slots require. The caller holds pinMu.
func (z *Zones) updatePartition() {
	p := &z.partition
	if p.directory == "" {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	slots := z.listSlots()
	var err error
	if len(slots) == 0 || slices.ContainsFunc(slots, func(slot *Slot) bool { return slot.isLent.Load() }) {
		err = p.dissolveLocked()
	} else if p.cpus == nil && time.Since(p.failureTime) >= partitionRetryDelay {
		err = p.createLocked(toSet(z.layout.Load().reserved))
	}
	if err != nil {
		p.failureTime = time.Now()
		z.config.Logger.Warn("cannot update the partition of the reserved CPUs", "error", err)
	}
}

func (p *partition) dissolve() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.dissolveLocked()
}
