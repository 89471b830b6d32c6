// Package health observes whether a host's disk, link and mounts work, and runs the operator's check. It only
// reports: the leader compares the hosts, and decides on a quarantine.
package health

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/storage/diskio"
)

const (
	probeFileName = "disk-probe"
	// A disk is probed every probeTickCount ticks, and at each tick once a probe has failed.
	diskTickInterval = 500 * time.Millisecond
	probeTickCount   = 4
	// A disk that has been faulty must take recoveryProbeBytes, because an idle slow disk passes a small probe.
	probeBytes         = 4 << 10
	recoveryProbeBytes = 8 << 20
	// minStallTimeout is how long a probe may wait, unless the failure timeout is longer.
	minStallTimeout = 5 * time.Second
	// A device that achieves either rate while the probe waits is busy, and not faulty.
	minBytesPerSecond    = 4 << 20
	minRequestsPerSecond = 200
	// maxProbeErrorCount errors in a row make a failed disk.
	maxProbeErrorCount = 2
)

// deviceCounters are the completed requests of a block device, and their bytes.
type deviceCounters struct{ requestCount, byteCount uint64 }

// diskJudge turns probes into a fault. It counts ticks, so that a pause of the agent is no stall of the disk.
type diskJudge struct {
	fault      *gangpb.HostFault
	errorCount int
	// waitTickCount ticks have passed since the probe began or the device was last found busy, when it had the counters of start.
	waitTickCount int
	start         deviceCounters
}

func (d *diskJudge) beginProbe(counters deviceCounters) { d.waitTickCount, d.start = 0, counters }

func (d *diskJudge) getWaitTime() time.Duration {
	return time.Duration(d.waitTickCount) * diskTickInterval
}

// recordWait takes a tick during which the probe has not ended.
func (d *diskJudge) recordWait(counters deviceCounters, timeout time.Duration) {
	d.waitTickCount++
	seconds, byteCount := d.getWaitTime().Seconds(), float64(counters.byteCount-d.start.byteCount)
	switch {
	case byteCount >= minBytesPerSecond*seconds || float64(counters.requestCount-d.start.requestCount) >= minRequestsPerSecond*seconds:
		d.beginProbe(counters)
	case d.getWaitTime() < timeout || d.fault != nil:
	case byteCount == 0:
		d.fault = &gangpb.HostFault{Kind: gangpb.FaultDiskStalled, Reason: fmt.Sprintf("its disk hangs: a probe has not ended in %v", d.getWaitTime())}
	default:
		reason := fmt.Sprintf("its disk is slow: a probe has not ended in %v, at %s/s", d.getWaitTime(), humanize.IBytes(uint64(byteCount/seconds)))
		d.fault = &gangpb.HostFault{Kind: gangpb.FaultDiskStalled, Reason: reason}
	}
}

// recordResult takes the end of a probe of byteCount bytes.
func (d *diskJudge) recordResult(byteCount int, err error) {
	if !diskio.IsDiskError(err) {
		d.errorCount = 0
		if byteCount == recoveryProbeBytes && d.getWaitTime().Seconds()*minBytesPerSecond <= recoveryProbeBytes {
			d.fault = nil
		}
	} else if d.errorCount++; d.errorCount >= maxProbeErrorCount {
		d.fault = &gangpb.HostFault{Kind: gangpb.FaultDiskFailed, Reason: fmt.Sprintf("its disk fails: %v", err)}
	}
}

// DiskMonitor probes the disk of one directory.
type DiskMonitor struct {
	path string
	id   string
	// statisticsPath does not exist if the file system has no single block device.
	statisticsPath string
	fault          atomic.Pointer[gangpb.HostFault]
}

// NewDiskMonitor returns a monitor that keeps one file in directory.
func NewDiskMonitor(directory string) (*DiskMonitor, error) {
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return nil, fmt.Errorf("find the device of %s: %w", directory, err)
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	device := fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))
	return &DiskMonitor{
		path: filepath.Join(directory, probeFileName), id: strings.TrimSpace(string(bootID)) + " " + device,
		statisticsPath: filepath.Join("/sys/dev/block", device, "stat"),
	}, err
}

// GetDiskID returns the value of gangpb.HostHealth.DiskId.
func (m *DiskMonitor) GetDiskID() string { return m.id }

// GetFault returns nil while the disk works.
func (m *DiskMonitor) GetFault() *gangpb.HostFault { return m.fault.Load() }

// Run probes until ctx ends. It does not wait for a probe that hangs.
func (m *DiskMonitor) Run(ctx context.Context, getFailureTimeout func() time.Duration) {
	var judge diskJudge
	for ctx.Err() == nil {
		byteCount, result := probeBytes, make(chan error, 1)
		if judge.fault != nil {
			byteCount = recoveryProbeBytes
		}
		judge.beginProbe(m.readCounters())
		go func() { result <- probeDisk(m.path, byteCount) }()
		for isWaiting := true; isWaiting; m.fault.Store(judge.fault) {
			select {
			case <-ctx.Done():
				return
			case err := <-result:
				judge.recordResult(byteCount, err)
				isWaiting = false
			case <-time.After(diskTickInterval):
				judge.recordWait(m.readCounters(), max(minStallTimeout, getFailureTimeout()))
			}
		}
		delay := probeTickCount * diskTickInterval
		if judge.errorCount > 0 {
			delay = diskTickInterval
		}
		select {
		case <-ctx.Done():
		case <-cadence.After(delay):
		}
	}
}

// readCounters returns zeros without statistics. Documentation/block/stat.rst has the fields.
func (m *DiskMonitor) readCounters() deviceCounters {
	const sectorBytes = 512
	var readCount, readSectors, writeCount, writeSectors, unused uint64
	text, _ := os.ReadFile(m.statisticsPath)
	_, _ = fmt.Sscan(string(text), &readCount, &unused, &readSectors, &unused, &writeCount, &unused, &writeSectors)
	return deviceCounters{requestCount: readCount + writeCount, byteCount: (readSectors + writeSectors) * sectorBytes}
}

// probeDisk waits for the device to take the bytes, and to return the first of them. It forces no commit of the journal and no flush of the
// device's cache, either of which would delay other writers.
func probeDisk(path string, byteCount int) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if byteCount > probeBytes {
		defer file.Truncate(probeBytes) //nolint:errcheck // The next probe meets the same error.
	}
	if _, err := file.Write(make([]byte, byteCount)); err != nil {
		return err
	}
	if err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil {
		return os.NewSyscallError("sync_file_range", err)
	}
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return os.NewSyscallError("fadvise", err)
	}
	_, err = file.ReadAt(make([]byte, probeBytes), 0)
	return err
}
