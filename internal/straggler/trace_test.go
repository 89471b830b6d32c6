package straggler

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
)

// trace is a recording of a real job with one rank on each host. Times are from its start.
type trace struct {
	Frames []frame
	Noise  []noiseEpisode
	// StepEnds is from the program's own timestamps.
	StepEnds []time.Duration
}

// frame is one round of samples, indexed by rank.
type frame struct {
	Time    time.Duration
	Samples []*stragglerpb.RankSample
	Signals []*stragglerpb.HostSignals
}

// noiseEpisode is the ground truth of one injected disturbance.
type noiseEpisode struct {
	Start, End time.Duration
	Rank       int
	// Slowdown is the intended increase of the rank's computation time: 0.2 is 20%.
	Slowdown float64
}

func writeTrace(path string, recorded trace) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(compressor).Encode(recorded), compressor.Close(), file.Close())
}

func readTrace(t testing.TB, path string) (recorded trace) {
	t.Helper()
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(&recorded)
	}
	if err != nil {
		t.Fatalf("read trace %s: %v", path, err)
	}
	return recorded
}
