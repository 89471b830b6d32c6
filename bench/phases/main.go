// Command phases shows where the time of a job on separate machines goes. docs/performance.md describes the method.
//
//	phases record --output HOST.usage    on each machine, until SIGTERM
//	phases report DIRECTORY              with the files of all machines below DIRECTORY
//
// The report also reads the agents' logs, PREFIXHOST.log, which need --log-level debug --log-format json,
// and the model's standard error, in files *.steps, which needs --timestamps --rank-times N.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

const mebibyte = 1 << 20

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "phases:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	flags := flag.NewFlagSet("phases", flag.ExitOnError)
	switch {
	case len(arguments) > 0 && arguments[0] == "record":
		var r recorder
		output := flags.String("output", "host.usage", "`path` of the record, which is named after the host")
		period := flags.Duration("period", time.Second, "time between samples")
		flags.StringVar(&r.networkInterface, "interface", "eth0", "`name` of the network interface to the other machines")
		flags.StringVar(&r.directory, "directory", ".", "a `directory` on the store's disk")
		flags.StringVar(&r.modelName, "model", "shallow_water", "process `name` of the ranks")
		_ = flags.Parse(arguments[1:]) // It exits after an error.
		return r.recordUsage(ctx, *output, *period)
	case len(arguments) > 0 && arguments[0] == "report":
		var r report
		prefix := flags.String("log-prefix", "", "`text` before the host's name in the names of the agents' logs")
		flags.Float64Var(&r.linkMebibytesPerSecond, "link-mib", 1190, "`MiB/s` that a typical host sends while all others do")
		flags.DurationVar(&r.minDuration, "min-duration", 100*time.Millisecond, "omit shorter phases")
		if _ = flags.Parse(arguments[1:]); flags.NArg() == 1 {
			return r.printDirectory(os.Stdout, flags.Arg(0), *prefix)
		}
	}
	return errors.New("expected `record [FLAG]...` or `report [FLAG]... DIRECTORY`")
}
