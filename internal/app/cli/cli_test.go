package cli

import (
	"bytes"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

func TestMpirunFlagIsReplacedOnlyBeforeTheProgram(t *testing.T) {
	flags := (&application{}).newRunCommand().Flags()
	for actual, expected := range map[string]string{
		"run -np 4 ./model -np 2":                       "run --ranks 4 ./model -np 2",
		"run --name -np -l -np 4 ./model":               "run --name -np -l --ranks 4 ./model",
		"run -lx A --input=d --np 4 model":              "run -lx A --input=d --ranks 4 model",
		"run --ntasks=4 --time 1h -tag-output model -N": "run --ranks=4 --time-limit 1h --label model -N",
		"run -c2 -- -np":                                "run -c2 -- -np",
	} {
		translated, err := translateLauncherFlags(flags, strings.Fields(actual), 1)
		if diff := cmp.Diff(strings.Fields(expected), translated); err != nil || diff != "" {
			t.Errorf("%s: error %v, difference:\n%s", actual, err, diff)
		}
	}
}

func TestColonSeparatesPrograms(t *testing.T) {
	actual, err := splitPrograms(strings.Fields("./ocean -n 1 : -np 64 ./waves -v : -n 2 -- ./ice"))
	expected := []config.Program{
		{Command: []string{"./ocean", "-n", "1"}},
		{RankCount: 64, Command: []string{"./waves", "-v"}},
		{RankCount: 2, Command: []string{"./ice"}},
	}
	if diff := cmp.Diff(expected, actual); err != nil || diff != "" {
		t.Errorf("error %v, difference:\n%s", err, diff)
	}
}

func FuzzSplitPrograms(f *testing.F) {
	f.Add("./ocean : -np 2 ./waves")
	f.Add(": -é -n")
	f.Fuzz(func(t *testing.T, line string) {
		programs, _ := splitPrograms(strings.Split(line, " "))
		for _, program := range programs {
			if len(program.Command) == 0 {
				t.Errorf("%q has a program without a command", line)
			}
		}
	})
}

func TestEventJSONIsFlat(t *testing.T) {
	output := appendEventJSON(nil, &gangpb.Event{
		Time:    timestamppb.New(time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)),
		Type:    gangpb.EventCheckpointCommitted,
		Numbers: map[string]float64{"stored_bytes": 1 << 41, "ratio": math.Inf(1)},
		Labels:  map[string]string{"cause": `a"b`, "type": "shadowed"},
	})
	const expected = `{"time":"2027-01-02T03:04:05.000Z","type":"checkpoint_committed","job":"","rank":null,"host":"","message":"","sequence":0,` +
		`"cause":"a\"b","ratio":null,"stored_bytes":2199023255552}` + "\n"
	if diff := cmp.Diff(expected, string(output)); diff != "" {
		t.Error(diff)
	}
}

func TestConnectionErrorsOmitTheWrappingOfGRPC(t *testing.T) {
	for cause, expected := range map[string]string{
		"dial tcp 192.0.2.1:7400: connect: connection refused":                           "the cluster is unavailable: dial tcp 192.0.2.1:7400: connect: connection refused",
		`tls: x509: certificate signed by unknown authority (possibly because of \"x\")`: "the cluster has an unknown authority: your credentials are for another cluster, or its authority was replaced",
	} {
		err := status.Error(codes.Unavailable, `connection error: desc = "transport: Error while dialing: `+cause+`"`)
		if actual := formatError(err); actual != expected {
			t.Errorf("message %q, expected %q", actual, expected)
		}
	}
}

func TestUploadingJobShowsAsQueuedWithoutCheckpoint(t *testing.T) {
	var output bytes.Buffer
	err := writeJSON(&output, newJobView(&gangpb.Job{Id: "7", Checkpoint: &gangpb.Checkpoint{StoredBytes: 10}}), "")
	const expected = `{"id":"7","name":"","state":"queued","incarnation":0,"ranks":[],"checkpoint":null,`
	if err != nil || !strings.HasPrefix(output.String(), expected) {
		t.Errorf("output %s, error %v, expected the prefix %s", &output, err, expected)
	}
}

func TestOnlySuccessExitsWithZero(t *testing.T) {
	for _, test := range []struct {
		state          gangpb.JobState
		code, expected int
	}{
		{gangpb.JobState_JOB_STATE_SUCCEEDED, 0, 0},
		{gangpb.JobState_JOB_STATE_FAILED, 7, 7},
		{gangpb.JobState_JOB_STATE_FAILED, 0, 1},
		{gangpb.JobState_JOB_STATE_FAILED, 256, 1},
		{gangpb.JobState_JOB_STATE_FAILED, -1, 255},
		{gangpb.JobState_JOB_STATE_CANCELED, 0, 143},
	} {
		if actual := getExitCode(&gangpb.Job{State: test.state, ExitCode: int32(test.code)}); actual != test.expected {
			t.Errorf("%v with code %d exits with %d, expected %d", test.state, test.code, actual, test.expected)
		}
	}
}

func TestReferenceNamesEveryCommandAndFlag(t *testing.T) {
	reference, err := os.ReadFile("../../../docs/reference.md")
	if err != nil {
		t.Fatal(err)
	}
	expectMention := func(text string) {
		if !bytes.Contains(reference, []byte(text)) {
			t.Errorf("docs/reference.md does not mention %q", text)
		}
	}
	for commands := []*cobra.Command{(&application{}).newRootCommand()}; len(commands) > 0; commands = commands[1:] {
		if command := commands[0]; !command.Hidden {
			expectMention(command.CommandPath())
			command.LocalFlags().VisitAll(func(flag *pflag.Flag) { expectMention("--" + flag.Name) })
			commands = append(commands, command.Commands()...)
		}
	}
}
