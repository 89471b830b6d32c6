package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/spf13/pflag"
)

const nightFile = `defaults:
  ranks: 256
  memory_per_rank: 8GiB
  command: ./ocean --title "north sea" 010
  env: [OMP_NUM_THREADS=1]
jobs:
  - &first
    name: atlantic
    checkpoint-interval: 00:05:00
    mitigation: off
    no_queue: yes
    env: {DEPTH: 1.10}
  - <<: *first
    name: coupled
    ranks: 010
    programs:
      - {ranks: 192, command: [./ocean, 1e3]}
      - command: ./waves
`

func TestJobFileSpellingsAreEqual(t *testing.T) {
	atlantic := NewJob()
	atlantic.Name, atlantic.RankCount, atlantic.MemoryPerRank = "atlantic", 256, 8<<30
	atlantic.CheckpointInterval, atlantic.Mitigation, atlantic.NoQueue = Duration(5*time.Minute), MitigationOff, true
	atlantic.Environment = []string{"OMP_NUM_THREADS=1", "DEPTH=1.10"}
	atlantic.Programs = []Program{{Command: []string{"./ocean", "--title", "north sea", "010"}}}
	coupled := *atlantic
	coupled.Name, coupled.RankCount = "coupled", 10
	coupled.Programs = []Program{{RankCount: 192, Command: []string{"./ocean", "1e3"}}, {RankCount: 0, Command: []string{"./waves"}}}

	for name, text := range map[string]string{
		"clean":            nightFile,
		"CRLF":             strings.ReplaceAll(nightFile, "\n", "\r\n"),
		"byte-order mark":  "\ufeff" + nightFile,
		"blank lines":      "\n" + strings.ReplaceAll(nightFile, "\n", "  \n\n"),
		"document markers": "---\n" + nightFile + "---\n",
	} {
		actual, err := parseJobs([]byte(text))
		if diff := cmp.Diff([]*Job{atlantic, &coupled}, actual, cmpopts.IgnoreFields(Job{}, "Line")); err != nil || diff != "" {
			t.Errorf("%s: error %v, difference:\n%s", name, err, diff)
		}
	}
}

func TestJobFileErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"command: a\nrank: 4":                              `line 2: unknown key "rank"`,
		"command: a\nmunt:\n  - /data":                     `line 2: unknown key "munt"`,
		"defaults:\n  memory: 1G\njobs: [{command: a}]":    `line 2: unknown key "memory"`,
		"jobs: [{command: a}]\nranks: 4":                   `line 2: unknown key "ranks"`,
		"programs:\n- command: a\n  cpus: 2":               `line 3: unknown key "cpus"`,
		"command: a\nranks: 2.5":                           `line 2: ranks: "2.5" is not an integer`,
		"command: a\nranks:":                               "line 2: ranks: the value is missing",
		"command: a\nranks: [1, 2]":                        "line 2: ranks: expected a single value",
		"command: a\nranks: 1\nranks: 2":                   `line 3: mapping key "ranks" already defined`,
		"command: a\ntime_limit: 1h\ntime-limit: 2h":       "line 3: time-limit: conflicts with time_limit on line 2",
		"command: a\nprograms: [{command: b}]":             "line 2: programs: conflicts with command on line 1",
		"command: a > log":                                 `line 1: command: ">" is shell`,
		"command: a\n---\ncommand: b":                      "line 2: second YAML document",
		"- {name: x, command: a}\n- {name: x, command: b}": `line 2: the job on line 1 already has the name "x"`,
		"ranks: 4":                  "line 1: the job has no command",
		"jobs:\n\t- command: a":     "indented with a tab",
		"command:\u00a0a\nranks: 1": "no-break space",
		"```yaml\ncommand: a\n```":  "Markdown fence",
		"jobs: []":                  "has 0 jobs",
		"# a comment":               "the file is empty",
	} {
		if _, err := parseJobs([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %q", text, err, expected)
		}
	}
}

func TestOversizedFileIsRefused(t *testing.T) {
	if _, err := ReadJobFile("/dev/zero"); err == nil || !strings.Contains(err.Error(), "size limit") {
		t.Errorf("error %v, expected the size limit", err)
	}
}

func TestCommandLineOverridesFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "agent.yaml")
	if err := os.WriteFile(path, []byte("name: file\nmanagers: [a:1, b:1]\ncpus: [0-1, 4]\nusers: ada, bob\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	var cpus CPUList
	name, managers := flags.String("name", "", ""), flags.StringSlice("managers", nil, "")
	flags.Var(&cpus, "cpus", "")
	users := flags.StringSlice("users", nil, "")
	if err := flags.Parse([]string{"--name", "flag"}); err != nil {
		t.Fatal(err)
	}
	if err := ApplyFile(path, flags); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff([]string{"flag", "a:1 b:1", "0-1,4", "ada|bob"}, []string{*name, strings.Join(*managers, " "), cpus.String(), strings.Join(*users, "|")}); diff != "" {
		t.Error(diff)
	}
}

func FuzzParseJobs(f *testing.F) {
	f.Add(nightFile)
	f.Add("&a {<<: *a, command: *a}")
	f.Fuzz(func(t *testing.T, text string) {
		jobs, _ := parseJobs([]byte(text))
		for _, job := range jobs {
			if len(job.Programs) == 0 || len(job.Programs[0].Command) == 0 || job.RankCount < 1 {
				t.Errorf("accepted the incomplete job %+v", job)
			}
		}
	})
}
