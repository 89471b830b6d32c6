package machine

import "testing"

func TestDefaultStagingMemoryLeavesTheSystemItsShare(t *testing.T) {
	const gibibyte = 1 << 30
	for _, test := range []struct{ memoryBytes, reservedBytes, expected uint64 }{
		{64 * gibibyte, 32 * gibibyte, 16 * gibibyte},
		{16 * gibibyte, 12 * gibibyte, 2 * gibibyte},
		{16 * gibibyte, 16 * gibibyte, gibibyte},
		{16 * gibibyte, 32 * gibibyte, 16 * gibibyte},
	} {
		if actual := GetDefaultStagingMemory(test.memoryBytes, test.reservedBytes); actual != test.expected {
			t.Errorf("GetDefaultStagingMemory(%d, %d) is %d, expected %d", test.memoryBytes, test.reservedBytes, actual, test.expected)
		}
	}
}
