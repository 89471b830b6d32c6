package client

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
	"github.com/gang-cluster/gang/internal/base/transport"
)

// fakeCluster is a manager with one job, whose record a test changes. Each of its watch streams
// ends after one message, so every test also covers reconnection.
type fakeCluster struct {
	gangpb.UnimplementedClusterServer
	t         *testing.T
	authority *pki.Authority
	client    *Client
	// directory holds the client configuration, and the data directory "data".
	directory string

	mu           sync.Mutex
	job          *gangpb.Job
	isRemoved    bool
	onCreate     func()
	renewalCount int
}

func startFakeCluster(t *testing.T) *fakeCluster {
	f := &fakeCluster{t: t, authority: pkitest.NewAuthority(t), directory: t.TempDir(), onCreate: func() {}}
	f.job = &gangpb.Job{Id: "7", Spec: &gangpb.JobSpec{}, Addresses: map[string]*gangpb.HostAddress{}}
	address := f.startServer(pki.RoleManager, &gangpb.Cluster_ServiceDesc, f)
	settings := config.NewClient([]string{address}, pkitest.IssueCredentials(t, f.authority, pki.RoleUser, "ada"))
	settings.DataDirectory = filepath.Join(f.directory, "data")
	contents, err := settings.Encode()
	if err != nil {
		t.Fatal(err)
	}
	f.writeFile(config.ClientFileName, string(contents))
	if f.client, err = Open(filepath.Join(f.directory, config.ClientFileName)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.client.Close() })
	return f
}

func (f *fakeCluster) writeFile(name, contents string) {
	path := filepath.Join(f.directory, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		f.t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fakeCluster) startServer(role pki.Role, service *grpc.ServiceDesc, implementation any) (address string) {
	node := pkitest.IssueCredentials(f.t, f.authority, role, "node")
	mux, err := transport.Listen("127.0.0.1:0", node)
	if err != nil {
		f.t.Fatal(err)
	}
	server := transport.NewGRPCServer(node, map[string][]pki.Role{service.ServiceName: {pki.RoleUser}})
	server.RegisterService(service, implementation)
	go func() { _ = server.Serve(mux.GetListener(transport.ProtocolGRPC)) }()
	f.t.Cleanup(func() { server.Stop(); mux.Close() })
	return mux.Addr().String()
}

func (f *fakeCluster) addHost(name string, agent *fakeAgent) {
	address := f.startServer(pki.RoleAgent, &gangpb.JobData_ServiceDesc, agent)
	f.updateJob(func(job *gangpb.Job) { job.Addresses[name] = &gangpb.HostAddress{Control: address} })
}

func (f *fakeCluster) updateJob(update func(*gangpb.Job)) *gangpb.Job {
	f.mu.Lock()
	defer f.mu.Unlock()
	update(f.job)
	return proto.CloneOf(f.job)
}

func (f *fakeCluster) startIncarnation(coordinator string) {
	f.updateJob(func(job *gangpb.Job) {
		job.State, job.Coordinator = gangpb.JobState_JOB_STATE_RUNNING, coordinator
		job.Incarnation++
	})
}

func (f *fakeCluster) finishJob(holders ...string) {
	image := &gangpb.SavedImage{}
	for _, host := range holders {
		image.Holders = append(image.Holders, &gangpb.Holder{Host: host})
	}
	f.updateJob(func(job *gangpb.Job) {
		job.State, job.Coordinator = gangpb.JobState_JOB_STATE_SUCCEEDED, ""
		job.Checkpoint = &gangpb.Checkpoint{Id: 1, Logs: image, Directory: image}
	})
}

func (f *fakeCluster) GetJob(context.Context, *gangpb.JobRequest) (*gangpb.Job, error) {
	return f.updateJob(func(*gangpb.Job) {}), nil
}

func (f *fakeCluster) WatchJob(_ *gangpb.JobRequest, stream grpc.ServerStreamingServer[gangpb.Job]) error {
	return stream.Send(f.updateJob(func(*gangpb.Job) {}))
}

func (f *fakeCluster) CreateJob(context.Context, *gangpb.CreateJobRequest) (*gangpb.CreateJobResponse, error) {
	f.updateJob(func(*gangpb.Job) { f.onCreate() })
	return &gangpb.CreateJobResponse{Job: f.updateJob(func(*gangpb.Job) {}), UploadHosts: []string{"first", "second"}}, nil
}

func (f *fakeCluster) RenewUpload(context.Context, *gangpb.JobRequest) (*emptypb.Empty, error) {
	f.updateJob(func(*gangpb.Job) { f.renewalCount++ })
	return &emptypb.Empty{}, nil
}

func (f *fakeCluster) RemoveJob(context.Context, *gangpb.JobRequest) (*emptypb.Empty, error) {
	f.updateJob(func(*gangpb.Job) { f.isRemoved = true })
	return &emptypb.Empty{}, nil
}

type fakeAgent struct {
	gangpb.UnimplementedJobDataServer
	uploadInput func(grpc.ClientStreamingServer[gangpb.UploadInputRequest, emptypb.Empty]) error
	readLogs    func(grpc.ServerStreamingServer[gangpb.LogBatch]) error
	writeStdin  func(*gangpb.WriteStdinRequest) (*gangpb.WriteStdinResponse, error)
}

func (a *fakeAgent) UploadInput(stream grpc.ClientStreamingServer[gangpb.UploadInputRequest, emptypb.Empty]) error {
	return a.uploadInput(stream)
}

func (a *fakeAgent) ReadLogs(_ *gangpb.ReadLogsRequest, stream grpc.ServerStreamingServer[gangpb.LogBatch]) error {
	return a.readLogs(stream)
}

func (a *fakeAgent) WriteStdin(_ context.Context, request *gangpb.WriteStdinRequest) (*gangpb.WriteStdinResponse, error) {
	return a.writeStdin(request)
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func (f *fakeCluster) ListHosts(context.Context, *emptypb.Empty) (*gangpb.ListHostsResponse, error) {
	return &gangpb.ListHostsResponse{}, nil
}
