package noise

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestEachWorkerCountsWorkUntilCanceled(t *testing.T) {
	for _, kind := range []string{KindCPU, KindCache, KindIO} {
		directory := t.TempDir()
		run, _, err := selectWorker(Config{Kind: kind, Directory: directory})
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var work atomic.Uint64
		done := make(chan error, 1)
		go func() { done <- run(ctx, &work) }()
		for work.Load() < 2 && len(done) == 0 {
			time.Sleep(time.Millisecond)
		}
		files, _ := os.ReadDir(directory)
		cancel()
		if err := <-done; err != nil || len(files) > 0 {
			t.Errorf("%s: error is %v and files are %v, expected neither", kind, err, files)
		}
	}
}

func TestRunEndsAfterItsDuration(t *testing.T) {
	result, err := Run(t.Context(), Config{Kind: KindCPU, Duration: 20 * time.Millisecond, Threads: 2})
	if err != nil || result.Threads != 2 || !strings.HasPrefix(result.String(), "cpu noise: completed ") {
		t.Errorf("result is %q with error %v, expected CPU work on 2 threads", result, err)
	}
}

func TestRunNamesBadInput(t *testing.T) {
	for expected, config := range map[string]Config{
		`"disk"`:       {Kind: "disk"},
		"threads -1":   {Kind: KindCPU, Threads: -1},
		"/nonexistent": {Kind: KindIO, Directory: "/nonexistent"},
	} {
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %s", err, expected)
		}
	}
}
