package sparse

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// ErrInvalidMessage reports that an extent does not hold a message that this release can read.
var ErrInvalidMessage = errors.New("invalid message in image")

const (
	messageMagic      = "GANG"
	messageHeaderSize = 16
	maxMessageSize    = 1<<31 - 1
)

// WriteMessage replaces the contents of extent with message, behind a header that holds a magic
// number, formatVersion and the length.
func WriteMessage(ctx context.Context, writer Writer, extent Extent, formatVersion uint32, message proto.Message) error {
	data := make([]byte, messageHeaderSize, messageHeaderSize+proto.Size(message)+PageSize)
	data, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(data, message)
	if err != nil {
		return fmt.Errorf("encode %s: %w", proto.MessageName(message), err)
	}
	if limit := min(extent.Length, maxMessageSize); uint64(len(data)) > limit {
		return fmt.Errorf("encode %s: size %d exceeds the limit of %d bytes", proto.MessageName(message), len(data), limit)
	}
	copy(data, messageMagic)
	binary.LittleEndian.PutUint32(data[4:], formatVersion)
	binary.LittleEndian.PutUint64(data[8:], uint64(len(data)-messageHeaderSize))
	if err := writer.Clear(ctx, extent); err != nil {
		return err
	}
	return writer.WriteAt(ctx, PadToPage(data), extent.Offset)
}

// ReadMessage decodes the message that WriteMessage stored in extent with the same formatVersion.
func ReadMessage(ctx context.Context, reader Reader, extent Extent, formatVersion uint32, message proto.Message) error {
	name := proto.MessageName(message)
	header := make([]byte, messageHeaderSize)
	if err := reader.ReadAt(ctx, header, extent.Offset); err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	if string(header[:4]) != messageMagic {
		return fmt.Errorf("read %s: magic number %q, expected %q: %w", name, header[:4], messageMagic, ErrInvalidMessage)
	}
	if version := binary.LittleEndian.Uint32(header[4:]); version != formatVersion {
		return fmt.Errorf("read %s: format version %d, expected %d: %w", name, version, formatVersion, ErrInvalidMessage)
	}
	length := binary.LittleEndian.Uint64(header[8:])
	if limit := min(extent.Length, maxMessageSize) - messageHeaderSize; length > limit {
		return fmt.Errorf("read %s: length %d exceeds the limit of %d bytes: %w", name, length, limit, ErrInvalidMessage)
	}
	data := make([]byte, length)
	if err := reader.ReadAt(ctx, data, extent.Offset+messageHeaderSize); err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	if err := proto.Unmarshal(data, message); err != nil {
		return fmt.Errorf("read %s: %w: %w", name, ErrInvalidMessage, err)
	}
	return nil
}

// PadToPage appends zeros to data until its length is a multiple of PageSize.
func PadToPage(data []byte) []byte {
	return append(data, make([]byte, -len(data)&(PageSize-1))...)
}
