package harness

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/host/machine"
)

// The values of Load.Kind that run a real program, at normal priority.
const (
	KindSort     = "sort"
	KindCompress = "compress"
	KindQuery    = "query"
)

const (
	programInputBytes = 16 << 20
	// pinScript spreads the workers at once, so that their effect does not depend on the kernel's load
	// balancer. taskset can fail, because the commodity zone can lose the CPU meanwhile.
	pinScript     = `taskset --pid --cpu-list "$0" $$; exec "$@"`
	groupingQuery = `WITH RECURSIVE events(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM events WHERE id < 1000000)
		SELECT id * 2654435761 % 100003 AS account, count(*), sum(id) FROM events GROUP BY account ORDER BY 3 LIMIT 10`
)

// programCommands each use one thread and write no file.
var programCommands = map[string][]string{
	KindSort:     {"sort", "--parallel=1", "--buffer-size=128M"},
	KindCompress: {"gzip", "-9"},
	KindQuery:    {"sqlite3", ":memory:", "PRAGMA temp_store = MEMORY", groupingQuery},
}

func (l Load) isProgram() bool { return programCommands[l.Kind] != nil }

// runProgram runs WorkerCount copies of the program over and over, until End.
func (l Load) runProgram(ctx context.Context) (result LoadResult, err error) {
	if l.WorkerCount < 1 {
		return result, fmt.Errorf("%s load has WorkerCount %d, expected at least 1", l.Kind, l.WorkerCount)
	}
	input := getProgramInput()
	if !SleepUntil(ctx, l.Start) {
		return result, nil
	}
	ctx, cancel := context.WithDeadline(ctx, l.End)
	defer cancel()
	result.Start = time.Now()
	var workers errgroup.Group
	cpuTimes := make([]time.Duration, l.WorkerCount)
	for index := range cpuTimes {
		workers.Go(func() (err error) {
			cpuTimes[index], err = l.runWorker(ctx, index, input)
			return err
		})
	}
	err = workers.Wait()
	for _, cpuTime := range cpuTimes {
		result.ReceivedSeconds += cpuTime.Seconds() / float64(l.WorkerCount)
	}
	result.RequestedSeconds = time.Since(result.Start).Seconds()
	return result, err
}

// runWorker returns the CPU time of its processes, including the one that the end of ctx kills.
func (l Load) runWorker(ctx context.Context, workerIndex int, input []byte) (cpuTime time.Duration, err error) {
	for ctx.Err() == nil {
		cpus := l.AllowedCPUs
		if len(cpus) == 0 {
			if cpus, err = machine.ListCPUs(); err != nil {
				return 0, err
			}
		}
		arguments := slices.Concat([]string{"-c", pinScript, strconv.Itoa(cpus[workerIndex%len(cpus)])}, programCommands[l.Kind])
		var stderr bytes.Buffer
		command := exec.CommandContext(ctx, "sh", arguments...)
		command.Stdin, command.Stderr = bytes.NewReader(input), &stderr
		// With autogrouping, the workers of one session would share the weight of one rank.
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		if err := command.Run(); err != nil && ctx.Err() == nil {
			return 0, fmt.Errorf("generate %s load: %w: %s", l.Kind, err, GetTail(stderr.Bytes()))
		}
		if state := command.ProcessState; state != nil {
			cpuTime += state.UserTime() + state.SystemTime()
		}
	}
	return cpuTime, nil
}

var getProgramInput = sync.OnceValue(generateProgramInput)

// generateProgramInput returns the same lines of random numbers in every call.
func generateProgramInput() []byte {
	random := rand.New(rand.NewPCG(1, 0))
	input := make([]byte, 0, programInputBytes+32)
	for len(input) < programInputBytes {
		input = append(strconv.AppendUint(input, random.Uint64(), 16), '\n')
	}
	return input
}
