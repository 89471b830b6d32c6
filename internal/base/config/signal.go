package config

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
)

// defaultLeadTime is Slurm's.
const defaultLeadTime = time.Minute

// ParseSignal accepts a number, or a name in any case, with or without SIG.
func ParseSignal(text string) (syscall.Signal, error) {
	number, err := strconv.ParseUint(text, 10, 8)
	if err != nil {
		number = uint64(unix.SignalNum("SIG" + strings.TrimPrefix(strings.ToUpper(text), "SIG")))
	}
	if number < 1 || number > gangpb.MaxSignal {
		return 0, fmt.Errorf("signal is %q, expected a name such as USR1, or a number from 1 to %d", text, gangpb.MaxSignal)
	}
	return syscall.Signal(number), nil
}

// WarningSignal is a signal before the time limit, written SIGNAL[@TIME]. As in Slurm, a TIME without a
// unit is in seconds. Slurm's prefix B: selects the script of a job that runs once, and R: has no
// effect. The zero value is no signal.
type WarningSignal struct {
	Signal      syscall.Signal
	LeadTime    Duration
	IsForScript bool
}

// Set implements pflag.Value.
func (w *WarningSignal) Set(text string) error {
	name, leadTime, hasLeadTime := strings.Cut(text, "@")
	isForScript := false
	if prefix, rest, hasPrefix := strings.Cut(name, ":"); hasPrefix && strings.Trim(strings.TrimSpace(prefix), "BRbr") == "" {
		name, isForScript = rest, strings.ContainsAny(prefix, "Bb")
	}
	signal, err := ParseSignal(strings.TrimSpace(name))
	if err != nil {
		return err
	}
	parsed := WarningSignal{Signal: signal, LeadTime: Duration(defaultLeadTime), IsForScript: isForScript}
	if leadTime = strings.TrimSpace(leadTime); hasLeadTime {
		if _, err := strconv.ParseUint(leadTime, 10, 64); err == nil {
			leadTime += "s"
		}
		if err := parsed.LeadTime.Set(leadTime); err != nil {
			return fmt.Errorf("time after @: %w", err)
		}
	}
	*w = parsed
	return nil
}

func (w *WarningSignal) String() string {
	if w.Signal == 0 {
		return ""
	}
	name := strings.TrimPrefix(unix.SignalName(w.Signal), "SIG")
	if name == "" {
		name = strconv.Itoa(int(w.Signal))
	}
	if w.IsForScript {
		name = "B:" + name
	}
	return name + "@" + time.Duration(w.LeadTime).String()
}

// Type implements pflag.Value.
func (*WarningSignal) Type() string { return "signal[@time]" }
