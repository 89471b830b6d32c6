package transport

import (
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// After its TLS handshake, a bulk connection carries records that are sealed straight from the writer's memory and opened
// straight into the reader's. crypto/tls would copy each byte twice more on each side. See journal/cheaper-moves.md.
//
// A record is the length of its plaintext in 4 bytes, followed by the output of AES-128-GCM. Its nonce is its index in its
// direction. The keys come from the TLS exporter (RFC 8446, section 7.5), for each direction and each recordsPerKey records.

const (
	recordHeaderSize = 4
	maxRecordBytes   = 16 << 10
	recordOverhead   = recordHeaderSize + gcmTagSize
	// recordsPerKey is below the limit of RFC 8446, section 5.5.
	recordsPerKey = 1 << 22

	clientKeyLabel = "EXPORTER-gang-bulk-client"
	serverKeyLabel = "EXPORTER-gang-bulk-server"
)

// recordCipher protects one direction of a connection.
type recordCipher struct {
	state     tls.ConnectionState
	label     string
	aead      cipher.AEAD
	nextIndex uint64
	nonce     [gcmNonceSize]byte
}

// advance sets aead and nonce for the next record.
func (c *recordCipher) advance() error {
	binary.BigEndian.PutUint64(c.nonce[gcmNonceSize-8:], c.nextIndex)
	if c.nextIndex%recordsPerKey == 0 {
		key, err := c.state.ExportKeyingMaterial(c.label, c.nonce[:], gcmKeySize)
		if err != nil {
			return fmt.Errorf("export the key of record %d: %w", c.nextIndex, err)
		}
		c.aead = newGCM([gcmKeySize]byte(key))
	}
	c.nextIndex++
	return nil
}

// appendRecords appends the records of data to records.
func (c *recordCipher) appendRecords(records, data []byte) ([]byte, error) {
	for len(data) > 0 {
		if err := c.advance(); err != nil {
			return nil, err
		}
		length := min(len(data), maxRecordBytes)
		records = c.aead.Seal(binary.BigEndian.AppendUint32(records, uint32(length)), c.nonce[:], data[:length], nil)
		data = data[length:]
	}
	return records, nil
}

// recordReader opens the records of a socket. It allows one call at a time.
type recordReader struct {
	socket *bulkSocket
	cipher recordCipher
	// unread is the rest of a record that was longer than the caller's buffer.
	unread []byte
	// err is set for good once a record was invalid.
	err error
}

// Read implements io.Reader. After a timeout it can be called again.
func (r *recordReader) Read(data []byte) (length int, err error) {
	if r.err != nil || len(data) == 0 {
		return 0, r.err
	}
	if len(r.unread) == 0 {
		plaintext, err := r.openRecord(data[:0:len(data)])
		if err != nil || len(plaintext) <= len(data) {
			return len(plaintext), err
		}
		r.unread = plaintext
	}
	length = copy(data, r.unread)
	if r.unread = r.unread[length:]; len(r.unread) == 0 {
		r.unread = nil
	}
	return length, nil
}

// openRecord returns the plaintext of the next record, in buffer if it has the capacity.
func (r *recordReader) openRecord(buffer []byte) (plaintext []byte, err error) {
	header, err := r.socket.peek(recordHeaderSize)
	if err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint32(header))
	if length == 0 || length > maxRecordBytes {
		r.err = fmt.Errorf("the peer sent a TLS alert or a record of %d bytes, expected 1 to %d", length, maxRecordBytes)
		return nil, r.err
	}
	record, err := r.socket.peek(length + recordOverhead)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, err
	}
	if r.err = r.cipher.advance(); r.err == nil {
		plaintext, r.err = r.cipher.aead.Open(buffer, r.cipher.nonce[:], record[recordHeaderSize:], nil)
	}
	r.socket.discard(len(record))
	return plaintext, r.err
}
