package vnet

import (
	"context"
	"fmt"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// query sends an idempotent request to the host at location, which may be this one.
func (j *Job) query(ctx context.Context, location Location, request *vnetpb.Request) (*vnetpb.Response, error) {
	if j.isLocal(location) {
		return j.answerQuery(request), nil
	}
	for {
		var err error
		s := j.pool.take(location)
		wasIdle := s != nil
		if !wasIdle {
			if s, err = j.dialSession(ctx, location); err != nil {
				return nil, err
			}
		}
		response, err := s.call(ctx, request)
		if err == nil {
			j.pool.put(location, s)
			return response, nil
		}
		s.conn.Close()
		if !wasIdle {
			return nil, fmt.Errorf("query host %s: %w", location.Host, err)
		}
	}
}

func (j *Job) answerQuery(request *vnetpb.Request) *vnetpb.Response {
	switch kind := request.Kind.(type) {
	case *vnetpb.Request_Probe:
		return j.answerProbe(request.Host, kind.Probe)
	case *vnetpb.Request_SendQueues:
		return j.answerSendQueues(kind.SendQueues)
	case *vnetpb.Request_Drain:
		return j.answerDrain(kind.Drain)
	case *vnetpb.Request_HalfClose:
		return j.answerHalfClose(int(request.Rank), kind.HalfClose)
	}
	return &vnetpb.Response{Status: vnetpb.Status_STATUS_UNSPECIFIED}
}

// serveSession answers requests until the session fails or its connection goes to a guest.
func (j *Job) serveSession(s *session) error {
	return s.runCancelable(j.ctx, func() error {
		for {
			request := &vnetpb.Request{}
			if err := s.receive(request, maxFrameBytes); err != nil {
				return err
			}
			if request.GetConnect() == nil && request.GetReconnect() == nil {
				if err := s.send(j.answerQuery(request)); err != nil {
					return err
				}
				continue
			}
			status, err := j.serveSetUp(s, request)
			if err != nil || status == vnetpb.Status_STATUS_OK {
				return err
			}
			if err := s.send(&vnetpb.Response{Status: status}); err != nil {
				return err
			}
		}
	})
}

// serveSetUp has sent the response if, and only if, it returns STATUS_OK.
func (j *Job) serveSetUp(s *session, request *vnetpb.Request) (vnetpb.Status, error) {
	j.recordRequest(request.Host, true)
	endpoint := j.findEndpoint(int(request.Rank))
	if endpoint == nil {
		return vnetpb.Status_STATUS_NOT_READY, nil
	}
	takeSocket := func(preload *vnetpb.Preload) (*socket, error) {
		return j.acceptSocket(s, request, preload)
	}
	if connect := request.GetConnect(); connect != nil {
		return endpoint.admitStream(connect, takeSocket)
	}
	return endpoint.admitReconnection(request.GetReconnect(), takeSocket)
}
