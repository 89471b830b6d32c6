// Package frame defines the prefix of the frames that the store and the job directory exchange.
//
// A frame is two little-endian 32-bit lengths, a protobuf message and a raw payload. Bulk data travels in
// the payload, so that encoding does not copy it.
package frame

import (
	"encoding/binary"
	"io"

	"google.golang.org/protobuf/proto"
)

// PrefixSize is the size of the two lengths.
const PrefixSize = 8

// EncodeHead returns the part of a frame that precedes its payload. It reuses buffer, which may be nil.
func EncodeHead(buffer []byte, message proto.Message, payloadSize int) ([]byte, error) {
	head, err := proto.MarshalOptions{}.MarshalAppend(append(buffer[:0], make([]byte, PrefixSize)...), message)
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(head, uint32(len(head)-PrefixSize))
	binary.LittleEndian.PutUint32(head[4:], uint32(payloadSize))
	return head, nil
}

// ReadPrefix returns the lengths of the next frame. The caller must bound them.
func ReadPrefix(reader io.Reader) (messageSize, payloadSize uint32, err error) {
	var prefix [PrefixSize]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return 0, 0, err
	}
	return binary.LittleEndian.Uint32(prefix[:]), binary.LittleEndian.Uint32(prefix[4:]), nil
}
