package fsclient

import (
	"context"
	"path"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// ReportRename calls Guest.FollowRename.
func (m *Mount) ReportRename(threadID int) {
	if m.config.Guest != nil {
		m.config.Guest.FollowRename(threadID)
	}
}

// FindPath returns the path of a directory in the job directory, or "" for the top and for a removed one.
func (m *Mount) FindPath(ctx context.Context, inode uint64) (jobPath string, err error) {
	response, err := m.requestPath(ctx, inode)
	for _, component := range response.GetPath() {
		jobPath = path.Join(jobPath, string(component.Name))
	}
	return jobPath, err
}

func (m *Mount) requestPath(ctx context.Context, inode uint64) (*jobfspb.Response, error) {
	ctx, cancel := m.joinContext(ctx)
	defer cancel()
	answered := make(chan *jobfspb.Response, 1)
	request := &jobfspb.Request{Mount: m.id, Inode: inode, Operation: &jobfspb.Request_GetPath{GetPath: true}}
	m.connection.send(request, nil, func(response *jobfspb.Response, _ []byte) { answered <- response })
	select {
	case response := <-answered:
		return response, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
