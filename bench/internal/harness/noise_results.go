package harness

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"strings"
)

// The values of NoiseResult.System.
const (
	SystemGang     = "gang"
	SystemPlainMPI = "mpirun"
	SystemCPUSets  = "cpusets"
)

const noiseResultsHeader = "system,level,seed,quiet_milliseconds,disturbed_ratio,reported,analytics\n"

// NoiseResult is one run of bench/night, as docs/performance.md defines its figures. One that the run lacks is NaN.
type NoiseResult struct {
	System, Level                                          string
	Seed                                                   uint64
	QuietMilliseconds, DisturbedRatio, Reported, Analytics float64
}

// AppendNoiseResults adds rows to the CSV file at path, which it creates if necessary.
func AppendNoiseResults(path string, rows []NoiseResult) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	var text strings.Builder
	if info, err := file.Stat(); err == nil && info.Size() == 0 {
		text.WriteString(noiseResultsHeader)
	}
	for _, row := range rows {
		fmt.Fprintf(&text, "%s,%s,%d,%.1f,%.3f,%.3f,%.3f\n", row.System, row.Level, row.Seed, row.QuietMilliseconds, row.DisturbedRatio, row.Reported, row.Analytics)
	}
	_, err = file.WriteString(text.String())
	return errors.Join(err, file.Close())
}

// ReadNoiseResults returns the rows of a file from AppendNoiseResults.
func ReadNoiseResults(path string) (rows []NoiseResult, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	records, err := csv.NewReader(file).ReadAll()
	for index := 1; err == nil && index < len(records); index++ {
		var row NoiseResult
		_, err = fmt.Sscan(strings.Join(records[index], " "), &row.System, &row.Level, &row.Seed, &row.QuietMilliseconds, &row.DisturbedRatio, &row.Reported, &row.Analytics)
		rows = append(rows, row)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return rows, nil
}
