package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
)

// fileCase is one run of guests/files.c.
type fileCase struct {
	operation    string
	count, bytes int
}

var fileCases = []fileCase{
	{"write", 20_000, 100}, {"write", 2000, 64 * kibibyte}, {"write", 256, mebibyte},
	{"read", 128, mebibyte}, {"create", 1000, 100}, {"stat", 10_000, 1},
	{"append", 5000, 100}, {"update", 10_000, 4 * kibibyte}, {"reread", 128, mebibyte}, {"reread", 16_000, 8 * kibibyte}, {"record", 20_000, 800},
	{"private", 1000, 100}, {"rename", 1000, 100}, {"leave", 0, 1}, {"leave", 750, 16 * kibibyte}, {"leave", 64, mebibyte}, {"leave", 1, 64 * mebibyte},
}

func (c fileCase) String() string { return fmt.Sprintf("%s %d x %d B", c.operation, c.count, c.bytes) }

func (c fileCase) listArguments(program string) []string {
	return []string{program, c.operation, strconv.Itoa(c.count), strconv.Itoa(c.bytes)}
}

// createDirectory returns a new directory below parent, with the input file if the case needs one.
func (c fileCase) createDirectory(parent string) (string, error) {
	directory, err := os.MkdirTemp(parent, "files-")
	if err == nil && c.operation == "private" {
		err = errors.Join(os.Mkdir(filepath.Join(directory, "rank-0"), 0o755), os.Mkdir(filepath.Join(directory, "rank-1"), 0o755))
	}
	if err != nil || c.operation != "read" && c.operation != "stat" {
		return directory, err
	}
	var contents []byte
	for index := range c.count {
		contents = append(contents, bytes.Repeat([]byte{byte(1 + index%255)}, c.bytes)...)
	}
	return directory, os.WriteFile(filepath.Join(directory, "input"), contents, 0o644)
}

// fileRunner is one of the systems that a fileCase compares.
type fileRunner struct {
	name            string
	start           guestStarter
	parentDirectory string
}

func (q *quietBenchmark) measureFiles(ctx context.Context) error {
	program, err := q.compileGuest(ctx, "mpicc"+q.mpiSuffix, "files")
	if err != nil {
		return err
	}
	pattern, err := regexp.Compile(q.filePattern)
	if err != nil {
		return err
	}
	return q.runWithRankPair(ctx, 1, func(ctx context.Context, pair rankPair) error {
		runners := []fileRunner{{"gang", pair.startUnderGang, q.directory}, {"page cache", pair.startUnderMpirun, q.directory}}
		if q.networkDirectory != "" {
			runners = append(runners, fileRunner{"network", pair.startUnderMpirun, q.networkDirectory})
		}
		for _, c := range fileCases {
			if !pattern.MatchString(c.String()) {
				continue
			}
			if err := pair.compareFileCase(ctx, program, c, runners); err != nil {
				return fmt.Errorf("%s: %w", c, err)
			}
		}
		return nil
	})
}

func (p rankPair) compareFileCase(ctx context.Context, program string, c fileCase, runners []fileRunner) error {
	if c.operation == "leave" {
		runners = runners[:1]
	}
	times := make([][]float64, len(runners))
	for range p.repeatCount {
		for index, runner := range runners {
			milliseconds, err := runner.runCase(ctx, program, c)
			if err != nil {
				return fmt.Errorf("%s: %w", runner.name, err)
			}
			times[index] = append(times[index], milliseconds)
		}
	}
	var comparison string
	for index := 1; index < len(runners); index++ {
		comparison += formatComparison(runners[index].name, times[0], times[index]) + "; "
	}
	printFigure(p.subject, c.String(), "ms", times[0], comparison)
	return nil
}

func (r fileRunner) runCase(ctx context.Context, program string, c fileCase) (milliseconds float64, err error) {
	directory, err := c.createDirectory(r.parentDirectory)
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err != nil {
		return 0, err
	}
	result, err := runGuest(ctx, r.start, directory, c.listArguments(program))
	if c.operation == "leave" { // The figure is the rest of the command's time, in which it saves and returns these files.
		return result.latency + result.endTime - computeAverage(result.printed), err
	}
	return computeAverage(result.printed), err
}
