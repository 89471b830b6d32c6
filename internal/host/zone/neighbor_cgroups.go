package zone

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/base/pathname"
)

// The work of another scheduler stays in its cgroup, whose limits a throttle tightens in place. The values from before are
// recorded first, so that they are restored also after a crash of the agent.

// originalsFileName, in the state directory, holds the savedSettings of the neighbor cgroups that are throttled.
const originalsFileName = "neighbor-limits"

// savedSetting is a value that undoes a throttle when it is written to a control file.
type savedSetting struct{ Path, Value string }

// originalLimits is the record of savedSettings.
type originalLimits struct {
	mu sync.Mutex
	// settings is indexed by the neighbor's name and the controller.
	settings map[string][]savedSetting
}

// findNeighborCgroup returns the cgroup at name, a path as in /proc/PID/cgroup, which need not exist yet. own is the agent's.
func findNeighborCgroup(name string, own cgroup, mounts string) (neighbor cgroup, err error) {
	if !path.IsAbs(name) || name != path.Clean(name) || pathname.IsWithin(name, "/sys/fs/cgroup") {
		return nil, fmt.Errorf("neighbor cgroup %q: expected a path as in /proc/PID/cgroup, such as /kubepods.slice", name)
	}
	for _, h := range own.selectControllers(controllerAccounting, controllerCPU, controllerIO) {
		directory := findMountedDirectory(mounts, h, name)
		if directory == "" {
			continue
		}
		if pathname.IsWithin(h.directory, directory) {
			return nil, fmt.Errorf("neighbor cgroup %s contains the agent, so a throttle would slow the ranks too", name)
		}
		if h.directory = directory; h.isUnified {
			h.controllers = []controller{controllerAccounting, controllerCPU, controllerIO}
		}
		neighbor = append(neighbor, h)
	}
	if !neighbor.has(controllerAccounting) || !neighbor.has(controllerCPU) {
		return nil, fmt.Errorf("neighbor cgroup %s: no mounted hierarchy has it with the CPU controllers", name)
	}
	return neighbor, nil
}

func (z *Zones) openNeighborCgroups(own cgroup) error {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(z.config.NeighborCgroups))) {
		found, err := findNeighborCgroup(name, own, readSetting("/proc/self/mountinfo"))
		if err != nil {
			return err
		}
		neighbor := z.buildBatchGroup(name, found)
		neighbor.isForeign = true
		z.neighborCgroups = append(z.neighborCgroups, neighbor)
	}
	return nil
}

// limitForeignCPU takes +Inf for no throttle. It never raises the owner's limit.
func (b *BatchGroup) limitForeignCPU(cpus float64) error {
	key, g := b.id+" cpu", b.group.cgroup
	if cpus >= maxCPUCount {
		return b.zones.restoreLimits(key)
	}
	originals, err := b.zones.saveLimits(key, g.listCPULimit)
	if err != nil {
		return err
	}
	// The quota and the period are one value in v2, and two in v1.
	numbers := parseNumbers(originals[0].Value + " " + originals[len(originals)-1].Value + " 0 0")
	if quota, period := numbers[0], numbers[1]; quota > 0 && period > 0 {
		cpus = min(cpus, max(float64(quota)/float64(period), minThrottledCPUs))
	}
	return g.limitCPU(cpus)
}

// limitForeignIO takes +Inf for no throttle.
func (b *BatchGroup) limitForeignIO(bytesPerSecond float64) error {
	key, g, disks := b.id+" io", b.group.cgroup, b.zones.limitedDisks
	if bytesPerSecond > math.MaxUint32*bytesPerOperation || len(disks) == 0 {
		return b.zones.restoreLimits(key)
	}
	if _, err := b.zones.saveLimits(key, func() []savedSetting { return g.listIOLimits(disks) }); err != nil {
		return err
	}
	return g.limitIO(disks, int(bytesPerSecond), int(bytesPerSecond/bytesPerOperation))
}

func (g cgroup) listCPULimit() (settings []savedSetting) {
	for _, legacyFile := range []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"} {
		file, _ := g.getPath(controllerCPU, legacyFile, "cpu.max")
		settings = append(settings, savedSetting{file, readSetting(file)})
	}
	return slices.Compact(settings)
}

func (g cgroup) listIOLimits(disks []string) (settings []savedSetting) {
	for _, h := range g.selectControllers(controllerIO) {
		for _, disk := range disks {
			for _, unlimited := range listIOSettings(h.isUnified, disk, 0, 0) {
				saved := savedSetting{filepath.Join(h.directory, unlimited.file), unlimited.value}
				for line := range strings.SplitSeq(readSetting(saved.Path), "\n") {
					if strings.HasPrefix(line, disk+" ") {
						saved.Value = line
					}
				}
				settings = append(settings, saved)
			}
		}
	}
	return settings
}

// saveLimits returns the settings under key. It calls list and records the result unless it has them.
func (z *Zones) saveLimits(key string, list func() []savedSetting) ([]savedSetting, error) {
	o := &z.originals
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.settings[key] == nil {
		o.settings[key] = list()
		if err := o.writeLocked(z.config.StateDirectory); err != nil {
			delete(o.settings, key)
			return nil, err
		}
	}
	return o.settings[key], nil
}

func (z *Zones) restoreLimits(key string) error {
	o := &z.originals
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.settings[key] == nil {
		return nil
	}
	if err := writeSavedSettings(o.settings[key]); err != nil {
		return err
	}
	delete(o.settings, key)
	return o.writeLocked(z.config.StateDirectory)
}

func (o *originalLimits) writeLocked(stateDirectory string) error {
	contents, err := json.Marshal(o.settings)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(stateDirectory, originalsFileName), contents)
}

// writeSavedSettings skips a cgroup that is gone. In v1, the quota is only valid with its period, so it is lifted while that changes.
func writeSavedSettings(settings []savedSetting) (err error) {
	if len(settings) > 0 && filepath.Base(settings[0].Path) == "cpu.cfs_quota_us" {
		settings = slices.Concat([]savedSetting{{settings[0].Path, "-1"}}, settings[1:], settings[:1])
	}
	for _, saved := range settings {
		if _, statErr := os.Stat(saved.Path); statErr == nil && saved.Value != "" {
			err = errors.Join(err, writeSetting(saved.Path, saved.Value))
		}
	}
	return err
}

// restoreRecordedLimits undoes the throttles of an agent that no longer runs.
func restoreRecordedLimits(stateDirectory string) error {
	file := filepath.Join(stateDirectory, originalsFileName)
	contents, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var recorded map[string][]savedSetting
	if err == nil {
		err = json.Unmarshal(contents, &recorded)
	}
	for _, settings := range recorded {
		err = errors.Join(err, writeSavedSettings(settings))
	}
	return errors.Join(err, os.Remove(file))
}
