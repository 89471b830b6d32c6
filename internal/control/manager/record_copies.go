package manager

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// A record has the job's environment and its owner's user ID. It is sealed, so hosts can neither read nor forge it.

var errNoSealingKey = status.Error(codes.FailedPrecondition, "this manager lacks the authority's key, which seals the copies of job records")

func getSealLabel(jobID string) string { return "gang job record " + jobID }

func (s *controlService) GetRecordCopy(ctx context.Context, request *gangpb.JobRequest) (*gangpb.RecordCopy, error) {
	record, err := callCore(ctx, s.manager, func(core *leader.Core, _ pki.Identity) (*statepb.JobRecord, error) {
		return core.GetRecord(request.GetJob())
	})
	if err != nil {
		return nil, err
	}
	config := s.manager.config
	if config.Authority == nil {
		return nil, errNoSealingKey
	}
	encoded, err := proto.Marshal(record)
	if err != nil {
		return nil, err
	}
	sealed, err := config.Authority.Seal(getSealLabel(request.GetJob()), encoded)
	return &gangpb.RecordCopy{
		JobId: request.GetJob(), Version: record.GetVersion(), SealedRecord: sealed, AuthorityFingerprint: config.Credentials.GetAuthorityFingerprint(),
	}, err
}

func (s *controlService) ReportRecordCopies(ctx context.Context, request *gangpb.RecordCopies) (*emptypb.Empty, error) {
	var records []*statepb.JobRecord
	var endedJobs []*gangpb.Job
	for _, reported := range request.GetCopies() {
		if reported.GetEndedJob() != nil {
			endedJobs = append(endedJobs, reported.GetEndedJob())
		} else if record, err := s.unsealRecord(reported); err == nil {
			records = append(records, record)
		} else {
			s.manager.config.Logger.Warn("ignoring a host's copy of a job record", "job", reported.GetJobId(), "error", err)
		}
	}
	// A holder that has not connected yet would be dropped from the record.
	return callCoreAfterStartup(ctx, s.manager, func(core *leader.Core, caller pki.Identity) (*emptypb.Empty, error) {
		for _, record := range records {
			core.ReportRecord(caller.Name, record)
		}
		for _, ended := range endedJobs {
			core.ReportEndedJob(caller.Name, ended)
		}
		return &emptypb.Empty{}, nil
	})
}

func (s *controlService) unsealRecord(reported *gangpb.RecordCopy) (*statepb.JobRecord, error) {
	if s.manager.config.Authority == nil {
		return nil, errNoSealingKey
	}
	encoded, err := s.manager.config.Authority.Unseal(getSealLabel(reported.GetJobId()), reported.GetSealedRecord())
	if err != nil {
		return nil, err
	}
	record := &statepb.JobRecord{}
	return record, proto.Unmarshal(encoded, record)
}
