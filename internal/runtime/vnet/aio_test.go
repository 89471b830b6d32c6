package vnet

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// TestPollerGrowsBeyondTheAIOLimit requests more than fs.aio-max-nr, which Linux refuses as it does when others have used the limit up.
func TestPollerGrowsBeyondTheAIOLimit(t *testing.T) {
	const requestCount = 32
	text, err := os.ReadFile("/proc/sys/fs/aio-max-nr")
	if err != nil {
		t.Fatal(err)
	}
	limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	var poller aioPoller
	defer poller.close()
	if err := poller.grow(uintptr(limit + 1)); err != nil {
		t.Fatalf("grow(%d) returned %v, expected a smaller context", limit+1, err)
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer closeDescriptors(descriptor)
	var expected []uint64
	for serial := range uint64(requestCount) {
		if _, err := poller.submit(descriptor, serial); err != nil {
			t.Fatalf("request %d failed with %v, expected room for %d", serial, err, requestCount)
		}
		expected = append(expected, serial)
	}
	if _, err := unix.Write(descriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}); err != nil {
		t.Fatal(err)
	}
	// Linux may complete a request in a kernel thread.
	var completed []uint64
	for len(completed) < requestCount {
		completed = append(completed, poller.collectCompleted()...)
	}
	if slices.Sort(completed); !slices.Equal(completed, expected) {
		t.Errorf("the requests %v have completed, expected %v", completed, expected)
	}
}
