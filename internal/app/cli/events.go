package cli

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

// eventEncoder appends one line to buffer.
type eventEncoder func(buffer []byte, event *gangpb.Event) []byte

func (a *application) newEventsCommand() *cobra.Command {
	request := &gangpb.ListEventsRequest{}
	var maxAge config.Duration
	var asJSON bool
	command := &cobra.Command{
		Use:     "events",
		Short:   "Print checkpoints, stragglers, migrations, failures and restarts",
		Example: "  gang events --job atlantic -f\n  gang events --since 12h --json | jq 'select(.type == \"host_failed\")'",
		Args:    expectArguments(),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			if maxAge > 0 {
				request.StartTime = timestamppb.New(time.Now().Add(-time.Duration(maxAge)))
			}
			if asJSON {
				return a.printEvents(ctx, cluster, request, appendEventJSON)
			}
			return a.printEvents(ctx, cluster, request, appendEventText)
		}),
	}
	command.Flags().StringVar(&request.Job, "job", "", "only the events of this `job`")
	command.Flags().Var(&maxAge, "since", "omit events that are older than this")
	command.Flags().BoolVarP(&request.Follow, "follow", "f", false, "continue until interrupted")
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object per line")
	registerFlagCompletion(command, "job", a.completeJob)
	return command
}

// printEvents encodes each batch in its own goroutine, and prints them in order.
func (a *application) printEvents(ctx context.Context, cluster *client.Client, request *gangpb.ListEventsRequest, encode eventEncoder) error {
	group, ctx := errgroup.WithContext(ctx)
	pending := make(chan chan []byte, runtime.GOMAXPROCS(0))
	group.Go(func() error {
		defer close(pending)
		return cluster.ReadEventBatches(ctx, request, func(events []*gangpb.Event) error {
			encoded := make(chan []byte, 1)
			go func() {
				var buffer []byte
				for _, event := range events {
					buffer = encode(buffer, event)
				}
				encoded <- buffer
			}()
			select {
			case pending <- encoded:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	group.Go(func() error {
		for encoded := range pending {
			if _, err := a.stdout.Write(<-encoded); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// eventView has the fixed fields of an event, whose names are fixedEventFields.
type eventView struct {
	Time     *string `json:"time"`
	Type     string  `json:"type"`
	Job      string  `json:"job"`
	Rank     *uint32 `json:"rank"`
	Host     string  `json:"host"`
	Message  string  `json:"message"`
	Sequence uint64  `json:"sequence"`

	// These are omitted if empty. Events about stragglers have a label named cause instead.
	Cause      string `json:"cause,omitempty"`
	CauseHost  string `json:"cause_host,omitempty"`
	CauseImage string `json:"cause_image,omitempty"`
}

var fixedEventFields = []string{"time", "type", "job", "rank", "host", "message", "sequence"}

// appendEventJSON puts an event's numbers and labels after its fixed fields, which take precedence.
func appendEventJSON(buffer []byte, event *gangpb.Event) []byte {
	cause := event.GetCause()
	buffer = appendJSON(buffer, eventView{
		formatTime(event.GetTime()), event.GetType(), event.GetJob(), event.Rank, event.GetHost(), event.GetMessage(), event.GetSequence(),
		cause.GetKind().FormatName(), cause.GetHost(), cause.GetImage(),
	})
	buffer = buffer[:len(buffer)-len("}")]
	keys := slices.AppendSeq(slices.AppendSeq(make([]string, 0, 16), maps.Keys(event.GetNumbers())), maps.Keys(event.GetLabels()))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if slices.Contains(fixedEventFields, key) {
			continue
		}
		buffer = append(appendJSON(append(buffer, ','), key), ':')
		switch number, isNumber := event.GetNumbers()[key]; {
		case !isNumber:
			buffer = appendJSON(buffer, event.GetLabels()[key])
		case math.IsNaN(number) || math.IsInf(number, 0):
			buffer = append(buffer, "null"...)
		default:
			buffer = strconv.AppendFloat(buffer, number, 'f', -1, 64)
		}
	}
	return append(buffer, "}\n"...)
}

func appendJSON[Value string | eventView](buffer []byte, value Value) []byte {
	encoded, _ := json.Marshal(value) // These types cannot fail.
	return append(buffer, encoded...)
}

func appendEventText(buffer []byte, event *gangpb.Event) []byte {
	const typeWidth = 20
	words := []string{event.GetType() + strings.Repeat(" ", max(typeWidth-len(event.GetType()), 0)+1)}
	if event.GetJob() != "" {
		words = append(words, "job="+event.GetJob())
	}
	if event.Rank != nil {
		words = append(words, "rank="+strconv.Itoa(int(event.GetRank())))
	}
	if event.GetHost() != "" {
		words = append(words, "host="+event.GetHost())
	}
	buffer = append(event.GetTime().AsTime().Local().AppendFormat(buffer, timeLayout), "  "...)
	return append(append(buffer, replaceControlCharacters(strings.Join(append(words, event.GetMessage()), " "))...), '\n')
}
