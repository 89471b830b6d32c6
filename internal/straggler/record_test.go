package straggler

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/mpitest"
	"github.com/gang-cluster/gang/internal/proctree"
	"github.com/gang-cluster/gang/internal/zone"
)

var (
	recordPath      = flag.String("record", "", "record a trace of shallow_water under mpirun to this file")
	recordCPUs      = flag.String("record-cpus", "0 1 2", "one CPU for each rank")
	recordEpisodes  = flag.Int("record-episodes", 20, "noise episodes to inject")
	recordDuration  = flag.Duration("record-duration", 0, "least length of the trace")
	recordArguments = flag.String("record-arguments", "", "further arguments of shallow_water")
	recordNice      = flag.Int("record-nice", 0, "nice value of the ranks; -20 keeps a busy machine's other work off their CPUs")
	recordSeed      = flag.Uint64("record-seed", 1, "selects the noise episodes")
)

const sampleInterval = 100 * time.Millisecond

// recordedHost is one CPU with one rank.
type recordedHost struct {
	cpu   int
	zones *zone.Zones
	page  *guest.TimingPage
	pid   int
}

// TestRecordTrace is a tool: it records the traces that TestRecordedTraces replays.
func TestRecordTrace(t *testing.T) {
	if *recordPath == "" {
		t.Skip("-record is not set")
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var timestamps bytes.Buffer
	hosts, job := startRecordedJob(ctx, t, &timestamps)

	start := time.Now()
	episodes := make(chan []noiseEpisode, 1)
	go func() { episodes <- injectNoise(t, start, hosts) }()
	var recorded trace
	for ticker := time.Tick(sampleInterval); len(episodes) == 0 || time.Since(start) < *recordDuration; <-ticker {
		current := frame{Time: time.Since(start)}
		for rank, host := range hosts {
			sample := host.page.Sample(host.pid)
			sample.Rank = uint32(rank)
			current.Samples, current.Signals = append(current.Samples, sample), append(current.Signals, host.zones.GetSignals())
		}
		recorded.Frames = append(recorded.Frames, current)
	}
	recorded.Noise = <-episodes
	cancel()
	_ = job.Wait() // It was terminated.

	for line := range strings.Lines(timestamps.String()) {
		var step, seconds float64
		if _, err := fmt.Sscanf(line, "step %f time %f", &step, &seconds); err == nil {
			recorded.StepEnds = append(recorded.StepEnds, time.UnixMicro(int64(seconds*1e6)).Sub(start))
		}
	}
	if err := writeTrace(*recordPath, recorded); err != nil {
		t.Fatal(err)
	}
}

func startRecordedJob(ctx context.Context, t *testing.T, stderr *bytes.Buffer) ([]*recordedHost, *exec.Cmd) {
	directory := t.TempDir()
	if err := guest.Install(directory); err != nil {
		t.Fatal(err)
	}
	var hosts []*recordedHost
	for rank, field := range strings.Fields(*recordCPUs) {
		cpu, err := strconv.Atoi(field)
		if err != nil {
			t.Fatal(err)
		}
		// The second CPU keeps the recorder's own time from counting as housekeeping on the first.
		zones, err := zone.Open(zone.Config{Name: "recorder", CPUs: []int{cpu, cpu ^ 1}, ReservedCPUCount: 1, StateDirectory: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(zones.Close)
		page, err := guest.CreateTimingPage(fmt.Sprintf("%s/page%d", directory, rank), true)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(page.Close)
		hosts = append(hosts, &recordedHost{cpu: cpu, zones: zones, page: page})
	}

	mpi := mpitest.FindMPICH(t)
	script := fmt.Sprintf(`set -- %s; shift $PMI_RANK; %s; LD_PRELOAD=%s %s=%s/page$PMI_RANK exec nice -n %d taskset -c $1 %s/shallow_water --steps 99999999 --timestamps %s`,
		*recordCPUs, buildAutogroupCommand(*recordNice), filepath.Join(directory, guest.PreloadLibraryName), guest.TimingPathVariable, directory, *recordNice, mpi.BuildExamples(t), *recordArguments)
	job := mpi.NewCommand(ctx, t, len(hosts), "sh", "-c", script)
	job.Stderr = stderr
	if err := job.Start(); err != nil {
		t.Fatal(err)
	}
	// A page names its process, so any ancestor serves as the VM's main process.
	for _, host := range hosts {
		host.pid = job.Process.Pid
	}
	time.Sleep(2 * time.Second)
	if count := len(proctree.ListTree(job.Process.Pid)); count <= len(hosts) {
		t.Fatalf("mpirun has %d processes, expected more than %d", count, len(hosts))
	}
	return hosts, job
}

// buildAutogroupCommand returns a shell command that sets the weight of its session. mpirun starts
// each rank in a session of its own.
func buildAutogroupCommand(nice int) string {
	return fmt.Sprintf("test ! -e /proc/self/autogroup || echo %d > /proc/self/autogroup", nice)
}

// injectNoise pins a busy loop onto the CPU of one rank at a time.
func injectNoise(t *testing.T, start time.Time, hosts []*recordedHost) (episodes []noiseEpisode) {
	// The scheduler weights of these nice values are 215, 526 and 1024, against the rank's 1024.
	niceValues, slowdowns := []int{7, 7, 3, 0}, []float64{0.21, 0.21, 0.51, 1}
	random := rand.New(rand.NewPCG(*recordSeed, 0))
	for range *recordEpisodes {
		time.Sleep(1700*time.Millisecond + time.Duration(random.Int64N(int64(200*time.Millisecond))))
		rank, level := random.IntN(len(hosts)), random.IntN(len(niceValues))
		nice := *recordNice + niceValues[level]
		script := fmt.Sprintf(`%s; exec nice -n %d sh -c 'while :; do :; done'`, buildAutogroupCommand(nice), nice)
		noise := exec.Command("taskset", "-c", strconv.Itoa(hosts[rank].cpu), "sh", "-c", script)
		noise.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		noise.Stderr = os.Stderr
		episode := noiseEpisode{Start: time.Since(start), Rank: rank, Slowdown: slowdowns[level]}
		if err := noise.Start(); err != nil {
			t.Error(err)
			return episodes
		}
		time.Sleep(1300 * time.Millisecond)
		_ = noise.Process.Kill()
		_ = noise.Wait()
		episode.End = time.Since(start)
		episodes = append(episodes, episode)
	}
	time.Sleep(time.Second)
	return episodes
}
