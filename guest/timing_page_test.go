package guest

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func createTestPage(t testing.TB) (page *TimingPage, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "page")
	page, err := CreateTimingPage(path, true)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(page.Close)
	return page, path
}

func TestUnusedAndTruncatedPagesHaveNoEpoch(t *testing.T) {
	page, path := createTestPage(t)
	if sample := page.Sample(os.Getpid()); sample.Epoch != 0 || !sample.DedicatedCpus {
		t.Errorf("sample of a new page is %v, expected no epoch", sample)
	}
	if err := os.WriteFile(path, bytes.Repeat([]byte{1}, 100), 0); err != nil {
		t.Fatal(err)
	}
	if sample := page.Sample(os.Getpid()); sample.Epoch != 0 {
		t.Errorf("sample of a truncated page is %v, expected no epoch", sample)
	}
}

func TestHelperThreadsAreNotSelected(t *testing.T) {
	main, worker, helper := schedulerTime{100, 1}, schedulerTime{70, 20}, schedulerTime{1, 40}
	if selected := selectDelayedThread([]schedulerTime{helper, worker, main}); selected != worker {
		t.Errorf("selected thread is %v, expected %v", selected, worker)
	}
}

func FuzzSample(f *testing.F) {
	f.Add([]byte{1}, []byte{1})
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0}, []byte{0xff, 3, 0x80})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		page, _ := createTestPage(t)
		write := func(pattern []byte, offset int64) {
			if _, err := page.file.WriteAt(bytes.Repeat(pattern, pageBytes/max(1, len(pattern))), offset); err != nil {
				t.Fatal(err)
			}
		}
		write(first, 0)
		page.Sample(os.Getpid())
		write(second, 16) // After the PID, so that the epoch continues.
		s := page.Sample(os.Getpid())
		if min(s.BlockedNanoseconds, s.CallCount, s.StepCount) < 0 || s.BlockedNanoseconds > s.MpiNanoseconds || s.MpiNanoseconds > s.ElapsedNanoseconds {
			t.Errorf("sample %v is impossible", s)
		}
	})
}
