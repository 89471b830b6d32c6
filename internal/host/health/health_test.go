package health

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
)

// waitForTicks lets a probe wait for tickCount ticks, in each of which the device completes perTick.
func waitForTicks(judge *diskJudge, tickCount int, perTick deviceCounters) {
	var counters deviceCounters
	judge.beginProbe(counters)
	for range tickCount {
		counters = deviceCounters{counters.requestCount + perTick.requestCount, counters.byteCount + perTick.byteCount}
		judge.recordWait(counters, minStallTimeout)
	}
}

func expectReason(t *testing.T, fault *gangpb.HostFault, expected string) {
	t.Helper()
	if (fault == nil) != (expected == "") || !strings.Contains(fault.GetReason(), expected) {
		t.Fatalf("the fault is %v, expected the reason %q", fault, expected)
	}
}

func TestWaitingProbeIsAFaultUnlessTheDeviceIsBusy(t *testing.T) {
	for name, test := range map[string]struct {
		tickCount int
		perTick   deviceCounters
		expected  string
	}{
		"short wait":       {9, deviceCounters{}, ""},
		"hung":             {10, deviceCounters{}, "hangs"},
		"slow":             {10, deviceCounters{2, 256 << 10}, "at 512 KiB/s"},
		"filled by saves":  {1000, deviceCounters{50, 50 << 20}, ""},
		"filled by fsyncs": {1000, deviceCounters{200, 1 << 20}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			var judge diskJudge
			waitForTicks(&judge, test.tickCount, test.perTick)
			expectReason(t, judge.fault, test.expected)
		})
	}
}

func TestOnlyAQuickLargeProbeEndsAFault(t *testing.T) {
	var judge diskJudge
	waitForTicks(&judge, 10, deviceCounters{})
	judge.recordResult(probeBytes, nil)
	waitForTicks(&judge, 8, deviceCounters{2, 1 << 20})
	judge.recordResult(recoveryProbeBytes, nil)
	expectReason(t, judge.fault, "hangs")
	waitForTicks(&judge, 1, deviceCounters{})
	judge.recordResult(recoveryProbeBytes, nil)
	expectReason(t, judge.fault, "")
}

func TestOnlyRepeatedDiskErrorsAreAFault(t *testing.T) {
	var judge diskJudge
	for _, err := range []error{unix.EIO, nil, unix.EIO, unix.ENOSPC, unix.ENOSPC, unix.ENOENT, unix.EMFILE, unix.EROFS} {
		judge.recordResult(probeBytes, err)
		expectReason(t, judge.fault, "")
	}
	judge.recordResult(probeBytes, &os.PathError{Op: "write", Path: "probe", Err: unix.EIO})
	expectReason(t, judge.fault, "input/output error")
}

func TestRecoveryProbeLeavesASmallFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), probeFileName)
	if err := probeDisk(path, recoveryProbeBytes); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Size() != probeBytes {
		t.Fatalf("the probe's file is %v (%v), expected %d bytes", info, err, probeBytes)
	}
}

func TestFailedCheckHasTheEndOfItsOutputAsTheReason(t *testing.T) {
	for command, expected := range map[string]string{
		"echo fine":                              "",
		`echo "$GANG_HOST"; echo hot >&2; false`: "(exit status 1): host-7 hot",
		"seq 100000; exit 3":                     "99999 100000",
	} {
		fault := (&CommandCheck{Command: command, HostName: "host-7"}).runOnce(t.Context(), time.Hour)
		if expectReason(t, fault, expected); len(fault.GetReason()) > 2*maxOutputBytes {
			t.Errorf("the reason has %d bytes, expected at most %d", len(fault.GetReason()), 2*maxOutputBytes)
		}
	}
	expectReason(t, (&CommandCheck{Command: "sleep 1000"}).runOnce(t.Context(), time.Millisecond), "did not end within 1ms")
}

func TestWatcherReportsAPathThatAppears(t *testing.T) {
	path, changed := filepath.Join(t.TempDir(), "mount"), make(chan struct{}, 2)
	watcher := PathWatcher{OnChange: func() { changed <- struct{}{} }}
	watcher.Watch(t.Context(), []string{path})
	for _, expected := range []bool{false, true} {
		<-changed
		if actual, isKnown := watcher.GetPresence()[path]; !isKnown || actual != expected {
			t.Fatalf("the presence is %v, expected %t", watcher.GetPresence(), expected)
		}
		if err := os.MkdirAll(path, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if watcher.Watch(t.Context(), nil); len(watcher.GetPresence()) > 0 {
		t.Errorf("the presence is %v, expected no path", watcher.GetPresence())
	}
}

func TestLinkMeasurementEndsWithARate(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go ServeLinkMeasurements(listener) //nolint:errcheck // It ends with the listener.
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	socket, _ := conn.(*net.TCPConn).SyscallConn()
	measurement, err := MeasureLink(context.Background(), conn, func() (info *unix.TCPInfo, err error) {
		_ = socket.Control(func(descriptor uintptr) {
			info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		})
		return info, err
	})
	if err != nil || measurement.GetBytesPerSecond() <= 0 {
		t.Fatalf("the measurement is %v (%v), expected a rate", measurement, err)
	}
}
