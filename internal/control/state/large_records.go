package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A wide job's record is compressed, because Raft keeps its newest versions in memory. One that still exceeds an etcd request is written in parts under new keys. The job's own key then
// gets their prefix, in the transaction that deletes all earlier parts. So the change is atomic, like any other.

// partPrefix is followed by the job's ID, the term's revision, a sequence and the part's index. Later records sort last.
const partPrefix = "/gang/parts/"

const (
	// These markers begin a compressed record, and a value that names a record's parts. Neither is a valid record,
	// so a release without them refuses it.
	compressionMarker    = "\x00zstd:"
	partsMarker          = "\x00parts:"
	maxUncompressedBytes = 64 << 10
)

var getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
})

// newPartsRemoval deletes the parts of the job with key jobKey that sort before end.
func newPartsRemoval(jobKey []byte, end string) clientv3.Op {
	prefix := formatPartPrefix(jobKey)
	return clientv3.OpDelete(prefix, clientv3.WithRange(prefix+end))
}

func formatPartPrefix(jobKey []byte) string {
	return partPrefix + strings.TrimPrefix(string(jobKey), jobPrefix) + "/"
}

// splitJobWrite returns the writes that replace write, and parts that must be stored before them.
func (t *Term) splitJobWrite(write clientv3.Op) (writes, parts []clientv3.Op, err error) {
	key := write.KeyBytes()
	if len(write.ValueBytes()) <= maxUncompressedBytes {
		return []clientv3.Op{write, newPartsRemoval(key, "\xff")}, nil, nil
	}
	encoder, err := getEncoder()
	if err != nil {
		return nil, nil, err
	}
	compressed := encoder.EncodeAll(write.ValueBytes(), nil)
	if len(compressed) <= maxTransactionBytes {
		return []clientv3.Op{clientv3.OpPut(string(key), compressionMarker+string(compressed)), newPartsRemoval(key, "\xff")}, nil, nil
	}
	t.splitCount++
	version := fmt.Sprintf("%016x-%016x/", t.revision, t.splitCount)
	prefix := formatPartPrefix(key) + version
	for part := range slices.Chunk(compressed, maxTransactionBytes) {
		parts = append(parts, clientv3.OpPut(fmt.Sprintf("%s%04x", prefix, len(parts)), string(part)))
	}
	return []clientv3.Op{clientv3.OpPut(string(key), partsMarker+prefix), newPartsRemoval(key, version)}, parts, nil
}

// expandRecord returns the record for which the value of key stands.
func (t *Term) expandRecord(key, value []byte) ([]byte, error) {
	compressed, isCompressed := bytes.CutPrefix(value, []byte(compressionMarker))
	if prefix, hasParts := bytes.CutPrefix(value, []byte(partsMarker)); hasParts {
		response, err := t.transact(clientv3.OpGet(string(prefix), clientv3.WithPrefix()))
		if err != nil {
			return nil, err
		}
		compressed = nil
		for _, part := range response.Responses[0].GetResponseRange().Kvs {
			compressed = append(compressed, part.Value...)
		}
	} else if !isCompressed {
		return value, nil
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	record, err := decoder.DecodeAll(compressed, nil)
	if err != nil || len(record) == 0 {
		return nil, fmt.Errorf("decompress the %d bytes of %s: %v: %w", len(compressed), key, err, ErrUnreadable) //nolint:errorlint // err may be nil.
	}
	return record, nil
}

func isPartWrite(write clientv3.Op) bool {
	return write.IsPut() && bytes.HasPrefix(write.KeyBytes(), []byte(partPrefix))
}
