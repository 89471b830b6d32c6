// Package wire reads and writes the frames of the job directory's connections and transfer streams, with
// pooled buffers. Package frame defines their layout.
package wire

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/base/frame"
)

const (
	maxPayloadBits = 20
	// MaxPayloadSize bounds a frame's payload, and separately its message.
	MaxPayloadSize = 1 << maxPayloadBits

	// bufferSize batches small frames. Larger payloads bypass the buffer.
	bufferSize = 32 << 10
)

// ErrInvalidFrame reports a frame that is too large or cannot be decoded.
var ErrInvalidFrame = errors.New("invalid frame")

// Reader decodes frames.
type Reader struct {
	input           *bufio.Reader
	lastMessageSize int
}

// NewReader returns a Reader that may read ahead in input.
func NewReader(input io.Reader) *Reader {
	return &Reader{input: bufio.NewReaderSize(input, bufferSize)}
}

// ReadFrame decodes the next frame into message and returns its payload, which the caller owns.
func (r *Reader) ReadFrame(message proto.Message) (*Buffer, error) {
	messageSize, payloadSize, err := frame.ReadPrefix(r.input)
	if err != nil {
		return nil, err
	}
	if messageSize > MaxPayloadSize || payloadSize > MaxPayloadSize {
		return nil, fmt.Errorf("%w: message size %d or payload size %d exceeds %d bytes",
			ErrInvalidFrame, messageSize, payloadSize, MaxPayloadSize)
	}
	r.lastMessageSize = int(messageSize)
	encoded := NewBuffer(r.lastMessageSize)
	defer encoded.Release()
	if _, err := io.ReadFull(r.input, encoded.Bytes()); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(encoded.Bytes(), message); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidFrame, err)
	}
	payload := NewBuffer(int(payloadSize))
	if _, err := io.ReadFull(r.input, payload.Bytes()); err != nil {
		payload.Release()
		return nil, err
	}
	return payload, nil
}

// GetLastMessageSize returns the encoded size of the message that ReadFrame decoded last.
func (r *Reader) GetLastMessageSize() int { return r.lastMessageSize }

// Writer encodes frames.
type Writer struct {
	output  *bufio.Writer
	encoded []byte
}

// NewWriter returns a Writer that buffers frames until Flush.
func NewWriter(output io.Writer) *Writer {
	return &Writer{output: bufio.NewWriterSize(output, bufferSize), encoded: make([]byte, 0, 256)}
}

// WriteFrame encodes one frame. It does not retain its arguments.
func (w *Writer) WriteFrame(message proto.Message, payload []byte) error {
	encoded, err := frame.EncodeHead(w.encoded, message, len(payload))
	if err != nil {
		return fmt.Errorf("encode %s: %w", proto.MessageName(message), err)
	}
	w.encoded = encoded
	if _, err := w.output.Write(encoded); err != nil {
		return err
	}
	_, err = w.output.Write(payload)
	return err
}

// Flush writes the buffered frames.
func (w *Writer) Flush() error { return w.output.Flush() }
