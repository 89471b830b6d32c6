package gangpb

import "strings"

// AwaitsFetch reports whether the job has output that neither a host nor a client has written. That of a
// canceled job expires nevertheless.
func (j *Job) AwaitsFetch() bool {
	return j.GetHasUnfetchedOutput() || j.GetState() == JobState_JOB_STATE_CANCELED &&
		j.GetCheckpoint().GetId() > j.GetFetchedCheckpointId() && j.GetOutputDelivery().GetState() != DeliveryState_DELIVERY_STATE_WRITTEN
}

// IsOutputUnwritten reports whether the job has output that its output directory lacks, even if it was fetched to another.
func (j *Job) IsOutputUnwritten() bool { return j.AwaitsFetch() || j.GetIsFetchedElsewhere() }

// OutputState says where the files of an ended job are.
type OutputState string

// The values of OutputState. That of a job without files, or that has not ended, is OutputNone.
const (
	OutputNone         OutputState = ""
	OutputBeingWritten OutputState = "being written"
	OutputWritten      OutputState = "written"
	OutputNotFetched   OutputState = "not fetched"
	OutputFetched      OutputState = "fetched"
	OutputLost         OutputState = "lost"
)

// DescribeOutput returns the state of the job's output, and the conflicts of a written one or why no host has written it.
func (j *Job) DescribeOutput() (state OutputState, detail string) {
	switch delivery := j.GetOutputDelivery(); {
	case !j.GetState().IsFinal() || j.GetCheckpoint().GetId() == 0 || j.GetHasOnlyLogs():
		return OutputNone, ""
	case j.IsDelivered():
		return OutputWritten, strings.Join(delivery.GetWarnings(), "; ")
	case j.AwaitsFetch() && j.GetIsOutputLost():
		return OutputLost, ""
	case j.IsDeliveryPending():
		return OutputBeingWritten, delivery.GetReason()
	case j.AwaitsFetch():
		return OutputNotFetched, delivery.GetReason()
	}
	return OutputFetched, ""
}
