package operations

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// closeLoop prints the microseconds in which the second VM creates, writes and closes a small file.
const closeLoop = `[ $PMI_RANK = 1 ] || exit 0
mkdir products; start=${EPOCHREALTIME/./}
for ((index = 0; index < 2000; index++)); do echo $index >products/$index; done
echo $(((${EPOCHREALTIME/./} - start) / 2000))`

// productLoop closes a product of 8 MiB every second.
const productLoop = `mkdir -p products
for ((hour = 0; hour < 20; hour++)); do head -c 8M /dev/urandom >products/$PMI_RANK-$hour; sleep 1; done`

// BenchmarkPublication reports what publication adds to a close, how long a commit takes to be published, and the share of early cuts.
func BenchmarkPublication(b *testing.B) {
	c := testcluster.New(b, testcluster.Options{HostCount: 2, HostCPUCount: 2, ReservedCPUCount: 1})
	runScript := func(b *testing.B, script string, flags ...string) string {
		arguments := slices.Concat([]string{"run", "-n", "2", "--name", "products"}, flags, []string{"bash", "-c", script})
		process := testcluster.Must(c.Start(b.Context(), b.TempDir(), arguments...))(b)
		testcluster.Must(process.WaitForSuccess())(b)
		return strings.TrimSpace(process.GetStdout())
	}
	for round := range 3 {
		for _, flags := range [][]string{nil, {"--publish", "products"}} {
			b.Run(fmt.Sprintf("close/round=%d/publish=%t", round, flags != nil), func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(testcluster.Must(strconv.ParseFloat(runScript(b, closeLoop, flags...), 64))(b), "us/file")
				}
			})
		}
	}
	b.Run("delay", func(b *testing.B) {
		for b.Loop() {
			runScript(b, productLoop, "--publish", "products")
		}
		events := testcluster.Must(c.ListEvents(b.Context(), "products"))(b)
		var delays []float64
		var pauseSeconds float64
		for _, event := range events {
			if pauseSeconds += event.Numbers["pause_seconds"]; event.Type == gangpb.EventOutputPublished {
				delays = append(delays, event.Numbers["delay_seconds"])
			}
		}
		slices.Sort(delays)
		b.ReportMetric(float64(len(delays)), "publications")
		b.ReportMetric(1000*delays[len(delays)/2], "median-ms")
		b.ReportMetric(1000*delays[len(delays)-1], "worst-ms")
		b.ReportMetric(100*pauseSeconds/events[len(events)-1].Time.Sub(events[0].Time).Seconds(), "%paused")
	})
}
