package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/config"
)

const logLevelFlag, defaultLogLevel = "log-level", "info"

// daemonSettings are the flags that `gang manager` and `gang agent` share, and the state of their
// configuration file.
type daemonSettings struct {
	flags                   *pflag.FlagSet
	configPath              string
	logLevelName, logFormat string
	logLevel                slog.LevelVar
	// initial has the file's values at the start, by flag name.
	initial map[string][]string
}

// completeDaemonCommand adds the shared flags to command, and makes it fill process and call run.
func (a *application) completeDaemonCommand(command *cobra.Command, process *daemon.Process, run func(ctx context.Context, configPath string) error) *cobra.Command {
	flags := command.Flags()
	settings := &daemonSettings{flags: flags, logLevelName: defaultLogLevel, logFormat: "text"}
	flags.StringVar(&process.Name, "name", "", "unique name in the cluster (default: the machine's name)")
	flags.StringVar(&process.DataDirectory, "data-dir", "/var/lib/gang/"+command.Name(), "`directory` for state and credentials")
	flags.StringVar(&process.MetricsAddress, "metrics-listen", "", "`address` that serves Prometheus metrics at /metrics, without authentication (default: none)")
	flags.Var(config.Choice{Value: &settings.logLevelName, Allowed: []string{"debug", "info", "warn", "error"}}, logLevelFlag, "least severe level to log; SIGHUP reads it again from --config")
	flags.Var(config.Choice{Value: &settings.logFormat, Allowed: []string{"text", "json"}}, "log-format", "format of the log on standard error")
	flags.StringVar(&settings.configPath, "config", "", "YAML `file` whose keys are these flags; the command line takes precedence")
	command.Args = expectArguments()
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := settings.load(); err != nil {
			return err
		}
		if err := a.completeProcess(process, settings); err != nil {
			return err
		}
		// A handler, unlike SIG_IGN, is not inherited by guests.
		hangups := make(chan os.Signal, 1)
		signal.Notify(hangups, syscall.SIGHUP)
		go func() {
			for range hangups {
				if err := settings.reload(process.Logger); err != nil {
					process.Logger.Error("cannot reload the configuration", "error", err)
				}
			}
		}()
		return run(command.Context(), settings.configPath)
	}
	return command
}

func (a *application) completeProcess(process *daemon.Process, settings *daemonSettings) error {
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	process.Name, process.Version = cmp.Or(process.Name, hostname), getVersion()
	if process.DataDirectory, err = filepath.Abs(process.DataDirectory); err != nil {
		return err
	}
	options := &slog.HandlerOptions{Level: &settings.logLevel}
	output := daemon.NewLogWriter(a.stderr, func(droppedCount int) {
		process.Logger.Warn("standard error stalled, and the log lacks records", "dropped_count", droppedCount)
	})
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if settings.logFormat == "json" {
		handler = slog.NewJSONHandler(output, options)
	}
	process.Logger = slog.New(handler).With("node", process.Name)
	slog.SetDefault(process.Logger)
	return nil
}

func (s *daemonSettings) load() (err error) {
	if s.configPath != "" {
		if s.initial, err = config.ReadSettings(s.configPath, s.flags); err != nil {
			return err
		}
		if err := config.ApplyFile(s.configPath, s.flags); err != nil {
			return err
		}
	}
	return s.logLevel.UnmarshalText([]byte(s.logLevelName))
}

// reload applies the file's log level, and names the other changes, which need a restart.
func (s *daemonSettings) reload(logger *slog.Logger) error {
	if s.configPath == "" {
		return nil
	}
	current, err := config.ReadSettings(s.configPath, s.flags)
	if err != nil {
		return err
	}
	if !s.flags.Changed(logLevelFlag) {
		name := append(current[logLevelFlag], defaultLogLevel)[0]
		if err := s.flags.Lookup(logLevelFlag).Value.Set(name); err != nil {
			return fmt.Errorf("%s: log_level: %w", s.configPath, err)
		}
		if err := s.logLevel.UnmarshalText([]byte(s.logLevelName)); err != nil {
			return err
		}
	}
	logger.Info("reloaded the configuration", "log_level", s.logLevelName)
	union := maps.Clone(current)
	maps.Copy(union, s.initial)
	for _, name := range slices.Sorted(maps.Keys(union)) {
		if name != logLevelFlag && !s.flags.Changed(name) && !slices.Equal(current[name], s.initial[name]) {
			logger.Warn("a changed setting takes effect at the next start", "setting", name, "value", current[name])
		}
	}
	return nil
}
