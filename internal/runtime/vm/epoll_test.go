package vm

import (
	"math"
	"os"
	"testing"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

func TestDetectSemaphoreKeepsCount(t *testing.T) {
	for _, expected := range []bool{false, true} {
		for _, count := range []uint64{0, 1, 2, 3, math.MaxUint64 - 1} {
			file, err := createEventCounter(&vmpb.EventCounter{Count: count, IsSemaphore: expected})
			check(t, err)
			actual, err := detectSemaphore(file, count)
			check(t, err)
			info, err := procfs.ReadDescriptorInfo(os.Getpid(), int(file))
			check(t, err)
			if file.close(); actual != expected || info.EventCount != count {
				t.Errorf("detected semaphore=%t and left count %d, expected %t and %d", actual, info.EventCount, expected, count)
			}
		}
	}
}
