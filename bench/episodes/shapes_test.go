package main

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// shapeRecording is a run of a real cluster with one episode of CPU noise. test/regression/noise/lib/record_trace writes it.
type shapeRecording struct {
	NoisyRank  int       `json:"noisy_rank"`
	NoiseStart time.Time `json:"noise_start"`
	// StepMilliseconds is the model's own mean step time in each second.
	StepMilliseconds []float64 `json:"step_milliseconds"`

	trace []*stragglerpb.TraceRecord
}

func readShapeRecording(t *testing.T, basePath string) (r shapeRecording) {
	t.Helper()
	description, err := os.ReadFile(basePath + ".json")
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(description, &r); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(basePath + ".trace.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	if r.trace, err = decodeTrace(reader); err != nil {
		t.Fatal(err)
	}
	return r
}

// The model's own step times say whether the noise has slowed it.
func TestRankOfEachRecordedShapeGetsARemedyOnlyIfItSlowsTheJob(t *testing.T) {
	paths, _ := filepath.Glob("testdata/shapes/*.json") // The pattern is valid.
	if len(paths) == 0 {
		t.Fatal("testdata/shapes has no recording, expected one of each shape")
	}
	for _, path := range paths {
		basePath := strings.TrimSuffix(path, ".json")
		t.Run(filepath.Base(basePath), func(t *testing.T) {
			r := readShapeRecording(t, basePath)
			quietStep := slices.Min(r.StepMilliseconds)
			isSlowed := harness.GetQuantile(r.StepMilliseconds, 0.85) > 1.15*quietStep
			detections := slices.DeleteFunc(detectAsProduct(r.trace), func(e harness.Event) bool { return e.Type != gangpb.EventStragglerDetected })
			decisions := listDecisions(r.trace)
			if !isSlowed {
				if len(detections)+len(decisions) > 0 {
					t.Errorf("detections are %v and decisions %v, expected none", detections, decisions)
				}
				return
			}
			if len(detections) != 1 || detections[0].Rank != r.NoisyRank {
				t.Fatalf("detections are %v, expected one of rank %d", detections, r.NoisyRank)
			}
			latency, deadline := detections[0].Time.Sub(r.NoiseStart), max(time.Second, time.Duration(10*quietStep)*time.Millisecond)
			if t.Logf("named after %v: %s", latency, detections[0].Message); latency < 0 || latency > deadline {
				t.Errorf("the rank was named after %v, expected at most %v", latency, deadline)
			}
			if len(decisions) == 0 || slices.ContainsFunc(decisions, func(d decision) bool { return !slices.Equal(d.Ranks, []int{r.NoisyRank}) }) {
				t.Errorf("decisions are %v, expected remedies for rank %d alone", decisions, r.NoisyRank)
			}
		})
	}
}
