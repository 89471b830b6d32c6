package zone

import (
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// After a cut, the commodity zone's share rises in rampStepCount steps. A step is longer than
	// the detector's shortest window, so returning noise is found before it has its full strength.
	rampStepCount    = 4
	rampStepDuration = 750 * time.Millisecond
	// dutyPeriod is the period of SIGSTOP and SIGCONT, on a host without a CPU quota.
	dutyPeriod = 50 * time.Millisecond

	// A share s of the disks is s times these rates. The floor keeps a throttled process from holding
	// file system locks for long.
	fullBytesPerSecond      = 512 << 20
	fullOperationsPerSecond = 10_000
	minIOShare              = 1.0 / 32
)

// throttle limits the commodity zone. One goroutine runs from a cut until the end of its ramp.
type throttle struct {
	zones *Zones
	// hasQuota and disks are set when the zones open. disks is empty if I/O cannot be limited.
	hasQuota bool
	disks    []string
	running  sync.WaitGroup

	mu        sync.Mutex
	cutEnd    time.Time
	isRunning bool
	isClosed  bool
	// appliedShare is the share in force. It is valid while isRunning.
	appliedShare float64
}

// Throttle cuts the commodity zone at once, for at least duration, and then gives its capacity back
// gradually. It reports whether the zone had any process. If not, it does nothing.
func (z *Zones) Throttle(duration time.Duration) (hadWork bool) {
	if len(z.listCommodityProcesses()) == 0 {
		return false
	}
	z.throttle.start(time.Now().Add(duration))
	return true
}

// getShareAt returns the commodity zone's share of its capacity, at sinceCut after the cut's end.
func getShareAt(sinceCut time.Duration) float64 {
	if sinceCut < 0 {
		return 0
	}
	return min(1, float64(sinceCut/rampStepDuration+1)/(rampStepCount+1))
}

func (t *throttle) start(cutEnd time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isClosed {
		return
	}
	if cutEnd.After(t.cutEnd) {
		t.cutEnd = cutEnd
	}
	t.applyLocked(0)
	if !t.isRunning {
		t.isRunning = true
		t.running.Go(t.run)
	}
}

func (t *throttle) run() {
	for share := t.advance(); share < 1; share = t.advance() {
		running := time.Duration(share * float64(dutyPeriod))
		if !t.hasQuota && running > 0 {
			t.signalZone(unix.SIGCONT)
		}
		time.Sleep(running)
		if !t.hasQuota {
			t.signalZone(unix.SIGSTOP)
		}
		time.Sleep(dutyPeriod - running)
	}
}

// advance applies and returns the current share. Once it returns 1, the caller must exit.
func (t *throttle) advance() float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	share := getShareAt(time.Since(t.cutEnd))
	if t.isClosed {
		share = 1
	}
	if share != t.appliedShare {
		t.applyLocked(share)
	}
	t.isRunning = share < 1
	return share
}

func (t *throttle) applyLocked(share float64) {
	t.appliedShare = share
	zone := t.zones.cgroups.commodity
	var err error
	switch {
	case t.hasQuota && share < 1:
		err = zone.limitCPU(share * float64(len(t.zones.layout.commodity)))
	case t.hasQuota:
		err = zone.removeCPULimit()
	case share < 1:
		t.signalZone(unix.SIGSTOP)
	default:
		t.signalZone(unix.SIGCONT)
	}
	if err != nil {
		t.zones.config.Logger.Warn("cannot set the CPU quota of the commodity zone", "share", share, "error", err)
	}
	if len(t.disks) == 0 {
		return
	}
	ioShare := max(share, minIOShare)
	if share == 1 {
		ioShare = 0
	}
	if err := zone.limitIO(t.disks, int(ioShare*fullBytesPerSecond), int(ioShare*fullOperationsPerSecond)); err != nil {
		t.zones.config.Logger.Warn("cannot set the I/O limits of the commodity zone", "share", share, "error", err)
	}
}

func (t *throttle) signalZone(signal unix.Signal) {
	signalProcesses(t.zones.listCommodityProcesses(), signal)
}

// getShare returns the share in force: 1 when the zone is not throttled.
func (t *throttle) getShare() float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.isRunning {
		return 1
	}
	return t.appliedShare
}

// stop lifts the throttle for good.
func (t *throttle) stop() {
	t.mu.Lock()
	t.isClosed = true
	t.mu.Unlock()
	t.running.Wait()
}

// listDiskPaths returns the directories in /sys/block of the machine's physical disks.
func listDiskPaths() []string {
	paths, _ := filepath.Glob("/sys/block/*/device") // The pattern is valid.
	for index, path := range paths {
		paths[index] = filepath.Dir(path)
	}
	return paths
}

// listDisks returns the numbers, as "MAJOR:MINOR", of the machine's writable physical disks.
func listDisks() []string {
	var disks []string
	for _, path := range listDiskPaths() {
		if number := readSetting(filepath.Join(path, "dev")); number != "" && readSetting(filepath.Join(path, "ro")) == "0" {
			disks = append(disks, number)
		}
	}
	return disks
}
