package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/gang-cluster/gang/test/fault"
)

const (
	// progressPeriod is how long before a fault its victim must have completed a step, so that no
	// fault falls into the recovery from the previous one.
	progressPeriod = time.Second
	// noisePrefix starts the kinds of disturbances that must restart no job.
	noisePrefix = "noise"
)

// schedule assigns a disturbance to each multiple of period in Unix time. Every host evaluates it
// alone, and acts if it runs the victim, so the hosts need no communication.
type schedule struct {
	period              time.Duration
	kinds               []string
	jobCount, rankCount int
}

// disturbance is a fault or noise on the host of one rank.
type disturbance struct {
	kind      string
	job, rank int
}

// getDisturbance takes the jobs in turn, and gives each job the kinds in turn.
func (s schedule) getDisturbance(index int) disturbance {
	job := index % s.jobCount
	return disturbance{
		kind: s.kinds[(index/s.jobCount+job)%len(s.kinds)], job: job + 1,
		rank: rand.New(rand.NewPCG(uint64(index), uint64(s.period))).IntN(s.rankCount),
	}
}

// injectDisturbances runs `script KIND` for each disturbance of this host until ctx ends. The
// script returns once it has removed the disturbance.
func injectDisturbances(ctx context.Context, s schedule, host, script, historyPath string) error {
	history, err := openHistory(historyPath)
	if err != nil {
		return err
	}
	for err == nil {
		index := int((history.GetTime()+progressPeriod)/s.period) + 1
		select {
		case <-ctx.Done():
			return history.Close()
		case <-time.After(time.Duration(index)*s.period - progressPeriod - history.GetTime()):
		}
		next := s.getDisturbance(index)
		before := next.readProcessName()
		time.Sleep(progressPeriod)
		if after := next.readProcessName(); before != "" && after != "" && after != before {
			err = next.inject(host, script, history)
		}
	}
	return errors.Join(err, history.Close())
}

// readProcessName returns the victim's process name, which holds its step, or "" if it runs elsewhere.
func (d disturbance) readProcessName() string {
	paths, _ := filepath.Glob("/proc/[0-9]*/comm") // The pattern is valid.
	for _, path := range paths {
		if name, _ := os.ReadFile(path); strings.HasPrefix(string(name), fmt.Sprintf("@%05x%02x", d.job, d.rank)) {
			return string(name)
		}
	}
	return ""
}

func (d disturbance) inject(host, script string, history *fault.History) error {
	record := fault.Record{Time: history.GetTime(), Fault: &fault.Fault{Kind: d.kind, Detail: host}}
	if !strings.HasPrefix(d.kind, noisePrefix) {
		record.Fault.Hosts = []string{host}
	}
	if err := exec.Command(script, d.kind).Run(); err != nil {
		return fmt.Errorf("run %s %s: %w", script, d.kind, err)
	}
	record.Fault.EndTime = history.GetTime()
	history.Append(record)
	return nil
}

func openHistory(path string) (*fault.History, error) {
	return fault.OpenHistory(path, func() time.Duration { return time.Duration(time.Now().UnixNano()) })
}
