package vnet

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

const (
	protocolVersion = 1
	helloTimeout    = 5 * time.Second
	maxHelloBytes   = 1 << 10
	// maxFrameBytes exceeds the sum of the largest send and receive buffers in common use.
	maxFrameBytes        = 1 << 30
	frameHeaderBytes     = 4
	maxPreallocatedBytes = 16 << 20
)

var errAuthentication = errors.New("message authentication failed")

// session is an authenticated request-response channel between two hosts of a job.
//
// A frame is a 4-byte length, a message and an HMAC-SHA256 tag. Both sides first send a Hello with
// a nonce. Each tag covers the previous one, so a request cannot be replayed or reordered. A session
// never reads past a frame, because guests may take over the connection after any response.
type session struct {
	conn         *net.TCPConn
	isDialer     bool
	secret       []byte
	previousTag  []byte
	writtenBytes uint64
	readBytes    uint64
}

func (j *Job) buildHello() *vnetpb.Hello {
	return &vnetpb.Hello{ProtocolVersion: protocolVersion, JobId: j.config.ID, Incarnation: j.config.Incarnation, Nonce: []byte(rand.Text())}
}

func acceptSession(ctx context.Context, conn *net.TCPConn, findJob func(jobKey) *Job) (*session, *Job, error) {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	s := &session{conn: conn}
	var job *Job
	err := s.runCancelable(ctx, func() error {
		body, tag, err := s.readFrame(maxHelloBytes)
		if err != nil {
			return err
		}
		hello := &vnetpb.Hello{}
		if err := proto.Unmarshal(body, hello); err != nil {
			return err
		}
		if hello.ProtocolVersion != protocolVersion {
			return fmt.Errorf("protocol version %d, expected %d", hello.ProtocolVersion, protocolVersion)
		}
		if job = findJob(jobKey{hello.JobId, hello.Incarnation}); job == nil {
			return fmt.Errorf("job %q incarnation %d is not open", hello.JobId, hello.Incarnation)
		}
		if s.secret = job.config.Secret; !hmac.Equal(tag, s.advanceTag(body)) {
			return errAuthentication
		}
		// The session ends with its job. A keepalive would end it in an outage, perhaps with a set-up request on its way, which cannot be repeated.
		if err := conn.SetKeepAlive(false); err != nil {
			return err
		}
		return s.send(job.buildHello())
	})
	return s, job, err
}

// call sends request and returns the response. After an error the session is unusable.
func (s *session) call(ctx context.Context, request *vnetpb.Request) (*vnetpb.Response, error) {
	response := &vnetpb.Response{}
	return response, s.exchange(ctx, request, response, maxFrameBytes)
}

func (s *session) exchange(ctx context.Context, request, response proto.Message, limit int) error {
	return s.runCancelable(ctx, func() error {
		if err := s.send(request); err != nil {
			return err
		}
		return s.receive(response, limit)
	})
}

// runCancelable interrupts the I/O of operation when ctx ends.
func (s *session) runCancelable(ctx context.Context, operation func() error) error {
	stop := context.AfterFunc(ctx, func() { _ = s.conn.SetDeadline(time.Now()) })
	err := operation()
	if !stop() {
		return ctx.Err()
	}
	return err
}

func (s *session) send(message proto.Message) error {
	frame, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, frameHeaderBytes, frameHeaderBytes+proto.Size(message)+sha256.Size), message)
	if err != nil {
		return err
	}
	body := frame[frameHeaderBytes:]
	binary.BigEndian.PutUint32(frame, uint32(len(body)))
	count, err := s.conn.Write(append(frame, s.advanceTag(body)...))
	s.writtenBytes += uint64(count)
	return err
}

func (s *session) receive(message proto.Message, limit int) error {
	body, tag, err := s.readFrame(limit)
	if err != nil {
		return err
	}
	if !hmac.Equal(tag, s.advanceTag(body)) {
		return errAuthentication
	}
	return proto.Unmarshal(body, message)
}

func (s *session) readFrame(limit int) (body, tag []byte, err error) {
	if body, tag, err = readFrame(s.conn, limit); err == nil {
		s.readBytes += uint64(frameHeaderBytes + len(body) + len(tag))
	}
	return body, tag, err
}

// readFrame allocates more than maxPreallocatedBytes only as the bytes arrive.
func readFrame(reader io.Reader, limit int) (body, tag []byte, err error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, nil, err
	}
	length := int(binary.BigEndian.Uint32(header[:]))
	if length > limit {
		return nil, nil, fmt.Errorf("frame length %d exceeds the limit of %d bytes", length, limit)
	}
	var frame bytes.Buffer
	frame.Grow(min(length, maxPreallocatedBytes) + sha256.Size + bytes.MinRead)
	if _, err := io.CopyN(&frame, reader, int64(length+sha256.Size)); err != nil {
		return nil, nil, err
	}
	return frame.Bytes()[:length], frame.Bytes()[length:], nil
}

func (s *session) advanceTag(body []byte) []byte {
	mac := hmac.New(sha256.New, s.secret)
	mac.Write([]byte{byte(len(s.previousTag))})
	mac.Write(s.previousTag)
	mac.Write(body)
	s.previousTag = mac.Sum(nil)
	return s.previousTag
}
