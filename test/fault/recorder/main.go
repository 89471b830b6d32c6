// Command recorder records and checks the history of a cluster on separate machines, whose faults
// come from outside. docs/guarantees.md describes its use.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/test/fault"
)

func main() {
	root := &cobra.Command{Use: "recorder", SilenceUsage: true}
	root.AddCommand(&cobra.Command{
		Use: "observe HISTORY HOST SLOT_COUNT STORE_DIRECTORY", Short: "Record this host's steps and usage until killed", Args: cobra.ExactArgs(4),
		RunE: observeHost,
	}, &cobra.Command{
		Use: "load HISTORY GANG DIRECTORY DURATION", Short: "Run the prepared jobs on the cluster in $GANG_CONFIG", Args: cobra.ExactArgs(4),
		RunE: runLoad,
	}, &cobra.Command{
		Use: "check HISTORY...", Short: "Judge the merged histories, one of which lists the faults", Args: cobra.MinimumNArgs(1),
		RunE: checkHistories,
	}, &cobra.Command{
		Use: "merge REPORT...", Short: "Print the sum of the files that campaigns wrote with -report", Args: cobra.MinimumNArgs(1),
		RunE: mergeReports,
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// openHistory uses Unix time. It stores the boot time at its first use, and counts from there, so
// that a history is immune to later jumps of the machine's clock.
func openHistory(path string) (*fault.History, error) {
	getUptime := func() time.Duration {
		var uptime unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime)
		return time.Duration(uptime.Nano())
	}
	contents, err := os.ReadFile(path + ".boot")
	if errors.Is(err, os.ErrNotExist) {
		contents = []byte((time.Duration(time.Now().UnixNano()) - getUptime()).String())
		err = os.WriteFile(path+".boot", contents, 0o644)
	}
	if err != nil {
		return nil, err
	}
	bootTime, err := time.ParseDuration(string(contents))
	if err != nil {
		return nil, err
	}
	return fault.OpenHistory(path, func() time.Duration { return bootTime + getUptime() })
}

func observeHost(command *cobra.Command, arguments []string) error {
	slotCount, err := strconv.Atoi(arguments[2])
	if err != nil {
		return err
	}
	history, err := openHistory(arguments[0])
	if err != nil {
		return err
	}
	observer := fault.Observer{History: history, Host: arguments[1], SlotCount: slotCount, StoreDirectory: arguments[3], ListProcesses: listProcesses}
	observer.Run(command.Context())
	return history.Close()
}

func listProcesses() (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*")
	for _, path := range paths {
		pid, _ := strconv.Atoi(filepath.Base(path))
		pids = append(pids, pid)
	}
	return pids
}

func runLoad(command *cobra.Command, arguments []string) error {
	historyPath, gangPath, directory := arguments[0], arguments[1], arguments[2]
	duration, durationErr := time.ParseDuration(arguments[3])
	shapes, shapesErr := fault.ReadShapes(directory)
	history, historyErr := openHistory(historyPath)
	api, clientErr := client.Open("")
	if err := errors.Join(durationErr, shapesErr, historyErr, clientErr); err != nil {
		return err
	}
	defer api.Close()
	workload := &fault.Workload{
		History: history, Client: api, GangPath: gangPath, StepperPath: filepath.Join(directory, fault.StepperName),
		Directory: strings.TrimSuffix(historyPath, ".jsonl") + "-jobs",
	}
	submissions, cancel := context.WithTimeout(command.Context(), duration)
	defer cancel()
	return errors.Join(workload.RunLoad(command.Context(), shapes, rand.New(rand.NewPCG(1, 1)), submissions.Done()), history.Close())
}

func checkHistories(_ *cobra.Command, paths []string) error {
	records, err := fault.ReadHistories(paths...)
	if err != nil {
		return err
	}
	return printReport(fault.Check(records))
}

func mergeReports(_ *cobra.Command, paths []string) error {
	total := fault.Check(nil)
	for _, path := range paths {
		var report fault.Report
		contents, err := os.ReadFile(path)
		if err = cmp.Or(err, json.Unmarshal(contents, &report)); err != nil {
			return fmt.Errorf("read report %s: %w", path, err)
		}
		total.Add(&report)
	}
	return printReport(total)
}

func printReport(report *fault.Report) error {
	fmt.Println(report)
	for _, violation := range report.Violations {
		fmt.Println(violation)
	}
	if len(report.Violations) > 0 {
		return errors.New("promises were broken")
	}
	return nil
}
