package coordinator_test

import (
	"cmp"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// formatRequests returns one line for each run of requests that differ only in their host.
func formatRequests(requests []coordinator.Request) (lines []string) {
	var hosts []string
	for index, request := range requests {
		hosts = append(hosts, cmp.Or(request.Host, "leader"))
		if text := formatRequest(request.Message); index+1 == len(requests) || text != formatRequest(requests[index+1].Message) {
			lines, hosts = append(lines, strings.Join(hosts, ", ")+" <- "+text), nil
		}
	}
	return lines
}

func getRequestName(message proto.Message) string {
	if command, isCommand := message.(*workerpb.Command); isCommand {
		return strings.TrimPrefix(fmt.Sprintf("%T", command.Step), "*workerpb.Command_")
	}
	return strings.TrimSuffix(string(proto.MessageName(message).Name()), "Request")
}

func formatRequest(message proto.Message) string {
	text := getRequestName(message)
	appendIf := func(condition bool, format string, arguments ...any) {
		if condition {
			text += " " + fmt.Sprintf(format, arguments...)
		}
	}
	switch request := message.(type) {
	case *workerpb.Command:
		appendIf(request.GetPause() == nil, "operation=%d", request.Operation)
		appendIf(request.GetPause() != nil, "is_paused=%t", request.GetPause().GetIsPaused())
		appendIf(request.GetFreeze().GetOmitsRanks(), "omits_ranks")
		appendIf(request.GetRedirect() != nil, "of=%d replicas=%v", request.GetRedirect().GetOperation(), request.GetRedirect().GetReplicas())
		appendIf(request.GetRedirect().GetTargetBytesPerSecond() > 0, "target=%dMiB/s", request.GetRedirect().GetTargetBytesPerSecond()>>20)
		replicas := request.GetSave().GetPlan().GetRankReplicas()
		appendIf(strings.Contains(fmt.Sprint(replicas), "other-"), "replicas=%v", replicas)
		appendIf(request.GetFinish() != nil && request.SavedOperation == request.Operation, "committed")
		appendIf(request.GetReceive().GetFinal(), "final work_at_risk=%v", request.GetReceive().GetWorkAtRisk().GetSinceSavedCut().AsDuration())
	case *gangpb.PlanCheckpointRequest:
		appendIf(request.Deadline != nil, "deadline=%v", request.Deadline.AsDuration())
		for _, image := range request.Replacements {
			appendIf(true, "replace=(writer=%s size=%dMiB excluded=%v optional=%t)", image.Writer, image.SizeBytes>>20, image.ExcludedHosts, image.IsOptional)
			appendIf(image.FormerHost != "", "former=%s", image.FormerHost)
		}
		appendIf(len(request.AvoidHosts) > 0, "avoid=%v", request.AvoidHosts)
		appendIf(len(request.SlowHosts) > 0, "slow=%v", request.SlowHosts)
	case *gangpb.CommitCheckpointRequest:
		appendIf(true, "id=%d rank_images=%d", request.Checkpoint.Id, len(request.Checkpoint.Ranks))
		appendIf(request.Checkpoint.MayBeStalled, "may_be_stalled continues=%t", request.Checkpoint.ContinuesStall)
		appendIf(request.Continuation == gangpb.Continuation_CONTINUATION_SUSPEND, "suspend")
		appendIf(request.Result != nil, "result=%s %q", request.Result.GetState().FormatName(), request.Result.GetReason())
	case *gangpb.FinishMigrationRequest:
		appendIf(true, "commit=%t", request.Commit)
	case *gangpb.RequestRestartRequest:
		appendIf(true, "suspects=%v %q", request.SuspectHosts, request.Reason)
		appendIf(true, "cause=%s(%s)", request.Cause.GetKind().FormatName(), request.Cause.GetHost())
		appendIf(request.Reporter != "", "reporter=%s", request.Reporter)
	case *gangpb.EndJobRequest:
		appendIf(true, "result=%s %q", request.Result.State.FormatName(), request.Result.Reason)
	}
	return text
}
