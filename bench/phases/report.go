package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

type report struct {
	linkMebibytesPerSecond float64
	minDuration            time.Duration
	// usages is by host.
	usages map[string]usage
}

// readFiles returns the files below directory that have prefix and suffix, by the rest of their names.
func readFiles(directory, prefix, suffix string) (map[string][]byte, error) {
	files := map[string][]byte{}
	return files, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		name, hasPrefix := strings.CutPrefix(filepath.Base(path), prefix)
		if name, hasSuffix := strings.CutSuffix(name, suffix); err == nil && hasPrefix && hasSuffix {
			files[name], err = os.ReadFile(path)
		}
		return err
	})
}

func (r *report) printDirectory(output io.Writer, directory, logPrefix string) error {
	records, err := readFiles(directory, "", ".usage")
	if err != nil {
		return err
	}
	r.usages = map[string]usage{}
	for host, record := range records {
		for line := range bytes.Lines(record) {
			var s sample
			if err := json.Unmarshal(line, &s); err != nil {
				return fmt.Errorf("read the record of %s: %w", host, err)
			}
			r.usages[host] = append(r.usages[host], s)
		}
	}
	logs, err := readFiles(directory, logPrefix, ".log")
	if err != nil {
		return err
	}
	if err := r.printPhases(output, listPhases(logs)); err != nil {
		return err
	}
	stepFiles, err := readFiles(directory, "", ".steps")
	for _, name := range slices.Sorted(maps.Keys(stepFiles)) {
		fmt.Fprintf(output, "%s: %s\n", name, describeSteps(string(stepFiles[name])))
	}
	return err
}

func (r *report) printPhases(output io.Writer, phases []phase) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PHASE\tSTART\tHOSTS\tFAILED\tHALF\t90%\tLAST\tWAITING\tGANG\tRANKS\tOTHER\tSTOLEN\tLINK\tDISK\tLAST HOST\tITS START\tGANG\tRANKS\tOTHER\tSTOLEN\tLINK\tDISK")
	for _, p := range phases {
		last := p.spans[len(p.spans)-1]
		if last.end.Sub(p.start) < r.minDuration {
			continue
		}
		if index := slices.IndexFunc(p.spans, func(s span) bool { return len(r.usages[s.host]) == 0 }); index >= 0 {
			return fmt.Errorf("%s has a log, but no samples in %[1]s.usage", p.spans[index].host)
		}
		failureCount := len(slices.DeleteFunc(slices.Clone(p.spans), func(s span) bool { return !s.hasFailed }))
		waitingShare, rates := r.computeMeans(p)
		fmt.Fprintf(table, "%s\t%.1f\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.0f%%\t%s\t%s\t%.2f\t%s\n", p.name, p.start.Sub(phases[0].start).Seconds(), len(p.spans), failureCount,
			p.getEnd(0.5).Sub(p.start).Seconds(), p.getEnd(0.9).Sub(p.start).Seconds(), last.end.Sub(p.start).Seconds(), 100*waitingShare, r.formatRates(rates),
			last.host, last.start.Sub(p.start).Seconds(), r.formatRates(r.usages[last.host].computeRates(last.start, last.end)))
	}
	return table.Flush()
}

// computeMeans covers the time until 90% of the hosts had finished. A host waits before it has the command, and after its end.
func (r *report) computeMeans(p phase) (waitingShare float64, rates counters) {
	end, hostCount := p.getEnd(0.9), float64(len(p.spans))
	for _, s := range p.spans {
		working := max(0, min(s.end.Sub(s.start), end.Sub(s.start)))
		waitingShare += (1 - working.Seconds()/end.Sub(p.start).Seconds()) / hostCount
		for c, rate := range r.usages[s.host].computeRates(p.start, end) {
			rates[c] += rate / hostCount
		}
	}
	return waitingShare, rates
}

// formatRates gives CPU time in cores, and the shares of the time that the link and the disk needed.
func (r *report) formatRates(rates counters) string {
	linkShare := max(rates[sentBytes], rates[receivedBytes]) / mebibyte / r.linkMebibytesPerSecond
	return fmt.Sprintf("%.2f\t%.2f\t%.2f\t%.2f\t%.0f%%\t%.0f%%", rates[gangCPUSeconds], rates[modelCPUSeconds],
		rates[busyCPUSeconds]-rates[gangCPUSeconds]-rates[modelCPUSeconds], rates[stolenCPUSeconds], 100*linkShare, 100*rates[diskBusySeconds])
}

// describeSteps compares the model's steps with the time that its ranks computed in them.
func describeSteps(stderr string) string {
	physicsByStep := map[int][]float64{}
	for line := range strings.Lines(stderr) {
		var rank, step int
		var seconds float64
		if _, err := fmt.Sscanf(line, "rank %d step %d physics %g", &rank, &step, &seconds); err == nil {
			physicsByStep[step] = append(physicsByStep[step], seconds)
		}
	}
	steps := harness.ParseSteps(stderr)
	description := fmt.Sprintf("%d steps, mean %.0f ms, median %.0f, slowest 1%% %.0f", len(steps)-1, 1000*steps.GetMeanSeconds(),
		1000*harness.GetQuantile(steps.ListSeconds(), 0.5), 1000*harness.GetQuantile(steps.ListSeconds(), 0.99))
	if len(physicsByStep) == 0 {
		return description
	}
	// A median over the reports omits those that include a pause.
	stepsPerReport := float64(slices.Min(slices.Collect(maps.Keys(physicsByStep))))
	getMilliseconds := func(rankFraction float64) float64 {
		var values []float64
		for _, seconds := range physicsByStep {
			values = append(values, harness.GetQuantile(seconds, rankFraction))
		}
		return 1000 * harness.GetQuantile(values, 0.5) / stepsPerReport
	}
	return fmt.Sprintf("%s; physics of the median rank %.0f ms, at 90%% %.0f, of the slowest %.0f", description, getMilliseconds(0.5), getMilliseconds(0.9), getMilliseconds(1))
}
