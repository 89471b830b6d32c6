package fault

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// The files of a prepared directory: the compiled testdata/stepper.c, and CampaignShapes with their
// expected outputs.
const (
	StepperName = "stepper"
	shapesName  = "shapes.json"
)

// Shape holds the parameters of a job that runs testdata/stepper.c.
type Shape struct {
	RankCount int `json:"rank_count"`
	// RanksPerVM is 0 for the default.
	RanksPerVM int `json:"ranks_per_vm,omitempty"`
	Seed       int `json:"seed"`
	StepCount  int `json:"step_count"`
	// StepDuration is the sleep in each step, and so a lower bound on its duration.
	StepDuration time.Duration `json:"step_duration"`
	Interval     time.Duration `json:"interval"`
	// IsComputing makes StepDuration CPU time instead of a sleep, and turns mitigation on.
	IsComputing bool `json:"is_computing,omitempty"`
	// HasLargeFiles adds large and shared files, which the ranks read from each other.
	HasLargeFiles bool `json:"has_large_files,omitempty"`
	// Expected is the output under mpirun.
	Expected Output `json:"expected,omitempty"`
}

// CampaignShapes are the jobs of a campaign. Their sixteen ranks exceed five hosts of two slots, so
// some job is always queued. The last has two VMs, whose ranks communicate through shared memory.
var CampaignShapes = []Shape{
	{RankCount: 3, Seed: 1, StepCount: 500, StepDuration: 25 * time.Millisecond, Interval: 2 * time.Second},
	{RankCount: 3, Seed: 2, StepCount: 300, StepDuration: 40 * time.Millisecond, Interval: 3 * time.Second},
	{RankCount: 2, Seed: 3, StepCount: 400, StepDuration: 25 * time.Millisecond, Interval: time.Second},
	{RankCount: 4, Seed: 4, StepCount: 30, StepDuration: 50 * time.Millisecond, Interval: 2 * time.Second},
	{RankCount: 4, RanksPerVM: 2, Seed: 6, StepCount: 240, StepDuration: 25 * time.Millisecond, Interval: 2 * time.Second},
}

// FileShapes are the jobs of the campaign's file-heavy rounds. They leave slots for migrations, so a
// host often loses its last rank.
var FileShapes = []Shape{
	{RankCount: 3, Seed: 11, StepCount: 400, StepDuration: 25 * time.Millisecond, Interval: 2 * time.Second, HasLargeFiles: true},
	{RankCount: 4, Seed: 12, StepCount: 250, StepDuration: 40 * time.Millisecond, Interval: 3 * time.Second, HasLargeFiles: true},
}

func (s Shape) formatArguments(jobNumber int) []string {
	arguments := strings.Fields(fmt.Sprint(jobNumber, s.Seed, s.StepCount, s.StepDuration.Milliseconds()))
	if s.IsComputing {
		return append(arguments, "compute")
	}
	if s.HasLargeFiles {
		return append(arguments, "files")
	}
	return arguments
}

func (s Shape) getMitigation() string {
	if s.IsComputing {
		return "auto"
	}
	return "off"
}

// RunReference returns the output of shape under launcher, which is MPICH's mpirun. It omits the sleeps.
func RunReference(ctx context.Context, launcher, stepperPath string, shape Shape) (Output, error) {
	directory, err := os.MkdirTemp("", "reference")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	shape.StepDuration = 0
	// Each rank gets a file, because mpirun interleaves the ranks' output within lines.
	arguments := []string{"-outfile-pattern", "stdout.%r", "-n", strconv.Itoa(shape.RankCount), stepperPath}
	command := exec.CommandContext(ctx, launcher, append(arguments, shape.formatArguments(0)...)...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%v: %w: %s", command, err, output)
	}
	var stdout []byte
	for rank := range shape.RankCount {
		path := filepath.Join(directory, fmt.Sprintf("stdout.%d", rank))
		lines, err := os.ReadFile(path)
		if err := errors.Join(err, os.Remove(path)); err != nil {
			return nil, err
		}
		stdout = append(stdout, lines...)
	}
	return digestOutput(stdout, directory), nil
}

// digestOutput groups the lines of stdout by their first word, the rank.
func digestOutput(stdout []byte, directory string) Output {
	contents := map[string][]byte{}
	for line := range bytes.Lines(stdout) {
		rank, _, _ := bytes.Cut(line, []byte(" "))
		name := "stdout of rank " + string(rank)
		contents[name] = append(contents[name], line...)
	}
	// What cannot be read differs from the expected output, which reports it.
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		contents[entry.Name()], _ = os.ReadFile(filepath.Join(directory, entry.Name()))
	}
	output := Output{}
	for name, data := range contents {
		output[name] = fmt.Sprintf("%d bytes, SHA-256 %.8x", len(data), sha256.Sum256(data))
	}
	return output
}

// WriteShapes stores shapes in directory.
func WriteShapes(directory string, shapes []Shape) error {
	contents, err := json.Marshal(shapes)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, shapesName), contents, 0o644))
}

// ReadShapes returns what WriteShapes stored in directory.
func ReadShapes(directory string) (shapes []Shape, err error) {
	contents, err := os.ReadFile(filepath.Join(directory, shapesName))
	if err == nil {
		err = json.Unmarshal(contents, &shapes)
	}
	return shapes, err
}
