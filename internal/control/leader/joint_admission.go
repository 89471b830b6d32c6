package leader

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

func buildAdmissionRequest(spec *gangpb.JobSpec) scheduler.Request {
	return scheduler.Request{
		RankCount: spec.CountVMs(), RanksPerVM: spec.GetVMSize(), Demand: computeDemand(spec), Disk: scheduler.DiskNeed{IsUnmeasured: true},
		HostNeeds: getInitialHostNeeds(spec), KeepSpare: true,
	}
}

// checkJointAdmission refuses jobs that are to be submitted in this order, if one with no_queue would not fit beside the earlier ones.
func (c *Core) checkJointAdmission(owner *gangpb.Owner, specs []*gangpb.JobSpec) error {
	if len(specs) == 0 {
		return nil
	}
	cluster, quotas := c.buildCluster((*host).isSchedulable), c.newQuotaSet()
	for _, spec := range specs {
		spec, err := NormalizeSpec(spec)
		if err != nil {
			return convertSpecError(err)
		}
		if err := c.resolveConstraint(spec); err != nil {
			return err
		}
		if err := quotas.checkNewJob(owner, spec); err != nil {
			return status.Errorf(codes.ResourceExhausted, "job %s: %s", spec.GetName(), status.Convert(err).Message())
		}
		if spec.GetKind() != gangpb.JobKind_JOB_KIND_MPI {
			continue
		}
		request := buildAdmissionRequest(spec)
		if hosts, err := cluster.Place(request); err == nil {
			cluster.ReservePlacement(hosts, request)
		} else if spec.GetNoQueue() {
			return status.Errorf(codes.ResourceExhausted, "job %s cannot start now beside the jobs before it: %v", spec.GetName(), err)
		}
	}
	return nil
}
