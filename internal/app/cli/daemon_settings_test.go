package cli

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func TestReloadAppliesTheLogLevelAndNamesOtherChanges(t *testing.T) {
	settings := &daemonSettings{flags: pflag.NewFlagSet("", pflag.ContinueOnError), configPath: filepath.Join(t.TempDir(), "agent.yaml")}
	settings.flags.StringVar(&settings.logLevelName, logLevelFlag, defaultLogLevel, "")
	rack := settings.flags.String("rack", "", "")
	writeConfig := func(text string) {
		if err := os.WriteFile(settings.configPath, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeConfig("rack: r1\nlog_level: warn")
	if err := settings.load(); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		text, expectedOutput string
		expectedLevel        slog.Level
	}{
		{"rack: r2\nlog_level: debug", "setting=rack value=[r2]", slog.LevelDebug},
		{"rak: r1\nlog_level: error", `line 1: unknown key "rak"`, slog.LevelDebug},
		{"rack: r1", "log_level=info", slog.LevelInfo},
	} {
		writeConfig(step.text)
		var output strings.Builder
		if err := settings.reload(slog.New(slog.NewTextHandler(&output, nil))); err != nil {
			output.WriteString(err.Error())
		}
		if !strings.Contains(output.String(), step.expectedOutput) || settings.logLevel.Level() != step.expectedLevel || *rack != "r1" {
			t.Errorf("after %q: level %v, rack %s, output %q; expected %v, r1, %q", step.text, settings.logLevel.Level(), *rack, &output, step.expectedLevel, step.expectedOutput)
		}
	}
}
