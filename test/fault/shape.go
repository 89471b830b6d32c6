package fault

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

// The files beside the stepper that job scripts need. TaskName is a link to it: the observer takes a
// process with the stepper's own name for one at step 0.
const (
	ScriptName = "script.sh"
	TaskName   = "task"
)

// Launch is the command with which a job is submitted.
type Launch string

// The zero value is `gang run`. All but LaunchBatch run testdata/script.sh.
const (
	LaunchBatch            Launch = "batch --requeue"
	LaunchBatchScript      Launch = "batch --requeue --cpus 1"
	LaunchScript           Launch = "run --once"
	LaunchPublishingScript Launch = "run --once --publish " + productDirectoryName
	LaunchSbatch           Launch = "sbatch --wait --output " + sbatchLogName
)

const sbatchLogName = "sbatch.log"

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
	// MemoryMiB is the size of the last rank's large array, of which a sweep rewrites ChangingPercent.
	MemoryMiB       int    `json:"memory_mib,omitempty"`
	ChangingPercent int    `json:"changing_percent,omitempty"`
	Launch          Launch `json:"launch,omitempty"`
	Priority        int    `json:"priority,omitempty"`
	// Hosts is the job's constraint, unless it is empty. Each host has its name as a label.
	Hosts []string `json:"hosts,omitempty"`
	// GateDirectory, unless it is empty, has the files that let the job pass each tenth step.
	GateDirectory string `json:"gate_directory,omitempty"`
	// RunsUntilStopped marks a job that must end by its cancellation or at TimeLimit. It writes files in its grace period.
	RunsUntilStopped bool          `json:"runs_until_stopped,omitempty"`
	TimeLimit        time.Duration `json:"time_limit,omitempty"`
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

func (s Shape) isBatch() bool { return s.Launch == LaunchBatch || s.Launch == LaunchBatchScript }

func (s Shape) isScript() bool { return s.Launch != "" && s.Launch != LaunchBatch }

// countPhases returns 0 unless the job is a script.
func (s Shape) countPhases() int {
	if !s.isScript() {
		return 0
	}
	return s.StepCount / phaseStepCount
}

// formatProgram returns the job's program and its arguments.
func (s Shape) formatProgram(stepperPath string, jobNumber int) []string {
	words := strings.Fields(fmt.Sprint(jobNumber, s.Seed, s.StepCount, s.StepDuration.Milliseconds()))
	if directory := filepath.Dir(stepperPath); s.isScript() {
		return slices.Concat([]string{filepath.Join(directory, ScriptName), filepath.Join(directory, TaskName)}, words, []string{strconv.Itoa(s.RankCount)})
	}
	if s.IsComputing {
		words = append(words, "compute")
	}
	if s.HasLargeFiles {
		words = append(words, "files")
	}
	if s.MemoryMiB > 0 {
		words = append(words, fmt.Sprintf("memory=%d,%d", s.MemoryMiB, s.ChangingPercent))
	}
	if s.GateDirectory != "" {
		words = append(words, "gates="+s.GateDirectory)
	}
	if s.RunsUntilStopped {
		words = append(words, "grace")
	}
	if s.Launch == LaunchBatch {
		words = append(words, "serial")
	}
	return append([]string{stepperPath}, words...)
}

// formatSubmission returns the arguments of gang that precede the program.
func (s Shape) formatSubmission(name string, holdsOutput bool) []string {
	command, memoryMiB := string(cmp.Or(s.Launch, "run")), 128+s.MemoryMiB
	if s.Priority != 0 {
		command += fmt.Sprintf(" --priority %d", s.Priority)
	}
	if s.TimeLimit > 0 {
		command += fmt.Sprintf(" --time-limit %v", s.TimeLimit)
	}
	if len(s.Hosts) > 0 {
		command += " --constraint " + strings.Join(s.Hosts, "|")
	}
	switch s.Launch {
	case LaunchBatch, LaunchBatchScript:
		return strings.Fields(fmt.Sprintf("%s --name %s --memory %dMiB --", command, name, memoryMiB))
	case LaunchSbatch:
		return strings.Fields(fmt.Sprintf("%s --job-name %s --ntasks %d --mem-per-cpu %dM --checkpoint-interval %v", command, name, s.RankCount, memoryMiB, s.Interval))
	default:
		words := strings.Fields(fmt.Sprintf("%s --name %s -n %d --memory-per-rank %dMiB --ranks-per-vm %d --checkpoint-interval %v --mitigation %s --saved-output=%t",
			command, name, s.RankCount, memoryMiB, s.getVMSize(), s.Interval, s.getMitigation(), holdsOutput))
		if s.GateDirectory != "" {
			words = append(words, "--mount", s.GateDirectory)
		}
		return append(words, "--")
	}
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
	words := shape.formatProgram(stepperPath, 0)
	if !shape.isScript() {
		// Each rank gets a file, because mpirun interleaves the ranks' output within lines.
		words = append([]string{launcher, "-outfile-pattern", "stdout.%r", "-n", strconv.Itoa(shape.RankCount)}, words...)
	}
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%v: %w: %s", command, err, output)
	}
	if shape.isScript() {
		return digestOutput(output, directory), nil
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

// digestOutput groups the lines of stdout by their first word, the rank. It omits the products of a script, which are random.
func digestOutput(stdout []byte, directory string) Output {
	contents := map[string][]byte{}
	for line := range bytes.Lines(stdout) {
		rank, _, _ := bytes.Cut(line, []byte(" "))
		name := "stdout of rank " + string(rank)
		contents[name] = append(contents[name], line...)
	}
	// What cannot be read differs from the expected output, which reports it.
	_ = fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, _ error) error {
		if path == productDirectoryName {
			return fs.SkipDir
		}
		if path != "." {
			contents[path], _ = os.ReadFile(filepath.Join(directory, path))
		}
		return nil
	})
	output := Output{}
	for name, data := range contents {
		output[name] = formatDigest(data)
	}
	return output
}

func formatDigest(data []byte) string {
	return fmt.Sprintf("%d bytes, SHA-256 %.8x", len(data), sha256.Sum256(data))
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
