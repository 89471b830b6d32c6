package manager_test

import (
	"context"
	"os"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/transport"
)

func TestJobOperations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startHosts(4)
	job := c.runJob(4)
	request := &gangpb.JobRequest{Job: "model"}
	watch, err := c.admin.WatchJob(c.ctx, request)
	check(t, err)

	source := job.GetRanks()[3].GetHost()
	job, err = c.admin.MigrateRank(c.ctx, &gangpb.MigrateRankRequest{Job: job.GetId(), Rank: 3})
	check(t, err)
	if job.GetRanks()[3].GetHost() == source || job.GetIncarnation() != 1 {
		t.Errorf("after a migration from %s: %v", source, job)
	}
	_, err = c.admin.MigrateRank(c.ctx, &gangpb.MigrateRankRequest{Job: job.GetId(), Rank: 4})
	expectCode(t, err, codes.InvalidArgument)

	for _, step := range []struct {
		call        func(context.Context, *gangpb.JobRequest, ...grpc.CallOption) (*gangpb.Job, error)
		state       string
		incarnation uint64
		checkpoint  uint64
	}{
		{c.admin.RestartJob, "running", 2, 1},
		{c.admin.SuspendJob, "suspended", 2, 2},
		{c.admin.SuspendJob, "suspended", 2, 2},
		{c.admin.ResumeJob, "running", 3, 2},
		{c.admin.CancelJob, "canceled", 3, 2},
	} {
		job, err := step.call(c.ctx, request)
		check(t, err)
		if job.GetState().FormatName() != step.state || job.GetIncarnation() != step.incarnation || job.GetCheckpoint().GetId() != step.checkpoint {
			t.Fatalf("job is %v, expected %+v", job, step)
		}
	}
	for !job.GetState().IsFinal() {
		job, err = watch.Recv()
		check(t, err)
	}
	_, err = c.admin.RemoveJob(c.ctx, request)
	check(t, err)
	_, err = c.admin.GetJob(c.ctx, request)
	expectCode(t, err, codes.NotFound)
	c.managers[0].stop()
}

func TestHostFailureRestartsOnlyItsJobs(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*scriptedAgent){
		"crash": func(agent *scriptedAgent) { agent.crash() },
		"pause": func(agent *scriptedAgent) { agent.isPaused.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			c.startHosts(4)
			victim, bystander := c.runJob(4), c.runJob(2)
			failed := victim.GetRanks()[3].GetHost()
			fail(c.getAgent(failed))

			job := c.waitForIncarnation(victim.GetId(), 2)
			if job.GetRanks()[0].GetHost() != victim.GetRanks()[0].GetHost() || job.GetRanks()[3].GetHost() == failed {
				t.Errorf("ranks are %v after %s failed, and were %v", job.GetRanks(), failed, victim.GetRanks())
			}
			c.waitUntil("repair", func() bool { return len(c.getJob(job.GetId()).GetCheckpoint().GetRanks()[3].GetHolders()) == 3 })
			c.waitForIncarnation(bystander.GetId(), 1)
			c.expectEventCount(gangpb.EventHostFailed, 1)
			c.expectEventCount(gangpb.EventJobRestarted, 1)
		})
	}
}

func TestDrainMovesRanksCoordinatorAndCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startHosts(5)
	job := c.runJob(4)
	for index, name := range []string{job.GetRanks()[3].GetHost(), job.GetCoordinator()} {
		host, err := c.admin.DrainHost(c.ctx, &gangpb.HostRequest{Host: name})
		check(t, err)
		if host.GetState() != gangpb.HostState_HOST_STATE_DRAINED || host.GetReservedCpusUsed() != 0 {
			t.Errorf("drained host is %v", host)
		}
		c.getAgent(name).crash()
		// Only the coordinator's handover takes a new incarnation, and it starts from a fresh cut.
		if job := c.waitForIncarnation(job.GetId(), uint64(1+index)); job.GetCheckpoint().GetId() != uint64(1+index) {
			t.Errorf("checkpoint is %d, expected %d", job.GetCheckpoint().GetId(), 1+index)
		}
	}
}

func TestRoles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startHosts(3)
	alice, bob := gangpb.NewClusterClient(c.dial(pki.RoleUser, "alice")), gangpb.NewClusterClient(c.dial(pki.RoleUser, "bob"))
	id, err := c.submitJob(alice, 2)
	check(t, err)
	c.waitForIncarnation(id, 1)
	request := &gangpb.JobRequest{Job: id}

	own, err := alice.GetJob(c.ctx, request)
	check(t, err)
	foreign, err := bob.GetJob(c.ctx, request)
	check(t, err)
	if len(own.GetSpec().GetEnvironment()) != 1 || len(own.GetNetworkSecret())+len(foreign.GetNetworkSecret())+len(foreign.GetSpec().GetEnvironment()) > 0 {
		t.Errorf("the owner sees %v, and another user sees %v", own, foreign)
	}
	_, err = bob.CancelJob(c.ctx, request)
	expectCode(t, err, codes.PermissionDenied)
	_, err = alice.DrainHost(c.ctx, &gangpb.HostRequest{Host: "host-0"})
	expectCode(t, err, codes.PermissionDenied)

	restart := &gangpb.RequestRestartRequest{Job: &gangpb.JobIncarnation{JobId: id, Incarnation: 1}}
	_, err = gangpb.NewControlClient(c.dial(pki.RoleUser, own.GetCoordinator())).RequestRestart(c.ctx, restart)
	expectCode(t, err, codes.PermissionDenied)
	otherAgent := gangpb.NewControlClient(c.dial(pki.RoleAgent, "host-9"))
	_, err = otherAgent.RequestRestart(c.ctx, restart)
	expectCode(t, err, codes.PermissionDenied)
	session, err := otherAgent.Connect(c.ctx)
	check(t, err)
	check(t, session.Send(&gangpb.HostReport{Description: c.getAgent("host-0").description}))
	_, err = session.Recv()
	expectCode(t, err, codes.PermissionDenied)
}

func TestJoinAndIssueCertificates(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startHosts(1)
	admin := gangpb.NewMembershipClient(c.dial(pki.RoleAdmin, "admin"))
	token, err := admin.CreateJoinToken(c.ctx, &gangpb.CreateJoinTokenRequest{})
	check(t, err)
	conn, err := transport.DialJoin(c.addresses, token.GetAuthorityFingerprint())
	check(t, err)
	defer conn.Close()
	anonymous := gangpb.NewMembershipClient(conn)
	key, err := pki.NewRequest()
	check(t, err)
	expectIdentity := func(issued *gangpb.IssuedCertificate, expected pki.Identity) {
		t.Helper()
		credentials, err := key.BuildCredentials(issued.GetCertificate(), issued.GetAuthorityCertificate())
		check(t, err)
		if !credentials.GetIdentity().HasSameHolder(expected) {
			t.Errorf("identity is %+v, expected %+v", credentials.GetIdentity(), expected)
		}
	}

	_, err = anonymous.Join(c.ctx, &gangpb.JoinRequest{Secret: "mistyped", Host: "new", SigningRequest: key.DER})
	expectCode(t, err, codes.PermissionDenied)
	_, err = anonymous.Join(c.ctx, &gangpb.JoinRequest{Secret: token.GetSecret(), Host: "host-0", SigningRequest: key.DER})
	expectCode(t, err, codes.AlreadyExists)
	issued, err := anonymous.Join(c.ctx, &gangpb.JoinRequest{Secret: token.GetSecret(), Host: "new", SigningRequest: key.DER})
	check(t, err)
	expectIdentity(issued, pki.Identity{Role: pki.RoleAgent, Name: "new"})

	userRequest := &gangpb.IssueUserCertificateRequest{Name: "alice", Uid: 1000, Gid: 100, SigningRequest: key.DER}
	_, err = anonymous.IssueUserCertificate(c.ctx, userRequest)
	expectCode(t, err, codes.Unimplemented)
	_, err = gangpb.NewMembershipClient(c.dial(pki.RoleUser, "bob")).IssueUserCertificate(c.ctx, userRequest)
	expectCode(t, err, codes.PermissionDenied)
	issued, err = admin.IssueUserCertificate(c.ctx, userRequest)
	check(t, err)
	expectIdentity(issued, pki.Identity{Role: pki.RoleUser, Name: "alice", UID: 1000, GID: 100})

	issued, err = gangpb.NewMembershipClient(c.dial(pki.RoleAgent, "host-0")).RenewCertificate(c.ctx, &gangpb.RenewCertificateRequest{SigningRequest: key.DER})
	check(t, err)
	expectIdentity(issued, pki.Identity{Role: pki.RoleAgent, Name: "host-0", UID: uint32(os.Getuid()), GID: uint32(os.Getgid())})
}
