package main

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"
)

// testdata/recordings.zip has runs of real clusters with mitigation off, as this command saves them.
func extractTestdata(t *testing.T) (directory string) {
	t.Helper()
	archive, err := zip.OpenReader("testdata/recordings.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	directory = t.TempDir()
	if err := os.CopyFS(directory, archive); err != nil {
		t.Fatal(err)
	}
	return directory
}

func replayTestdata(t *testing.T, detector string) []recording {
	t.Helper()
	recordings, err := readRecordings(extractTestdata(t), detector)
	if err != nil || len(recordings) == 0 {
		t.Fatalf("%d recordings and error %v, expected some and none", len(recordings), err)
	}
	return recordings
}

func TestEveryRecordedStragglerIsNamedInTime(t *testing.T) {
	for _, r := range replayTestdata(t, "product") {
		for index, i := range r.Injections {
			if o := r.analyzeInjection(i); o.isStraggler() && !o.wasNamedBefore && o.detectionSeconds > o.deadlineSeconds {
				t.Errorf("%s: episode %d was named after %.2f s, expected at most %.2f s", r.Scenario, index, o.detectionSeconds, o.deadlineSeconds)
			}
		}
		var counts detectionCounts
		if counts.add(r); counts.unfounded > 0 || len(r.Injections) == 0 && counts.uninjected > 0 {
			t.Errorf("%s: detection counts are %+v, expected no false one", r.Scenario, counts)
		}
	}
}

func TestTimingAloneMistakesImbalanceForNoise(t *testing.T) {
	for _, detector := range []string{"peers", "history"} {
		for _, r := range replayTestdata(t, detector) {
			if r.Scenario == "imbalance" && len(r.Events) == 0 {
				t.Errorf("detector %s has no events, expected false detections", detector)
			}
		}
	}
}

func TestOnlyRecordedNoiseStartsARemedy(t *testing.T) {
	directory := extractTestdata(t)
	for scenario, hasNoise := range map[string]bool{"imbalance": false, "writers": true} {
		paths, _ := filepath.Glob(filepath.Join(directory, scenario+"-*", "*.trace")) // The pattern is valid.
		trace, err := readTrace(paths[0])
		if err != nil {
			t.Fatal(err)
		}
		if decisions := listDecisions(trace); len(decisions) > 0 != hasNoise {
			t.Errorf("%s has %d decisions, expected some only with noise", scenario, len(decisions))
		}
	}
}
