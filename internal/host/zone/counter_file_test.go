package zone

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCounterFileFollowsContentsUntilClosed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "counter")
	var counter counterFile
	if actual := counter.read(path); actual != "" {
		t.Errorf("a missing file has the contents %q", actual)
	}
	for _, expected := range []string{"1", strings.Repeat("2", minCounterBufferBytes-1), strings.Repeat("3", 5*minCounterBufferBytes), "4"} {
		if err := os.WriteFile(path, []byte(expected+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual := counter.read(path); actual != expected {
			t.Errorf("contents are %q, expected %q", actual, expected)
		}
	}
	counter.close()
	if actual := counter.read(path); actual != "" {
		t.Errorf("a closed file has the contents %q", actual)
	}
}
