package leader_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func TestNewerJobsDisplaceNoCheckpointAndAreRefusedAtTheLimit(t *testing.T) {
	h := newHarness(t, 2)
	oldest := h.commitOutput(h.run(newSpec(1)), &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_CANCELED})
	snapshot := h.core.ExportRecords()
	for index := 1; index < leader.MaxIrreplaceableJobs; index++ {
		record := proto.CloneOf(snapshot.GetJobs()[0])
		record.Job.Id, record.Sequence = fmt.Sprint("job-", index), record.GetSequence()+uint64(index)
		record.Job.Number += uint64(index)
		snapshot.Jobs = append(snapshot.Jobs, record)
	}
	for _, record := range snapshot.GetJobs() {
		h.stored.jobs[record.GetJob().GetId()] = record
	}
	h.failOver()
	h.advance(time.Second)
	if !h.getJob(oldest.GetId()).GetIsResumable() {
		t.Error("the oldest job is not resumable")
	}
	_, err := h.trySubmit(newSpec(1))
	h.expectRefusal(err, codes.ResourceExhausted, "`gang remove` some")
	h.submitAs(dutyUser, newSpec(1))
	h.check(h.core.RemoveJob(admin, oldest.GetId()))
	h.submit(newSpec(1))
}
