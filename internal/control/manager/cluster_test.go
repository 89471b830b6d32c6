package manager_test

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
	"github.com/gang-cluster/gang/internal/base/transport"
)

const (
	running     = gangpb.JobState_JOB_STATE_RUNNING
	testTimeout = 50 * time.Second
)

// testCluster is real managers with scripted agents.
type testCluster struct {
	t            testing.TB
	ctx          context.Context
	directory    string
	authority    *pki.Authority
	managers     []*managerProcess
	addresses    []string
	admin        gangpb.ClusterClient
	slotsPerHost uint32
	agents       sync.Map
}

func startCluster(t testing.TB, managerCount int) *testCluster {
	directory := t.TempDir()
	authority, err := pki.CreateAuthority(filepath.Join(directory, "authority"))
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, directory: directory, authority: authority, slotsPerHost: 2}
	peers := map[string]string{}
	for index := range managerCount {
		name := fmt.Sprintf("manager-%d", index)
		if managerCount > 1 {
			peers[name] = allocateAddress()
		}
		process := c.createManager(name, peers)
		c.managers, c.addresses = append(c.managers, process), append(c.addresses, process.config.Address)
	}
	c.startManagers(c.managers...)
	c.admin = gangpb.NewClusterClient(c.dial(pki.RoleAdmin, "admin"))
	return c
}

// createManager does not start the manager, and does not tell clients or agents its address.
func (c *testCluster) createManager(name string, peers map[string]string) *managerProcess {
	t, directory := c.t, c.directory
	process := &managerProcess{t: t, config: processConfig{
		Name:                 name,
		DataDirectory:        filepath.Join(directory, name),
		CredentialsDirectory: filepath.Join(directory, name+"-credentials"),
		AuthorityDirectory:   filepath.Join(directory, "authority"),
		Address:              allocateAddress(),
		Peers:                peers,
	}}
	check(t, pkitest.IssueCredentials(t, c.authority, pki.RoleManager, name).Save(process.config.CredentialsDirectory))
	t.Cleanup(func() {
		process.kill()
		if t.Failed() {
			t.Logf("log of %s:\n%s", name, &process.log)
		}
	})
	return process
}

func (c *testCluster) startManagers(processes ...*managerProcess) {
	c.t.Helper()
	for _, process := range processes {
		process.start()
	}
	for _, process := range processes {
		if !process.waitUntilReady(testTimeout / 2) {
			c.t.Fatalf("%s did not become ready", process.config.Name)
		}
	}
}

func (c *testCluster) dial(role pki.Role, name string) *transport.LeaderConn {
	conn, err := transport.DialLeader(c.addresses, pkitest.IssueCredentials(c.t, c.authority, role, name))
	check(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (c *testCluster) startHosts(count int) {
	c.t.Helper()
	for index := range count {
		name := fmt.Sprintf("host-%d", index)
		c.startAgent(name, "store-of-"+name)
	}
	c.waitForHosts(count)
}

func (c *testCluster) waitForHosts(count int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%d ready hosts", count), func() bool {
		response, err := c.admin.ListHosts(c.ctx, &emptypb.Empty{})
		check(c.t, err)
		isNotReady := func(host *gangpb.Host) bool { return host.GetState() != gangpb.HostState_HOST_STATE_READY }
		return len(slices.DeleteFunc(response.GetHosts(), isNotReady)) == count
	})
}

func (c *testCluster) getAgent(name string) *scriptedAgent {
	agent, _ := c.agents.Load(name)
	return agent.(*scriptedAgent)
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for !condition() {
		if c.ctx.Err() != nil {
			c.t.Fatalf("timeout while waiting for %s", description)
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func (c *testCluster) getJob(id string) *gangpb.Job {
	c.t.Helper()
	job, err := c.admin.GetJob(c.ctx, &gangpb.JobRequest{Job: id})
	check(c.t, err)
	return job
}

func (c *testCluster) waitForIncarnation(id string, incarnation uint64) (job *gangpb.Job) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("incarnation %d of job %s", incarnation, id), func() bool {
		job = c.getJob(id)
		return job.GetState() == running && job.GetIncarnation() >= incarnation
	})
	if job.GetIncarnation() != incarnation {
		c.t.Fatalf("job %s runs incarnation %d, expected %d", id, job.GetIncarnation(), incarnation)
	}
	return job
}

// submitJob creates a job and commits its input.
func (c *testCluster) submitJob(client gangpb.ClusterClient, rankCount uint32) (string, error) {
	response, err := client.CreateJob(c.ctx, &gangpb.CreateJobRequest{RequestId: cryptorand.Text(), Spec: &gangpb.JobSpec{
		Programs:         []*gangpb.Program{{RankCount: rankCount, Path: "./model"}},
		WorkingDirectory: "/run/model",
		Environment:      []string{"PASSWORD=secret"},
	}})
	if err != nil {
		return "", err
	}
	id := response.GetJob().GetId()
	_, err = c.getAgent(response.GetUploadHosts()[0]).Checkpoint(c.ctx, &gangpb.CheckpointRequest{Job: &gangpb.JobIncarnation{JobId: id}})
	return id, err
}

// runJob returns a running job that has saved checkpoint 1.
func (c *testCluster) runJob(rankCount uint32) *gangpb.Job {
	c.t.Helper()
	id, err := c.submitJob(c.admin, rankCount)
	check(c.t, err)
	return c.saveCheckpoint(id, 1)
}

func (c *testCluster) saveCheckpoint(id string, minCheckpointID uint64) *gangpb.Job {
	c.t.Helper()
	job, err := c.admin.CheckpointJob(c.ctx, &gangpb.JobRequest{Job: id})
	check(c.t, err)
	if job.GetCheckpoint().GetId() < minCheckpointID {
		c.t.Fatalf("job %s has checkpoint %d, expected at least %d", id, job.GetCheckpoint().GetId(), minCheckpointID)
	}
	return job
}

func (c *testCluster) listEvents(eventType string) []*gangpb.Event {
	c.t.Helper()
	for {
		stream, err := c.admin.ListEvents(c.ctx, &gangpb.ListEventsRequest{})
		var events []*gangpb.Event
		for err == nil {
			var batch *gangpb.EventBatch
			batch, err = stream.Recv()
			events = append(events, batch.GetEvents()...)
		}
		if errors.Is(err, io.EOF) {
			return slices.DeleteFunc(events, func(event *gangpb.Event) bool { return event.GetType() != eventType })
		}
		expectCode(c.t, err, codes.Unavailable)
	}
}

func (c *testCluster) expectEventCount(eventType string, expected int) {
	c.t.Helper()
	if events := c.listEvents(eventType); len(events) != expected {
		c.t.Errorf("%d events of type %s, expected %d: %v", len(events), eventType, expected, events)
	}
}

func (c *testCluster) findLeader() *managerProcess {
	events := c.listEvents(gangpb.EventLeaderElected)
	name := events[len(events)-1].GetLabels()["manager"]
	index := slices.IndexFunc(c.managers, func(process *managerProcess) bool { return process.config.Name == name })
	return c.managers[index]
}

func expectCode(t testing.TB, err error, expected codes.Code) {
	t.Helper()
	if status.Code(err) != expected {
		t.Fatalf("error is %v, expected code %v", err, expected)
	}
}
